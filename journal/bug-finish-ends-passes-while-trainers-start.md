# A first `finish` ended whole passes while the trainers were starting

**Found by** an independent test of the operator's tools.

**How it showed.** All nodes restarted in the passes, and their data took a while to load. A plain `finish` then acted as `--quick`, at 5 passes of 251: 51.0, where sketched passes went on to 97.1. The documents say that it changes nothing in passes that wait for trainers.

**Cause.** `finish` knew of that wait only once the baton had made an idle lap. After a restart the baton must first be found again, and cells whose trainers are starting turn it away.

**Fix.** Each site's reply says whether it lacks a trainer for whole passes. They count as waiting if fewer than a majority of the cells have a quorum and three quarters of their trainers, which is what a visit waits for.

**A first try** (46d2ddfe) was content with one trainer in a cell, and only looked once a visit had begun. An independent test lost the passes in both ways.

**Not chosen.** Having each such site name the wait, which needs no new field. One restarted site would then make a working fleet look stalled.

**Tests.** `test_a_site_tells_finish_at_once_that_its_whole_passes_lack_a_trainer`, and the case "no trainers" of `test_a_first_order_does_not_end_passes_that_wait_for_sites`.

**Cost.** A byte in the reply. Where most cells have lost over a quarter of their trainers, ending the passes takes `--quick`.
