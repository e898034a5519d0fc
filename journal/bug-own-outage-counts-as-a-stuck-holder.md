# A site's own outage made it give up on the newest weights

**Found by** `python -m simulator --whole --healing --seed 32000529`, at 9b629775.

**How it showed.** After all sites had been offline for 20 minutes, 5 of 7 passes shipped.

**Cause.** The limit on a stuck transfer ran during the asker's own outage. Each time that it passed, the owner turned to an older state.

**Fix** (9dd2b8e4). The site's own outages do not count.

**Test.** `test_a_long_outage_of_all_sites_loses_no_step`.

**Cost.** A run with a link at 3% of its rate, which was 11 minutes late already, was 19 minutes late after that commit. We did not find which of its changes did that.
