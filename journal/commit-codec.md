# The fewest bytes for an exact commit

**Decision:** plain low-bit coding against the initial weights, with Rice codes, a fade, and thresholds that sites spread evenly.
At equal bits the error is a quarter of [version 1](encodings.md)'s or less, and no sum depends on aligning.

## The problem

Every byte that the commit saves goes to passes. But below 3 bits the old codec fell apart: at 2 bits it cost `vibration` 18
points and `places` 8.

## How it was measured

`python experiments/merge/commit_codes.py`, which last ran at `edf8ae2`, trains a simulated fleet for 1,024 steps, aligns it, loses 5% of the sites, and commits
the rest in each way. Bits are for each value of the whole model. *Error* is the distance from the exact average, over that
average's change. Each cell is one fleet on seed 7, with the aligner as it was before `2df2fcf`. Costs under 0.15 point are noise.

## What each part gains by itself

Cells give the error and the points lost, at 2 bits. The commit is then 0.43 to 0.49 M at 16 sites, and 0.54 to 0.59 M at 96.

| | `turbine`, 16 | `places`, 16 | `vibration`, 16 | `digits`, 16 | `turbine`, 96 | `places`, 96 |
| --- | --- | --- | --- | --- | --- | --- |
| Version 1 | 17.9%, 0.05 | 34.3%, 8.19 | 70.2%, 18.30 | 26.2%, -0.07 | 8.7%, -0.01 | 14.4%, 3.49 |
| **Shipped** | 4.6%, 0.05 | 3.1%, 0.01 | 5.2%, -0.06 | 8.0%, 0.00 | 2.3%, -0.01 | 1.2%, -0.04 |
| Without fades | 4.6%, 0.05 | 11.6%, 0.82 | 24.2%, 0.99 | 8.3%, 0.00 | 2.3%, -0.01 | 4.2%, 0.31 |
| One scale for all tensors | 4.7%, 0.00 | 3.3%, 0.14 | 6.0%, -0.11 | 7.9%, 0.00 | 2.4%, -0.02 | |
| Independent thresholds | 7.5%, -0.07 | | | | | 1.9%, 0.01 |

- **Rice codes** are 2 to 5% above the entropy from 0.5 to 4 bits on pieces of 1,700 values. Zstandard spent 1.84 bits where the
  entropy was 1.04, and 0.55 where it was 0.14. We expected to need a compiled range coder, but its last word alone would cost
  about as much on a piece of 200 bytes. The price is time: freezing 1M values takes 0.33 s, where it took 0.07.
- **Fades.** Weight decay shrinks every initial value by one factor. That looks like a dense change, and took most of the bits on
  two workloads. One integer for each tensor and piece carries it, and adds exactly.
- **Spread thresholds** cut the squared error by a factor of 2.3 to 2.7 where sites are alike, for no bytes. On `provinces`, where
  sites were half of the change apart, the factor was 1.4. The rounding is unbiased for each site alone, so a dead site only costs
  its share of the gain.
- **A scale for each tensor** gains nothing on these workloads. It stays for tensors that differ by orders of magnitude, which one
  scale would round to noise.
- **Runs, not single values, are dealt** to the pieces, so the coder sees which blocks lie outside the core. Those still cost about
  a tenth of the core's bytes.

The total takes `log2(1 + 1.15 x sites x (2 ** bits - 1))` bits, and is over half of the commit in a large fleet. It shrinks only
with the grid, so sites below the typical weight now use the typical grid, and the preview tells all of them that weight.

## Against a shared reference

Sites are alike: after aligning, the median one is 0.02 to 0.10 of the change away from the average.

| | Bits | `places`, 16 | Commit | `turbine`, 96 | Commit |
| --- | --- | --- | --- | --- | --- |
| **Shipped** | 2 and 1 | 3.1% | 0.43 M | 5.8% | 0.36 M |
| Against the preview | 1 and 0.5 | 4.4% | 0.26 M | 7.5% | 0.25 M |
| Against the aligned model | 0.5 | 1.8% | 0.12 M | 0.2% | 0.10 M |

Both rows leave out what the reference costs, and both flatter it with an unrounded reference.

- **The preview** saves about 0.6 bit, or 0.1 M, since the correction is still to be sent. But no total could be read without it. A
  latecomer would have to fetch it, keepers would have to store it before they acknowledge, and a site with another preview or none
  could not be added. That makes promises 1 and 2 rest on aligning, for 2% of the budget.
- **The aligned model** is not the same bytes at any two sites, since floats differ between processors. The fleet would have to agree
  on one site's rounding of it, store that and spread it. At 5 or 6 bits that is 0.2 M more and a second agreement, so little is left.

## Systematic rounding

A site's thresholds could begin where those of the site before it ended. That needs the others' weights and the aligned model, but
only for rounding: the sum still decodes without them, and a site that has them wrong is still unbiased.

| 96 sites, seed 8 | | Largest | Mean | Total | Commit | Error | Points lost |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `turbine` | Shipped | 1.41 | 1.06 | 7.08 | 0.42 M | 3.0% | 0.03 |
| | Systematic | 1.40 | 0.54 | 4.97 | 0.33 M | 3.0% | -0.01 |
| `places` | Shipped | 1.41 | 1.13 | 7.33 | 0.43 M | 2.9% | 0.13 |
| | Systematic | 2.11 | 0.74 | 5.99 | 0.44 M | 3.3% | 0.40 |

We expected it to halve the commit. It saves 0.1 M where sites are nearly equal, and loses where they are not, because all must share
the grid that the heaviest can afford. The trainer would also have to hand the daemon a second model. So it stays an experiment.

## Committing only the core

Not built. Passes move the weights outside the core too, so a smaller commit would have to leave part of the correction out. Without
aligning, the plan pays for the core alone.

## The window

600 sites on 32 cores, with 5% killed inside the commit. Times are from the end of aligning, in T. Release 0.2.1 took 2.99 on seed 701.

| Version | Bits | Seed | Frozen: median, last | Last manifest | Last site finished |
| --- | --- | --- | --- | --- | --- |
| `67a074d` | 1.1 | 701 | 0.27, 0.65 | 0.89 | 1.61 |
| | | 702 | 0.21, 0.56 | 0.76 | 1.54 |
| | | 703 | 0.23, 0.53 | 0.79 | 1.12 |
| `c86c081` | 1.7 | 701 | 0.27, 0.63 | 0.85 | 1.65 |
| | | 702 | 0.26, 0.66 | 0.92 | 1.84 |

The bytes take 0.4 to 0.5 T, so the target of 1.0 T is now missed by waiting.

- **Freezing is bound by the shared processor.** With 5 sites to a core and not 19, it took 0.03 T. The codec's 0.33 s a site
  explains 0.1 T of it. The rest is presumably the trainer, which writes its corrected model.
- **After the manifest, nearly all sites finish in the same moment,** so they wait for a few pieces. We did not find out for which.
  In the simulator, each site learns of a silent death by its own timeout, of 7 to 16 s, and those follow each other: for a cell's
  sum, then for a total, then for its forwarder. On seed 702, 21 sites also waited for "members that may return".
