# Bug 50: the run's clock counted answers, and was not read again

**Found by** independent tests of the core and of the system around it.

**How it showed.** One clock that was an hour ahead got a healthy site excluded before the start. A fleet that booted before NTP waited ten years. A machine that had been suspended slept through the run.

**Cause.** A poll added a reading for every answer, and asked a member that had not caught up again and again. After that only a tranche read the clock, and an idle site asks for none.

**Fix.** A poll keeps one reading a member, and waits for all members, or a patience, if the first ones differ. A tranche no longer moves the clock: if its readings do not fit, `cell/timekeeping.py` takes a second, wide one.
It does the same when the wall clock jumps against the monotonic one, which it looks for at least once a minute until the cutoff. A site whose clock moved tells its cell. Without that, those that were corrected first, while most were still wrong, would stay wrong.

At first any misfit caused a second reading, and slow processors doubled the upkeep in `test_overload.py`. A reading now carries its own error, which is half of its call.

**Tests.** `tests/simulator/test_clocks.py`. The three cases on real nodes now end rightly. The simulator cannot stop a monotonic clock, so a suspend is tested only as the step that it looks like.

**Cost.** One poll of the cell for each step, and one more at each member if the run's clock moved. The pause between them grows, so a clock that keeps stepping costs little. With a wrong clock and a dead member, a start takes a patience longer.
