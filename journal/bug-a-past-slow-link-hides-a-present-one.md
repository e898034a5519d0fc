# A link that had been slow made a relay of one that still was

**Found by** the simulator: seed 95000871 at 3103529.

**How it showed.** One site of a cell of six ran at 3% of its rate throughout, and another had been slow for half a minute of the commit. That cell's turns took 800 and 1,900 s, against 35.

**Cause.** A site that has called itself slow in the commit says so in every turn. If over a quarter of a turn's members are slow, none is spared. So the crawling site relayed, and every pass waited for it.

**Fix.** Once a turn has had too many, a site that has the average goes only by how its link is now. The seed seals at 3,229 s, where it took until 5,872.

**Test.** `test_a_link_that_was_slow_in_the_commit_does_not_make_a_relay_of_one_that_still_crawls`.
