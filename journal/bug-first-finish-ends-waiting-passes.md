# A first `finish` ended passes that were only waiting

**Found by** the developers, in reading [the fix for held passes](bug-finish-ended-every-wait.md).

**How it showed.** The passes stood still for lack of trainers or of a majority of the cells, or crawled at the pace of a slow site with its own class. A plain `finish`, which lets held passes go on, acted as `--quick` and dropped the rest of them.

**Cause.** Only one kind of wait was reported to `finish`, by a sample of each cell. The slow site's wait had no name at all.

**Fix.** `finish` asks every site. The slow site names its wait, and is excused like an absent one. In the other waits, known by the sites' word or by the count of cells that answer, the order excuses nobody and hurries nothing.
Excusing the silent sites there was not built: the first cells to return would make the passes without the rest.

**Tests.** `test_sites_tell_finish_of_a_wait_that_no_excuse_can_end`, `test_a_first_order_does_not_end_passes_that_wait_for_sites`, and `test_a_slow_site_that_sets_the_pace_says_so_and_can_be_excused`.

**Cost.** A plain `finish` during aligning calls all sites, as `status` does. An observer that reaches no majority of the cells needs `--quick` to end the passes.
A first version also counted silent members, and an independent test found that it then took a sound cell for stalled.
