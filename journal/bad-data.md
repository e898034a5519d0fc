# Bad cells and bad sites

The screen has been replaced: see [rows train and are scored as they are](rows-as-they-are.md). The panel stands.

**Decision:** each site screens its own batches for wild readings. A panel of 15 to 63 sites' profiles, spread by gossip,
decides the scales, the outliers and the loss for all.

## The problem

Sites pooled plain means and variances pair by pair, and each guessed the loss from its own labels. On real processes,
with 4 to 6 sites, in R² or accuracy:

| Fault | Before | Now | What mends it | Centralized, on sound rows |
| --- | --- | --- | --- | --- |
| One row of 999999 in 16,000 | 16.4 | 95.9 | The screen | 95.8 |
| Four cells of -9999 in a real farm's wind | 93.8 | 98.6 | The screen | 98.9 |
| One real site logs W for kW | Below -1e7 | 98.6 | The panel | 98.9 |
| One stuck sensor, in metres | 66.7 | 99.7 | A constant abstains | 99.6 |
| One idle turbine, which looked like flags | 75.8 | 100.0 | The vote on the loss | 99.9 |

Faults that I made up afterwards, where sound rows give 99.6: error codes in 0.4% of all cells and 3% of all targets, 99.3.
One site in MW, in kelvin, with a dead sensor, or in W for half of its rows: 99.7 each, with that site named.

## Options

- **Deciding at provisioning** needs data where the bundles are written, and a real fleet has none there.
- **Robust pooling, pair by pair,** cannot say which of two sites is wrong, and no two sites end with the same bits.
- **Agreeing before training** would make cut-off sites wait.
- **A panel** is the first few profiles in an order that all share. Merging two panels is a union and a cut, so the order
  of meetings cannot matter, and late, restarted and cut-off sites need no protocol of their own. I built only this one.

`experiments/structure/panel.py`, with 600 sites on the real schedule of 256 rounds:

| Features | Bad sites | Rounds until all are named | Until all mix | Until all have the same bits | Bytes a site |
| --- | --- | --- | --- | --- | --- |
| 8 | 12 | 5 | 7 | 29 | 53 kB |
| 8 | 40 | 15 | 7 | 29 | 53 kB |
| 72 | 12 | 5 | 7 | 28 | 97 kB |
| 1,024 | 12 | 5 | 7 | 52 | 539 kB |

With 40 bad sites, a few met two others like them first, and mixed for some rounds before they were named. Sites at first
stopped asking once four answers had no news. News then crawled between cells, and 1,024 features took 224 rounds. Now they
ask for a quarter of the run. Wide readings that are about standard are not sent at all.

A site with raw readings does not mix until it has three profiles. One that met nobody stays out of the average, since
its own scales would be averaged in unjudged. A profile from after the first quarter does not move the scales.

## Honest skew

My first rule was 12 times the reach of two thirds of 15 sites. It was wrong for two of the 14 workloads.
`experiments/structure/honest_skew.py` counts the honest sites that a rule would exclude:

| Change, each on top of the last | `digits` | `provinces`, of 600 |
| --- | --- | --- |
| The first rule | 33 of 96 | |
| A column that is mostly zero is never narrow | 0 of 600 | 17 |
| More room where sites differ more than their rows do | | 0, 0, 0 and **288**, on four seeds |
| Up to 63 judges, and the reach of all but a few | | 0 on twelve seeds, even at a quarter of the limit |

In the bad seed 12 of the 15 judges were in Europe. At 600 sites, no workload now has a site past half of the limit, or a wild batch. What remains
is that a true minority of under an eighth, such as a few 60 Hz sites, is named. `keep_outliers` is for that.

## The screen

Quantiles of all values fail both ways: a code in a tenth of the rows is then normal, and rain is wild. Quantiles of the
distinct values count each of those once. But then 0 rpm beside 1,500 ± 5 was wild too, so zeros in 1% of the rows are in range.

Dropping every row with a wild cell would drop a rare fault that shows as one. Pulling the feature in keeps it. A class
marked by 0 Hz in 3% of the rows scored 98.2 that way, and about 88 since such zeros count as in range and widen the scale.
I kept that rule, because a shipped regressor would meet those zeros a thousand spreads from all that it has seen. A code of -9999 is only 17 spreads from
1,500 ± 650 kW, which an honest tail can reach, so the usual codes are known by name.

A review found that a loss which masks its gaps, as in `y != -9999`, got them pulled in and unmasked once no row of a batch was
whole. With 48 targets and a fifth of them missing, a linear model scored -9 where it had scored 100. So where over half of a site's rows have
a wild target and the loss is the user's, the targets pass as they are. The price is that an own loss which masks nothing gets no help
with that many. A mask on a *feature* works because a pulled-in batch remembers its readings up to the first weight (`Tamed`).

Pulling in also made a fault of its own. With one row in 200 a real shock of 100 to 200 spreads, the model learned a steep slope on
the pulled-in shocks, and the shipped one scored an R² of **-89,057** on the real ones, while the screened withheld rows said 99.5.
A wider limit would only move that cliff, and passing every recurring value would pass a sensor's spikes too. So a column's wild
readings pass once their rows' targets lie a deviation from the usual on average, and five standard errors. That gives 99.9, as centralized
training does, and spikes of 100 times in 2.5% of the rows still give 99.8. A real tail that says nothing about the target is still pulled in,
and the shipped model still extrapolates on it.

Screening costs 0.04 to 0.2 ms for a batch of 32 rows, and 0.6 to 10 ms while it measures. The shipped model is not screened.
