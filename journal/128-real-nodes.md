# 128 real nodes through deaths and an outage

One run and its twin of `skerry local` at 7c00d18b, on one busy machine: `gearbox`, seed 701, 5 models, 64 steps, 16 Mbit/s and 20 ms, four default cells, `turns = "whole"`, and 17 of 24 minutes for aligning.

Seven sites died silently and for good: two just after the cutoff, three in the passes, and two as the seal began. A region of 16 was cut off for 150 s, from two minutes into aligning.

| | Finished | Passes | The average | Final, on fresh rows | `verify` |
| --- | --- | --- | --- | --- | --- |
| No faults | 128 | 179 | 4.0 | 86.33 | Passed |
| Struck | 121, with one model | 179 | 4.0 | 85.89 | Passed |

The passes stood still at 36 until the region was back. Both scores are far from centralized training's, since four cells make a fifth of the passes of 600 sites. That is why `turns = "auto"` wants 300.
