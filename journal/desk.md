# The daemon holds the views of whole passes

**Decision:** views and owners' steps run in the daemon's worker threads. The trainer is given plain weights, and returns messages.

A trainer runs the user's code on one thread. If it held the views, each relay and each step would wait behind its gradient, and a hung loop would stop a part for the whole cell.
So the arithmetic that needs no torch moved below the daemon (c94e0a5). The daemon learns once from its trainer which tensors are embeddings and BatchNorm's, and keeps that on disk.

- A view rests as its integers in the narrowest type, in memory and in an unsynced file. Coded views would be half as large, but by `whole-passes.md` take about 60 ns a weight to write and read.
- The trainer gets float32, eight parts a message. Views of its own would have taken 400 MB more at 50M weights, and a second set of lineages.
- A whole view comes with its last change. Without that, each site behind a relay that had caught up would have needed a whole view too.
- Withheld rows are scored after the gradient has gone, while other cells work.
