# Many short visits, each of which fetches only the change

**Decision:** whole passes are made by fixed cohorts of about 30 sites in rotation, one pass a visit. A visit fetches only what has changed since the cohort's last one, and
sends back only low-rank factors, with error feedback from visit to visit. [`merge/align/whole/`](whole-passes.md) is built that way.

Every figure here is one run of `experiments/visits/study.py`, at 600 sites, from the initial weights and on seed 1 unless it says otherwise. `results.txt` there has all lines.
**They are optimistic:** bits are entropies, and there are no packets, gossip, deaths or seal. They spend about 3.5 M, where the planner has 3.1 M less 8% for packets.
A difference of 0.3 may be chance. Scores are accuracy, 100 × R² for `wakes` and `loads`, and balanced accuracy for `pumps`. No GPU could be had.

## The problem

Turns of several whole passes left 94.3 on `narrow_gearbox`, where sketched passes leave 90.6 and centralized training reaches 98.7. Unrounded, the score followed the number of
visits: 95.3 for 6, and 97.7 for 48. But each visit began with a snapshot of 4 to 5 bits a weight, so only 6 to 15 could be paid for, and all of those scored about 94.

The more often a site comes, the less has changed since it last came. After 20 passes the change is under half of the weights' own spread. So 1.5 bits a weight keep a view good
enough, which is about what a pass and its share of a snapshot cost before. Then there is no reason to stay for a second pass, and every pass has fresh members.

## Where it ends

Everything is rounded. No setting was tuned on seed 701, where 5% of members miss each pass. Centralized figures for `gearbox` and `wakes` are from seed 301.

| Workload | Centralized | Sketched passes | Seed 1 | Seed 701 |
| --- | --- | --- | --- | --- |
| `gearbox` | 99.5 | 92.9 | 96.3 | 96.4 |
| `wakes` | 99.0 | 86.9 | 96.7 | 97.0 |
| `narrow_gearbox` | 98.7, and 98.2 on seed 701 | 90.6 | 97.4 | 97.1 |
| `loads` | 98.5 | | 96.0 | |
| `pumps`, with rows drawn evenly by class | 98.8 | | 95.4 | |
| `logbooks` | 100.0 | | 100.0 | |
| `provinces`, whitened | 92.7 | 82.3 | 83.7 | |

[On real bytes](whole-passes.md#where-it-stands) the same design ends 0.7 to 2.3 points lower on the first four. Seed 701 has one setting for all, with a fixed decay. The runs of seed 1 differ a little in rates and rows.

## Down: the change since the last view

With unrounded gradients, 45 laps and 900 passes.

| View | `narrow_gearbox` | `wakes` | `provinces`, whitened |
| --- | --- | --- | --- |
| Exact | 97.4 | 94.9 | 86.1 |
| 1.5 bits | 97.3 | 94.6 | 78.1 |
| 1.5 bits, error shaped 4 columns at a time, steep blocks finer | | | 81.4 |
| 1.5 bits, error shaped column by column, steep blocks finer | 97.1, at other rates | | **84.5** |
| 0.7 bits | 96.3 | 92.7 | |
| 0.7 bits, shaped 32 columns at a time | 96.6 | 93.0 | |
| 0.7 bits, also predicted from the change before | | 92.6 | |
| 0.7 bits, each row and column as finely as its gradients are large | | 90.2 | |

- **Shaping** lets later columns make up for the rounding of earlier ones, along the inputs' strong directions. Only the owner needs those, so it costs no bytes. On a saved
  state of `wakes` it cut the outputs' squared error to a fifth. On the outputs' side it gained next to nothing.
- Spacing each row and column by its gradients looked best in that same measure, and lost 2.5 points in a run. Probably a line that is never refreshed cannot learn.
- A whitened step moves far in flat directions, so its changes are large and their rounding lands in steep ones. It took `wakes` to 97.5 with exact views, and to 95.2 with shaped ones.

## Up: factors, and error feedback across visits

| A member sends | Laps | `narrow_gearbox` | `wakes` |
| --- | --- | --- | --- |
| Unrounded | 45 | 97.3 | 94.6 |
| 4 directions and the rest, 1 bit | 45 | 96.1 | 90.4 |
| The same, with error feedback | 45 | 96.6 | |
| 8 directions and the rest, 0.5 bit | 45 | 93.6 | 88.3 |
| Its own gradient orthogonalised, 1 bit | 45 | | 89.1 |
| Unrounded | 28 | 96.3 | 86.4, whitened |
| Factors alone, 0.5 bit | 28 | 92.7 | 82.5, whitened |
| **The same, with error feedback** | 28 | **95.0** | 83.6, whitened |
| The same, with shaped views | 56 | **97.4** | |
| Factors at 1 bit | 45 | 97.3 | |
| Factors at 0.75 bit, views at 1 | 64 | 97.6 | |

- A member's gradient has 90% to 99.7% of its energy in 16 directions of 256. Rounding every value adds even noise, which drowns the weak directions that Muon then enlarges.
  In the whitened error of single gradients at 1 bit, factors alone were 18 to 130 times better than 4 directions and the rest.
- That measure misled us: it counts what is left out like noise. But the same weak directions are left out at every visit, so factors alone lost 3.6 points. Error feedback sends them in the end, although a lap late.
- Rounding between the owner's whitenings, given for free, scored 88.8 on `wakes`, against 89.6 for error feedback alone. Both had unshaped views and a whitened step, which hid most of any gain.
- The split between up and down hardly matters from 0.5 to 1 bit. At 0.3 bit and 72 laps `wakes` scored 95.6, with half the rows.

## The step

With unrounded gradients. `wakes` and `loads` have 128 rows a member and exact views, and begin at 95.4 and 95.2.

| Change | Gain |
| --- | --- |
| Momentum of 0.85 for 0.7 | `wakes` +1.0, `loads` +0.1; `narrow_gearbox` -0.4 against 0.6 |
| Whole matrices of 256 by 512 as blocks | +0.3, +0.2, and factors cost a quarter less |
| The first and last matrix at 0.4 of the rate | +0.3, +0.2 |
| 0.4 of the newest total in a step, for 0.1 | -2.6, +0.2 |
| Four times the vectors' rate | +0.2, -0.1 |
| Twice the rows on `narrow_gearbox`; four times on `loads` | +0.8; +1.1 |
| Cohorts of 60, so half the passes, on `narrow_gearbox`; of 20 on `wakes` | -0.2; up to +0.4 |
| 15% of members miss each pass, on `wakes` | -0.3 |
| Members' gradients all scaled to one norm, on `narrow_gearbox` | 0.0, so a tight bound on members is cheap there |
| Four local steps in a visit, on `narrow_gearbox` | -0.8 |
| Whitening, at a rate and ridge that suit it | `provinces` +4; with exact views `wakes` +2 and `loads` +0.5 |
| Whitening, at Muon's rate | `pumps` +0.5, `narrow_gearbox` -0.1, `loads` -2.1, `logbooks` -20 |
| Adam for the first and last matrix, on `provinces` | +2.3 |
| Rows drawn by the root of their class's rarity, on `provinces` | About +2, and +18 in balanced accuracy |

The rate is flat from 0.04 to 0.12. **The decay is not:** from 2 to 6 `gearbox` gains 1.2, and from 2 to 5 `pumps` loses 2.6.

### A decay that steers itself

`gearbox` wants decay because it learns its noisy rows by heart, and members can see that: their withheld rows have a higher loss than their trained ones.
So the decay is 1.5 times the sixth power of that ratio, and at most 6. This was the first rule tried. Gradients are unrounded, and 4% of the rows are withheld.

| | The ratio late in the run | Fixed at 2 | Steered | Fixed at 5 or 6 |
| --- | --- | --- | --- | --- |
| `gearbox` | 1.65 | 97.0 | 97.7 | 98.2 |
| `pumps` | 1.51 | 94.6 | 94.8 | 92.0 |
| `narrow_gearbox` | 1.68 | | 97.5 | |
| `wakes` | 1.02 | | 96.4 | |

With everything rounded, on seed 701 and only 3.04 M, `gearbox` scored 96.8 steered and 97.5 with a decay of 6, and `wakes` 96.3 steered.
So the rule comes too late or too weakly for `gearbox`. [A steeper one ships](steering-whole-passes.md#the-decay).

## Not tried

Fleets under 600 sites, where a lap has few passes; models over 1.1M; starting from a gossiped average; the closing passes; stale gradients; coding factors against the last visit's;
trellis coding of the change. For Northwake a pass should take about 53 s of transfer, so 1,000 passes take 15 hours before any computing. That is arithmetic, not a measurement.
