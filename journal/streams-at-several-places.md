# A large stream is not read at several places at once

**Problem.** A task's stream of over 2 GB is [shuffled only in parts](bug-stream-shuffled-in-parts.md), so the model fits its last weather.

**Tried.** `experiments/structure/stream_cursors.py` opens the stream several times, skips ahead in each, and takes a batch from each in turn. The log is 27 times what can be held, as 6.7 GB would be, and its weather drifts.
One model trains on two passes with Adam at a constant rate. These are R² over all weathers, on three seeds.

| Order | R² | Passes read |
| --- | --- | --- |
| In parts, as now | -16, 32, -7 | 2 |
| At 4 places | 98.3, 98.3, 98.8 | 3.5 |
| At 16 places | 97.9, 98.8, 97.3 | 9.5 |
| At 16, but the iterators share one handle | -16, 5, 31 | 9.5 |

**Chosen.** It is not built, though it is the best fix known. PyTorch never runs two iterators of one Dataset at once, so users' streams need not allow it.
One that keeps its file open would lose the gain, and could give torn rows in silence. One that loads a file at a time would need four times the memory. Each start would also read one and a half passes more.

A task would have to say that its stream allows this. An indexed Dataset already does.
