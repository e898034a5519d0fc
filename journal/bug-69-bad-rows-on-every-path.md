# Bad rows were skipped on only some paths

**Found by** independent tests of the clients, at edf8ae2.

**How it showed.** An own loop with BatchNorm rolled back at each batch that it skipped, and 93% fell under 50%. One
unreadable row stopped a stream's training for the run. One NaN in arrays kept a site out.

**Cause.** Only a task's stepper put buffers back, only a Dataset with indexes was guarded against errors, and arrays
had a refusal of their own.

**Fix.** Loops and tasks share `BufferUndo`, which now also covers large buffers that are planned to change. A loop's
batch that puts NaN into a buffer is skipped even if the loop does not say so. Arrays with gaps get the guard of every
other Dataset. A stream yields its errors in their rows' places. A generator cannot go on after one, so the rest of its
pass is counted as skipped and the next pass begins.

**Tests.** `tests/tasks/test_bad_rows.py`, `test_a_loop_that_leaves_out_a_batch_of_nan_keeps_its_other_steps`.

**Cost.** An own loop copies and sums its changing buffers at each batch, which waits for a GPU if the model has any.

**Not chosen.** Filling a dead generator's pass with empty batches. That keeps positions exact, but could use up all steps.

**What a second independent test found.** A cached mask of `-inf` counted as damage, so a loop skipped every
batch, and a buffer set to None crashed it. Only new NaN is damage now, and caches are left alone
(`test_a_cache_that_is_built_or_dropped_is_no_damage`).
