# A forward pass that writes to a weight hung every trainer

**Found by** an independent test on real nodes, at 3b4e7ea. 6060ba1 had claimed this case, and tested only the plan.

**How it showed.** With a bare `F.embedding(..., max_norm=1.0)`, no site took a step, there was no model, and the reason given was false.
A layer that clamps or renormalises its own weight did the same.

**Cause.** A trial pass put back only the weights that it knew might change. So the check of a site's model changed the initial weights before
they were stored. They then failed their digest, and the trainer derived them again, for ever and in silence.

**Fix.** A trial pass puts back every weight. Initial weights are read back once they are written, and a difference is an error.
Tracing also sees each write to a weight's memory, whether or not it changes a value yet. Such a weight is not cut to a core, and no units are
folded into it, where its bound would have acted on other values in the final model. That replaces two rules for `max_norm`.

**Tests.** `tests/trainer/test_rewritten_weights.py`. On four real nodes, a model with both kinds of write scored 99.8.

**Cost.** A copy of the weights in each trial pass. A write that a branch skips in the made-up batch is not seen by tracing.
