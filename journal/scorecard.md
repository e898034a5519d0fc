# The whole scorecard goes to the observer, and not through the seal

## The problem

A run of four sites at 6bc444d gave lines such as `1: 77.0% (334 rows)`. What was missing:

- No interval, no false alarms, no PR-AUC, and no names of classes. The report did not plot it.
- `verify` said nothing of a fall that was too small to fail the model, nor of one site that was much worse.
- Every vote carries the seal's scorecard, so a small budget cuts lines. Over 256 classes share lines, and of over 64 flags only some are sent.
- A site that missed the seal was never scored, although it is the likeliest to have been harmed. A loop without aligning had no scorecard.
- The seal weighs a site's 140 withheld rows as much as its 1,500 held-out ones. That is as sure as 512 rows, where the line says 1,640.

## Where the sums travel

| Option | For | Against |
| --- | --- | --- |
| Histograms in the seal's sums (not built) | In the manifest, from all sites that judged | Each relay sends them for each candidate and proposer. 1,500 classes take 34 to 144 kB a site, and the seal has little to spare on a small budget. A report could stall a decision |
| Each site sends them with its summary (chosen) | No byte in the seal, and no change to a plan. Late sites count. Any subset of sites can be pooled | Sites that are away at `fetch` are missing until the next one |

The seal's line stays for a site that has not reported, and for a class of which such sites have most rows. The seal's verdict on the parent also still holds.
The bytes are capped at three quarters of the observer's allowance, which the planner already holds back. `status` does not get them.

| Classes | Rows | kB at 128 bins | With sums of 8 bits | At 64 bins | At 32 | Counts alone |
| --- | --- | --- | --- | --- | --- | --- |
| 40 | 8,192 | 8.2 | 7.6 | 4.4 | 2.6 | 0.4 |
| 1,500 | 2,048 | 92 | 88 | 53 | 34 | 5.7 |
| 1,500 | 16,384 | 144 | 124 | 74 | 45 | 9.8 |

The report of 600 sites and 1,500 classes takes 40 s of one core, and has 2.9 MB.

A loop's withheld rows exist only while it runs. So evidence is made while the seal judges, and is kept for each candidate's digest and for the average.

## PR-AUC

The 128 bins are even in `asinh(log odds / 2)`, so that a sure model does not fill the last bin. Against the exact average precision from the model files,
22 figures of three real months were off by 0.16 point at most. Evidence of four classes took 1.7 to 2.4 kB.

The interval is a Bayesian bootstrap of the bins, from their worst order to their best. Half a stray row of each kind keeps 19 perfect rows from giving 100 to 100: they give 71 to 100.
The orders alone make it 4.5 points wide at 400,000 rows. That is far more than the error seen, but it holds for a model whose odds hardly vary.

Withheld rows can hold six times a fault's share (55 of 2,141 rows, for 0.4%), so precision uses the cut's weights. Recall uses plain counts.

## A wrong guess

Pooled lines and a named suspect seemed enough. In the third month one site of four logged each state as the next, and the pooled recall of gear faults read 15%, against about 80% a month before.
That is true of the rows and useless to an engineer, and it can hide a class that is really lost. So the classes are pooled a second time without the suspects.

## A refusal in the second month

The first try of a second month never began: one site found that its plain model could not be standardised. A parent's scales are kept, so its gradient differed from the one by hand,
and a trial of trained weights then scored 63 against 56 by chance. The gradients are now also compared with scales measured afresh, which settles it without a trial.

## What is listed

Two standard errors would list about 35 of 1,500 unchanged classes. The bar is 5% divided by the number of lines. A simulated fleet of 600 sites and 1,500 classes,
with one lost class and one worse site, listed those two and nothing else.

## Figures that misled

**Shared lines.** The seal named a column by its number, so among 300 classes line 3 held class 259 too, and among 200 flags line 3 was flag 12. A warning did not reach `status`.
Dropping such lines would have ended the check against the parent for those classes. The sums now carry the output's width, and a line has the names of what is in it.

**Coarse PR-AUC.** The estimate takes the order within a bin as random. Each row here has 200 trials of 2,000 rows, 16 of them faults. The bounds of the worst and the best order held in all of 3,600 such trials.

| Bins | Spread of log odds | Largest error | Mean width of the bounds | Shown as bounds |
| --- | --- | --- | --- | --- |
| 128 | 3 | 2.9 | 2.0 | 0% |
| 128 | 1 | 5.2 | 4.0 | 6% |
| 128 | 0.05 | 62.3 | 54.6 | 100% |
| 32 | 1 | 17.7 | 15.2 | 80% |

**The wait for scores.** `fetch --wait` looks five times in a grace period, but the looks' own time did not count. A look also asks silent sites again for as long as others' answers come in,
which sites that return from being offline keep true. Among 600 simulated sites, with 5% dead, 15% offline and a grace of 30 s, counting the looks' time alone still left 86 s.
Those retries now end with the grace period too, and the wait takes under 47 s.
