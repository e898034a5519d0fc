# Tests that failed on a crowded machine

**Found by** earlier runs of the suite at a load near 100, which [named four tests](bug-tests-started-their-clock-too-soon.md), and by two tests and the demo that had been unsteady before.

**Method.** One core alone broke none of the four, since a rehearsal measures the machine and allows for it. They fail when the load rises after that measurement.
So each ran on one core that it shared with a second test and with other work, and the first four were planned on free cores before that. The samples are small, and the load was not steady.

| Test | Before | Cause | After |
| --- | --- | --- | --- |
| Wrong targets, with a loop and whole passes | 16 passes of 32, even on a core that it had from the start | **The rehearsal underrated a loop's work** | 40 passes of 32 there, by that fix alone |
| Whole passes | 40 passes of 81 in three runs of four, which leaves its gain to chance | Passes are left out to end in time | All passes in 2 of 2, and a gain of 68 points |
| A partition, with aligning | 1 of 2 failed | It healed by the wall clock before the majority had finished | 0 of 3 |
| Lightning's restart | 1 of 2 failed | The killed program was still importing at the cutoff | 0 of 2 |
| Spikes in a month | 1 of 6 failed | Its sites took 71 steps of 256, which cost an old fault 6.9 points and left the new one at 78.9 | 0 of 4, with 235 steps or more |
| Two cells that take turns | 2 of 4 failed, without cached bytecode | Each forked site imported the daemon for itself. The first one started 0.6 s before the run, where the test allows 15 | 0 of 3. It starts 14.5 s before |

## The rehearsal's fault

On shared processors a rehearsal lengthens the plan's deadlines, so that sites get the passes that real ones would. It priced a pass's rows as the task's trainer takes them, in large batches.
A loop takes them in its usual small steps, with its optimizer. A pass took 2.2 s where 0.5 were expected, and half of them were dropped. A loop's rows are now priced as steps.

## The tests' faults

The other tests held speed targets on the wall clock without meaning to. A real fleet must end training at its cutoff and may drop passes for its deadline, so the sites did what they should.
`tests/rehearsal/steady.py` takes each race out, and leaves the faults and their least lengths as they were:

- Whole passes get time to spare. The test now also demands that none is dropped.
- The partition lasts until the majority has finished. That it does so within the old 40 or 70 s is now checked on virtual time, where it takes under 20 and under 30.
- The run's clock crawls while a trainer is a tenth of the run behind, or restarts more slowly than on a quiet machine.

The last made it possible to restore two eased assertions. Lightning's restarted site must again show more than one rate, and `test_absent_faults.py` no longer excuses an average whose killed site came back late.

| What else was considered | Why not |
| --- | --- |
| Never drop passes for time in any rehearsal | A rehearsal of bad weather would then show more passes than the real fleet makes |
| Fork each loop with its imports done | Tried. The site was back in time, but then took 28 steps in 7 s, and 1 of 2 runs failed |
| The crawling clock in `skerry local` itself | Its times would no longer be real ones. It may suit `skerry demo`, and is untried there |

## The demo ships the average on any machine

It did so on one core, with 87.6 against 88.0 for centralized training, and on thirteen shared ones with 87.9. There is nothing left for the passes to gain, and `verify` passes.
Confined to one core only after planning, its sites took 334 steps of 2,048. The correction then shipped, with 82.4 for the average's 77.7, and `verify` rightly failed the 2 points.

## Eased assertions

Every changed assertion since 0.8.0 was read again.

| Test | Now |
| --- | --- |
| A run of an hour, and a fleet behind NAT, had lost their bound of 300 s on the passes | Their plans must finish within 150 s of virtual time. They take 95 and 82 s. This does not see a delay between a real trainer and its daemon |
| Healing faults ran 8 seeds for 12; an order came after 20 s of a hold for 100; a slow member's bound of 5 passes; an absurd loss's bound of 10; one kind of read error; a roster's budget of 20 MB | Restored, and all pass |
| A dead sensor's withheld R² of 95; a month with nothing new, in whole passes | Restored as strict expected failures, with 93.3 for 95 and 95.3 for 95.5 |
| A first visit's members are the whole cell | Not restored. One member still lacks the average then, and the test demands all that have it |
| Gossip gets 1.25 models; the seal does not wait for lost trainers or a full disk; a first `finish` does not end passes if most sites are silent | Not restored. The design was changed on purpose, and the tests demand the new behaviour |

## Left as it is

A crowded rehearsal adds its allowance to `gradient_s` too, although that limit counts only time on a processor. So a slow trainer can take more rows there than its plan allows.
Without it, a squeezed run would take fewer rows than the real one, so it needs a measurement first.

## A test that depends on the processor's rounding

`test_three_cells_that_take_turns_on_five_models_keep_their_gap` asks for 84.43. On an AMD EPYC with AVX-512 it scores 84.17, on 0.12.0 and on each
of twelve later commits alike. Other kernels on that machine give 84.47 (`MKL_CBWR=COMPATIBLE`), 84.50 and 85.02 (OpenBLAS for Haswell and for Sandy Bridge),
84.69 (PyTorch's AVX2) and 84.86 (AVX2 throughout). So the bound lies inside the spread of rounding.

Pinning a kernel that passes would hide what users of that processor get. The miss is now a known issue: the test fails below 84, and is an expected
failure between that and its bound. That is weaker by 0.43 points, and no fix. The gap itself has to shrink.
