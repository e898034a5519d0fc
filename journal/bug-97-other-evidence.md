# The seal judged by other evidence than it said

**Found by** an independent test of the closing stages, and a design review.

**How it showed.** With the held-out files away for half a minute, the fleet shipped R² 25 for the average's 77, as a clear gain.
A `metrics()` that read its own Dataset's arrays raised on a `Subset`, so accuracy decided, and refused a model that cut the user's cost from 86 to 30.

**Cause.** Errors in judging were swallowed. A site that could not read its rows gave the same answer as one that has none, and that answer was kept.

**Fix.** "Could not check" is an answer of its own: a site's sums list its `gaps`.

- A site that could not read rows tries again at each request, and the seal waits for it by name while it could turn the verdict.
- If the wait ends, the other rows decide. The gain is then not clear, the manifest says what was unchecked and where, and `verify` reports that.
- `metrics()` that fails on a `Subset` gets a copy of its Dataset with the arrays cut, if that gives exactly the same rows.
- Without the named metric, the loss decides. The user chose against accuracy.
- Rows that were too slow to be checked for copies are in doubt, and no longer pass as having none.
- A proposer whose attempt failed asks whether a missing site has scored since, before it proposes its old verdict.

Not taken: counting a site with unreadable held-out rows as absent. A fleet whose files never return would then ship its average, which loses the run.
Refusing such a `metrics()` in `plan` would have broken tasks that follow the docs.

**Tests.** `tests/trainer/test_bad_rows.py` and `tests/simulator/test_open_verdicts.py`.

**Cost.** Files that never return hold the seal until the deadline, and for at least ten minutes. Meanwhile those sites score again and again.
