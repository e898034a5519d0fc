# The audit of the passes and the seal, for 0.11.0

43 of the 86 scenarios ran unchanged, with `--seed 9109`. Each had two cores, which other tests shared.

| Commit | Passed | Failed |
| --- | --- | --- |
| 9b629775 | `calm-cell`, `calm-turns`, `align-kills`, `align-latecomer`, `align-own-loop`, `align-pauses`, `align-trainers`, `cell-lost`, `death-after-saved`, `finish-on-one-side`, `handover-lost`, `salvage`, `turn-cut-off`, `turn-rivals` | `seal-weight-away` |
| 0057ef75 | `calm-visits`, `align-refused`, `seal-forgotten`, `seal-full-disks`, `seal-latecomer`, `seal-proposers`, `seal-trainers`, `turn-kills`, `turn-latecomer`, `visit-full-disks`, `visit-kills`, `visit-result-away`, `visit-split` | |
| aee2850d | `calm-cells`, `align-low-skewed`, `align-running-low`, `finish-early`, `finish-in-turn`, `finish-in-visit`, `random-seal-faults`, `random-turn-faults`, `random-visit-faults`, `seal-power-cut`, `seal-split`, `visit-power-cut` | |
| 5e23125d | `align-aborts`, `align-even-split`, `cell-lost` | `align-restart`, `align-trainers`, `seal-weight-away`, `turn-rivals` |

All four failures are open. In the last row, a third fleet ran on the same four cores for much of the time. No failed scenario was run again on the same commit.

- **`seal-weight-away`** needs [passes that are made again](bug-passes-without-much-of-the-weight.md).
- **`turn-rivals`** took 229 s of its 240 when it passed. Two cells cannot reach each other, and the hand-over between them is awaited for 95 s in the first lap and 58 s in the second.
  The failed run had much the same waits, and its passes took 1.4 times as long. Handing over through the third cell is untried.
- **`align-trainers`** has five working trainers of ten. The passes stood still for 120 s in one run, and for about 220 s in the other. The cause is not traced, so a change between the two commits is not ruled out.
  One suspect is `Part.awaited_until`, which begins its wait anew for a site that it has heard since, and these sites' daemons run.
- **`align-restart`:** the wiped site had sent 26,671 bytes, nearly all upkeep, when it caught up after 1.5 s. The check allows half of the margin, 26,160. This is not traced either.

`death-after-saved` and `finish-early` pass although they keep their average for absent sites, since they have no twin.
