# With one cell of three away to the end, a moderate gain is not sealed

**Found by** the audit's `turn-cut-off`, seed 6311, at `3b4e7ea` and since. **Open.**

**How it shows.** The two cells make all 561 passes and gain 11 points on their own rows. The seal waits over 100 s for the third, which has nearly half of the weight.
At `3b4e7ea` it then kept the average and said why. Since, the rig has given up first.

**Cause.** That is the guard for absent sites. The dark cell took no part in the closing and has scored nothing, so the others see the same whether the passes
have left its knowledge whole or have erased it. Any rule that ships the first case ships the second, which is a final model below its average.

The wait is about twice its limit, since a try counts its hold and not the timeouts for the dark cell. It is then repeated for the best earlier model.

**Tried.** Counting each try's real time, and waiting only once, took the seal from 98 s to 48 s in the simulator, with the same verdict. That was not kept:
the wait is bounded, and the cell's return in it is the only way to the gain.

Knowing [the absent sites' classes](bug-few-absent-sites-with-their-own-class.md) does not settle it. That can show a risk, but cannot rule one out: a cell may have the others' classes, and
readings that only its own turbines give. Two fleets that differ only in the dark cell's readings can send the other cells the same gradients and scores, and only one of them should seal.

**Test,** expected to fail: `test_absent_sites.py::test_two_cells_of_three_seal_a_moderate_gain_without_the_third`.
