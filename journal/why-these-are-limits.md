# Why each limit has no fix

**Problem.** Rows had moved from the bugs to [the limits](../docs/known-issues.md) with their behaviour unchanged. A row belongs there only if no fix is possible.

**Method.** Each row needs one of two arguments. *Twins:* two worlds give the fleet the same bytes and need different actions, so any rule is wrong in one. *Counting:* the demand grows without end, and a budget does not.

| Limit | Why |
| --- | --- |
| A shuffled slow log in tensors | Twins. Without times, its rows are the same set as independent draws from a few recurring states, where a near copy is a fair test |
| A log of a few hundred rows | Twins. Independent rows give the same few near copies with a chance that no threshold can ignore |
| Plausible but wrong data | Twins. A machine that really runs the other way, or never has the fault, logs the same rows |
| A quarter of the sites in watts | Twins: a quarter of the machines are a thousand times as large |
| A small unit in a column whose mean is 0 | Twins: a quiet sensor |
| Row names, or two locales | Twins. The same file is a sound one under the other reading |
| Weights set to 0 twice | Twins. Pruning has given the same weights up to that step, and the final model must then keep the zeros |
| Many spikes | Twins: a wide column with the same values, all of which matter |
| A sensor stuck at all sites | Twins: a new set point |
| A transposed square output | Twins: labels in the other order |
| Four holders gone | The bytes exist nowhere. Leaving the contribution out would break promise 2 if one of them is only cut off |
| The only sites of a class die | Twins: an outage that ends just before the deadline, after which the passes are needed |
| Resets that never end | Counting. Each try costs a handshake, and a fault may last for any time. So the gaps between tries must grow without bound, or the cap breaks |
| Lost disks | [Counting](what-a-lost-disk-forgets.md) |
| A bare quorum that restarts | [Twins](bug-bare-quorum-restart.md): an old disk |
| Most clocks behind | Twins: the others are ahead |
| A bundle that was only copied | Copying runs no code. It could only overwrite last month's model, which is the user's |
| Pings and unfinished SYNs | The kernel answers them whether or not skerry runs, and a node has no right to filter its machine's traffic |

**Thirteen have no such argument,** and are open bugs again. For the last seven one was offered, which an independent reading refuted:

| Row | What might mend it |
| --- | --- |
| A late site with a far code is excluded | It could train on its other rows. [A vote on the scales](late-sites-and-scales.md) failed |
| An unmasked code at one site | A refusal before the run, or a scale that is not linear |
| The average breaks a constraint | The projection could ship as the correction |
| What `doctor` sent | Peers could count all runs but the first |
| Nebula's calls to a dead relay | The node could stop it |
| Scrapes of the metrics | The node could meter them |
| Copies at other sites | Sites could compare hashes. Peers can already tell whether a row that they hold was trained on |
| An old parent's absent site | Its past is unknowable, but it could be guarded anyway |
| One site's loss on another scale | One probe batch for all sites would tell it from hard rows |
| A loader that gives fewer rows | Its dataset's length often tells |
| A finished site that loses its disk four times | Counting bounds that number, but the bytes would pay for seven |
| A finished site that cannot serve alone | The twins cover only one that has served already |
| Pauses after broken connections | They must grow, but need not grow fourfold |

**The weakened promises.** Whole passes try no earlier model, a few steering rows show their mean loss, and a retired site is hardly guarded. Each is a row of the README's known issues.
The merge may take half of a run, since the design asks only that training gets the other half. Sites compare wire versions, and each release from 0.9.0 on has its own.
