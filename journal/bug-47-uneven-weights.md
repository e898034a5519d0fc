# A heavy site's death left the others' contributions as noise, and light sites bloated the sum

**Found by** an independent test of the merge on real nodes, at edf8ae2.

**How it showed.** Three sites had 500 rows and one a million. The big one died, and the average scored 21 where its contributors'
models averaged to 95.5. Without gossip, two sites of 16 rows among six of 400,000 spent the whole budget, and some never got the model.

**Cause.** An exact sum needs the finest grid among its terms. To keep it small, a light site rounded as a site of the mean weight
would, which is right only if the heavy sites are in the sum. Without gossip it did not know that mean, and added 15 bits to every value.

**Fix.** A site now coarsens its grid by a factor of two at most. The sum, which knows its terms, does the rest: where their mean spacing is
twice the finest or more, it is rounded to the nearest point of a grid near that mean. That is a pure function of the terms, so any site
can redo it, and `verify` and the audit each do. It is off by less than 1.5 steps of the coarsest contribution, whose own rounding is up to one.
A total is then at most 2 bits a value above the plan's figure. The plan sets those aside, or on the least budgets leaves them to the slack for repairs.

**Not done.** No sum can be both exact and bounded: weights a million apart take 20 bits more. Paying for that would more than double
the commit. Rounding down to the power of two below the mean let one tiny site add a whole bit.

**Test.** `tests/tensors/test_uneven_weights.py`.

**Cost.** Sums of uneven sites are rounded, in format 3 only. A site below a hundredth of the typical weight may leave no trace in the average,
where it used to leave a little noise. Light sites send up to a full contribution. Runs planned under formats 1 and 2 keep exact sums, so there a
site coarsens by up to eight, and one far lighter than that still enlarges the total.
