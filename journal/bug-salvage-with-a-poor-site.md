# `salvage` crashed on a roster with a poor site

**Found by** two independent tests, of the operator's tools and of the record of requests.

**How it showed.** With one site on 6 models beside others on 20, `salvage` ended in a `ValueError`.

**Cause.** It took the usual site's gossip off every budget, which left the poor site's negative.

**Fix.** Each site gives up only its own share of that. **Test.** `test_a_poor_site_gives_up_only_its_own_share_of_gossips_bytes`. **Cost.** None.
