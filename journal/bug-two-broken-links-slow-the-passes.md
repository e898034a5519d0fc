# Two broken links slow the passes

**Found by** an independent test of [the fix for one broken link](bug-broken-links-stop-the-passes.md), at 0ace013. Among six live sites, two pairs could not reach
each other. Three fleets had made 24 to 40 of 105 passes after 200 s, where about 10 s were planned. One fleet of 3b4e7ea made 66, so that fix may have made this case slower.

**Cause.** A pass over a broken link calls both of its ends missing. Two of six are many, so the turn waits for them. They hear every roll call, but
hold back for twice as many rounds after each absence, and the rounds are now ever longer roll calls. The wait begins anew whenever they are heard.

**Tried.** An absent site asked to return at once if the turn was waiting for it. Three simulated fleets then made 86 to 92 passes in 1,170 to 3,570 s, against
88 to 92 in 2,310 to 3,030 s, and all ran out of bytes. That was not kept.

**Fix.** The cause lay deeper: every round laid its trees over the broken links again. One such link among six sites made the passes ten times as slow, and kept one site's gradients
out of most slices. Now a site names in its addend each member that it cannot reach though the others hear it, at a roll call or in two passes running, and the log lists that link until the site reaches it again.
`merge/align/turns/tree.py` gives the lower end another parent, which waits for it. So neither end is called missing.

| Simulated fleet | Passes, before and after | Seconds | Sites in a pass's thinnest slice |
| --- | --- | --- | --- |
| 6 sites, no broken link | 105 of 105 | 131 | 6 |
| 6 sites, one | 99, 105 | 1,303, 140 | 4.8, 6.0 |
| 6 sites, two | 89, 105 | 2,309, 137 | 4.1, 6.0 |
| 6 sites, three at one site | 0, 105 | 531, 165 | 0, 6.0 |
| 4 sites, one | 84, 100 | 224, 195 | 3.0, 3.8 |
| 4 sites, two | 105, 105 | 59,131, 148 | 3.0, 3.9 |

Of 14 fleets of 5 to 16 sites with one to five random broken links, 13 now make all passes, where 8 did. In the last, five sites had lost five of their ten links. It keeps the average and says why, as before.

A later independent test showed the same on real nodes: with one broken link among four sites, one of them added to 16 of 144 passes, and the fleet kept its average.

**Cost.** One more field in addends and totals, which takes a byte while no link changes. Sites that take another in relay more, so four sites with one broken link run out of bytes five passes early.

Listing a link after one pass cost a fleet with aborted connections one or two passes of 49, so it takes two. The figures above are from before that change.

**Tests.** `tests/simulator/test_broken_links.py` and `tests/merge/test_tree_detours.py`.

Once passes were held for an absent site, CI showed that a mended link stayed unused for 70 passes: its probes had backed off all through the hold. They now begin afresh when a hold ends.
Test: `test_the_trees_use_a_link_again_once_it_is_mended_and_list_none_for_a_dead_site`.
