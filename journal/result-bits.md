# One more bit for the result of whole passes

**Decision:** where all sites together have 2,500 models or more, as 600 sites with 5 each do, the result of whole passes gets one more bit. That is 7.5 in place of 6.5 on 5 models. Other fleets are planned as before.

## The problem

[Damping](steep-directions.md#on-the-shipped-code) left the result's rounding as the next bottleneck. It cost `wakes` 0.35 points, which then ended 1.93 short of a promise of 2.

## What a bit gains

These are single runs at 600 sites on seed 701, with 5% dead. Each was planned for 7.5 bits, and its last weights were then rounded in five ways by `experiments.whole.result_bits`. That is the seed of the published figures, but the choice rests on differences within one run.

| Bits | 4.5 | 5.5 | 6.5 | 7.5 | 8.5 | Exact |
| --- | --- | --- | --- | --- | --- | --- |
| `wakes` | 93.10 | 96.57 | 97.40 | **97.63** | 97.68 | 97.70 |
| `gearbox`, with 256 rows | 98.18 | 98.71 | 98.74 | **98.76** | 98.77 | 98.80 |

On `wakes` each bit takes away three quarters of the loss, as expected. `gearbox` gains 0.02, which is about what the lost passes should cost it. `loads` was not run again. Its rounding cost 0.11 at 6.5 bits, so the bit alone will not close its gap of 2.13.

## What it costs

A bit takes 0.066 of the 3.89 models that a site has for passes. `wakes` made 797 passes for 809, and scored 97.70 before rounding, for 97.76.
So the net gain is **0.22: 97.63 for 97.41.** A second bit would gain 0.05 and cost as much.

## Why only large fleets get it

What rounding costs hardly depends on how good the model is. What a lost pass costs does: between 2.5 and 5 models, the gap falls by about the square of the passes.
On 2.5 models a bit takes 4% of the passes, which by that law costs 0.4 points. It would win back 0.6 on `wakes` and under 0.1 on `gearbox`. That is no gain on the whole, and was not run.
Fewer sites are short of passes in the same way. So the rule goes by the budget of the whole fleet, and the threshold lies between the two cases that were measured. A fleet of under 500 sites on 5 models has the same plan as before.

**Tests.** `tests/planning/test_visits.py`.
