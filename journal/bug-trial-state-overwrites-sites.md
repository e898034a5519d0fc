# Bundles in which a trial had run overwrote the real sites' state

**Found by** an independent test of the operator's tools, on 105ad6b, by following two pages in order. The first runs nodes inside `bundles/`. The second provisions real sites into the same folder,
and copies it again for an upgrade. That put the trial's databases over those of all four sites, and the run was lost after each had logged `saved`.

**Cause.** `provision` knew that the folder held a site's state, and still said to copy it.

**Fix.** It refuses to write a real site's bundle into a folder where a node has run on a loopback address. The manual's `rsync` line leaves a site's state out, for a trial on any other address.
Refusing every used folder was rejected, since a site may run in place and be provisioned there.

**Cost.** One more refusal, which names its remedy.

**Test.** `test_bundles_in_which_a_trial_has_run_are_not_sent_to_real_sites`.
