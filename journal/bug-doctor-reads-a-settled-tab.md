# `doctor` could fail while its node settled an earlier run's bytes

**Found by** a developer, who read `test_a_new_disk_learns_from_its_cell_what_the_site_has_spent` for races. That test polls what is owed until the node has charged it.

**How it showed.** `FileNotFoundError`, when provoked. It was not seen by chance: the window is under a millisecond, once for each earlier run of `doctor`.

**Cause.** `owed_bytes` listed the files of earlier runs and then read them. A running node deletes each once it has charged it.

**Fix.** A file that is gone is not owed, just as if it had gone before the listing.

**Test.** `test_a_tab_that_the_node_settles_while_doctor_adds_them_up_is_no_longer_owed`, which fails without the fix.

**Cost.** None.
