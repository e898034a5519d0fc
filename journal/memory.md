# A site holds few copies of the model

**The problem.** At 50M parameters a site needed 4.56 GB, against a target of 3. One M is 0.2 GB, and the two programs take 0.56.
We sampled each process's resident size with its stacks, through whole runs of real nodes. The model has nearly all its weights in one matrix, which is the worst case for temporaries.

| Stage | What it must hold, in M | Peak with whole passes, at 565dedc0 |
| --- | --- | --- |
| The trainer trains | 4: the model, its gradient, a checkpoint and a private model. And 7.5 cores, for momentum, gossip and their checkpoint | 1.38 GB |
| The daemon contributes | 3: the checkpoint, the initial weights, and the change or its decoded check | 0.72 GB |
| It assembles the average | 2 | 0.54 GB |
| The trainer in whole passes | 6: the model, the base, the view, what messages left out, the sum and a batch's gradient. The correction takes the place of the last two | 1.71 GB |
| The daemon in them | 1.5, and its parts' messages. Here it owns a quarter of them | 0.70 GB |
| It makes the final model | 2 | 0.75 GB |
| The trainer in sketched passes | About 9 | |

## What each change gained by itself

| Change | Before | After |
| --- | --- | --- |
| An exchange of over 2^19 values is mixed as a table, since a transform of an awkward length takes many times its values. For 11M values | 1,981 MB, 11.7 s | 436 MB, 5.1 s |
| Each piece goes straight into the average, with no band in float64 | 3.3 M | Under 1.25 |
| With that, a contribution's changes are freed before it is checked | 4.5 M | Under 2.25 |
| A correction measures its tensors in chunks | 2.0 M | Under 0.5 |
| Cutting blocks copies no tensor that has no masks | 3.3 M | Under 1.25 |
| Gossip's copies are freed after the cutoff (counted, not measured) | 3.5 cores | None |

A contribution, an average and a correction of 11M values had the same bytes before and after. Only a large exchange is rounded differently, by as much as before.

## Left open

- **Sketched passes miss the target: 3.77 GB.** On fast links each carries up to 6 MB, and its factors take some 0.75 GB beyond the 9 M. They are slow too: at 10M, a pass of 2 MB took about 10 processor seconds. Nothing was tried.
- A model with no core should take about 3.7 GB while it trains, and a loop's Adam comes on top. Neither was measured.
- The forecast was fitted to the six runs in `docs/performance.md`, each made once, and tried on no other.

## The time of `plan`

Old and new took turns three times, on two crowded cores. These are processor seconds, with compiled bytecode.

| | 4 sites | 600 | 5,000 |
| --- | --- | --- | --- |
| 0d75ece | 4.46, 4.13, 5.26 | 5.85, 4.34, 5.13 | 5.05, 4.59, 5.11 |
| Without torch's compiler, which any dispatch mode imports, and SymPy, which `autograd.grad` imports if given weights | 3.05, 2.85, 3.44 | | |
| And with torch's objects hidden from the collector (3eebeadb) | 1.95, 1.98, 2.28 | 2.14, 1.85, 2.36 | 2.46, 2.97, 2.25 |
| The floor: importing torch | 1.44, 1.11, 1.87 | | |

Raising the collector's threshold gained nothing. A large fleet's bundles already share their plan by hard links, so their format stays.
