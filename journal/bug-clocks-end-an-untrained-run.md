# Most clocks ahead ended a run before it began

**Found by** an independent test of the core, with wrong clocks.

**How it showed.** Nodes waited for the start. Three clocks of four jumped an hour ahead, and were mended before the start. Every site was excluded, and nothing could be salvaged.

**Cause.** The run's clock is the cell's median, and it was past the cutoff. The promise is that this costs only steps, but there were none.

**Fix.** A site without a step takes the earliest time that any plausible clock gives, its own earlier reading among them, if the median would put it past the cutoff.
It follows the median again once a member has begun the merge, since there is then a model to be had.

**What remains.** If every clock that a site ever reads is ahead, from its start, that is the same as a fleet that was started after its cutoff.

**Test.** `test_most_clocks_cannot_end_a_run_in_which_nobody_has_trained`, which fails at 9b629775.

**Cost.** A cell in which no trainer ever ran waits for its latest clock before it excludes itself.
