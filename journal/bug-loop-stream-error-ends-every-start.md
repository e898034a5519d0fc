# One bad line at a stream's end stopped an own loop at every start

**Found by** an independent test of own loops, on four real nodes.

**How it showed.** A generator in a `DataLoader` raised at row 3,900 of 4,000. The program ended, and again at once after each restart. The site contributed 117 steps, where the others had 2,048.

**Cause.** Only a loader that can go on after an error had it skipped, though the manual promised that for streams too.

**Fix.** The error counts as a skipped batch, and ends the epoch. As with a task, it is still raised if under half of the stated rows came before it, or a site would train on a few rows at its full weight, with status 0.

**Tests.** `test_a_stream_that_fails_late_loses_the_rest_of_its_epoch_also_across_a_restart`, and the one after it.

**Cost.** The site keeps the weight that it states. A failure that would have passed also costs the rest of that epoch.
