# A stream in the order of time was measured by its first rows

**Found by** an independent test of task files, on four real nodes.

**How it showed.** Four streams of 100,000 rows came from one distribution. Three began at the rated speed and one in a calm, and that one was excluded as "far from the fleet's".

**Cause.** Scales and profiles come from the first tenth of training. Other rows are shuffled, but a stream shows only its beginning in that time.

**Fix.** A task's trainer without a checkpoint draws 1,024 rows from all along its stream. Before its first step it shows them to the screen and the scales, and trains nothing on them.
All four sites then contributed in both runs, and the average scored R² 99.8, where it had scored 99.4.

**Test.** `test_what_the_fleet_hears_of_a_stream_is_not_only_its_first_rows`, and the one after it.

**Cost.** One more pass over the stream at the first start, within [the same time](bug-stream-with-a-bad-file.md) as its count, and 32 batches.

**Still open.** A slower stream, and an own loop's loader, are measured as they come. `keep_outliers` lets such a site in.

The same test found a stream refused that began with 1,500 rows of a stop, since the trial of standardising measured its scales on 1,024 rows only. 26cc66d had just mended that.
