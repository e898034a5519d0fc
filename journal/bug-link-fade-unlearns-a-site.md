# A link that faded in sketched passes cost more than one that failed

**Found by** an independent test of the core, on real nodes.

**How it showed.** Ten seconds of a slow link, at one site of four with classes of its own: 85 to 88 for 96.3.

**Cause.** A slow site adds to one pass in eight, and slowness is remembered for long. No pass was held for it.

**Fix** (9dd2b8e4). A site with classes of its own does not say that it is slow for as long as the passes would wait for it. The same run then scored 96.5.
The simulator showed a full disk during the hand-over passing for a slow link, so that time no longer counts.

**Tests.** `test_a_slow_link_with_a_class_of_its_own_is_in_every_sketched_pass` and `test_a_disk_that_was_full_in_a_handover_does_not_make_the_sites_link_slow`.

**Cost.** Such a link sets the pace of the passes until the deadline.

**Still open.** An outage of 20 s during the hand-over passes for a slow link. Counting from the site's last known outage changed nothing in that seed.
