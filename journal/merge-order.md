# The order of the merge

**Decision:** average, align, seal. The commit takes the sites' own models, the passes start from its exact result, and the fleet
[seals](seal.md) one correction (`merge/merge.py`). Until `edf8ae2` the order was preview, passes, commit.

## The problem

The promises guarded the commit, and the commit averaged 600 roundings of one aligned model. The one real average of the sites' work was
the preview, which was neither saved nor listed. So the manifest's weights weighed noise, an excluded site was in the model in full, and a site that had
missed some passes contributed something else than the rest. Runs with one late site ended 10 to 60 points low, and exited with 0.

## What was tried first

In the first design each site added the correction to its own model. The average of those is the tuned model only if the commit holds just the
preview's sites. The second had each site in the preview contribute the tuned model itself. Simulated, one run each, with the dead in the preview and not in the commit:

| Run | Own model plus the correction | The tuned model itself |
| --- | --- | --- |
| `provinces`, 48 sites, 1.8 models | 70.0 | 70.0 |
| The same, and 2 die | 65.2 | 68.9 |
| `provinces`, 16 sites, 1.2 models | 63.0 | 66.5 |
| The same, and 1 dies | 41.8 | 66.0 |
| `turbine`, `vibration` and `digits`, 16 sites | Within 0.2 of each other | |

The second design mended deaths, and kept the first for any site that had missed the preview. We took that for a rare case of little weight. It was neither: a minute's
outage is enough, and a drifted model plus a correction that was tuned without it costs far more than its weight. No rule for such a site helps, since it cannot
know what the others will contribute. That takes a decision of the fleet, which is the seal.

## The two orders

Twelve real sites in two cells on one 8-core machine, with a budget of 5 models. One run each, so differences of about a point are noise. The new order ran at commits from `a0a1ae5`
to `8c211da`, with the step and the planner of that hour, so the accuracy without faults shows those changes too.

| | `turbine`, old | New | A task of 120,000 weights, old | New |
| --- | --- | --- | --- | --- |
| Preview and commit, in models a site | 0.59 | 0.15 | 0.95 | 0.49 |
| Seal | | 0.001 | | 0.025 |
| Passes | 1.77 | 2.37 | 1.22 | 1.62 |
| The commit's time, in T | 0.55 | 0.20 | 0.69 | 0.47 |
| From the cutoff to an exact, saved average, in T | 16.4 | 0.20 | 14.7 | 0.47 |
| The whole merge, in T | 16.4 | 17.4 | 14.7 | 16.8 |
| Accuracy without faults | 76.7 | 74.7 | 85.1 | 88.7 |
| The largest site is out for 65 s over the cutoff | 63.7 | 75.8 | | |
| The fleet is split in halves for 125 s | | | 23.6 | 90.4 |

The commit shrinks because only the core of a site's own model has moved, and because the passes come afterwards and mend its rounding. That buys a third more bytes for
passes. The 74.7 is a miss: that run's average scored 75.6, and its 842 withheld rows preferred the correction.

## What the new order costs

- **The commit's slack no longer lasts to the end.** Aligning is planned on it. We first held back only a quarter of a correction in a fleet of one cell, since its members make the
  correction together. Then no finished site could pay for a latecomer's two files, which the stories missed because their aligning spent nothing. One whole download
  is now held back: 0.8% of the budget for `turbine` at 600 sites, and 3.7% at 12.
- **Restarts at the very end find little left.** Before, the last stage had slack for four restarts. See the seeds below.
- **The trainer must stay until the seal,** to score the bytes that ship.
- **The final model is no longer a plain average.** It is the average shifted by one listed correction. `align = false` keeps the promise to the letter.

## Runs that were stopped under the old order

One that was stopped in training or aligning starts the merge again, by the new rules. One whose commit had begun holds aligned contributions that are already decided. It
ends as it would have, with no seal, and its undecided sites contribute their aligned checkpoints, so that the two kinds are not mixed.

## Seeds

`python -m simulator`, in whole blocks of fresh seeds. The checkers grew stricter on the way. The shipped code never gave two models or a wrong one.

| Commit | Plain | With `--finish` | With `--small` |
| --- | --- | --- | --- |
| `9f163dd` and `bb2ba71`, the first that ran | 1 broken of 1,100 | 6 of 300 | 2 of 300 |
| `85574fb` and `db2cd11` | 7 of 2,000 | 0 of 500 | 3 of 500 |
| Just before a whole download was held back | | | 11 of 1,000 |
| `6c27dca`, just after | 2 of 2,000 | 0 of 1,000 | 3 of 1,000 |
| `f46e00a` | 1 of 1,000 | 0 of 1,000 | |
| `3593060` | 0 of 2,000 | 0 of 700 | 0 of 700 |

In the last row 49 runs waited for a contribution whose holders were all destroyed, which is twice the earlier rate. It is the draw: the seeds of one block that destroy
holders ended so 13 times at `f46e00a`, and 15 times at `3593060`.

| Kind | Change |
| --- | --- |
| A site that could not catch up on a turn's log asked again at a constant rate, until its last reserve was gone | It backs off, and leaves aligning once its calls overdraw |
| That guard then made stalls look like an honest lack of bytes. One turn had stood still for ten hours | The checkers demand a seal soon after the last fault. That found three more stalls |
| Half of a cell had left aligning, so neither the turn nor the seal had a majority | The rest follow |
| A power cut within a round trip of finishing forfeited all that was prepaid for latecomers | The amount is on disk before the cell records it |
| A finished site whose pieces had rotted could not draw on what it had prepaid | It can from its start |
| A site froze as it caught up, and a copy of it ran meanwhile. This was open since seed 183391 | It asks again if its votes are older than a patience |
| Twice the simulator was wrong: its tiny model had become too small to give each of 90 sites a signature | It has four values a site |

Open at that time, and [mended since](mending.md): a site that loses its disk after it has finished forfeits what it prepaid, and with about five more restarts it can no longer pay for its own download
(36420846 at `6c27dca`). Seed 36440486 with `--small` also ran out of budget after many restarts, and was not traced. Seeds mean other runs at other commits, so
those that `running-dry.md` lists as open could not be replayed. None of the runs above left a surviving contributor unsaved.

## At 600 sites

The main job, `turbine` on 600 real nodes with 5% killed across all three stages, ended on one verified model 0.43 and 0.37 point short ([accuracy](../docs/accuracy.md)). The old order was
reported at 0.5 short, on other seeds. A site sent 0.15 M for the commit, and the fleet made 2,880 and 4,512 passes where it used to make 273.

The commit alone was timed alternately on one quiet 32-core machine, with `python -m benchmarks.fleet window --sites 600 --seed 811 --faults kill-in-commit`, after two steps of training.

| | `commit_window_T` | Bytes a site | Contributors |
| --- | --- | --- | --- |
| `edf8ae2`, with `--passes 8` | 1.32, 1.46, 1.42 | 0.48 M | 590 to 591 |
| `0ee0f5a`, with `--passes 0` | 1.24, 1.25, 1.42 | 0.43 M | 584 to 585 |

The ranges overlap, so this shows no clear gain. Without gossip the sum is over twice its planned size, and 600 sites share the processors. Six fewer sites contribute, which we did not trace:
the kills now fall within a shorter floor, so more of them may come before a contribution is out.

## The last seeds

At `bc62e82`, 6,800 fresh seeds (5,000 plain, 800 with `--finish`, 1,000 with `--small`): 6,726 finished, 72 wait by name for something destroyed, and 2 broke a checker, both with `--small`. In 77800985 a site
spent its budget before it had the average. In 77800031 sites name other contributions than the one that is lost. Neither was traced. Seed 53001496 is open too: a spent site that came back with an
empty disk sent 54 kB of the seal's bytes on aligning, against a margin of 44.

Two late fixes came from seeds. In 298, members went on polling a site that had left aligning, and its acknowledgements came out of the seal's bytes: they now ask it nothing (`498126e`). In 53001496, members
that ran dry in the last roll call left without the closing's model (`bc62e82`).
