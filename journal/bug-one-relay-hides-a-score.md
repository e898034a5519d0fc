# A site that was cut from the proposer was never asked for its score

**Found by** an independent test of the merge under faults, at 3b4e7ea.

**How it showed.** One site of five was cut from two of its peers. Aligning stalled for a minute, and no correction was sealed. With [the passes mended](bug-broken-links-stop-the-passes.md) the stall was gone, in two runs.
But the site did not score in either, and one kept its average because "sites missed its last passes and did not score it".

**Cause.** The proposer always asked the same relay in each cell, which in its own cell is itself.

**Fix.** While only missing scores keep a gain from being sealed, and no more are on their way, it takes three relays of each cell in turn.

**Test.** `tests/simulator/test_other_relays.py`.

**Cost.** In that case alone, up to two more connections to each cell. A site that none of the three reaches still counts as away.
