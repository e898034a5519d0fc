# A scheduler of one's own class ran past its end

**Found by** an independent test of clients.

**How it showed.** A subclass of `LRScheduler` with `1 - last_epoch / max_steps` fell to a negative rate. Without aligning the run shipped 13.0, for 86.3 with the same formula in a `LambdaLR`.

**Cause.** An end was known only by the attributes of torch's own classes. So a warm-up with `total_iters` also passed for a whole schedule.

**Fix.** `own_schedulers.py` reads `get_lr` as a function of the step, on a copy, and the end is found as for a `LambdaLR`. A named length over which the rate only rises is no end. More attribute names would have been one more guess.

**Test.** `test_a_class_of_ones_own_is_stretched_too` and `test_a_long_one_is_not_walked_step_by_step` fail without the fix. `test_one_that_shows_no_end_moves_once_an_update` has the classes that must get no end.

**Cost.** Such a class without an end is tried at some 560,000 steps, once: about a second for one group. Several groups count as one schedule, by their highest rate.

**Left.** A class that overrides `step`, computes from the last rate, changes its own state, or holds another object, such as a trainer whose limits move, cannot be read so. It moves once an update, as before, unless it names its length.
