# A minority of clocks that were ahead began the merge at once

**Found by** reading, during [the fix for clocks that are behind](bug-wrong-clocks-installed-first.md). The simulator then showed it.

**How it showed.** Three clocks of seven were a day ahead, and two right ones were installed last. The first five froze their untrained models at once, and excluded the other two.
In a cell of five it took two clocks that stepped while two members were down.

**Cause.** The run's clock was the median of those who answered. A clock that is too late is corrected when the others come, but a cutoff cannot be taken back.

**Fix.** At most w = n - majority(n) clocks of a cell are wrong, so of the w + 1 latest readings one is right. The run's clock is set to the earliest of those, or to the median if that is earlier.
A clock that is already set stays while it lies between the two. With all members up, they are the same.

**Cost.** Three right clocks beside two that are behind read exactly like three that are ahead beside two right ones, while two members are down. So the cell now follows the late clocks in both cases,
until a member returns or a clock is set. That takes more than half of a cell to be down or behind. Two facts narrow it. A clock from before the bundle was written is known to be wrong, so one fewer
can be ahead. And once a member has contributed, the median counts again, or a site that restarts in such a cell would miss the merge.

**Not chosen.** Holding back only the merge, and pacing by the median: trainers stop at their own cutoff, and would not have gone on.

**Tests.** The two `test_clocks_that_are_ahead_...` of `tests/simulator/test_clocks.py`. The two after them guard the cost.
