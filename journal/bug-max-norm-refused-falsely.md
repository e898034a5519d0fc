# A table with `max_norm` was planned, and then refused at every site

**Found by** an independent test on real nodes, and by a new test of tracing.

**How it showed.** With `nn.Embedding(1000, 256, max_norm=1.0)`, `provision` passed, and each site stopped because `build_model()`
"gives other initial weights than this run was planned with".

**Cause.** A lookup rescales its rows in place. A trial pass put back only buffers and frozen weights, so tracing changed the weights that the plan recorded.

**Fix.** A trial pass puts such tables back. And the plan takes the weights as they were before tracing, which also covers a bare call of `F.embedding`.

**Tests.** `tests/tasks/test_rescaled_tables.py`, and the tables that rescale their rows in `tests/tasks/test_tracing.py`.

**Cost.** One more copy of the weights while a model is traced.
