# Sites with wrong data: a slope, and whether targets depend on anything

**The problem.** 5% of sites have flipped signs, stuck sensors, wrong units, shuffled labels or missed faults. They trained like any other, and only gross errors in quantities were named.

**Chosen** (7d7af5e, 35ddfeb, b6b0ee0, d346e62). Each member of a whole pass measures a `Fit`, and `merge/align/contradiction.py` compares those of one cell. It remembers nothing.
Naming is apart from that: every finished site reports `Traits`, which the observer compares over the fleet.

Every figure is one run of `python -m benchmarks.bad_sites` on seed 1, on which the bounds were also chosen: 120 sites, 6 of them bad, small models, about 270 passes from the initial weights.
Scores are balanced accuracy or 100 × R². **These models are far from converged, and a point may be chance.** Nothing was run at 600 sites.

## What each kind costs without a rule

In points. "Absent" takes the six sites away, which is all that leaving them out can reach. A blank was not run, or does not apply.

| Workload | Score | Absent | Flipped sensors | Stuck | Sensors × 3.6 | Shuffled | Random | Missed | Flipped targets | Targets × 3.6 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `tiny` | 88.3 | 0.2 | 0.8 | 0.3 | 0.5 | 2.3 | 2.2 | 2.6 | | |
| `narrow_gearbox` | 71.2 | 2.7 | 2.8 | 2.2 | 1.8 | 2.1 | 3.9 | 4.3 | | |
| `pumps` | 23.0 | 1.2 | 2.5 | 0.5 | 3.7 | 1.8 | 14.2 | 0.6 | | |
| `wakes` | 48.3 | -0.1 | 0.0 | -0.8 | -0.4 | 0.4 | | | 3.4 | 2.2 |
| `temperatures` | 98.3 | 0.1 | 1.2 | 0.1 | 0.2 | 1.2 | | | 3.4 | 0.4 |
| `tiny`, 60 sites, gossip and sketched passes | 87.4 | -0.1 | 0.5 | 0.4 | -0.1 | 1.4 | 2.8 | 1.5 | | |
| `temperatures`, likewise | 95.5 | 0.2 | 0.8 | 0.0 | 0.1 | 0.2 | | | 1.0 | 1.2 |

Under a balanced metric, sites with random labels hold most of the fleet's "faults", and so most of the weight. These runs skip gossip, and so the refusal of far readings, which `pumps`' sensors might have met.

## With the rule

The passes changed meanwhile, so each loss is against a sound fleet on the same code. The rows span the four commits.

| Workload | Kind | Loses | Left out | Named |
| --- | --- | --- | --- | --- |
| `tiny` | Random; shuffled | 0.5; 0.3 | 6; 6 | 6; not run |
| `temperatures` | Flipped targets; × 3.6; shuffled | 0.4; 1.0; 0.9 | 6; 6; 6 | 6; 6; not run |
| `wakes` | The same | 1.4; 1.0; 1.3 | 6; 6; 4 | Not run |
| `flags` | Random | 0.6 | 6 | 6 |
| `narrow_gearbox` | Random | **2.1** | 6 | 6 |
| `loads`; `provinces` | Shuffled | 0.4; -0.5 | 6; 5 | 6; 6 |
| `logbooks`; `modes`, 60 sites | Shuffled | 0.1; -0.1 | 3 of 3; 3 | 3; 3 |
| `alarms`, 60 sites, before it read on for rare faults | Shuffled | **3.7** | 0 of 3 | 3 |
| `echoes`, 60 sites, which learned next to nothing | Shuffled | 0.3 | 0 of 3 | **0** |
| `pumps`, 240 sites | Random | **1.6** | 12 of 12 | 12 |
| `tiny` | Stuck | 0.5 | 0 | 6 |
| `tiny`; `flags`; `temperatures`; `narrow_gearbox`; `provinces`; `loads`; `signals`; `pumps` | Flipped sensors | 0.9; 1.3; **2.1; 2.4; 2.0**; 0.7; 0.4; 1.4 | 0 | **3; 3; 2; 0; 1; 0; 0**; 5 |

Every case in which a sound site was named or left out is below. Not all workloads were run again after the last rule. `tones`, `places`, `turbine` and `tones_transformer` were not run.

At 7c2cad6, with all rules and that commit's passes:

| Workload | Kind | Loses | Left out | Named |
| --- | --- | --- | --- | --- |
| `tiny`, 87.8 | Random; shuffled; sensors × 3.6; missed | 0.1; 0.2; 0.4; **3.0** | 6; 6; 0; 0 | 6 each, and 1 sound site with the last |
| `temperatures`, 97.2 | Shuffled; flipped targets; sensors × 3.6 | -0.1; 0.2; -0.1 | 6; 6; 0 | 6 each |
| `pumps`, 19.3 | Random; shuffled; sensors × 3.6; missed | **4.0**; 1.0; **3.7**; 0.8 | 6; 3; 0; 0, but **1 sound site for 2 passes** | 6; **0; 2**; 5 |

Asking for a learned model before the slope counts did not spare that sound site, so it was dropped. The cause is [below](#the-sound-site-of-pumps).

The full model of `pumps`, at 300 sites and b6b0ee0, scored 65.5 when sound and 67.5 with random labels at 15 sites. All 15 were left out and named, and no other.
On ten real nodes, a site with random labels was left out of 133 of its 158 passes, and named. The passes did not win back what it had cost the average: 78.0, where the simulator gives 82.0 without that site.

## What failed

- **The loss beside the peers'.** Sound sites of `temperatures` reach 5.2 times the median, and shuffled ones of `wakes` only 2.2.
- **The loss beside that of mismatched rows.** It is 1 for shuffled labels, but also for any site with one class, and 0.5 for a wrong unit.
  The slope of targets on outputs separates all three: near 0, near -1 or near 3.6, and 0.8 to 1.5 for sound sites of quantities once the model fits, however noisy.
- **The slope alone.** `pumps` learns its makes one by one, so 3 sound sites of 120 were left out at times, and no random one, since with those it learned nothing.
  A distance covariance between features and targets needs no model. On standardised features, sound sites of `pumps` had only 2 standard errors. On whitened ones they have 6.7 at least, and shuffled ones 2.9 at most.
  It sees nothing in `vibration`, `tones` or codes, so there the slope must decide.
- **Sign and unit by the slope alone** left out all three sound consumers of a fleet, before the model had learned to tell them apart. Asking that no feature set the site apart spared 12 of 12 in fleets of 120, and still caught 12 of 12 bad ones. Such sites are still named, as are up to 5 of 6 sound ones of a make of their own.
- **Measuring only rows that train.** On ten real nodes, gossip had learned a site's random labels by heart, so it was named but kept its share. Withheld rows now decide that.
  In a like simulated fleet it is left out, but still costs 7.5 points where its absence costs 3.7.
- **Naming any site without faults** named 1 sound site of 60 in `alarms`. Now the model must find faults in its rows.
- **Naming misfits while the model fitted nobody** named 4 sound sites of 228 in `pumps`. It now waits for a usual R² of 0.1.
- **Naming by columns** named 3 sound sites of 60 in `digits`, for pixels. Images are now skipped.
- Owners see each member's gradient, but that was not tried: it would cost a comparison for each block, and an unusual site's gradient also opposes the others'.

## The gauge's false suspects

In `experiments/influence/precise.py` a sound site's gradients reach 11, 23 and 42 times its peers', layer by layer. It was scaled down and named, and the held-out loss was 4.96.
Outside classifiers, a factor that all layers share is now excused up to 16 with a smaller loss, and up to 2 otherwise. The loss is 4.89, and nobody is named. A fault of 16 times in `unusual.py` is still found.
That moves a bound, and is still a guess. The gauge stays, since it answers wrong arithmetic, which no `Fit` shows.

## The sound site of `pumps`

We recorded every `Fit` of six runs: sound on two seeds, shuffled on two, random and missed. Of 15,330 measures, three left out a sound site.
Each time the model had not learned that site, and only 48 or 49 of its rows varied. So few show their dependence by only about 4 ± 1 standard errors, which now and then is under the bound of 3.
Now a site that the model ignores is left out only if as many of its peers' rows would show 6. On the same records no sound site is left out, and the bad ones 151 times, as before.
The bound was chosen on one of those records. Other workloads were not run again.

## Sketched passes and own loops

| How a cell's fits could meet in sketched passes | |
| --- | --- |
| In the sums | A sum gives no median, and a slot for each site would take bytes from every fleet's gradients. Not built |
| In gossip | Each is then of another model, and some runs have no gossip. Not built |
| **A site whose own fit is doubtful asks its cell, and applies the same rule** | In those records, 1.2% of the sound sites' fits were doubtful, and all that were left out |

Such a site sends zeros, so that the passes and the seal do not take it for absent. A loop's 32 steering rows are too few to measure, so it is handed 256 that train.

| Fleet, one run each | Result |
| --- | --- |
| 4 real nodes, one with flipped targets, closing passes only: a task; a loop | An R² of 99.9 after an average of 75.4; 100.0 after 97.0. It was left out of 102 of 123 passes |
| 8 real nodes, whole passes: likewise | 99.3 after 93.8; 99.6 after 98.6 |
| `tiny`, 8 simulated sites with gossip, 65.4 when sound | One with random labels: 59.6, where its absence gives 59.2 |
| `temperatures`, likewise, 98.9 | One with flipped targets: 99.0 |
| Those two with a sound site that is noisy, of its own make, a consumer or larger | Nobody was left out in five runs |

## A site that is left out does not judge

Where one site of four has flipped targets, the best model for all rows has half of the true slope, so the seal refused the right one.
Comparing fits anew at the seal needs no memory, but would silence a sound site that the candidate has forgotten, which is the one that the seal must hear.
So the site counts the passes that left it out (`passes/judge/pass_record.py`), and stores that count.

## Sound sites that read as unrelated

Each is one site among four real nodes, in one run.

| The site | Before 82b8e7c | With it | Remedy |
| --- | --- | --- | --- |
| A tenth of its targets are -999, which the loss masks | R² 96.1 | 88.1, and left out of 102 of 123 passes | The fit skips what the loss is seen to mask: 96.0. A loss that is not seen into leaves no site with quantities out: 96.2 |
| Its loop reads in the order of time, and it is mostly idle | 86.4 | 86.3, named, and left out of 60 of 130 | Only a `DataLoader` that shuffles is measured |

## Left open

- One site of four with a flipped sensor still ruins a small fleet.
- Missed faults cost up to 4.3 points. On `tiny` the model soon fits such a site, so no contradiction is left to see.
