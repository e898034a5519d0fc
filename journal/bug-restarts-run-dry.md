# Restarts and resets were paid for in bytes

**Found by** the simulator, and kept as [a limit](bug-19-and-26-running-dry.md). A review of the design saw that its proof assumed that every start speaks at once.

**How it showed.** Six sites on 4 MB restarted every 5 s in the commit. After 40 restarts they had no bytes, and nobody finished. On 1 MB, so did ten minutes in which one message in ten reset its connection.

**Cause.** Each start and each reset costs handshakes at both ends, however little it gets done. Nothing slowed them down.

**Fix for restarts** (`budget/restarts.py`). A start is *costly* if the last life was shorter than two patiences, or half of aligning's bytes are gone. Six are free, or as many as 5% of the budget pays for, and a run's duration forgives as many.
After that, a start opens no socket until it has lived three times as long as those before it. So a crash loop costs nothing, and its end is noticed soon. Where lives are long enough to be of use, one speaks anyway, at gaps that grow fourfold.

| Tried, on 150 restarts | Every 5 s | Every 12 s |
| --- | --- | --- |
| Gaps that double, 8 free | Finished | Ran dry: 13 lives caught up |
| No gap lets a brief life speak, but silent time forgives | | Ran dry: 14 |

Only the time of one life now forgives. With that, 150 restarts every 5 s and 60 every 12 s both finish. The six free ones still cost that small fleet passes.

**Fix for resets** (`Resets` in `net/patience.py`). Once connections that broke at once have cost a share of the merge's bytes, each further one makes the pause before the next dial to that peer four times as long.

| Share, growth | Of 9 runs with 5 or 10% of messages resetting, for 10 or 60 minutes, all sites finished in |
| --- | --- |
| No pauses | 1 |
| 25%, 3 | 3 |
| 14%, 4 | 6 |
| **6%, 4** | 9, and one of those excluded a site |

That first version stalled a fleet that had the bytes to go on: in `test_connections_that_keep_breaking_cost_little_but_their_handshakes`, passes came to take hours.
So resets now count only while a site has no bytes left for passes. Until then they cost passes, as before.
At four aborts a second that story then made 47 passes, where it asks for 48 and had made 49. No site had paused: only its timing had changed. But most ended with two passes' bytes unspent,
since they kept a spare pass on top of a cost that was measured with the faults in it. Without that spare it makes 51.

**Cost.** A site that pauses looks down, and can be excluded. After a storm of resets the fleet waited up to twice as long again as the storm had lasted. Once in the nine it would have finished without any pause.

**What has no fix.** Resets that never end. If a merge takes m messages, and each resets its connection with chance p, handshakes cost about m p 3 kB whenever they are made. In the story that is over 600 kB of 1 MB.
Pauses only put that off, so `test_on_a_small_budget_a_site_whose_link_flaps_through_the_merge_is_saved_and_gets_the_model[0.1]` still fails.
Nor can a site that keeps losing its disk count its starts, and k lost disks cost its peers k downloads, which no budget covers for every k.

**Tests.** `tests/simulator/test_restarts.py`.
