# A site that is billed both ways can pass its own bill

**Found by** reasoning about [billing in both directions](overlay.md#billing-in-both-directions).

**How it shows.** In the simulator, a finished site of seven loses its disk ten times. It sends 16.2 MB and receives 27.6 MB, on a budget of 40 MB. After one loss it is within that.

**Cause.** The plan halves what a site may send, and no meter counts what it receives. Each download costs the site few of its own bytes.

**Still open.** Charging received bytes was considered: a site that had stood in for others would go silent just when it needs the result.

**Tried.** Charging only the pieces that a site pulls after it has lost its disk, and pulling none once its bytes are spent. The bill then stopped at 34.3 MB of 40. But the site got the model
again once, where it now does five times, and three of those within its bill. The ledger holds half of the bill, and lost disks forfeit most of that. So it was not kept.
An exact cap needs a second mark, for received bytes, that a quorum records. A latecomer could then no longer finish from one neighbour.

**Test.** `test_a_site_that_is_billed_both_ways_and_keeps_losing_its_disk_stays_within_its_bill`, which is expected to fail.
