# A model that updates a buffer in place could not be traced

**Found by** rerunning the case that first showed bug 48, at ea43cdd.

**How it showed.** A model with a running minimum that starts at float64's largest value was refused by `plan` at 3b4e7ea. At ea43cdd it was accepted, every
trainer failed at its first step with that refusal's message, and the run had no model. The kind is wider: a model with a hand-written running spread, or a gain that
`forward` clamps, was "not traced". So it trained unscaled and without a core, and the plan did not know that its buffers change.

**Cause.** Tracing records several passes, and takes their gradients afterwards. Autograd refuses that if a tensor that one pass read has since been written in place.
0eaadd0 added one more training pass before the gradients, so that every such model met this. Some already did before.

**Fix.** A recorded pass keeps its own copy of each tensor that its gradients need (`tasks/tracing/recorder.py`). The first try, c77a1e7, asked for those copies
round the whole pass, and an independent test found that `torch.func.grad` refuses to run there. They are now asked for at each operation (`test_a_pass_may_take_a_gradient_of_its_own`).

**Tests.** `test_a_pass_may_write_in_place_to_what_an_earlier_pass_read` and `test_a_sentinel_that_only_evaluating_reads_is_refused_before_the_run`.

**Cost.** Tracing copies one layer's weights at a time. New plans of such models differ, since they are now scaled and may have a core. Runs under way keep their plan.
