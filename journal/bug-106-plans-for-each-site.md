# `plan` accepted what could not work

**Found by** an independent test of the commit, at d739112.

**How it showed,** with no fault. A site with a smaller budget was billed 116% of it both ways, never got the fleet's codebook (R² 87 for 98), or could not answer one `status`.
Sixteen sites that each trained their own rows of a table made a sum of three times its plan, and none got a model.

**Causes and fixes.**

| Cause | Fix |
| --- | --- |
| Peers opened every round with a poor site in full, and it declined afterwards | Where bills count both ways they knock first |
| It held back only its share of the seal's bytes, but receives the whole correction. In whole passes it receives a change that is 30% larger than its gradient | Half of that difference comes off what it may send |
| Buffers were checked against the usual site's rounds | The plan is lowered until the poorest site has the rounds to copy them while they are held, and gossip then suits the slowest link |
| Its share scaled the observer's allowance below one look | Every site has 20 kB at least |
| A contribution filled its room, however few values had moved | Its grid is no finer than one on which the *mean* size of its values fits the room and 2 bits more. By Jensen's inequality that bounds the sum, wherever the other sites' values lie |

The second cause showed only in a sweep of seeded rosters at the least accepted budget: one without gossip was billed 103%. Four of its first 74 passed their bill.
After the fixes, five of those and 120 fresh ones all finished, at 94% at most. On real nodes the poor site is billed 91%, the codebook's model has an R² of 98.1, and the table's sum takes 388 kB for a plan of 313, where it took 930.

**What remains.** In that run of the codebook, two sites still differed from the first in 32 and 64 of 512 entries. The check for the usual site counts the rounds to send a buffer, and not those for it to spread.
A site with a twentieth of a share may take no whole pass, and one that leads the seal hands that on, which cost 44 s.

**Not chosen.** Planning for the poorest site wherever bills count both ways: [one such site](uneven-fleets.md) cut 5,651 passes to 256.
Bounding the bits of the values that are not zero: weight decay leaves rounding noise in all the others, which dilutes that mean.

**Tests.** `tests/simulator/test_least_budgets.py`, `tests/planning/test_poor_sites.py` and `tests/tensors/test_own_rows.py`.

**Cost.** A round trip before each exchange with a poor site that is billed both ways. Beside a poor or slow site, a model with held buffers gets a smaller plan, or is refused.
A sparse contribution that 0.8.0 froze is no longer encoded to the same bytes from its checkpoint, so after an upgrade in the commit only its copies can supply it.
