# The gap against the model's size (bugs 122 and 135)

**Decision:** members [choose their rows](chosen-rows.md), cells work in [shifts](shifts.md), and matrices [stay whole](whole-matrices.md). The learning simulator is spread over machines from `experiments/size/spread`, outside the package.
[A whole plan at 50M](#a-whole-plan-at-50m) scored 97.3, and [the earlier runs](#large-runs) are below it. No GPU was to be had in a dozen tries. Both bugs stay open.

## The problem

An earlier study, on a copy of the step, found that rounding costs 1.5 points at 1M parameters, 2.8 at 4M and 3.5 at 10M. Shifts and chosen rows together took its model of 4M from 95.1 to 97.7.
Those were single runs without wrong labels, on a copy, so each had to be confirmed by itself.

## The question for many machines

What do models of 10M and 50M parameters score at 600 sites with the shipped arithmetic, and if they miss, which part costs the points?
The 30,000 member visits of one run take 50 core-hours at 10M and 300 at 50M, and members' error feedback alone takes 120 GB at 50M. One machine of 32 cores cannot answer it.

The second question: what does a **whole** plan score at 50M, with today's defaults, on seed 907, which nobody has used? Its 950 passes take about 600 core-hours with an eighth of the planned rows.

## A whole plan at 50M

**It scored 97.3, so the gap is at most 2.7. That does not show the promise to be kept:** it is, only if centralized training scores 99.3 or less, and at 1.1M that scores 99.7.
The rounded result got 97.38 on the task's 30,000 held-out rows, and 97.23 in bfloat16 on 60,000 others. Before its rounding it got 97.44 on the first. The run had the package of 6e97bf9e, which does not yet damp steep directions.
It made 1,023 passes for the plan's 972, since bytes were spare, in 97 minutes and 890 core-hours. It lost no machine, and nothing was changed while it ran. [The docs](../docs/accuracy.md#large-models) have the command.

| After | 10% | 20% | 30% | 40% | 50% | 60% | 70% | 80% | 90% | Final |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 50M, at the nearest score | 12.4 | 36.4 | 63.3 | 74.3 | 78.7 | 84.3 | 88.7 | 93.4 | 96.1 | 97.4 |
| Its copy of 1.1M, with 256 rows | 68.6 | 80.6 | 80.7 | 85.8 | 89.7 | 93.6 | 95.7 | 97.0 | 97.9 | 98.9 |

How it differs from a real run:

- It began at the initial weights, with no local training, gossip or average, though it had only the bytes that those leave. There was no seal, no link and no outage, and no site measured its fit.
- A gradient had 12,900 rows in the mean, of the plan's 48,950, chosen from 68,000. The plan's 36 s allow as many on a machine of 110 GFLOP/s. Gradients and pools were in bfloat16.
- Of 32,958 gradients, 7.2% were late for some or all blocks, and were paid for in full. One member of each cell lost its error feedback 139 times.
- It had the ledger that could overdraw, and its busiest site spent 4.346 of 4.316 models. The mean site spent 4.08.
- [The owner's arithmetic](#spreading-a-run) has two small shortcuts.

What it shows:

- **The first seventh of the passes learns little, and more rows do not help there.** After 160 passes it stood at about 25, where the earlier run, with a quarter of the rows and a rate that fell sooner, had 31.
  The fleet never raised its rate, where the copy raised it by a third. So try a lower rate at first.
- **The way up was no bottleneck at pass 150.** Eight directions held 77 to 98% of a member's gradient. For three blocks and 24 members, we compared the orthogonalized total of what was sent with that of the exact gradients.
  The cosine was 0.82 to 0.94 for factors, and 0.85 to 0.99 for factors that were whitened by the momentum, which took a third more bits in the best case. It was only 0.22 to 0.26 for plain rounding on more bits.
- **It ends by knowing its rows by heart.** It got 99.88 on rows that trained, and 97.6 on fresh rows of the same sites. The decay rose to its limit of 8 by the middle, where the score stood near 80 for 125 passes.
  So what is left may be a gap in generalization, and the rows that a member favours may widen it. A baseline would show how much of it centralized training has too.

## Large runs

These came first. All have 600 sites, seed 811, 5% dead, shifts and a least decay of 3. They ran on dc4d32a7, before the fleet found its own rate. The transformer labels each of four windows in a row, so it takes as many operations for a label as the MLP.
The run of 50M made only the passes that fitted in 78 minutes, and those of 10M were resumed once. Larger tasks start far more slowly, also in centralized training, which then catches up. The first four lines see 0.7 or 0.8 epochs.

| Model | Training | Labels in a visit | After 20% | 40% | 60% | 80% | Final |
| --- | --- | --- | --- | --- | --- | --- | --- |
| MLP of 1.1M | Centralized, 480 steps of Muon | As 32 members of 64 | 54.3 | 65.4 | 74.2 | 82.6 | 89.4 |
| MLP of 9.7M | The same | As 32 members of 576 | 37.9 | 54.6 | 68.3 | 80.6 | 89.1 |
| MLP of 1.1M | About 470 passes | 64 | 53.7 | 72.0 | 79.7 | 88.1 | 93.8 |
| MLP of 50M | 401 passes | 2,944 | 13.4 | 31.2 | 48.6 | 66.3 | **74.54** |
| MLP of 1.1M | 801 passes | 64 | 67.8 | 77.3 | 84.9 | 92.9 | 97.78 |
| MLP of 9.7M | 944 passes | 2,304 | 64.0 | 82.9 | 93.6 | 97.3 | **99.05** |
| Transformer of 0.8M | Centralized, 8 epochs of Muon | | 79.4 | 84.5 | 88.3 | 91.4 | 94.5 |
| Transformer of 0.8M | 703 passes | 256 | 58.9 | 70.5 | 75.8 | 83.8 | 90.67 |
| Transformer of 9.7M | 846 passes | 2,304 | 41.8 | 67.3 | 78.5 | 88.8 | **96.22** |

- With a whole plan and a quarter of its rows, size costs the MLP nothing up to 10M. Copies with half and four times as many rows for each weight scored 98.5 and 98.8.
- With few passes and few rows, the fleet loses 19 points from 1M to 50M, where centralized training loses 0.3 from 1M to 10M. We suspect the rounding, which slows learning in both directions.
  In the twin, at 4.3M with 200 passes of 256 rows and no shifts, exact passes scored 76.5. Rounded views alone made that 70.2, and rounded gradients alone 71.2. Five runs with remedies did not end.
- The transformer's true gap is unknown. Its small copy's baseline was still rising at 94.5, so a perfect score may be a loose bound.
- In the simulator's ledger, the busiest site of each 10M run spent 1.5 to 2% more than the passes allow. That was the simulator. It charged a hand-over to the old owner even if that had run out, and let a standby relay with the bytes that it owed.
  A real node refuses both, and the other holder is asked. With the planned sizes at 10M, the busiest site spent 4.334 of 4.293 models, and now 4.275, in the same 926 passes.

## Small copies, with chosen rows and shifts

Each figure is one run at 600 sites with 5% dead, with the command in [the docs](../docs/accuracy.md#simulated-with-whole-passes). The first two columns ran a draft of 8d57c1e6, and the last a draft of be81f579, which adds the fleet's own rate and decay.

| | No shifts | Shifts | Forgetting | With the rate and the decay |
| --- | --- | --- | --- | --- |
| `gearbox`, seed 701 | 98.46 | 98.86 | 1.25 | 98.91 |
| `narrow_gearbox` | 98.19 | 98.23 | 2.55, which ended them | 98.62 |
| `wakes` | 96.85 | 97.10 | 1.07 | 97.13 |
| `loads` | 96.90 | 96.97 | 1.25 | |
| `pumps`, balanced | 97.73 | 97.88 | 1.81, which ended them | |
| `gearbox`, seed 811, from the initial weights, 1,024 rows a visit | | 98.83 | 1.33 | |
| The same with 128 rows | 98.17 | 98.54 | 1.20 | 98.58, before the seal |
| The same with 64 rows | 96.89 | 97.28 | 1.15 | |

- Shifts gain 0.4 on `gearbox`, 0.25 on `wakes`, and little on the others. The bound on forgetting protects `narrow_gearbox`.
- With chosen rows, an eighth of the planned rows costs only 0.3. A sixteenth costs 1.5, or 1.0 with a least decay of 3.
- What long local training adds is still unmeasured. Training all 600 sites for 2,048 steps had not ended after five core-hours.
- On 2.5 models with cells of 33, shifts left only 250 passes. `gearbox` scored 91.9, `wakes` 86.5 and `loads` 92.3. The planner has since [chosen smaller cells, and no shifts](shifts.md), for such budgets. On cc6056f9, with cells of 24 and 325 passes, `gearbox` scored 94.1 and `wakes` 87.9. So half the budget still costs 5 to 9 points.

## Spreading a run

**Decision:** each member of a cell has two machines, and nothing waits for a slow one. That took a pass at 50M from 9.5 s with 2,944 rows on 37 machines to 5.4 s with about 11,500 on 69.

- One machine takes the gradient, on as many rows as its measured speed allows. The other scores the withheld rows and the pool, until the next pass begins. They trade places if the first gets 1.35 times as slow, and its error feedback is lost, as in a restart.
- A pass waits for 85% of the members, and a little longer for the others. Owners use what has come, and the ledger charges a late member in full.
- Two machines make each block's step from the same state, and the first to finish hands its state on. So a block has one history, even if processors round differently.
- The rows follow the time that is left for each pass, so a run that falls behind makes all its passes.
- The first machine saves the run every 25 passes. A resumed run gives all cells one fresh view.

Members' readings and choices, the messages, the steering and the ledger are the shipped code. Three functions of the owner are copies that multiply on many threads, and the one that takes a cube root finds its eigenvectors in float32.
A change is shaped by the momentum before that is rounded, which takes one of two eigendecompositions off the path of a pass.
A block's gradient is within 0.9% of PyTorch's in float32, and the withheld losses equal the plain simulator's to the last digit. On 32 sites of `gearbox` in cells of four, the plain simulator scored 70.9.
A spread run scored 66.4, after the loss of a process and a resumption. It had taken its withheld rows for unlike, and so had a twentieth of the other's decay. With that decay stated, it scored 69.0. We do not know whether the rest is chance.

| Part of a pass at 50M, on eight virtual cores | Work | Floor | Taken |
| --- | --- | --- | --- |
| A member reads its change | 16 blocks of 20 ms, in a coder that holds Python's lock | 0.33 s | 0.45 s |
| Its gradient, on 11,500 rows | 3.5 TFLOP in bfloat16, at about 1.5 a second | 2.3 s | 2.75 s with the next |
| Its factors, and its owners' reads | 16 blocks of 0.19 s, and 32 reads of 45 ms | 0.56 s | |
| Waiting for the others | 11 MB at about 200 MB/s | 0.06 s | 0.75 s |
| An owner's step and change | 21 products of 11 GFLOP, 0.2 s of eigenvectors and 0.2 s of shaping | 0.9 s | 1.0 s, and 1.3 for the last |
| **All** | | **4.2 s** | **5.4 s** |
| The other machine's pool of 66,000 rows | 6.6 TFLOP | 4.4 s | Beside the above |

The machines were 62% busy. The slowest was mostly 1.5 to 2.5 times as slow as the median, and the slowest that took gradients 1.3 times. Large buffers come from tcmalloc with huge pages, and `GOMP_SPINCOUNT` is 100,000.
With passive waits, four threads took twice as long as one to find eigenvectors, and with that short spin two fifths as long. We did not time the other changes one by one.

### The first design, in lock step

Every process followed the same course, with one member of each cell and some blocks, and all swapped their results by `torch.distributed`. It made the runs of dc4d32a7.
The machines had eight virtual cores, which make about 0.9 TFLOP/s together in bfloat16. The floor of a pass at 50M, with 2,944 rows and a machine for each member, is about 6 s. **It took 9.5 s at best.**

| What was tried | Outcome |
| --- | --- |
| Eight OpenMP threads in each process | 20 s a pass at 10M. The machines are shared, and a sixth of them are three or four times as slow at any time, for minutes on end. In a benchmark the slowest of 46 made 135 GFLOP/s so, and 630 with eight processes |
| Each thread takes an eighth of the rows, in one long task | Kept. A slow machine still held all the others up: 17 s a pass at 50M |
| Idle cores spin, so that they wake sooner | Slower |
| Blocks move from slow processes to quick ones | Kept: 12 s |
| Members move to three spare machines, as if they had restarted | Kept: 9.5 s |
| Pools are scored in 8 bits | Only 17% quicker, so dropped |

We had guessed that a core makes 300 GFLOP/s, and that lock step would cost a fifth. We also lost a quarter of an hour since every process drew all sites' rows, to count their classes.
Baselines at these sizes need a GPU: one epoch takes 2 core-hours at 10M and 50 at 50M. `experiments/size/central.py` is ready for one, but has never run on one.

## Hours for rows

At 50M the plan gave a member 23 s of a visit's 145, and left 15 hours as a reserve against bad weather. A machine of 20 GFLOP/s takes 1,500 rows in that time.
These are copies of 1.1M on seed 907, with the settings of the run at 50M:

| Rows in a visit | As many for each weight at 50M | Pool | `gearbox` |
| --- | --- | --- | --- |
| 48 | 2,200 | 6 times | 96.55 |
| 48 | 2,200 | 24 times | 96.40 |
| 74 | 3,400 | 6 times | 97.57 |
| 256 | 11,800 | 6 times | 98.86 |

So half as many rows again gain a point on a slow machine. A larger pool, which would cost no time in a visit, gains nothing.

**Decision:** until a member has time for a quarter of the planned rows, visits may fill 85% of their time. At 50M that gives it 36 s, and the passes take 43 hours for 39. Plans of 10M stay as they were, and so do those that expect many short outages.
The fleet goes back to the shorter time whenever its visits would no longer fit into nine tenths of theirs. The rows' time is at most a quarter of a visit, since a step waits for slow members only 0.3 times as long as for most.
This was not timed on real nodes at 50M. `test_spare_hours_go_to_the_rows_of_a_large_model_alone_and_only_while_they_are_spare` checks the rule.

## Forecasts from a smaller copy

`skerry forecast --smaller` takes a second task file, and holds it to the real plan's cells, budget, time and rows for each weight. skerry cannot narrow a model by itself, and a random share of the rows is no smaller task, so the user states the copy.
It gives no interval, since none that held on our runs would be of use. The real model ended 0.3 to 0.5 above its copies at 10M, 1.6 below at 50M with a whole plan, and 19 below with 401 passes.
A copy has the real model's rows for each weight. It lacks the long plateau with which a large task begins, and nothing in the copy's own run shows how long that is.

## On the shipped code

These runs came first. `whole.shifts.width` is now `split.shift_cells`.

```sh
python -m skerry.learning.simulate "task=gearbox sites=600 seed=811 budget=5 hours=72 train=false method=none align.dead=0.05 \
    align.bfloat16=true split.visit_rows=128 whole.fits=false cache=FOLDER whole.pool=1,6 whole.shifts.width=0,4"
```

The model has 1.1M parameters, and was tuned at 0.6M on another seed. Members take 128 rows, since that is as few for the task's size as they will have time for at 50M. With all their rows, this workload scores 98.6.
Without gossip the plan allows the passes only 3.1 models, for 3.8. Each figure is one run, made before standing owners and the step for any architecture. The baseline of seed 701 is 99.66.

| | Accuracy | Passes | Models sent |
| --- | --- | --- | --- |
| Neither | 94.19 | 661 | 2.89 |
| **Chosen rows** | **97.40** | 667 | 2.88 |
| Shifts of 4, ended after one round by [a false alarm](shifts.md#the-protocol) | 94.27 | 650 | 2.88 |

In the twin, at 0.6M and on the seed that it was tuned on, neither scored 96.45, and both 98.07.

## Half the bytes

Half the budget is far less than half the passes, since gossip, the commit, the seal and the reserves shrink little. For `gearbox` at 600 sites, with gossip, the planner gives:

| Budget | Cell | Models for visits | Bits of a visit | Passes | Gradients |
| --- | --- | --- | --- | --- | --- |
| 5 | 33 | 3.79 | 2.74 | 756 | 25,200 |
| 2.5 | 16 | 1.41 | 3.22 | 444 | 7,200 |

Small cells cost more for each visit, since what a pass costs its owners is shared among fewer members. In the twin, which counts only gradients and changes:

| `gearbox` at 0.6M, with the same rows in a pass | Models | Score |
| --- | --- | --- |
| 800 passes of 30 members | 2.30 | 96.45 |
| 400 passes of 30, at a higher rate | 1.14 | 94.91 |
| 560 passes of 30 in shifts of 3, with 0.52 bits up and 0.79 down | 1.14 | 95.29 |
| 780 passes of 20 in shifts of 3, with 0.56 bits up and 0.82 down | 1.12 | 95.68 |
| **800 passes of 15, in shifts of 5** | 1.13 | 95.86 |
| **The same with chosen rows** | 1.12 | **97.16** |
| The same in 560 passes, which is about what a budget of 2.5 leaves | 0.79 | 94.59 |
| `wakes`: 800 passes of 30 members | 2.28 | 92.53 |
| `wakes`: 800 passes of 15, in shifts of 5 | 1.13 | 91.85 |

So fewer members are the best way to save bytes, and fewer passes the worst. Half of the passes' bytes cost 0.6 or 0.7, and chosen rows more than win that back where sites have rows to spare.
**Half of the budget does not yet buy today's accuracy,** since it leaves the passes a third of their bytes.

On the shipped code with standing owners, `gearbox` on 2.5 models scored **94.0** before the seal, where 0.10.0 scored 98.6 on five. That is one run on seed 811, from the initial weights, with all of each site's rows, cells of 16 and shifts of 5.
It made 482 passes on 1.19 models, of which keeping states and views took 0.35. Its alarm for forgetting was switched off.

## What gained nothing

At 0.6M in the twin. [Shifts](shifts.md#rivals-that-need-no-new-order-of-cells) has the ideas for views.

| Idea | Score | Without it |
| --- | --- | --- |
| Factors between shared whitenings of the strongest eighth of directions | 96.63 | 96.83 |
| A member subtracts 0.3 of its last message, which its owner adds again | 96.66 | 96.83 |
| Steps are shortened along the inputs that dominate past totals: `gearbox`; `wakes` | 96.44; 93.19 | 96.46; 93.65 |

The first two are no fair trial, since factors cost `gearbox` only 0.1 at this size. They cost 1.7 at 4M in the earlier study. A member's rows grow with the square of the width, and its factors only with the width.
So try both again at 10M. `experiments/size/large.txt` has the lines.

## The twin

`experiments/size` is a copy of whole passes in torch, which draws its own rows, so that a GPU can take an MLP or a transformer to 50M. It also trains the baselines, with Muon or AdamW. `results.txt` there has every run.
**It has never run on a GPU,** and its transformer and its baselines have only been started.

- On random matrices of three spectra, its factors leave out 40.2, 8.8 and 1.35% of the energy, where the shipped ones leave 39.9, 8.6 and 1.29%. Its entropies are 1 to 2% below their bytes.
- Its scores were not checked against the shipped code at equal settings. It makes 800 passes with a fixed decay, and rounds neither states nor small tensors. Compare its figures only with each other.

## The learning simulator

A pass of 33 members at 1.1M parameters and 128 rows takes 3.3 s on one core. A profile gave:

| Part | Share |
| --- | --- |
| Fits, by which contradicting sites are found | 33% |
| Members' factors and their range coding | 28% |
| Owners: decoding, the step and the states | 18% |
| **Gradients** | **11%** |
| Withheld losses, views and the rest | 10% |

No one part is the bottleneck. `whole.fits=false` drops the first. Over a third of a fit is a forward pass that only checks its rows, which could go. The coding is the shipped arithmetic, on matrices too small to keep a core busy.
**So the simulator is still several times its floor.** A run takes about 45 core-minutes and 4.5 GB, of which 2.7 are members' error feedback. That would be 120 GB at 50M. Shifts would let resting cells drop theirs, as the twin's do.
With `cache`, it saves the passes twenty times, and a stopped trial goes on as if every site had restarted. With all of a site's rows, gradients take 55% of a pass, at about the processor's peak.

## What to do next

1. Run 50M again with the damping of steep directions, which shortened the opening plateau at 4.3M. That takes 900 core-hours. Then try fewer chosen rows against learning by heart, at 10M first.
2. On a GPU, run `experiments/size/central.py` for the baselines, and then `python -m experiments.size.twin experiments/size/large.txt`, which has each idea by itself at 10M, and 50M.
3. Find the transformer's true gap at 10M.

## Before: larger blocks (bug 122)

**Decision:** a large model is cut into blocks of up to 1,024 rows and columns, for 512, where that costs no pass and leaves four owners. Models of about 1M are planned as before.
**This is confirmed only on scaled-down models.** Nothing of 10M or 50M has been scored with it, since no GPU could be had. Bug 122 stays open.

### The problem

`large_gearbox` (9.7M) scored 87.9 on 600 real nodes, where `gearbox` (1.1M) scores 97 to 98.6. An earlier study, which was not kept, found that exact gradients do as well at 4M as at 1M.
It also found that more rows in a pass help a little: 31.6 for 26.1 after a tenth of the passes. So a pass takes a row for each 1,024 weights.

A matrix of the small model is one block. One of the large model is six, and of a model of 50M about 28. Each block sends its own directions, though its neighbours have the same ones.

### What was tried

Small blocks in a small model show the same loss at a fraction of the work. Each figure is one run of `python -m experiments.whole.size` on seed 1: 600 sites, 800 passes and rounded views.
`experiments/whole/size.txt` has the lines. Bits are entropies for each weight of a gradient, and are 0.76 to 0.80 unless given.

| Width of the model | 128 | 128 | 128 | 256 |
| --- | --- | --- | --- | --- |
| Blocks in a matrix | 1 | 8 | 32 | 8 |
| Exact gradients | | 98.43 | 98.35 | |
| Factors of each block, as shipped | 98.48 | 97.49 | 94.91, at 0.70 | 95.95 |
| **Factors of the whole matrix,** with a step for each block | | 98.25 | | 97.66 |
| Plain rounding, at 0.84 | 97.99 | 97.76 | | |
| A third of the factors, and the rest rounded | 98.39, at 0.84 | 97.78, at 0.84 | | 96.69 |
| The same, scaled by row and column | | 97.78 | | |
| A sixth of the bits as finer factors, and the rest rounded | | 97.79 | 97.70, at 0.92 | |

- The cut costs nothing with exact gradients, and 0.8 to 1.7 points with factors at 8 blocks. That is more in the wider model.
- Factors of whole matrices win nearly all of it back. Larger blocks give that with no new message.
- Rounding the rest wins back less, gains nothing on a whole matrix, and loses next to nothing as blocks shrink. It is not shipped.
- The guess that plain rounding would beat factors held only for cut matrices, and on more bits.

### Which side

For 600 sites at 2 Mbit/s in 72 hours, on 5 models, the planner gives:

| Side | 512 | 1,024 | 1,536 | 2,048 |
| --- | --- | --- | --- | --- |
| 10M: laps, and seconds a visit | 40, 29 | 40, 51 | 40, 89 | 27, 161 |
| 50M | 40, 90 | 40, 90 | 36, 118 | 26, 166 |

1,536 would leave a model of 10M no time for bad weather.

**Cost.** At 10M, fewer owners make the passes three quarters longer, so the cutoff comes earlier. An owner holds 128 MB of gradients at once, for 32.
Coding took no longer for each weight: 51 ns for 81 at a member, and 1.6 s for four times 0.47 at an owner, in one run on a busy core.

**Test.** `test_wide_matrices_are_cut_into_the_largest_blocks_that_cost_no_passes`.
