# A full disk was awaited like a trainer that is about to score

**Found by** the audit's `damaged-disks`, seed 7301.

**How it showed.** One site of ten had a full disk from before the cutoff. The others ended their passes at 54 s, and had not sealed when the audit gave up at 266 s.

**Cause.** The site could store neither the average nor the correction, yet answered that its score was on the way. That earns the ten minutes of a starting trainer,
for each model that is judged. A site whose disk is too full to count its bytes falls silent, and already got only the wait for one that is down.

**Fix.** While its disk refuses writes and it lacks the correction, a site says that nothing is on the way. Relays go on asking it, so it counts as soon as it has room.
If half of the weight has not scored, the long wait still applies. The simulated seal takes 54 s in place of 908.

**Test.** `test_full_disk_at_the_seal.py`.

**Cost.** If the gain does not cover such a site, its operator has two grace periods and the seal's planned time to make room, in place of ten minutes or more. After that the fleet keeps its average, and says why.
