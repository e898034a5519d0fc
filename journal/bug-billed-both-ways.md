# A site that is billed both ways could pass its own bill

**Found by** reasoning about [billing in both directions](overlay.md#billing-in-both-directions).

**How it shows.** In the simulator, a finished site of seven loses its disk ten times. It sends 16.2 MB and receives 27.6 MB, on a budget of 40 MB. After one loss it is within that.

**Cause.** The plan halves what a site may send, and no meter counts what it receives. Each download costs the site few of its own bytes.

**Not chosen.** Charging received bytes was considered: a site that had stood in for others would go silent just when it needs the result.

**Tried.** Charging only the pieces that a site pulls after it has lost its disk, and pulling none once its bytes are spent. The bill then stopped at 34.3 MB of 40. But the site got the model
again once, where it now does five times, and three of those within its bill. The ledger holds half of the bill, and lost disks forfeit most of that. So it was not kept at first.

**Fix.** The cap comes first. After any restart, the ledger is charged half of the pieces that the site pulls beyond those that it sends, since the ledger is half of the bill.
That needs no knowledge of what the disk has lost, and a site that does its usual part pays nothing. One whose bill has no room pulls nothing, and says that its budget is spent.

**Cost.** Such a site gets the model again fewer times. In its first life a site is still not metered for what it receives, which only the plan bounds.

**Tests.** `test_a_site_that_is_billed_both_ways_and_keeps_losing_its_disk_stays_within_its_bill`, and the one after it.
