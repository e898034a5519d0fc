# Two broken links slow the passes

**Found by** an independent test of [the fix for one broken link](bug-broken-links-stop-the-passes.md), at 0ace013. Among six live sites, two pairs could not reach
each other. Three fleets had made 24 to 40 of 105 passes after 200 s, where about 10 s were planned. One fleet of 3b4e7ea made 66, so that fix may have made this case slower.

**Cause.** A pass over a broken link calls both of its ends missing. Two of six are many, so the turn waits for them. They hear every roll call, but
hold back for twice as many rounds after each absence, and the rounds are now ever longer roll calls. The wait begins anew whenever they are heard.

**Tried.** An absent site asked to return at once if the turn was waiting for it. Three simulated fleets then made 86 to 92 passes in 1,170 to 3,570 s, against
88 to 92 in 2,310 to 3,030 s, and all ran out of bytes. That was not kept. Not waiting for a site that is heard is left to try.

**Test.** Still open: `test_two_broken_links_among_six_sites_cost_no_passes_and_little_time`.
