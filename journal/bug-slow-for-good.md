# A brief fault in the commit left a site out of seven passes in eight

**Found by** an independent test of the core.

**How it showed.** One site of four had a full disk for 2.5 s at the cutoff, or a slow link for 5 s. The model scored 73.5 or 79.4 for 96.5, with all passes made, and `verify` passed.

**Cause.** Such a site hands off its share of the commit, and nothing clears that flag. Sketched passes read it as a slow link.

**Fix.** They no longer read it, and go only by what the link carries now. The rule for many such sites went with it.

**Test.** `test_a_fault_that_ended_in_the_commit_costs_a_site_no_passes`, which fails at 9b629775.

**Cost.** A link that stays slow relays again until its own gauge notices, which slows those passes. That is unmeasured in a large fleet.
