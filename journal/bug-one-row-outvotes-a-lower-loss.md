# One wrong row among many outvoted a lower loss

**Found by** `tests/rehearsal/test_absent_faults.py` on busy cores. That test is unchanged.

**How it showed.** A killed loop came back after the cutoff, so [its few steps weakened the average](hardly-trained-sites.md). The passes won that back, but in 5 of 10 such runs the seal kept the average.
It found 93 to 94% of a new fault, where the other runs' final models found 98.5%. `verify` passed.

**Cause.** The two models differed on one of 640 judging rows, and the candidate had it wrong. Its loss was 14 to 31% lower.
A lead's standard error comes from the rows that differ, so a single one is a whole standard error among any number of rows. With a lower loss, a candidate may trail by less than that.
So even a million rows would have refused it. Whether one row already counted as trailing by over one standard error was left to rounding.

**Fix.** In the last test of [the verdict](one-verdict.md), a candidate that trails in wrong classes on the withheld rows is forgiven one row. That can only turn a verdict with over 256 rows and a lower loss.
A candidate that trails by over one standard error is refused as before, and that limit now has room for rounding. Flags, quantities and leads in the loss are judged as before in the last test.

In 11 runs on real nodes with the site as late, ten corrections shipped, with 98.3 to 98.9. Seven of them had that one row against them. The eleventh had a higher loss, and its average had 97.3.
One of the 11 still failed the test: on its starved cores sites took under 100 of 256 steps, and the average had 73.

**Beside the old rule.** 13 runs of `experiments/seal/zoo.py` at 6 sites, each with 1,000 draws of a judged pass and of the rows that judge. Gains are in points of accuracy on 10,000 held-out rows:

| Rows that judge | Verdicts that turn | Their mean gain, and the worst | A loss of over 0.6 ships, before and after |
| --- | --- | --- | --- |
| 300 | 1.5% | 1.0, -0.4 | 0.01%, 0.01% |
| 640 | 0.5% | 0.8, -0.4 | 0, 0 |
| 2,000 | 0.05% | 0.2, -0.4 | 0, 0 |

`experiments/seal/record.py` no longer runs as it is, so only its trails were kept, and the paired test was applied to them alone.

**Not taken.** A longer run would leave the loop time to come back, and would hide the case.

**Cost.** A model with a lower loss can ship with one more wrong row, which is under 0.4 points of the judges' accuracy. If that row is of a rare class, it is more of that class's recall.
Two rows still refuse a gain that the judges' few faults cannot show.

**Test:** `test_one_wrong_row_among_many_does_not_outvote_a_lower_loss`.
