# After an order to seal, a dead cell was awaited about four times as long as promised

**Found by** an independent test of the core, at 105ad6b.

**How it showed.** With one cell of three dead, the seal took 45 s where the manual allowed about 25. In the simulator it took 133 to 199 s, for a wait of 38.

**Cause.** Each candidate had a wait of its own, and a try counted its hold but not the timeouts of its calls.

**Fix.** After the order, the real time of all tries that brought nothing counts against one limit. Those seals now take 80 to 127 s, which includes fetching and scoring two candidates, and the votes.
Without an order the longer wait stays, since a cell that returns in it [saves the gain](bug-a-lost-cell-costs-the-gain.md).

The same test found that a plain `finish` in training does not shorten the wait. That order only moves the cutoff, and aligning follows in full, so the manual's sentence was wrong.

**Test.** `test_finish_and_a_dead_cell.py`.

**Cost.** After the order, a site that returns late has less time to vouch for a gain.
