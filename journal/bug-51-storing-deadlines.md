# Bug 51: storing deadlines excluded healthy sites

**Found by** an independent test of the core.

**How it showed.** Two of four sites had too few rows, and the links were slow. The other two were excluded while still sending, and there was no model. And a site whose trainer stalled in its last checkpoint was excluded, with a sound one on its disk.

**Cause.** The deadlines are multiples of the time at which half of the slots were decided, and an exclusion takes no time. And a site called itself at fault whenever it had frozen nothing, also during its own wait for the trainer, which can outlast the first deadline.

**Fix.** The median is over the sites that are not excluded. A site is at fault only once that wait is over and it has had the time to store, or if its disk fails.

At first both deadlines waited for that median. An independent test of the fix then filled two disks beside two excluded sites, and the merge waited for ever. So the first deadline
again counts exclusions, but slowness is a fault only by the median of those that stored.

Cutting the wait short instead would have dropped the last steps of every site on a crowded machine.

**Tests.** The last three of `tests/simulator/test_storing.py`. Both cases on real nodes now end rightly.

**Cost.** A stalled trainer can delay a short run by half of the storing deadline. Slow sites have no deadline while fewer have stored than are still trying.
