# The promises, checked after the last fixes of whole passes

No real nodes had been audited since 78d12e9e and 0636fd50. A checker who wrote none of the product listed the promises, and played 10 of the [audit's](audit.md) 86 scenarios.
Two are new: `visit-full-disks`, since none filled a disk while the result of the passes spreads, and `random-visit-faults`. Neither was run on the code before those fixes.

## The records

All are at 7e772206, with `--seed 9901 --jobs 3` on three cores. The audit asks for two cores a scenario, and the first batch had one.
Trainers then took as long as 95 s to start, and missed the cutoff. So **six of its eight failed.** Five of those were played once more, unchanged, two at a time.

| Scenario | First batch | Two at a time | Passes | Average, final | Most of a budget |
| --- | --- | --- | --- | --- | --- |
| `calm-visits` | **Failed:** 10 of 12 sites had no checkpoint | Not played | 74 of 126 | 24.7, 93.0 | 42% |
| `visit-result-away` | Passed | | 134 | 57.9, 96.3 | 75% |
| `finish-in-visit` | Passed | | 19 | 83.4, 92.5 | 21% |
| `visit-kills` | **Failed** before any fault | Passed | 112 | 84.5, 95.7 | 70% |
| `visit-power-cut` | **Failed** before any fault | Passed | 125 | 84.2, 96.5 | 74% |
| `visit-split` | **Failed** before any fault | Passed | 138 | 84.2, 96.3 | 81% |
| `visit-full-disks` | | Passed | 104 | 83.9, 96.2 | 72% |
| `random-visit-faults` | | Passed | 79 | 84.8, 95.5 | 56% |
| `seal-full-disks` | **Failed** before any fault | Passed | 199 of 199 | 79.6, 93.0 | 67% |
| `damaged-disks` | **Failed:** four sound sites had no checkpoint | Passed, but sealed no correction, and said why | 17 of 21 | 88.2, 88.2 | 48% |

The figures are of the later run. Two of the first failures had other lines too:

- `seal-full-disks` was still making passes, 192 of 199, when the audit gave up. It also failed `saved_is_kept` and `decided_on_two_copies`, because a scenario
  that is cut short does not copy its four small disks before their mounts end. That record cannot show what those keepers held.
- In `damaged-disks` the disk filled before its trainer had started. The trainer then logs a traceback at each try, which fails `no_crashes`. The site still finished.

## The promises

"Passed" stands for the records above that passed. Numbers are those of [Guarantees](../docs/guarantees.md).

| Promise | Check | Record | Commit | Result |
| --- | --- | --- | --- | --- |
| 1. All that finish hold the same two files | `identical`, `digests` | All | 7e772206 | Held |
| 1. The average is that of the listed sites' own models, at their weights | `listed`, `averaged`, `own_models` | All | 7e772206 | Held |
| 1. The final adds one correction, sealed once, that a quorum holds | `corrected`, `sealed_once`, `held_by_a_quorum` | All that sealed | 7e772206 | Held |
| 1. Over half of the weight judged it | `judged`, `no_worse_than_its_average` | All that sealed | 7e772206 | Held |
| 1. A vote needs a disk, and no timeout seals | The scenario's claims | `seal-full-disks` | 7e772206 | Held |
| 1. The manifest is true of passes, who shaped them, and what cut them short | `passes_are_true`, `shapers_are_true`, `cuts_are_named` | All that sealed | 7e772206 | Held |
| 2. Saved means on three peers, and once in the average | `saved_is_kept`, `saved_is_acknowledged`, `decided_once`, `decided_on_two_copies` | All but the first `seal-full-disks` | 7e772206 | Held |
| 3. A restart resumes, and no step counts twice | `resumed`, `steps_count_once`, `passes_take_no_steps` | All. Only `damaged-disks` restarts a site in training | 7e772206 | Held |
| 3. A site without its disk catches up first | `catches_up_first` | `visit-kills`, `visit-power-cut`, `finish-in-visit` | 7e772206 | Held |
| 4. Without quorums the merge waits, and says so | The scenarios' claims | `visit-split`, `seal-full-disks` | 7e772206 | Held |
| 4. An outage delays aligning, and does not shorten it | `claim_whole` | `visit-power-cut`, `visit-result-away`, `visit-split` | 7e772206 | Held. Under kills, full disks and random faults, 63 to 89% of the passes were made, and the manifest blamed slow passes |
| 4. The excluded are told why, get both files, and exit with 3 | `told` | The five failed records that sealed | 7e772206 | Held |
| 4. Nobody is excluded without cause | `excluded_for_cause` | Passed. In the others, the cause was the late start | 7e772206 | Held |
| 5. Bytes stay within budget, and aligning spares the seal's | `within_budget`, `meter_misses_nothing`, `spares_the_seal` | All. None sent over 81% of its cap | 7e772206 | Held |
| No one death or full disk stops the rest | `survivors_finish` | `visit-kills`, `visit-full-disks` | 7e772206 | Held |
| Most bytes go to the merge | The scenario's claim | `calm-visits` | 7e772206 | Held |
| 5. Within 2 points of centralized training | The audit has no such baseline, and its calm twin was spoiled | | | **Not checked.** [Accuracy](../docs/accuracy.md) lists misses |
| 2. The merge waits for absent holders; salvage; fsync | | | | Not checked |
| 3. Kills in training change no bit; bad user code stays local | | | | Not checked |
| 4. Cut-off sites are excluded, and latecomers told | | | | Not checked |
| Wrong clocks, two copies of a site, outsiders, what peers can infer, the deadline, and fleets over 12 sites | | | | Not checked |

The documents promise less than the brief in three ways. The weighted average is `average.safetensors`, and the final model adds a correction. The cap holds through only so many lost disks. The 2 points are missed on some workloads.

## A second reading of changed tests

| Test | Without its fix | Strict enough? |
| --- | --- | --- |
| 78d12e9e: a member that only its timings call slow | Fails: 7 members for 8 | Yes |
| 78d12e9e: a processor three times slower | Fails: 5 steps of 16 | Yes. Only the mark went |
| 0636fd50: a full disk that should pass the result on | Both cases fail | Yes. It names sites 13 and 14, and does not assert that they relay, so another tree could blunt it |
| cf6fdd34: paying for counts | Fails | Yes, with a case that must be refused |
| 84fc1382: a site's own metric; folded lines | Both fail | Yes. It only adds tests. False alarms are counted for the statistic, and not for a fleet's list |
| `test_gauge.py` since 05b2fede | Not run | Yes: as before, with one test more |
| 67791e13: an absent site, now with `has_gossiped=False` | It was a strict expected failure | Yes: that case was always one without gossip. No test names the line that sets the flag. It is the plan's, so a site that missed all gossip counts as having gossiped |
| 82b8e7c1: a flipped site | It was a strict expected failure | Narrower: it is handed the finding, and no longer shows that one is made |
| e40fa88b: a late far code | Fails | **Looser:** it had asked that the site contributes. That is a strict expected failure again, in `test_late_code.py` |
| The run-time xfail of `test_absent_faults.py` | Not run | Looser than before 706f3345, and left so. It excuses only the average's recall, from 80 to 90, when the killed site alone took under 32 steps. That depends on timing, so it cannot be strict. `test_stale_site.py` is, and the limit is listed |
