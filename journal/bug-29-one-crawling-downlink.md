# Bug 29: the fleet waited for one crawling downlink

**Found by** the simulator: seed 8003537 at `a14f8c5`.

**How it showed.** One site of eight received at a thirtieth of its rate. At 3b4e7ea the others had the average 1,424 s after the cutoff, where the plan allows 180. At a hundredth
it took 5,377 s.

**Cause.** A site gives up its share of the sum if it finds its link slow, and judged that by its own sending. With a sound uplink it kept the share, and nobody could finish
before it had pulled its slices.

**Fix.** Once its cell has decided, a site watches whose slices are still on their way. If that is most members' for as long as any transfer may stall, the fault is its own, and it hands off
its share. Sources that refuse or hold a pull do not count. The two cases now take 138 and 137 s.

**Test.** `test_one_crawling_downlink_does_not_make_the_others_miss_the_deadline`.

**Cost.** A site whose peers are mostly slow may hand off work that it could have done.

**What remains.** We tried 4, 8 and 16 sites, at a quarter to a hundredth of the rate, from the cutoff or from the first store. One of those 24 cases is still late, by 139 s: 4 sites at a tenth from the cutoff.
There the decisions themselves take that long, probably since a relay that still moves is not bypassed.

The other half, waiting again for members that are long dead, was [mended before](running-dry.md#with-turns), and has its stories in `tests/simulator/test_running_low.py`.
