# Sites that were short of bytes shared the limit on slow links

**Found by** a review of [the first fix for poor sites](bug-poor-site-drops-out.md), and an independent tester's lead.

**How it showed.** Two poor sites of six dropped out of the sketched passes early. So did one beside a slow link, and the poorest in a turn that had been shortened for others.

**Cause.** Saving bytes was the flag for a slow link, and all such flags are cleared once over a quarter have one. A site also compared its bytes with the planned passes, and not with those that the turn would make.

**Fix** (9dd2b8e4). Saving is a list of its own in the log. All but a majority can be spared, savers first. A saver that the majority needs sets the turn's length.

**Tests.** `test_a_third_of_the_sites_that_faults_have_made_poor_finish_the_sketched_passes` and `test_all_poor_sites_finish_the_sketched_passes`.

**Cost.** The others relay for up to half of the turn. One more field in an addend and a total.
