# A decay that turned between two epochs climbed without bound, and restarts got a false end

**Found by** an independent test of [the fix for decays by epochs](bug-decay-by-epochs-climbs-from-its-floor.md).

**How it showed.** `(1 - epoch / 4.3) ** 2` in a `LambdaLR` got no end, so its rate rose for the rest of the run. And endless cosine restarts with 390 batches an epoch or more got a length of millions of steps, so a run went through thousands of cycles.

**Causes.** Only a climb that mirrored the last drop counted as a turn, and these stairs are not symmetric. Beyond 262,144 steps a function is sampled in strides. Once a stride is an epoch long, a cycle's stairs look like one gradual fall.

**Fix.** A first climb also ends a schedule if it never stops: the function never falls again, and still rises by a fifth in its last doubling before step 2³⁰. No loop means that.
An end that only the strides find is dropped if the function has already started again twice, is no lower there than at its first floor, and rises afterwards.

**A first try** (75db14e0) looked only at doublings of the step, which all fall just before the ends of long cycles. It also dropped the true end of restarts under one long cosine. An independent test found both.

**Tests.** `test_a_decay_that_turns_between_two_epochs_ends_at_its_floor` and `test_endless_restarts_by_epochs_have_no_end`. Fifteen of their 17 cases fail without the fix.

**Cost.** A schedule without an end is tried at up to 262,144 more steps, once.

**Left.** A cosine that turns between two epochs stays below its peak, and still gets no end. Taking any small first climb for a turn would end restarts with a warm-up, as c6507665 did. Endless restarts whose cycle is longer than 131,072 steps can still get a false end.
