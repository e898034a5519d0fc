# A site with too few rows to hide one

**Decision:** a site with fewer than 48 rows takes no step, and so sends nothing computed from them. The limit was first set at 16, as
below, and [then raised](bug-41-contributions-show-rows.md).

The change in a first layer is a sum of its inputs, so with one row it is that row. `experiments/structure/exposure.py`
plays a peer that takes the directions and rows of what it learns as its guesses. The table shows in how many of 20 sites
some guess has a cosine above 0.95 with some row, under the default optimizer. No guess ever did with as many rows of the
same site that had not trained. The peer is not told which guess is right, so this overstates what it can use.

| Rows | 1 | 2 | 4 | 8 | 12 | **16** | 24 | 32 | 64 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| First exchange, `tiny` (96 features) | 100% | 75% | 75% | 40% | 20% | **10%** | 15% | 5% | 0 |
| First exchange, 32 independent features | 100% | 95% | 90% | 60% | 55% | **15%** | 5% | 0 | 0 |
| The whole change after 256 steps alone, `tiny` | 100% | 100% | 100% | 100% | 100% | 100% | 95% | 85% | 60% |
| The same, 32 features | 100% | 100% | 100% | 100% | 100% | 100% | 95% | 95% | 25% |

Under Adam no guess passed 0.95, since its steps keep little but signs. The cosine was 0.79 with one row, against 0.29
for a row that had not trained, and the two met at about 24 rows.

We had expected a sharp limit at a few rows, and there is none. For gossip, which every neighbour sees, the curve bends at
16. The last two lines surprised us: a ReLU unit that only one row excites holds that row exactly, so a contribution made
without gossip shows single rows of far larger sites. A limit of 100 or more would silence half of a fleet like `echoes`,
and still promise nothing. So the limit stays at the bend, the docs say what is left, and `least_rows` raises it.

On 24 real nodes with `echoes` and 512 steps, 6 sites fell under the limit. The fleet scored 49.9 without them and 45.5
with them, on a machine so busy that the second run took only 437 steps. So we saw no cost, but could not have seen a small one.

A larger site also takes no turn until its steps have covered 16 rows, which matters only with tiny batches.
