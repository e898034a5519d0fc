# The step of a pass

**Decision:** whiten each matrix's remainder before it is sketched, by covariances that are learned from the totals. Damp the
steepest directions once more, give every step the same length, and let a tensor's rate adapt under a ceiling that falls with the
root of the run's length. A value takes 2 bits. The code is `passes/sketched/{whitening,descent,sketch,remainders}.py`.

The step of [the first design](aligning.md) was tuned for 270 passes. In turns it needed a hand-set cap on its rates, and the study
of turns gained several points from K-FAC statistics that it did not pay for.

Every figure is held-out accuracy from **one run of seed 1**, and similar settings differ by about a point on `provinces`. Defaults
moved during the work, so compare only within a table or a sentence. There were two rigs, both at 600 sites with pooled gradients:

- **Rig:** `experiments/step/rig.py`, with every loser behind a switch in `candidates.py`. It makes 3,918 passes in four laps, and
  its figures are before the last rounding. `gearbox` mostly starts from the initial weights.
- **Simulator:** `python -m skerry.learning.simulate`, with real bytes, 4,691 passes and the seal's rounding. To save time, passes had
  1,024 rows (`echoes` 384, `modes` 256), which costs about 2 points on `gearbox` and more on `echoes`.

## What each part gains by itself

Simulator, with `overshoot=0.85`.

| Change | `provinces` | `gearbox` | `echoes` | `modes` |
| --- | --- | --- | --- | --- |
| None | 86.4 | 91.4 | 78.9 | 92.5 |
| No directions whitened | 81.3 | 84.6 | 79.1 | |
| 8 directions in place of 16 | 86.6 | 91.4 | 79.3 | |
| Weaker whitening (`ridge=0.4 steep=4`) | 84.9 | 91.2 | 80.0 | 92.6 |
| The same, with no second damping | 84.2 | 91.0 | 80.0 | 92.6 |
| `reach=2`; `reach=5` | 86.5; | 91.5; 91.0 | 78.6; 78.9 | ; 92.4 |
| `overshoot=0.97` | **89.9** | **92.0** | **79.5** | **93.0** |
| Remainders that never fade | 86.9 | 91.6 | 79.2 | |
| Ranks more even (`adapt=0.5`) | 86.6 | 91.7 | 79.2 | 92.4 |
| Hand-overs with fewer bits early and more late | 86.4 | 91.8 | 79.3 | |

"No directions" also lacks the 24 that the old step damped. Against the old step, the rig went from 82.0 to 86.3 on `provinces`, and
gained under a point on `gearbox` and `echoes`. So the gain is large where a model is badly conditioned, and small elsewhere.

## Statistics for nothing

I expected to need K-FAC's factors, from hooks or made-up rows. But the totals add up to the gradients, so their second moments
are the gradients' too, and they did as well as the fleet's true factors given for free.

| Rig, `provinces` | Power 1/2 | Power 1 |
| --- | --- | --- |
| True K-FAC factors, after the sketch | 81.7 | 82.4 |
| True K-FAC factors, before it | 80.9 | 84.0 |
| Totals, after the sketch | 81.2 | 84.1 |
| Totals, before it | 80.0 | 82.8 |
| **Totals, before it, each side measured with the other whitened** | 81.6 | **84.7** |

So the gain comes from the power, not from the source. Made-up rows were not built: they need the model's inputs, have no form for codes,
and would make shared state depend on each processor's forward pass. Power 1 costs `echoes` 2 points in the rig, so its second half
acts only on directions that are ten times as strong.

A Nyström step for each total scored as a truncated eigendecomposition did (84.5 to 84.9), and needs no stored samples. Squares can
start anew in each turn. Directions cannot: 79.5 against 85.1. Handing on 8 in 4 bits gave 83.7 against 85.6, and a grid that is even
against the other directions' level gave 84.4. A hand-over carries the strongest that fit its room.

## Whitening must start slowly

The test of a long embedding ended anywhere from 0.88 to 1.0, by processor. Noise of 1e-7 in the start gave the old step 0.95 to
1.0, at a loss of 0.1. Without its damping, every run reached a loss of 0.000.

The damping took its first sample for the whole covariance, and so at once suppressed the one direction that held the gradient. The
errors of the first, random sketches were still in the remainders, and now far outweighed it. The steps paid those back for the
rest of the run, nearly at right angles to the gradient. Stronger whitening made that worse: 0.36 to 0.77.

Now the covariance starts as an even one (`prior`), and all six runs score 1.0. Their loss is still 0.1, and 0.0001 with six times
the prior, but that costs `signals` about a point. My wrong guesses, each of which failed on that test: measuring differences of totals,
damping less at a high rate, damping less while the slope keeps its sign, and not rescaling a damped step.

A replay with noise in every product first differed in 8% of the rounded weights, since directions with no energy pointed wherever
rounding took them. A floor on each direction's energy fixed that. Bases come from QR with fixed signs, as Cholesky's factor could fail.

## Rates

Where a gradient is mostly noise, no slope says that a rate is too high, so rates rose for ever. Noise adds up as the root of the
number of steps, so the ceiling is `reach` over the root of the run's passes. That is still a constant, but one serves 300 passes and
5,000, and from 2 to 5 it hardly matters. Runs of 10,000 passes were not measured; the longest had 7,908.

| Rig, `provinces` | Accuracy |
| --- | --- |
| No ceiling (150 times the first rate) | 81.0 |
| The same, aiming at less overshoot (0.6, 0.3) | 75.6, 74.1 |
| The same, with a pull back to the first rate | 83.0 |
| **A ceiling** of 1, 2 and 4 times the first rate | 85.0, 85.1, 85.4 |
| Fixed rates of 0.02 and 0.04 | 84.4, 85.0 |
| Fixed rates under the old step | 69.1 to 75.1 |

Whitening makes fixed rates nearly enough in long runs, and I hoped to delete the slopes. Short runs need them: with rates that only rise,
305 passes scored 62.1 on `provinces` and 61.4 on `echoes`, against 69.6 for both.

An `overshoot` of 0.97 beat 0.85 in every long run, and took `provinces` to 73.3 in a short one. But it left `turbine` with 16 sites at
78.9, from an average of 80.4, in one run. So the default stays 0.85. [Later runs](gap.md) found a gain only with larger passes.

## Small fleets

The simulator with every site's own addend, 2.5 models and about 300 passes. The new step ran with priors of 0.2 and 1, either side of
the default, and 3 bits.

| | Sites | Average | Old step | New step |
| --- | --- | --- | --- | --- |
| `provinces` | 6 | 32.8 | 80.4 | 82.7, 81.6 |
| `signals` (R²) | 12 | 91.1 | 92.4 | 95.2, 94.9 |
| `places` | 16 | 44.1 | 70.4 | 71.6, 71.0 |
| `turbine` | 16 | 80.4 | 79.7 | 80.7, 79.2 |
| `vibration` | 16 | 71.1 | 73.4 | 74.0, 72.5 |
| `vibration` | 40 | 85.7 | 87.4 | 87.2, 87.3 |
| `digits` | 16 | 93.7 | 95.9 | 96.0, 96.3 |
| `alarms` (balanced) | 16 | 82.7 | 82.9 | 83.3, 82.7 |

Two rules that tied rates to overfitting moved these by 0.7 at most, and are gone. So is momentum, which gained 0.9 on `provinces` at 10
models and needed a copy of the model.

## Bytes limit `gearbox`, and the cells limit `provinces`

In the rig's turns, whole gradients take `gearbox` to 94.7 with AdamW and 95.7 with Muon, against 91 for the sketch. Its gradients are nearly
white, and no choice of subspace helps with those. Only these did: 2 bits a value in place of 3 (1.1 points; 1 bit loses), passes of half
the size (2.5), twice the rows (1.8), and weight decay (1.7). With 32 separate addends and about 250 passes, 2 bits were within 0.7 of 3
on three workloads, so that gain is shown only for pooled turns.

On `provinces`, whole gradients with true K-FAC factors scored only 83.3, though that candidate restarts its momentum badly in each turn.
Rounding matters more: the last correction at 5 bits cost 5 points (86.4 to 81.4), and hand-overs at 5 bits about 1.2, as on `gearbox`.

| No gain, in the rig | Result |
| --- | --- |
| Orthogonalised steps, as in Muon and Dion | Within 0.5 on `provinces`, `gearbox` and `echoes` |
| Going round a fixed frame, in place of following the totals | `gearbox` 92.4 against 92.2; `provinces` 82.7 against 86.3 |
| More of the newest gradient in what is sent | `provinces` 71.4 against 82.0 |
| Momentum of 0.7 | `provinces` 81.8 against 85.6 |
| Keeping part of what was sent in the remainder | Down to 0.6 below |
| Rates by each tensor's gain for a value | From 2.5 below to 2.3 above on `provinces`; about 3 below on `echoes` and `modes` |
| A rate that falls within each turn | `gearbox` 87.9 against about 90.4 |
| Hand-over bits by each tensor's gradient | `provinces` 87.0 against 86.4, and 2 points after the last rounding; none on `gearbox` |

Not tried: local preconditioning, SOAP, and averaging weights over a lap.

## Processor time

`experiments/align/speed.py`, on one core of a busy machine, for passes of 0.28% of the model, without the gradient itself.

| Weights | Old step | New step | Peak memory |
| --- | --- | --- | --- |
| 1M | 22 ms | 23 ms | 0.31 and 0.30 GB |
| 50M | 1.8 s | 2.1 s | 1.9 and 1.8 GB |

Whitening is a few percent of that at 50M. The rest is four products with the whole matrix (sketch, removal, slope and step), which
grow with the rank, and 2 bits buy half as much rank again. So **the step did not get quicker**; only smaller passes make it so. It has
not been run on a GPU.
