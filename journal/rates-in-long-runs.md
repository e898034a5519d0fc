# Rates sank in long runs of sketched passes (bug 123)

**Decision:** `overshoot` stays 0.85 up to 1,024 passes. Beyond that its distance from 1 shrinks with the run's length, until it is 0.97. One cell makes at most 1,024 passes, so a small fleet does not change.

## The problem

`provinces` ended 5 points short, and 21 in balanced accuracy, with its loss still falling. A rate settles where that share of the slope after a step is uphill.
That is short-sighted, and the more so the more steps are left to mend a step's noise. [An earlier trial](gap.md) let the share rise only as the passes went by, and gained `provinces` nothing.

## What it gains

Each figure is one run of the learning simulator, at 600 sites on 5 models, with pooled cells and 5% dead. Balanced accuracy is in brackets.

| `provinces` | 0.85 | By the run's length |
| --- | --- | --- |
| Seed 1, from the initial weights, with 6,800 passes | 87.9 (69.3) | **90.3 (76.8),** with 0.97 set by hand |
| Seed 701, run once after the rule was fixed. Its turns widen | 87.7 (67.3), on 0.8.0 | **90.1 (75.0),** for the last pass, before the seal |

That is still 2.6 short of 92.7, and 13 in balanced accuracy. No other value was tried. The earlier trial's rising share moved `gearbox` by -0.1, `wakes` by +0.4 and `turbine` by -0.2, and those were not run with this rule.

**Test.** `test_a_rate_whose_steps_mostly_overshoot_sinks_only_in_a_short_run`. **Cost.** No bytes and no time.
