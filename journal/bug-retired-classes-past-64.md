# A retired site's classes are not guarded among more than 64, and `untaught` can be wrong

**Open. Found by** two independent tests of the seal, on real nodes, at 78a8ef8 and 39e119d.

**How it showed.** One site alone had 16 of 100 classes, and was retired. The next run sealed 82.5 over an average of 85.5, and reported a gain. With 60 classes it keeps its average.
The manifest also lists as `untaught` the classes of a retired site, and those of a site that only joined the passes and died before it scored.

**Cause.** Classes beyond 64 share their places in a site's record, so none of them ever seems to lack rows. `untaught` goes by the contributors, the sites met in gossip and the judges.

**No fix was tried.** The judges' own rows would name the missing classes, but with many classes some are always missing by chance, and every retirement would cost the gain.

**Test.** `test_the_classes_that_a_retirement_leaves_without_rows_are_known_among_a_hundred`, which is expected to fail. The wrong list has none.
