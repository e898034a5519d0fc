# One clean restart changed or ended a site's learning

**Found by** independent tests that compared runs with and without restarts, at edf8ae2.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The loss stayed at 36 kW in place of 10 | What the output's scaler had seen of the loss was guessed anew | It is in the checkpoint, as is what the screen knows of wild readings |
| Other scales after an early restart | They resumed by the clock, and went on by steps | Both go by the run's progress |
| Other weights in bfloat16 | `load_state_dict` casts an optimizer's state to the weights' type | The saved types are put back |
| A shuffled stream resumed in another order | It was read back under other random numbers | Reading has a random state of its own. A task's stream is seeded for each pass |
| Reading back was taken for a hang | It sent no report | It reports, and a trainer's time doubles with each hang |
| No more steps after the data shrank | The count of updates was compared with a new total | It is scaled to that total |
| `extra` was untrained in a program that was run again after the cutoff | The last checkpoint held only weights | It holds all but gossip's state, and is loaded |
| Text arrays and sparse momentum failed every checkpoint | They passed the check, or appeared after it | Both are stored. The state is checked again after the first update, and by `doctor` |

**Test.** `tests/trainer/test_checkpoint_contents.py` stops six tasks and three loops five times each, and compares the weights
bit for bit with those of one run. It has a small case for each other row.

**Cost.** The checkpoint at the cutoff also writes the optimizer, which is three times the bytes with Adam. A loop's loader and a
task's stream swap random states around each batch, and so shuffle in another order than before.
