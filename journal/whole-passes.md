# The arithmetic of whole passes

Sketched passes leave `gearbox` 7 points short of centralized training, and `wakes` 12 (`gap.md`). A study with entropies in place of bytes suggested passes that carry a whole
gradient to an owner for each block. `merge/align/whole/` is that arithmetic on real bytes. **This entry describes it at fbfdd4b,** with standing owners.
Since 6d71b5c [a state goes from cell to cell](visits.md), and [the step and its steering](steering-whole-passes.md) have changed. The coders, the views and BatchNorm are as below.
Every figure is one run. Scores are accuracy, or 100 × R² for `wakes` and `loads`.

## Where it stands

600 sites, a budget of 5 models, and seed 701, on which nothing was tuned. 5% of sites die. There is no gossip and no closing, so the passes start from the initial weights and get 3.2 M, of which the mean site spends 3.0.
The seal shipped every one. This is fbfdd4b, with its defaults: about 820 passes of 30 members, at 256 rows each.

```sh
python -m skerry.learning.simulate "task=loads sites=600 seed=701 budget=5 method=none train=false align.dead=0.05 align.bfloat16=true turns=whole workers=3"
```

| Workload | Centralized | Whole passes | Gap | Sketched passes, on the same bytes |
| --- | --- | --- | --- | --- |
| `narrow_gearbox` | Over 98.2 | 96.3 | Over 1.9 | 89.6 |
| `loads` | Over 98.5 | 95.3 | **Over 3.2** | 91.0 |
| `pumps`, balanced, with `metric=balanced_accuracy` | Over 99.1 | 96.1 | **Over 3.0** | |
| `logbooks`, at 128 rows | 100.0 | 99.9 | 0.1 | |
| `gearbox` | 99.5 on other seeds | 94.5 | **5.0** | |
| `wakes` | 99.0 on other seeds | 94.7 | **4.3** | |

The study scored 96.3 on `gearbox` and 96.7 on `wakes`, on seed 1, with 3.55 M, no packets and no deaths, and for `wakes` with other rates. We have not separated those causes. Here `gearbox` also had its loss adjusted for each site's classes.
Sketched passes pooled each cell's gradient. A blank was not measured. A run takes about 21 minutes of one core, and shares them among its workers.
**Not measured at 600 sites:** a start from the gossiped average, which would leave the passes about 2.5 M, a closing, and members that miss passes. Small fleets in the tests cover those paths. No GPU has run it.

## The first design lost

It had turns of several passes. A turn's members fetched a snapshot of 5 bits a weight, and sent four directions plus the rest of each gradient at about a bit.
With packets and the planner's 3.1 M, `gearbox` got 28 passes a site: 0.90 M went to snapshots, 0.90 M up, 1.23 M down and 0.09 M to hand-overs (64 sites, turns of 16, six laps).
Meanwhile the study in `experiments/visits/` found two better things:

- **One pass a visit.** A cohort fetches only the change since its last pass, at 1.5 bits. The same bytes then buy 44 visits in place of 6.
- **Factors alone.** Rounding every value adds even noise, which Muon enlarges. On a test matrix, 16 directions leave an error of 0.40 for 0.51 bits, and four with the rest 0.43 for 0.96.

The snapshot and the old gradient coder are in `experiments/whole/`. `python -m experiments.whole.coders` prints the figures for single blocks on this page.

## What each part gains

At 600 sites and seed 1, from the initial weights, on the planner's 3.1 M, with 128 rows a member, blocks of 256, a rate of 0.06 and a momentum of 0.7.

| Change | Without | With |
| --- | --- | --- |
| A member keeps what its factors left out for its next pass, 20 passes later (`narrow_gearbox`) | 93.0 | 95.6 |
| An embedding steps by rows, and only where it was used (`logbooks`) | Not measured | 99.95 |

We had guessed that so stale an error was useless, and had deleted error feedback with the turns. It is the largest single gain here. It costs a member one more copy of the model.
The run with it also had one step of subspace iteration from the loudest rows, in place of two from a random start. That leaves an error of 0.375 where the exact directions leave 0.347.

The defaults for the block size, rates, momentum and decay are the study's. Whitening is built, and off: there it gained 2.6 points on `wakes` and lost 20 on `logbooks`.
No member was ever bounded on `narrow_gearbox` or `pumps` at 8 medians, so the bound cost rare faults nothing there. On seed 701 it cut 5 of the 250,000 messages of `pumps`.

## Views are integers, because owners must change

An owner keeps each cohort's view of its block. In the study those were floats, and owners were for ever. But a model of 1M has about ten blocks, and one copy of each change, with the
acknowledgements of 30 gradients, would cost each of ten owners several times its budget. So a block changes its owner about 20 times, members relay the changes, and a hand-over must carry 20 views exactly.

As floats that is 640 bits a weight. So a view lies on a lattice a quarter of the change's spacing, and is coded against its neighbour. A whole hand-over then takes about 46 bits a weight, and all of them 1% of the bytes.
At 50M parameters a block's share is so small that it needs only one owner.

A lost owner's stand-in fetches each cohort's view from one member, and goes on from the newest. It loses the momentum and what that view lacked.
Each change's checksum is seeded with that of the one before. So a member refuses a change after one that it missed, or from an owner whose lineage it does not share.

With a fixed count of two owners, the owners of a small model ran out of bytes, and the passes ended at 84% with the rate still high: 74.2, where 80.7 was right. The count now follows from the block's share.
Owners were also listed in the order of the cohorts, so the first few cohorts paid for all of them, and `wakes` ended at 93%, with 93.7. They now come from each cohort in turn. The runs on seed 1 above had that fault.

## The entropy coder

Bits a value on Laplace's distribution, and nanoseconds a value to write and to read, on one busy core.

| Entropy | Peeled masks, with constriction's ANS | `tensors/rice.py` | zstd's Huffman |
| --- | --- | --- | --- |
| 0.259 | 0.262, 2 + 7 | 0.261, 8 + 4 | 0.548, 1 + 1 |
| 0.930 | 0.934, 3 + 8 | 0.943, 18 + 5 | 1.586, 2 + 1 |
| 1.791 | 1.795, 4 + 9 | 1.813, 23 + 7 | 2.173, 3 + 1 |
| 4.769 | 4.783, 20 + 38 | 4.821, 13 + 13 | 4.828, 1 + 1 |

- constriction by itself, one value a symbol, took 6 + 24 ns. Eight mask bits a symbol halve that and more, and need no table.
- Rice codes for the small arrays took a third of a message's time, in calls to NumPy. One bell for each array replaced them.
- Freed memory went back to the kernel and was faulted in again, which took a third of the time. The simulator's workers keep it.
- A native module would be perhaps five times as fast. We did not write one, since every site would then need a compiler or a wheel of ours. A site codes a 50M model in about a second a pass, so only the simulator would gain.

Coding still takes about half of the simulator's time, and gradients a fifth at 128 rows. A GPU takes the gradients only.

## BatchNorm

| Forward and backward | An MLP, with one or two classes a site | `echoes`, 300 sites | `digits`, 40 sites |
| --- | --- | --- | --- |
| **The fleet's statistics, as constants** | **80.5** | 60.3 | 94.6 |
| The member's own batch | 60.7 | 63.0 | 95.1 |
| The fleet's statistics, but the way back through the member's own | 55.4 | 64.1 | 96.9 |
| No BatchNorm in the model | 80.5 | | |

The other two ways gain up to 4 points on convolutions, whose statistics are mostly over places, and lose 20 to 25 where a member's mean is its class. So the statistics are constants, and have an owner that moves them towards what members measure.
Holding them fixed after the first passes scored 35 on `echoes` with the first design, where following scored 61. Their rate falls with the root of the weights' rate: in step with it, they lagged to the end, though the score was the same.
Not tried: the fleet's own slopes on the way back, as gossip's `FleetNorm` has.

## What the simulator assumes

- Every message is really written and read. Each is charged with its frame, packets and acknowledgements, and the passes end before any site passes the plan's allowance.
- Relaying goes to the members with the most bytes to spare, and progress is the share of the bytes that is spent. A protocol must come by both without a ledger of all sites.
- It charges no handshakes between owners and members, and no messages that steer. Time is no limit: `whole_h` only reports it.
- The last owners' weights become the correction for nothing but the seal's bytes.
- One member's gradient reaches an owner unsummed, and that of an embedding shows which codes the site uses. What an owner can read has not been measured.
