# The audit and the record of requests, for 0.12.0

All 86 scenarios ran unchanged, with `--seed 9109`, on cores that other tests shared.

| Commit | Scenarios | Failed |
| --- | --- | --- |
| ccfa3b39 | The 43 that [0.11.0's audit](audit-of-the-seal.md) left out, two calm ones, and the two that failed here | `align-trainers`, `turn-rivals` |
| 30574649 | The other 41 | `seal-weight-away`, `align-restart`, `align-running-low`, `salvage`; and `visit-result-away`, by [a fault of the checker](bug-audit-misreads-a-negative-spacing.md) |

- **`align-trainers`** is no regression. Its log has twelve roll calls that wait, each up to 1.4 times as long as the last, which makes 140 typical passes. Only then do five ready trainers of seven suffice.
  Two hung trainers count as coming for twelve minutes. d739112 has the same constants, and whether the wait fits the audit's 240 s depends on the processors. No shorter wait was tried.
- **`align-running-low`** is [finding 26](audit.md) again. ccfa3b39 failed it in the same way, in two runs of two.
- **`salvage`** failed on ccfa3b39 too, in one run of two. All three runs kept their average. The failing ones named the dead sites as the reason, which the check takes for a disturbance.
- **`seal-weight-away`** shipped 90.9 for the twin's 93.2.

## The record of requests

An independent test struck twelve fleets of 4 to 12 real sites with seeded faults, recorded what clients sent and got, and checked that against the promises. It ran on ccfa3b39, and again on 30574649.
Neither run showed a second model, a lost saved contribution, a doubled step or a broken cap.

In both, one fleet's `fetch --wait` brought no model. It had 12 sites on one core, a budget of 1.2 MB each, regular calls of `status`, and a power cut and full disks in the seal.
In the second run, `fetch` got the sites' summaries, and then no piece in the 24 s until the test stopped it. The sites stopped lingering 20 s later. With the nodes started again on free cores, it brought the right model at once.
It was [still importing torch](bug-fetch-loads-the-task-while-sites-leave.md).
