# Bugs 19 and 26: faults use up a site's bytes, and it never finishes

**Found by** the simulator: seeds 21000190 and 22000663 at `f298d47`, replayed there.

**How it showed.** In each, one site crashed six or eight times within 35 s as the merge ended, with an empty, old or damaged disk in most. It then waited for "a new run, as its budget is spent", or for
pieces that it could not pay to ask for. The rest of the fleet finished.

**Cause.** Forfeits, and not traffic. Each lost disk cost the open tranche, an allowance and whatever was prepaid for latecomers.

**Fix.** That was [mended before](mending.md#what-the-seeds-found): a finished site keeps bytes for its own restarts. Nothing was changed now.

**Test.** `test_a_site_in_a_crash_loop_with_every_kind_of_bad_disk_gets_the_model` retells the second seed, and ends with 4 MB of 20 left.

## What remains, and why no fix is possible

Every restart costs handshakes, and every lost disk a download. A cap pays for only so many, and the cap comes first.

| Story, on 5 models | It survives | Why not more |
| --- | --- | --- |
| A fleet of 6 restarts every 5 s in the commit, with a budget of 4 MB | 20 restarts, and not 40 | A start costs about 20 kB, so the 150 of the open test take 3 MB, of a budget that gossip has mostly spent |
| A finished site of 7 loses its disk every hour, with 4 or 20 MB | 4 times | At 20 MB its peers have 23 MB left, and the 20 downloads of the open test take about 40 |

Of the second site's 3.9 MB, 0.4 MB are sent. It forfeits 2.8 MB that it had prepaid, and the rest in allowances and tranches. Not prepaying after a lost disk would make that about 7 times, by arithmetic, but would leave
such a site unable to serve a latecomer alone. We left it. The model is not lost with that site, and can be copied to it by hand.

The first story [had a fix after all](bug-restarts-run-dry.md). The second is in `tests/simulator/test_known_issues.py`, and is expected to fail.
