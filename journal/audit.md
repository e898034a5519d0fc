# The independent audit

The audit checks five promises: one model, saved means in the model, steps count once, delay or exclusion but never a
guess, and bytes within budget. It was written from those, the manual, `--help` and the files that the commands leave
behind, without reading `src/`, the simulator or the other tests. The part on [aligning](#aligning) is by a second auditor, who
wrote none of the product beforehand but did read it. `audit/` imports nothing from skerry.

```sh
python -m audit                                   # every scenario; --help describes them
python -m audit --seed 1 --seeds 20 random-faults
pytest tests/audit                                # one scenario, and 35 doctored records that must fail
python -m audit.machines --help                   # the same checks on machines of your own
```

Each site is a real `skerry node` in its own network namespace, with only the systemd unit's privileges, behind 1 Mbit/s
token buckets. A router namespace drops packets, so a site's interface counts all that it sent. An observer calls
`status` every 12 s. The model has 83,460 weights, dropout, and a buffer that counts its own steps. Fleets have 4 to 12
sites in 1 to 3 cells.

## The promises, and what checks them

| Promise | Check on every record | Scenarios aimed at it |
| --- | --- | --- |
| 1. One byte-identical model, also ashore and on disks lost since | `identical`, `digests` | all |
| 1. It lists each site once, with its rows as weight | `listed`, `decided_once` | `two-copies`, the lost disks |
| 1. It is the weighted average | `averaged`: bit for bit, from the stored pieces and `docs/formats.md` | all |
| 1. Also when connections break inside a piece | `averaged`, `survivors_finish` | `resets`, `black-holes`, `aborts-and-crashes` |
| 2. Saved means three peers have it, and it is in the model | `saved_is_kept` | `death-after-saved`, `one-crash`, `fleet-restart`, `blackout` |
| 2. All three had acknowledged by the time of "saved" | `saved_is_acknowledged` | all |
| 2. A decided contribution has two copies beside its site's | `decided_on_two_copies` | all |
| 2. What a keeper holds outlasts a power loss | `held_is_durable` | separate machines only |
| 2. Without its holders the merge waits, and names them | | `holders-cut-off` |
| 2. If they are gone for good, a salvage merges the others' work | | `salvage` |
| 3. A restart resumes, and steps count once | `resumed`, `steps_count_once` | `killed-in-training`, against an undisturbed twin; `wiped-in-training` |
| 3. A site that lost its disk catches up first | `catches_up_first` | `empty-disks`, `old-disks`, `damaged-disks` |
| 3. A rotten `occupant.json` or `generations.json` costs at most a lost disk | | `damaged-labels` |
| 3. Bad user code stays local, and shows in `status` | finite weights, `no_crashes` | `bad-user-code` |
| 4. No quorum, no guess | `observer_is_told_the_truth` | `even-split`, `minority-cut-off` |
| 4. The excluded are told why, get the model, and exit with 3 | `told`, `survivors_finish` | `minority-cut-off`, `pauses-and-clocks` |
| 4. One site's fault excludes no other | `excluded_for_cause` | `broken-links`, `trickle`, `damaged-disks`, `pauses-and-clocks` |
| 4. A site contributes though its keepers fail together | `excluded_for_cause` | `two-keepers-die`, `three-keepers-die`, `three-keepers-wiped` |
| 4. Nobody is excluded within the grace period | | separate machines only |
| An overdue merge that stands still names what it waits for | | separate machines only |
| 5. Bytes over all lives stay within budget | `within_budget`, by the kernel | `loss-and-outage`, `flapping`, `drained`, `lonely-lives`, `running-dry` |
| 5. The margin covers a spent site that is wiped twice for each other member | | `spent-and-wiped` |
| Outsiders are refused, cheaply and in bounded memory | | `intruders`, `intruders-on-a-budget`, `siege`, `knocking`, `knocking-bare` |
| A retired key is refused, and its node exits with 2 | | `replaced-machine` |

In `running-dry` a site really sends 98% of its budget. Elsewhere none came closer than 81%, so `within_budget` alone
says little. `meter_misses_nothing` therefore demands that the kernel's count never passes the meter by more than the
plan's margin. Without strangers, the meter of a site that never restarted was 0.2 to 2% above the kernel. A site that
died for good is held to its last ceiling.

## Average, turns and seal

A third auditor, who wrote none of the product but did read it, listed the promises again when the merge was rebuilt. They
come from the design brief (B) and from [Guarantees](../docs/guarantees.md) and [Aligning](../docs/aligning.md) (D). The table above
still holds, and now concerns `average.safetensors`. All later sections tell of the earlier order.

| | Promise | Check on every record | Scenarios aimed at it |
| --- | --- | --- | --- |
| B | Both files are byte-identical wherever they are | `identical`, `digests` | All |
| B | Each listed site's own model is in the average once, at its weight, and no other is | `averaged`, bit for bit; `own_models`, against each site's last checkpoint | All |
| B | The final model is that average plus the one sealed correction, or none | `corrected`, bit for bit from the stored chunks | All |
| B | The fleet seals once. No timeout makes the average final, and a site that reaches nobody writes nothing | `sealed_once` | `seal-split`, `seal-proposers`, `turn-rivals`, `turn-cut-off`, `align-latecomer` |
| B | A vote needs the bytes on disk, and any holder serves them | `held_by_a_quorum`, at the end only | `seal-forgotten`, `handover-lost`, `seal-full-disks` |
| B | A node with an old or empty disk catches up before it votes or answers | `catches_up_first`, `sealed_once` | `seal-power-cut`, `seal-forgotten`, `turn-kills` |
| B | Killing, pausing, cutting off or restarting costs time, never a right answer | All checks | `random-faults`, `random-turn-faults`, `random-seal-faults` |
| B | A majority of cells can seal, and a dark cell learns the result later | `survivors_finish` | `cell-lost`, `handover-lost`, `turn-cut-off` |
| B | One finished neighbour gives a latecomer its outcome and both files | `told`, `survivors_finish` | `seal-latecomer`, `turn-latecomer`, `align-latecomer` |
| B | `fetch` works when only the average exists | | `finish-in-turn` |
| B | The manifest lists who shaped the correction | `shapers_are_true`, `passes_are_true`, by notes that the task itself keeps of its gradients | `align-trainers`, `handover-lost` |
| B | The bytes that ship beat the average, judged by over half of the weight | `judged`; `no_worse_than_its_average`, by 0.3 point or two standard errors on 10,000 fresh rows | All; `seal-weight-away`, `seal-trainers` |
| B | A fault that heals costs no accuracy | `no_worse_than_its_twin`, by 2 points | `turn-long-split`, `turn-power-cut`, `handover-crashes`, `align-even-split`, `align-restart` |
| B | Whatever cuts aligning short is named in the manifest, `status` and `verify` | `cuts_are_named` | `finish-in-turn`, `align-running-low`, `cell-lost` |
| B | `finish` closes aligning and seals at once | | `finish-in-turn` |
| B | Aligning cannot spend the seal's bytes, nor gossip the commit's | `spares_the_seal`, `spares_the_commit`, by the kernel | `align-running-low` |
| B | The cap holds for whole packets over all lives, and running low blocks nobody | `within_budget` | `running-dry`, `drained`, `flapping` |
| B | Wrong clocks cost only time | | `pauses-and-clocks`, `align-pauses` |
| B | Non-finite or exploding weights never leave a site | `averaged`, `corrected` | `bad-user-code`, `align-trainers` |
| B | No site is special | | `seal-proposers`; victims are drawn at random |
| B | A user's own loop takes part, and passes advance none of its steps | `passes_take_no_steps` | `align-own-loop` |
| B | A site that was refused for its data adds nothing | | `align-refused` |
| B | No text from a row is sent | `errors_stay_home`, for an exception that quotes one | `align-trainers` |
| B | The merge gets over half of the bytes | | The three calm ones |
| D | A damaged file costs no more than a lost disk, also in aligning | `no_crashes`, and all of the above | `turn-rot` |
| D | Two copies of a site contribute once and get one model, also in aligning and the seal | `listed`, `sealed_once` | `turn-two-copies` |
| D | A fleet that waits says for what | | `turn-long-split`, `seal-split`, `align-even-split` |

skerry also promises the following, which the audit does not check: accuracy within 2 points of a centralized baseline; that no row is
inside the encrypted traffic; that no byte is sent only for the merge's share; that a slow peer is not redialled; that `heldout()` steers
nothing; that judging gives up after ten minutes; a loop's constraints on its weights; the best earlier model; the summary and the alerts.

Faults in aligning strike *skewed* fleets, whose sites have ten times the rows, nearly nine in ten of one class. Their average scores
about 88 and their final model about 95, so lost passes show. Three such fleets have a calm twin. The older scenarios keep their
rows, and are compared with their own average only. In fleets with turns the audit edits the plan to make them one cell wide.

| Deleted | Why | In its place |
| --- | --- | --- |
| `ends_in_time` | Aligning has no deadline | A split now outlasts the planned time, and must cost no pass |
| `corrections_are_listed`, `corrections_are_carried` | No site adds a correction of its own | `corrected`, `sealed_once`, `own_models` |
| `random-commit-faults` | The commit begins at the cutoff again, so it was `random-faults` | `random-turn-faults`, `random-seal-faults` |
| `align-uneven-split` | It demanded that nobody finish without a cell, and now a majority must | `turn-cut-off` |
| The death "in the preview" of `align-kills` | There is none | It comes at the average |
| The exclusion in `align-latecomer` | A site that is cut off in the passes has already contributed | `seal-latecomer` is excluded, and told |

### What it found

No run gave two models, a wrong average, a final model other than the average plus its correction, a false list of shapers, or passed a cap.

| | Scenario | What happened | State |
| --- | --- | --- | --- |
| 20 | `one-crash` | A run of 175 s was planned with 0.26 s of training, since aligning took the rest | Fixed. The scenario now lasts 215 s, and is skewed |
| 21 | `align-trainers`, seed 7101 | One site's weights exploded in the passes. Its gradients spoiled every pass, none was sealed, and no reason was named: 83.4, against about 93 | Fixed: such a site sits out |
| 22 | Many, seed 7101 | Passes stopped for doing harm, yet the manifest said that more would help | Fixed |
| 23 | `align-aborts`, `resets`, `aborts-and-crashes`, seed 7101 | With connections breaking now and then, aligning stood still, once for 15 minutes, and **there was no final model**. This is finding 15, which the deadline had hidden | Fixed: a broken call is made again |
| 24 | `finish-on-one-side`, seed 7101; `siege`, `knocking` and `knocking-bare`, seed 8233 | **The final model was 0.9 to 4.0 points below its own average.** These fleets withhold 26 to 58 rows, on which it seemed 7 to 10 points better. The best pass is picked on the rows that then judge it | Fixed in `e670d69`: few rows must show a clear lead. Such fleets now seal none |
| 25 | `turn-rivals`, seeds 7101 and 8233 | Two of three cells could not reach each other, so one was skipped to the end. That is named, and cost 2.0 and 2.2 points against the twin. A cell lost for good cost 1.5 and 2.5 | Fixed in `718ef09`: 0.5 on seed 11327. A lost cell still cost 2.2, and is named |
| 26 | `align-running-low`, seed 8233 | The seal chose none on 47 rows, though the candidate was 2 points better. This is the other side of finding 24 | **Open,** and now the rule: it failed again on seed 11327. That seed passed in one run since the seal was changed |
| 27 | `turn-cut-off`, seed 9417 | A dark cell cost two turns, so the fleet made 379 of 561 passes and ended 1.3 points below its twin, and **no reason was named**. The closing stopped for lack of gain, which clears any earlier reason | Fixed in `718ef09` |
| 28 | `turn-rot`, seed 10302 | The trainer's copy of the average had no digest. Once it had rotted, the trainer worked on it, and crashed in each later turn. Both files were right | Fixed in `aab9186` |
| 29 | `seal-proposers`, seed 11327 | Two of the three struck sites shared a cell of four. **Nothing was sealed in 240 s,** though running sites had 68% of the weight. By reading, a cell without a quorum adds no scores, and the other cells had 45%. Judging would then wait its ten minutes and seal none, which costs 7 points here. That end was not seen | [Fixed](bug-01-the-seal-waits-for-trainers.md), and that seed passes |
| 30 | `seal-weight-away`, seed 11327 | Three of eight sites, with over half of the weight, were cut off from pass 13 until the seal. The rest waited three minutes and made all passes. The model ended **3.0 points below its twin, with no reason named** | **Open:** 2.9 points since the seal was changed |
| 31 | `two-copies`, seed 11327 | Both copies of two sites entered the closing. It made one pass in 100 s. The spare copies then exited, and for 135 s more all eight waited for "a majority of members, for pass 2". **There was no final model** when the rig gave up. | **Open:** [three causes](bug-absent-on-both-sides.md), of which one is fixed |

| Run | Result |
| --- | --- |
| All 68, seed 7101 | 42 passed. Findings 21 to 25, three mistakes of the rig, and two stories whose timing a load of 60 upset |
| Nine, seed 7102 | 8 passed. In `seal-forgotten` the seal was over before the rig had stopped the fleet |
| All 68, seed 8233 at `47328bb` | 60 passed. Findings 24 to 26. In `damaged-labels` and `killed-in-training` restarts were too slow for the story, and `blackout` struck too late |
| Three machines, a cell on each, seed 7103, before the fix of finding 23 | Passed, with all 561 passes. Two cells were frozen in their turns, all machines lost power and their unsynced writes, and did so again inside the seal. Two voters came back empty. Bytes were not counted |
| All 68, seed 9417 at `bc62e82`, five at a time on each of 15 machines | **59 passed.** Finding 27. In eight, the machines were so crowded that trainers started after the cutoff, and their sites were rightly excluded. Five of those never reached their faults |
| Twelve, seed 10301 at `5b57b85`, three at a time on three busy cores | 10 passed. `align-trainers` fell short of its steps, and `random-turn-faults` was at pass 537 of 561 and moving when the rig gave up |
| Five new ones and `bad-user-code`, seed 10302 | 3 passed. Finding 28, and three mistakes of the audit: it took a copy found on an old disk for taking part, had no sound checkpoint to compare, and forbade an exception's text that stands in the source |
| All 76, seed 11327 at `ed6491e`, ten at a time on 14 cores beside other work: 29 min | **71 passed.** Findings 26 and 29 to 31. In `blackout` the average took 0.5 s from the manifest, and the fault came after it. None was run again. Half of the fleets sealed none, so they test no correction |
| Twelve machines with three fleets, seeds 11801 to 11803 at `ed6491e`, 50 ms round trip | All passed, with all 884 passes, final scores of 95.4 to 95.9 and at most 69% of the budget by the kernel. The fleets were frozen just after "saved", in a turn and in the seal. All machines lost power, and one in each cell its disk. They lost power again 70 s later, when two fleets were in their turns |
| Twelve other machines, seed 11804 | Passed, with all passes and 95.8. Twelve random faults, of which two fell after the seal: four power losses, one with a lost disk, four pauses and four partitions |

The audit's own mistakes: slow links did not lengthen the seal, so at first most of its faults came after the decision, and it now runs in slow
motion. It also read the status of a wiped site, stopped a node that was still starting, and wanted "saved" from a cell with no third keeper.
`cuts_are_named` at first forbade a fleet to stop for lack of gain. It now lets a fleet of like sites leave out a quarter of the closing.

### Changes to checkers and fault tests since 0.3.0

| Change | As strict as before? |
| --- | --- |
| The simulator's check that aligning spares the seal | It left out the commit's bytes. Mended. It allows one margin past the hold-back, which is still clear of the seal's bytes |
| Its new ending, "waiting for a lost correction" | Any stale vote excused any stall of the seal. It now takes the sealed or the binding correction, and a specific wait. It is still an ending without a model that 0.3.0 did not have |
| Its comparison of models, and its checks of waits, shapers and passes | Values for bytes, no look at aligning, one check that could be empty, and 0.8 for 0.9. All mended |
| Its check for "nobody contributed" | Unchanged, and sound |
| The flickering cell; the power cut of all; the restart of all | They had lost a real cut, a tenth of the passes and a bound in time. All are back, and the first then found a bug |
| The other stories of aligning and of running low; the rehearsed split | Yes |
| Connections that keep breaking, a new story | Its bound at four aborts a second fell from 48 to 36 passes after it got 41. That case now only guards against getting worse. The cases at 48 and 64 passes are for fewer aborts |
| The tests of scales | Looser in three ways: a site that trained alone may move the fleet's scales, the late site's readings are near the others', and the bound is 0.3 spreads for 0.05 |
| The planner's tests; `verify` | The floor of 1.5 M for gossip is gone. A silent excluded site no longer keeps `verify` from passing "budget" and "told" |

### Later changes, read by a fourth auditor

That reader wrote none of the product, and none of these changes.

| Change | As strict as before? |
| --- | --- |
| The simulator's check for "nobody contributed" (`09cbd77`, `3bd8610`) | Yes. Every running site must now have learned the manifest, which is new. Sites may stay for `linger` only if one may have been away, and safety is checked again afterwards. The check of fairness still forbids excluding a healthy site |
| `cuts_are_named` (`e55d12a`, `00ab9f9`) | Looser than its first draft, which forbade the documented stop for lack of gain. What remains is narrow: like sites, a best pass that is not the last, and at most a quarter of the closing |
| `seal-latecomer` (`572bbc5`) | No: it moved to a fleet without turns. `turn-latecomer` (`00ab9f9`) brings that back, with cells of five for four |
| Judging by over half of the weight (`82cc0c2`) | Stricter, in the checker and in its story |
| The quicker simulator (`b422a8c`) | Yes. It drops context variables, which no protocol code uses |
| What counts as a lost contribution (`e45251b`) | Stricter: a piece in a sum or a checkpoint is no longer lost. Stand-ins now have checkpoints, so the stories of a last holder destroy those too |
| Crossing dials in the simulator (`8797e2f`) | The simulated dial got cheaper, as the real one did, and a test on real sockets holds that |
| Connections that keep breaking (`718ef09`) | Stricter: the first bound of 48 passes holds, and the eased case is gone. Part of that gain comes through the simulated dial above |
| New stories up to `ed6491e`; `verify`'s readers (`da95531`) | Yes: the stories only add, and the readers only moved |
| Leaving before the last roll call (`718ef09`) | Yes: staged anew, with the same assertion |
| The seal's paired test (`e670d69`) | Yes: the tests of the old bar went with it, and those of the new one try both sides of it. But the audit's fleets of like sites now mostly seal none, so only skewed ones test a correction's bytes. `align-running-low` is unchanged, and has a skewed twin |

The fourth auditor's own changes had another reader. `00ab9f9` and `1e4d97e` were found at least as strict: the longer lead changes only the time
before the run begins, and each result now shows that training took place.

### A run at 7509afa

Seed 7301, with nine scenarios at a time on 14 cores of a busy machine. Of the 34 scenarios of aligning, turns and the seal, seven failed: `align-latecomer`, `align-trainers`, `turn-cut-off`,
`turn-rivals`, `handover-lost`, `cell-lost` and `seal-weight-away`. The first three kept their average because of the guard for absent sites. The next three had no seal after 240 s.
`turn-rivals` had passed near its limit on seed 6311 at ea43cdd, and was not run there on this seed. Four of the others failed, and are not traced. The twin of `killed-in-training` sealed a loss of 1.6 points. `intruders` got greetings of 40 bytes against a limit of 39.
`death-after-saved` and `damaged-disks` had no seal after 240 s. The latter also matched the full disk's contribution to no checkpoint, but that disk is copied only when the scenario ends well.
No scenario was changed or run again, and no fix has been tried but [this one](bug-a-lost-cell-costs-the-gain.md).

### Those eleven, traced

All on seed 7301, three at a time on seven busy cores. No scenario's limits, timing or workload changed. Times are from the run's start.
A *long* run is a scratch copy of the rig that waits 900 s, to see how a story ends. It counts as no pass.

| Scenario | At 105ad6b | Cause | Afterwards |
| --- | --- | --- | --- |
| `damaged-disks` | No seal | [A full disk was awaited like a trainer](bug-full-disk-holds-up-the-seal.md) | **Fixed.** Passed in both runs, and kept its average |
| `intruders` | Not run again | The check was stale. `be9251c`, before ea43cdd, gave the greeting its list of replaced machines, which takes one byte when empty | **Passes** with the check below |
| `killed-in-training` | 72.2 over 74.2 | [Chance, on 74 rows](bug-few-rows-favour-a-loss.md) | Open |
| `death-after-saved` | Passed, with one of the dead excluded | The victims depend on which site is saved first. With 50.6% of the weight dead, the seal waits its promised ten minutes, since their return would change the verdict | Failed in that way. The simulator ends such a story after about 830 s |
| `turn-rivals` | No seal | The closing began only at 298 s. Two hand-overs could not cross the cut, and each waited 50 to 95 s. The seal itself takes under a second | Long: 94.5 from 88.5, at 262 s after the fault. ea43cdd took the same course in 230 s, and passed |
| `handover-lost` | Kept its average at 317 s | [The guard](bug-a-lost-cell-costs-the-gain.md): the lost cell has 49.6% of the weight. The seal waits 115 s, for two candidates | Open |
| `turn-cut-off` | No seal | The same. The cut heals only after the others have finished | Long: kept its average at 318 s, and the dark cell learned that |
| `cell-lost` | No seal | The same, with a third of the weight | Long: kept its average at 319 s |
| `align-latecomer` | Kept its average | The guard. The absent site has 15% of the weight and most rows of one class, and returns only after the seal | Open. The same at ea43cdd |
| `align-trainers` | Kept its average | The guard. One hung and one frozen trainer have 21% of the weight, and are still so at the seal | Open. The same at ea43cdd |
| `seal-weight-away` | 90.2, against its twin's 93.7 | The absent return in the seal, are waited for, and score. [They missed the passes](bug-passes-without-much-of-the-weight.md) | Open |

None of these was a hang, and in none had the guard a score within reach that it left unused. The waits that remain can all change the verdict, so only a full disk's was shortened.
A bound from the plan's times alone would be about 30 s here, which is less than a reboot takes.
Stories next to these showed [a true hang](bug-a-poor-relay-stops-the-seal.md) and [scores that were within reach](bug-broken-links-hide-a-cells-scores.md). Both are fixed.
With the fixes, `calm-cell`, `seal-full-disks`, `seal-proposers`, `seal-trainers`, `seal-forgotten` and `finish-in-turn` passed too.

One check changed: `GREETING_BYTES` is 40 for 39. As before, that is exactly one greeting, and any further frame takes at least 7 bytes. `tests/audit/test_greeting.py` now holds the two equal.

## Overlapping visits

An auditor who wrote none of it checked the baton that goes on before the step, the short graces, the dealing and the result's tree.

| Promise of whole passes | Checked by | Found |
| --- | --- | --- |
| One model, within every budget | The audit, and the simulator | Nothing |
| No part is stepped twice in a visit | The simulator's annals | Nothing |
| An idle cell is skipped | A story with two cells, one without trainers | The baton was back before the step, and the new roster cancelled it: 1 pass of 12, against 15 at `6bc444d`. The caller now waits for its cell's steps |
| An owner that leaves costs a step | Stories | A restart in the first visit cost its part 7 of 10 steps, and a hung step 5 of 12. Now 1, and at most 2 |
| `passes` and `shaped_by` are true | A story, and seed 30038 | Under `finish`, both counted steps that were only promised. Both now come from the states |
| A sound member's gradient counts | Processors three times slower, short of time | They were in about a tenth of their cell's steps, and two fifths with the early baton. `78d12e9e` gives a full grace in every other lap |
| Members run out of bytes together | Three of eight links at a quarter of their speed | The other five ran out after 12 of 14 passes, with or without time to spare, and `cut_short` said so. A sound fleet did not run out |
| Each part has one owner | 3,000 random dealings | Nothing. The largest lot was within 1.9 times an even share or the largest part |
| One site's fault delays no seal | Seed 35067 | A site with a full disk said for ever that the result's chunks were coming. The seal gave up after 37 minutes and kept the average, at `6bc444d` too. It seals in time if such a site promises nothing |

The stories are in `tests/simulator/test_promised_steps.py`. About 60% of the seeds had their faults aimed at an owner's promise, by a moment that `simulator/visit_faults.py` lacks,
so the two seeds above do not replay from the command line. Rival callers met only random faults.

| Code | Seeds | Real nodes |
| --- | --- | --- |
| Before these fixes | None | The five faulty scenarios of visits passed, with seed 30001 |
| With all but that of `shaped_by` | 1 of 70 broke | |
| `5ac716cc` | None of 201 | `visit-kills`, `finish-in-visit` and `visit-power-cut` passed, with seed 30002. The other two had no time |
| `78d12e9e` | 1 of 68, the full disk | Not run |

The early baton has a cost. In one calm run on slow links, short of time and before `78d12e9e`, steps had 11% fewer gradients, and the run was 2% shorter.

The slow-link test in `test_whole_storms.py` now runs short of time, with the same assertion. It fails without the rule, and its twin fails if the rule always applies.

## Findings

No run gave two models, a wrong average, a lost saved contribution or a step counted twice. Only finding 6 put a
kernel's count over budget. Finding 9 broke promise 2: a site said "saved" too early. It is fixed. Finding 16
excluded a healthy site, and is fixed. **Findings 10 and 11 were open** when last seen here, and became part of bug 29. In finding 19 a contributor never got
the model, which has not been seen since. Findings 12 to 19 are under [aligning](#aligning).

| | Scenario | What happened | State |
| --- | --- | --- | --- |
| 1 | `damaged-disks` | One site's disk was full. It stayed a keeper, so a healthy site was excluded. It also kept its pieces to add, so nobody in either cell finished, and no `status` said why | Fixed, and passes. The fleet still waits out the storing deadline for that site |
| 2 | `siege` | Strangers who pour data at the port cost about a third more than the meter charged. The miss grew with the budget and the margin did not: 72,794 B against a margin of 26,580 B, on a 20 MB budget | Fixed. The meter now reads 753,906 B where the kernel counts 679,009 B |
| 3 | `random-faults`, seeds 1 and 5 | A wiped site that restarted mid-merge sent up to 20,508 B before it had caught up. Two such lives pass the margin of 37,460 B | Fixed. Both seeds pass |
| 4 | `drained` | A wiped site took a whole copy before it had caught up | Passes at `5ee4515`, in one run |
| 5 | `drained` | With its meter at 131% of its budget, each new wiped life still sent about 11 kB. The kernel's count was at 20%, but nothing bounds it | Now a stated limit. A spent site asks one member, for about 1.5 kB, and `spent-and-wiped` passes |
| 6 | `knocking-bare` | Without `CAP_NET_ADMIN`, a site could not shut its door. Strangers cost it 199% of its budget, and it was excluded (`fcd1016`) | Fixed in `f6cab5d`, and passes. The audit did not find this: it had given nodes every privilege, and reproduced it afterwards |
| 7 | `spent-and-wiped` | A spent site's `status` says that it waits for a quorum of its cell, and names nobody, while the whole cell is up | Fixed: it says that its budget is spent. A simulator story holds that |
| 8 | Separate machines, seed 3103 | With three sites cut off, the other nine stood still for over 70 s in the spread, and missed the deadline. `status` was overdue and named nobody | Fixed in `a0d856d`. The same story passes at `2c804c4`, in one run. See [the stall](#the-stall-in-the-spread) |
| 9 | `damaged-disks`, seed 2060, and `resets`, seed 2041 | A site said "saved" though it had logged no acknowledgement. In one run, one of its three keepers never held a copy. In the other, none held one yet | Fixed in `3bd8610`. Both seeds pass at `de343a1`, in one run each. See [saved too early](#saved-too-early) |
| 10 | `damaged-disks`, seed 2060 | Two sites waited for "members that may return before it redoes their sums", and named none, for about a minute. The site with the full disk did name its disk | **Open.** At `de343a1` three sites did so, on the same seed. It breaks no promise |
| 11 | Separate machines, seed 3301 | After aborted connections and a short split, three sites died. The rest took 194 s to finish, and missed the deadline by 134 s. `status` named the dead | **Open,** at `de343a1`. It breaks no promise. See [after the fix](#after-the-fix-for-finding-9) |

`trickle` passes, but one link at 1% of its speed kept the other five sites waiting until the storing deadline: 77 s
after the cutoff, against 5 s.

The manual was enough to recompute the average bit for bit. When the audit began, it did not describe the wire format or
the allowance for strangers, so the intruders learn a caller's opening by listening. It also left out
`state/initial.safetensors`, how two copies of a site end, and that a restart after the manifest can forfeit half of
what is left of the budget.

### Saved too early

Before the fix, in 118 records, sites said "saved" 883 times. Twice, no `acknowledged_by` came before it. Both sites were in their first
life, and their clocks were right. Times are seconds after the cutoff.

| | `damaged-disks`, seed 2060, at `2c804c4` | `resets`, seed 2041, at `61c0f9f` |
| --- | --- | --- |
| The site, and its keepers | `s04`: `s01`, `s09`, `s06` | `s05`: `s06`, `s07`, `s04` |
| The fault | The disk of `s09` was full | One full packet in 150 drew a reset |
| `stored` | 3.99 | 3.23 |
| The last of the keepers logs `decided` | 4.01 | 3.28 |
| `saved`, 1 ms later | 4.01 | 3.28 |
| The keepers log `holding` | 3.63, **never**, 3.41 | **8.94, 8.96, 11.25** |

Both contributions reached the model, and both sites lived. But only two keepers ever held the first. The second was
decided and called saved over 5 s before any keeper logged a whole copy. Short simulator runs with
a full shelf or lost messages did not show it, in 56 tries.

The cause was a keeper that counted as down for an instant. That ended the site's wait and left its choice of keepers
unchanged, which was taken for success. A simulator story now holds that case. Four of its eight variants fail on the code
of `2c804c4`, and all pass at `de343a1`. The race is rare, so that story is better evidence than the audit's passes.

The `resets` run passed at the time, because `saved_is_kept` looks only at the disks that are left at the end.
`saved_is_acknowledged` was written afterwards. Only these two records fail it.

## Runs

All on one 32-core machine. Up to `f4f48d1`, other work kept it at a load of 60 to 2,700.

| Run | Result |
| --- | --- |
| Each scenario as it was written, seed 0 | Findings 1 and 2, and the audit's own mistakes below |
| `random-faults`, seeds 1 to 8 | Finding 3 on two. Three showed tracebacks, because the checkpoint's format was edited while they ran. Later runs pinned a commit |
| All 23 at `55daee8`, 6 at a time: 9 min 56 s, 3.6 cores | 18 passed. `siege` and `drained` gave findings 2, 4 and 5. Three lost their timing when set-up took 40 s under load |
| Those five, and `random-faults` with seeds 1 and 5, at `5ee4515` | All 7 passed. The other 18 were not run again at that commit |
| All 24, with `knocking` restored, seed 0 at `4b22648` | All passed |
| All 24, seed 1 at `544f36b` | All passed |
| All 28, seed 2027 at `77d4dec`: 10 min on 6 shared cores | All passed |
| Seed 2028 at `ceddbcf` | Stopped after 13, which had passed, because the transport had changed since |
| Seed 2029 at `8c685cb`, with kernel pacing: the 22 that there was time for | All passed. Left out: `spent-and-wiped`, `damaged-disks`, `damaged-labels`, `intruders-on-a-budget`, `killed-in-training`, `bad-user-code` |
| All 28, seed 2030 at `f4f48d1`, beside a 1,000-site rehearsal | All passed |
| All 37, seed 2041 at `61c0f9f`, beside the tests | All passed the checks of their time. `resets` shows finding 9 |
| `random-faults`, seeds 2042 to 2049 at `61c0f9f` | All 8 passed |
| 14 of the short scenarios, seed 2050 at `c423a6b` | All passed. The other 23 were not run at that commit |
| All 37, seed 2060 at `2c804c4`, beside the simulator | 36 passed. `damaged-disks` failed with finding 9, and shows finding 10. It was not run again at that commit |
| All 37, seed 2060 at `de343a1`, beside the simulator: 9 min | All passed. `damaged-disks` still shows finding 10 |
| `resets`, seed 2041 at `de343a1` | Passed |
| `resets` and `damaged-disks`, seeds 2071 to 2074 at `de343a1` | All 8 passed. One `damaged-disks` took 221 s, and the others 141 to 161 s |

Seven scenarios were added in `81dee9c`, and `salvage` and `replaced-machine` in `7d4868c`. Their first runs are not listed.

## Aligning

What is promised comes from [Aligning](../docs/aligning.md) and [Guarantees](../docs/guarantees.md). The rig now reads each
site's kernel counter five times a second, and each line of results says how many passes the fleet took.

| Promise | Check on every record | Scenarios aimed at it |
| --- | --- | --- |
| Promises 1 to 4 do not rest on aligning, and the cap holds | All of the above | All ten `align-` scenarios |
| It ends by the plan's time | `ends_in_time`, within 2 s | `align-even-split`, `align-latecomer`, `trickle` |
| It spares the commit's bytes | `spares_the_commit`, by the kernel | `align-running-low` |
| Passes advance no steps, optimizer or scheduler | `passes_take_no_steps`, `steps_count_once` | `align-own-loop` |
| The manifest names each contribution's correction | `corrections_are_listed`; `corrections_are_carried`, from the stored pieces and the site's checkpoints | `align-uneven-split`, `align-trainers` |
| It goes on while sites die, stall or restart | `aligns_when_undisturbed`, and claims that passes follow the fault | `align-kills`, `align-pauses`, `align-restart`, `align-aborts` |
| A dead or hung trainer, or unsound gradients, stay local | Finite weights | `align-trainers` |
| Only a majority goes on, and `status` names the wait | | `align-even-split`, `align-uneven-split` |
| Every surviving contributor ends saved | `survivors_are_saved` | All |
| One rebooted peer tells a latecomer, after the default linger | `told` | `align-latecomer` |
| The final model carries nothing of skerry's | `averaged` | All |

| | Scenario | What happened | State |
| --- | --- | --- | --- |
| 12 | `align-restart`, seed 4118 | All sites were killed at pass 15 of 152. Daemons were back in 4 s and trainers in 15 s. In between the daemons ran the other rounds empty, so **no site had a correction**, with 64 s of the stage unused | Fixed in `b9816d4`. The simulator had missed it, because its trainers started with their daemons |
| 13 | `align-running-low`, seed 5204 | Passes cost over twice their plan. The fleet paced them by the planned cost, ran out at pass 58 without a last one, idled for 20 s and committed two corrections. The commit's bytes were spared | Fixed in two steps. Since `9c43c32` a site paces by what its passes have cost. The seed then failed again: peers that had begun the commit refused to hand out the last total, because its bytes counted against aligning's. They no longer do |
| 14 | `trickle`, seed 5203 | A site behind a link at 1% stopped aligning 3.2 s late. Its peers' clock readings had all come late, and had pulled its right clock back | Fixed in `9c43c32`: a reading counts from the middle of its call |
| 15 | `aborts-and-crashes`, seeds 4117 and 5203 | With a million weights and 16 slices, and one of 8 sites losing its connections every 0.5 s, the fleet took 1 and 0 of 70 passes on idle links. `resets` took 9 or 10 of 70. With one slice, `align-aborts` takes 141 of 152 | [Fixed](bug-12-connections-that-keep-breaking.md), as finding 23. The commit was unharmed |
| 16 | `align-running-low`, seed 5207 | A healthy site missed the last total, and went on aligning for a grace period of 15 s after its cell had begun the commit. The first storing deadline was 13 s, so **it was excluded** for having frozen nothing | Fixed in `1c611fa`: it lags by at most a quarter of that deadline. A simulator story holds that |
| 17 | `align-running-low`, seeds 5207 to 5209 | Aligning ended at its byte limit, just as all connections were aborted. One or two sites missed the last total, or had another, so the manifest lists two or three corrections | [Fixed](bug-25-several-corrections.md) by the seal. The manifest named each, and the average was exact. The scenario failed on about half of its seeds |
| 18 | `align-uneven-split`, seed 6311 | A cell of 4 was cut off at pass 12 of 192. The other 8 sites were a majority, yet stood at pass 13 for 49 s, until the deadline. `s01` said that it waited for `s09`, and `s09` for `s01` | [Gone with that stage](bug-24-a-cut-off-cell-stops-the-majority.md). It looked like a cycle among substitutes for the root, which was not confirmed. All 12 contributed. Seeds 4118 and 5203 went on |
| 19 | `flapping`, seed 6311 | On 3 models with 10% of packets lost, the flapping site contributed, but **was never saved and never got the model**. Its five peers finished with their bytes spent. Aligning had taken about 18% of each one's budget | [Not seen since, and not traced](bug-20-a-flapping-site-is-never-saved.md). The caps held, and `status` named a wait. The flapping lasted about 20 s longer than before, to reach as far into the commit. Seed 5203 passed |

Finding 15 also shows in the simulator, so it is not for want of processors. A broken call takes an addend out of its slice's
sum, and makes both ends pass each other over until a poll, and polls back off. A round needs every slice. Two quick cures
were tried there, on two seeds each. Sending a broken addend once more gave 0 and 2 rounds of 41. With that, not passing over
a child whose call broke gave 0 and 0. Neither was kept.

### What aligning did to the older scenarios

They kept passing, but several no longer tested what they said.

| Scenario | What had changed | It now |
| --- | --- | --- |
| `random-faults` | Its twelve faults all fell in aligning | Has a twin, `random-commit-faults` |
| `even-split`, `flapping`, `running-dry`, `siege` | They were timed from the cutoff, so less of each fell in the commit | Are timed from the commit's latest start |
| All that are lossless | Every site contributes the same best pass, so a wrong weight would not move the average | `plain-merge` and `killed-in-training` do not align |
| `killed-in-training` (failed, seed 4117) | Training had shrunk from 106 to 58 s, too short for five restarts. Passes would also hide the site's own weights | Does not align, which restores both |
| `blackout` (failed, seed 4117) | The lean commit ended 0.9 s after the manifest, before the kill. The rig then stopped nodes that had only just been started | Has a model of four times the size, and demands that nobody had finished |

### Runs

All on ten shared cores of a busy machine.

| Run | Result |
| --- | --- |
| The 39 older scenarios, seed 4117 at `c86c081` | 37 passed. `killed-in-training` and `blackout` were wrong, as above |
| Eight new ones, seed 4118 | Finding 12. The rig crashed on a contributor without a correction, and `align-pauses` ran out of passes before its second pause |
| Those on a plan with more passes, `plain-merge` and `random-commit-faults`, seed 4118, with the fix | All 10 passed |
| All 49, seed 5203 at `6b5ce59` | 46 passed. Findings 14 and 15. In `two-copies`, `ends_in_time` took a node that had exited for one that was still aligning |
| `align-aborts` and `align-running-low`, seed 5204 | Finding 13. That seed failed after the first fix, and passed after the second. `trickle`, seed 5203, passed after its fix |
| `align-running-low`, seeds 5205 to 5209 at `fdb1b83` | 2 of 5 passed. Findings 16 and 17 |
| All 51, seed 6311 at `fdb1b83` | Stopped within a minute, before any result, for the fix of finding 16 |
| All 51, seed 6311 at `1c611fa`, 14 at a time: 15 min | **47 passed.** Findings 17, 18 and 19. In `replaced-machine`, the new machine was ready only after the cutoff, 46 s after the old one's death, and was rightly excluded. None was run again |

### Changes to checkers and fault tests since 0.2.1

| Change | As strict as before? |
| --- | --- |
| The simulator excuses no seed that runs out of budget | Stricter. But that edit dropped `--finish`, so **no random seed had an order** from `ac60144` until `abb9fae`. The test now demands that orders arrive |
| Its new checks of waits and of aligning | Stricter |
| Its check that survivors are saved | New. One poor member excused a whole cell. It now takes a poor site, or fewer than three able peers. No exemption was used in 309 seeds |
| Its faults' times | Where a seed aligns, 30% of faults fall in the commit by time, against 45% before. A quarter of the seeds do not align |
| Four stories pinned to about 12 bits | Yes: they run as before. At the default precision none shows a fault. One kills all four holders of a contribution that is by then saved, one starves itself by a formula for 12 bits, one is over before its fault, and one sends 3.94 copies where 3.9 are allowed |
| The flickering cell's added flaps | Looser, since they hand the site what it should notice. The story now also runs without them |
| `has_many_absent` in place of `is_settled`; the planted bugs | Yes: the same under new names |
| The audit's reader of the grid | Yes: it imports nothing from skerry, and still compares bit for bit |
| The audit's exception for `skerry.scales:` | Yes: it demands that they change nothing. It now also demands that the final model lacks them |
| The planner's tests | Looser: any plan could pass by not aligning, and three bounds had gone. The plan must align again, the commit's floor is at most 1 T, gossip gets at least 1.5 M (it was 1.8), and a stated amount of gossip is honoured |
| `test_unplanned.py` | Looser: it had left the default plan. That hid a refusal whose advice no longer worked. Both are mended. A buffer that changes unplanned can need a larger budget than in 0.2.1 |
| The budget that `plan` must refuse, 0.2 models in place of 1 | Yes: 1 model is now enough |

Promise 5 has a new exception, for a finished site that serves latecomers alone and whose disk is then rolled back. It does
narrow the cap over all of a site's lives. It follows from letting one rebooted peer hand over the model, since that peer
cannot tell an old disk from a sound one. The audit does not test it.

## On separate machines

Twelve one-core VMs, with a 1.2 s round trip between any two, 2 Mbit/s each way and an MTU of 1,500. A power loss kills a
machine's processes and drops what they had not synced. It did bite: on the four machines where we looked, the nodes'
own unsynced event logs kept 22 to 31% of their lines. So a witness copies each event to another disk as it appears.
To cut the power "just after saved", the witness freezes the node at that event, and the power goes later.

Each story strikes two fleets of 12 at once, which share the links and the cores:

| Fleet | Weights | Budget | Precision | Cells |
| --- | --- | --- | --- | --- |
| Wide | 454,404, with a core | 5 models | The planner's | One |
| Small | 83,460 | 10 models | 8 bits | One, two or three |

The kernel counts each fleet's bytes by port, and the two counts add up to the interface's within 0.01%. Each fleet's
observer shares a machine with one site, whose bytes therefore go unchecked.

### Earlier runs

Nine runs, each with a fresh seed, left 18 records. All passed every check of their time, and none was repeated. No site
sent more than 66% of its budget.

| Story | Commits | What happened |
| --- | --- | --- |
| Clocks 3 h ahead and 5 h behind. Power losses: seven in training (one with a lost disk), two in storing, and then all 12 at once | `48f9139`, `77d4dec` | 12 of 12 contribute. Before the last cut, 4 and then 10 of the 24 nodes had said "saved" |
| A one-way partition in training, then three sites cut off from before the cutoff | `48f9139`, `ceddbcf` | Nine finish alone. The three return, get the same model and exit with 3 |
| An even split for two grace periods. Then three machines die for good, about when their sites are saved | `e4af604`, `8c685cb` | Nothing is decided until it heals, and 12 of 12 contribute. In the first run's wide fleet, the dead were a site and two of its keepers |
| All four holders are cut off and lose power just after "saved". One returns | `a3b0477`, `b013c97` | The merge waits, the observer is told all four names, and 12 of 12 contribute |
| One site cannot hear six others across the cutoff. All 12 lose power after "saved", and one loses its disk | `bc31273` | 12 of 12 contribute |

Further runs at `7d4868c` and `0fd0c4e` passed too. But after repeated aborts, their fleets took about 110 s to recover.

### The runs that found the stall

Ten runs left 20 records. **All keep the five promises. Two show finding 8.** No site sent more than 70% of its budget.
The wide fleet has the seed below, and the small one the next. Times run until the last site that could finish had done
so, for the wide fleet and then the small one. Each is from one run, on processors whose speeds may differ twofold.

| Seed | Commit | Story | Contribute | Time |
| --- | --- | --- | --- | --- |
| 3101 | `61c0f9f` | An even split for two grace periods. Then a site and two of its keepers die for good, just after "saved" | 12, 12 | 73 and 29 s after the deaths |
| 3103 | `61c0f9f` | In training, three power losses, one with a lost disk, and a one-way partition. Then three sites are cut off. They return to exit with 3 | 9, 9 | **168** and 76 s after the cutoff |
| 3105 | `61c0f9f` | All four holders are cut off and lose power just after "saved". The merge waits and names them. One returns. The small fleet is lossless, and two of its four were not yet saved | 12, 10 | 40 and 36 s after the return |
| 3107 | `61c0f9f` | Two clocks jump, 3 h ahead and 5 h behind. All 12 lose power in training, and again after "saved", when one loses its disk | 12, 12 | 41 and 39 s after the last loss |
| 3109 | `61c0f9f` | From the cutoff, each machine aborts all its connections seven times, 10 s apart | 12, 12 | 44 and 27 s after the last abort |
| 3111 | `61c0f9f` | All 12 lose power three times in the merge, 15 s apart | 12, 12 | 64 and 41 s after the last loss |
| 3113 | `61c0f9f` | Only the three sites are cut off | 9, 9 | 88 and 83 s after the cutoff |
| 3103 | `61c0f9f` | The second story again, to see whether its stall repeats | 9, 9 | **164** and 78 s after the cutoff |
| 3115 | `c423a6b` | The second story without the power losses | 9, 9 | 62 and 72 s after the cutoff |
| 3117 | `c423a6b` | The second story without the one-way partition | 9, 9 | 88 and 69 s after the cutoff |

In the last of these, the nine were stopped by mistake as the cut healed, so the three had nobody to ask. Nine minutes
later all 12 were started again, as the manual advises. The three then had the model within 30 s, and exited with 3.

### After the fix for the stall

Three runs at `2c804c4` left six records. **All pass every check.** No site sent more than 60% of its budget. Seeds and times
read as above, and no run was repeated.

| Seed | Story | Contribute | Time |
| --- | --- | --- | --- |
| 3103 | The story that stalled, unchanged. The three return, have the model within 21 s, and exit with 3 | 9, 9 | 83 and 87 s after the cutoff |
| 3201 | An even split for two grace periods. Then a site and two of its keepers are cut off and lose power for good, just after "saved" | 12, 12 | **123** and 44 s after the deaths |
| 3203 | All 12 lose power 3 s after the wide fleet's manifest, and one loses its disk. The small fleet had already finished | 12, 12 | 44 and 23 s after the loss |

Seed 3201 was slower than seed 3101, which took 73 and 29 s. In the wide fleet, one of the dead was not yet decided, and the
manifest took 86 s. The model took 37 s more, against 12 s then. Each overdue `status` named whom it waited for.

The small fleet of seed 3103 first failed one claim, because the audit had timed the end of the cut on the wrong clock.

### After the fix for finding 9

One run at `de343a1`, with seed 3301, left two records. **Both pass every check,** and 12 of 12 sites contribute. No site
sent more than 67% of its budget. Whenever a site said "saved", all three of its keepers had logged a copy. Times are
seconds after the cutoff.

| | Wide | Small |
| --- | --- | --- |
| Each machine aborts all its connections five times, 5 s apart | 2 to 22 | 2 to 22 |
| An even split | 23 to 40 | 23 to 40 |
| Sites say "saved" | 67 to 75, nine of them | 58 to 63, all 12 |
| `s00` and two of its keepers are cut off, 0.1 s after the wide fleet's `s00` is saved. They lose power for good | 73 | 72 |
| Manifest | 164 | 62 |
| Model | **267** | 69 to 72 |

So the deaths tested only the wide fleet. There, the two dead keepers were not yet decided, and the manifest took 91 s.
The three dead were the keepers of `s03`. It contributed, but never said "saved".

The model took 103 s more, against 37 s with seed 3201. Meanwhile some sites waited for "members that may return before it
redoes their sums", and named the dead. The [manual](../docs/operating.md) describes that wait where links flicker. But it came
on top of the wait for the manifest, when the dead had already been silent for two grace periods. That is finding 11.

### The stall in the spread

It struck the wide fleet in both runs of seed 3103, and in none of the three simpler stories.

| | First run | Second run |
| --- | --- | --- |
| Manifest, after the cutoff | 81 s | 71 s |
| No bulk bytes moved | 92 s to about 160 s | 81 to 155 s |
| Pieces that each of the nine held meanwhile, of 96 | 79 | 77 |
| Sites that had served little of the spread | `s07`, `s08` | `s08`, `s10` |
| When those were saved. All others were by 40 s | 73 and 81 s | 72 and 71 s |

The deadline was at 133 s. No site said that it was waiting. The stall ended by itself, with a few more pieces pulled for sums.
The check for it was written afterwards, and fails on these two records only.

Two sites had taken the cell for flickering, and waited for members that it had already excluded.
[Finishing on what is left](running-dry.md#waiting-that-nobody-could-see) has the cause and the fix. At `2c804c4` the same
story had its manifest at 67 s and its model at 83 s. So that step took 16 s, against 87 and 93 s.

### What costs time, and breaks no promise

- **Storing is slower than the plan's `store_s`,** which is 13 s for the wide fleet and 6 s for the small one. They took 37
  to 49 s and 14 to 21 s. With kernel pacing (`474ff00`) the same story took 20 to 27 s and 8 to 12 s, on shared links.
  At `61c0f9f`, undisturbed, the wide fleet's sites were saved 24 to 36 s after the cutoff.
- **A cut is taken for a slow link.** In an even split all 24 nodes logged `slow`, on links that were sound. So did the
  wide fleet's eight sites that waited for the holders. That is by design, and the [reference](../docs/reference.md) says so.

## The audit's own mistakes

| It was wrong to | It now |
| --- | --- |
| Cap the magnification's exponent before halving it | Follows `docs/formats.md` |
| Count a wiped site's `saved` event as taking part. It only learns of an earlier decision | Forbids freezing, keeping and storing, and bounds the bytes by half of the margin. That gave findings 3 and 4 |
| Expect no bytes at all in answer to an intruder. Noise gets a TLS alert, and a fleet's key a greeting | Demands at most those bytes, a hang-up, and a `refused` event that names the key's true owner. A control with the right key must stay connected |
| Try noise first, which used up the strangers' allowance, so that later intruders never got in | Demands that each intruder got a connection |
| Answer that by cutting the intruders' attempts from up to 100 to 2, and dropping TLS without a knock | Makes all 218 attempts twice: on a budget whose allowance lets every one connect, and on the original 7 models |
| Count the `failed` event of a superseded copy as a crash | Allows that one message, where there are two copies |
| Run nodes with every privilege of their namespace | Leaves them `CAP_NET_ADMIN`, as the unit does, and none in `knocking-bare` |
| Read only `events.jsonl`, so that a site which moved its history to `earlier/` seemed never to catch up | Reads both |
| Expect a keeper's first two copies to be its group's | Demands that each site of the spared group held all three of its mates |
| Assume that set-up is quick | Provisions again with a longer lead, and waits for a checkpoint before a backup |
| Judge "saved" only by the disks at the end | Also demands three acknowledgements before it. That showed finding 9 in a run that had passed |
| Time the end of a cut on another machine's clock, so that a site seemed to finish 0.04 s after it | Uses that site's own clock, read after it had finished and before the cut was healed |

## The simulator's check for "nobody contributed"

`09cbd77` changed this check, because sites now linger if anybody was absent. No other test was changed or removed between
`fe1ef95` and `de343a1`. The new check demands that every site knows the outcome by the old deadline, and exits after
lingering. At `2c804c4` it was looser than the old one in two ways. At `de343a1` one is closed, and the other only in part:

- **The lingering came after the safety checks. That is closed.** They now run again afterwards. A doctored story in which
  a site sends ten budgets while it lingers now fails. Seed 122603 and an undoctored story pass.
- **It allowed lingering even if nobody was absent. That is narrower, but still open.** With only crashes and broken
  trainers, a doctored site that lingers for nothing now fails. But any other fault, at any time, excuses it. It passes
  after one second of a pause, a slow link or greedy gossip at the start of the run, and after rot on an empty shelf. The
  real sites exit promptly in all four cases. So this is a gap in the check, and no fault of theirs was seen.

`fe4e20f` then narrowed the excuse to faults that can hide a site and are not over by the cutoff. That is never looser, and
closes the gap for random seeds. Stories do not record the end of a fault, so in a story a brief pause still excuses a linger.

## Not checked

- **Torn blocks.** The machines' power loss never half-writes a 4 KiB block, and any fsync saves all renames. So a missing
  fsync of a folder would go unseen.
- **Aligning on separate machines,** with delay or power loss; that `heldout()` steers nothing; BatchNorm in the passes.
- **Accuracy**, fleets over 12 sites, cells of 32, and outages over 190 s.
- **That no training row leaves its site,** and that most bytes go to the merge.
- **A real VPN.** The audit sets `packet_overhead` to 0 B, so the default of 80 B meets no tunnel. Nor does it use host
  names or IPv6, or spend the observer's allowance.
- **Two releases in one fleet,** an upgrade in mid-run, and a next run from `init_from`.
- Half-precision, tied and frozen tensors; `doctor` and `verify`; a replaced observer's key; a start on a
  full disk; an impostor that listens at a site's address.
- That a wiped site takes its peers' model before it gossips. Only its events and bytes are checked.
- A cell that cannot afford two copies, a last holder that makes its cell's sums (`collecting`), and an exclusion for
  storing too late. No site of the last runs on one machine logged either of the last two.
- How long a merge takes. A scenario fails only after 240 s without the awaited event.
- On one machine, links have no delay, and wrong clocks are made by patching Python's `time`. Real clocks jumped in one run.
- Malformed frames are random bodies under well-formed headers.
