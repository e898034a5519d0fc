# A stream was shuffled only in parts, whose size its first batch set

**Found by** an independent test of [the first fix](bug-stream-measured-by-its-first-rows.md).

**How it showed.** Batches that grew, or held text, took more than the 256 MB. A larger stream still ended on its last weather.

**Fix.** The order is now that of a whole pass, and follows from the seed alone. Each reading keeps as many of the next batches as fit, by their own sizes. A stream that would take over eight readings a pass, or is too slow, is shuffled in parts as before.

**Tests.** `tests/trainer/test_stream_order.py`.

**Cost.** A stream of 2 GB is read eight times a pass. One that turns out too slow loses up to a minute at each start.

**What stays.** More readings would cost a site its steps. A copy on the disk was not built: it needs as much room as the data, and a batch need not be of a type that can be stored.
A stream that can be read only once cannot be mixed beyond what is held. A loop's loader has no fix, since a loop that carries a state from batch to batch takes the same batches.
