# The daemon holds the views of whole passes

**Decision:** views and owners' steps run in the daemon's worker threads. The trainer is given plain weights, and returns messages.

A trainer runs the user's code on one thread. If it held the views, each relay and each step would wait behind its gradient, and a hung loop would stop a part for the whole cell.
So the arithmetic that needs no torch moved below the daemon (c94e0a5). The daemon learns once from its trainer which tensors are embeddings and BatchNorm's, and keeps that on disk.

- A view rests as its integers in the narrowest type, in memory and in an unsynced file. Coded views would be half as large, but by `whole-passes.md` take about 60 ns a weight to write and read.
- The trainer gets float32, eight parts a message. Views of its own would have taken 400 MB more at 50M weights, and a second set of lineages.
- A whole view comes with its last change. Without that, each site behind a relay that had caught up would have needed a whole view too.
- Withheld rows are scored after the gradient has gone, while other cells work.

## Time and memory

`python -m benchmarks.visit`, at 3a7dd70, on one busy core that multiplies at 75 GFLOP/s. Figures are processor seconds for an MLP and 256 rows. The floors count only what is named.

| Work | 1M weights | 50M | Floor at 50M |
| --- | --- | --- | --- |
| A member applies every change, and saves its views | 0.03 | 1.2 | 0.45, to decode them |
| It loads the weights, takes its gradient and codes it | 0.10 | 3.9 | 1.0, for the gradient |
| All owners together make the changes | 0.17 | 7.6 | About 4, to decode the states |
| They step with one gradient, and write the states | 0.31 | 19.0 | About 10, for Muon's products |
| The correction, once | 0.21 | 8.0 | |

So a member of a cell of 32 works for about 6 s a visit at 50M, which is three times the floor. It also moves 14 MB, which takes 110 s at 1 Mbit/s, so we stopped there.

At 50M the trainer's peak was 1.75 GB, of which torch is 0.4, and the desk's 0.55 GB. That trainer had taken no step, so an optimizer's state comes on top: 0.4 GB for Adam.
The floor is 1.3 GB: torch, the model, its gradient, what messages left out, the average and the views.

`python -m benchmarks.block`, at 4f57ac32, has floors that count the entropy coder and the eigenvectors at their libraries' speeds. For a block of 512 by 512, in ms:

| | Apply a change | Code a gradient | Follow | Step with 32 gradients |
| --- | --- | --- | --- | --- |
| Measured | 3.4 | 4.7 | 50 | 193 |
| Floor | 1.4 | 1.3 | 17 | 110 |

That is 3.0 s a visit against 1.26, or up to 3.9 s with handing the weights over, and the link takes 57 s at 2 Mbit/s. So the coders were left as they are.
The correction is made once, in about 6 s, of which about half reads the states. A judge takes 1 to 1.5 s to apply it.

## On real nodes

`turbine`, 24 sites in three cells, 64 steps and 6 models, at 320be7a: real nodes scored 88.94 and the learning simulator 88.96, with 127 visits each. The busiest site sent 5.42 models.

Trying own loops found three faults. A loop's validation rows got into BatchNorm's statistics. A BatchNorm that its model holds in eval mode lost its statistics.
And a loop that pickled its whole model failed on our hook.
