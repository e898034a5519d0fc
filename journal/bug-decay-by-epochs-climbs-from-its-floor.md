# A decay by epochs climbed again from its floor

**Found by** an independent test of the schedules. 0.11.0 does the same.

**How it showed.** `0.01 + 0.99 * (1 - step // batches / 5) ** 2` in a `LambdaLR` rose to 23 times its peak. Two runs shipped 12.8 and 17.1 for 94.5, and `verify` passed the second.

**Cause.** A run goes on beyond the loop's own epochs. Only a gradual fall ended at its floor, and stairs only at zero.

**Fix.** Stairs without another end stop where their first fall has levelled out, if the next one climbs back by exactly the last drop. A cosine or an even power does that.

**A first try** (c6507665) looked at every climb, and before other ends. An independent test showed that it gave restarts a false length, and cut a table at its first floor. `test_no_other_climb_ends_a_schedule_by_epochs` has both.

**Test.** `test_a_decay_by_epochs_ends_at_its_floor_too`, whose eight cases fail without the fix.

**Cost.** An endless cycle of such stairs is taken for one decay, as a gradual one is. A schedule without an end is tried at 262,144 more steps, once.

**Left.** [Two kindred cases](bug-schedules-that-turn-between-epochs.md) were mended later. A group that starts at 60% still stretches its neighbour's schedule 2.4 times, if that one stays at its floor.
