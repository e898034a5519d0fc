# Eased tests of rows, and leads that led to no fix

## The bounds on scales

Deleting [the screen](rows-as-they-are.md) eased bounds in `test_scales.py`. The old ones fail: a dead sensor takes a spread of 10 to 160 to 280, where 50 was allowed, and a wild cell in each batch to 84.
They are back as expected failures. The withheld R² of `test_raw_units.py` is 93.3 against its old bound of 95, since the coded rows are learned poorly. Its bound is now 92, for 90.

The widening is what lets a model learn a code, so a lower limit was tried. These are unexplained shares on sound rows after 240 steps, with the target on the coded feature, on one seed.

| The code is in | Widened up to 32 times | Up to 8 times |
| --- | --- | --- |
| 10%, 50%, 70% and 98% of one site's rows | 0.03, 0.04, 0.06, 0.14 | 0.04, 0.06, 0.05, 0.08 |
| 70% at two and at three sites of four | 0.14, 0.15 | 0.01, 0.02 |

It mends neither expected failure of `test_dirty_data.py` (68 for 71, and 82 for 100), nor the old bound at two sites (58), and is worse for rarer codes. So it was not kept.
It is worth measuring with spikes and late sites, whose rules were tuned on 32.

Huge spikes on a feature that is not monotone did no harm among four sites in 384 steps, so that issue of 16 sites still has no small test.

## Codebooks

The share of entries that differ from most sites' at the end, for 16 chunks of which about four fit a round. 18 rounds are the fewest that `plan` accepts.

| Chunks are sent | 4 sites: 18, 28 and 39 rounds | 16 sites |
| --- | --- | --- |
| The least sent first, as now | 0, 0, 1.6% | 9.8%, 1.6%, 1.6% |
| Likewise, but a new one does not start from no sendings | 0, 0, 3.1% | 9.4%, 7.0%, 4.7% |
| At random | 9.4%, 9.4%, 1.6% | 27%, 22%, 20% |

Neither order helps, and refusing more plans would not end it. A site would have to tell its peer what it lacks, which is untried.

## Sound sites left out as contradicting

An independent test saw six of 1,000. We ran 256 simulated sites with 70 to 560 rows and a long tail of 40 classes, for 233 whole passes. The rule made no finding, so the lead is neither confirmed nor ruled out.

## Tests that had not been seen to fail

With the shuffling of streams and the record of unmoved layers taken out of 0.10.0, their tests fail: `test_each_batch_comes_once_and_a_restart_goes_on_alike`, `test_what_the_fleet_hears_of_a_stream_is_not_only_its_first_rows` and `test_the_passes_train_the_layers_under_a_head_that_began_at_zero`.

## The bounds on scales, once more

The last two eased bounds are back as expected failures: 12 for a code that all sites have, and 4 for padding.
Widening by 4 times at most was tried on `test_scales.py` and `test_dirty_data.py`. It passes the old bound for a dead sensor, and mends no score: 68.9 for 71.1, and 82.0 for 100.
It fails a test of a late site that passes now, and [had lost 42 points](rows-as-they-are.md#how-wide-a-scale) beside a very far code. So 32 stays.

The old withheld R² of 95 in `test_raw_units.py` was taken on rows whose code had been screened out. On the rows as they are, that same model scored far below 0, so 92 on those is the stricter bound.
What it falls short of 100 is the open bug of `test_a_fleet_is_refused_or_ships_a_model_within_two_points_of_centralized_training`.

## A quantiser's zero point

We tried keeping the average's zero points away from the ends of their levels, in the harness of `test_a_site_that_saw_no_row_writes_ranges_that_suit_the_weights`.
With a margin of none, an eighth, a quarter and a half, the outputs' error was 0.97, 0.18, 0.09 and 0.05. Where the average had seen rows it stayed at 0.05.

It was not built. Every contribution would have to move its zero points, which gives up a quarter of the levels after each ReLU, and clips the average itself where no correction ships.
The clean fix is a correction that can move integers, which [came later](bug-quantisers-clip-the-passes.md).

## Rows for which nothing was built

- **A loop's loader shrinks.** Its dataset's length would tell. But a dataset that holds one shard an epoch has the same lengths, and its site would weigh as its last shard.
- **The average breaks a constraint.** Without aligning, the final model must be the average, so there is no fix. With it, the seal would need a second candidate, from a trainer.
- **One site's loss is on another scale.** A probe batch needs extra calls of a loop's loss, which [broke sound loops](bug-loops-own-mask-believed.md). Tasks share one loss anyway.
- **Rows have copies at other sites.** Hashes of rows would let a peer test guesses of any row.
