# Whole passes from a parent

**Decision:** `turns = "auto"` takes whole passes with a parent too (3e7c43db). They begin at a third of the rate and the decay, and each retreat leaves a third.
The first attempt also retreats if its withheld loss is three times the trained one within a quarter of the passes.

Each figure is one run at 300 sites, on seed 1 and 5 models, so 0.3 may be chance. Parents were trained on another month's rows of 600 sites, by pooled whole passes or by AdamW.

## Against sketched passes

In the learning simulator, where 16 sites took 256 local steps. Whole passes had 256 rows a member, a quarter of the usual. Sketched ones pooled each cell's gradient.

| The second month | The parent | The averages | Sketched | Whole |
| --- | --- | --- | --- | --- |
| `gearbox`, with a new class | 95.1 | 95.2, 95.6 | 95.2: the seal kept the average | **97.6,** while two old classes had no rows |
| Its recall of the new class | 0 | | 58 | **90** |
| Its recall of those two | 97.1 | | | **97.8** |
| `wakes`, whose wakes have turned and widened | 8.5 times the squared error of the sketched result | 96.5, 96.6 | 97.8 | **98.1** |
| `wakes` unchanged, from a poor parent by AdamW | 89.0 | 88.1 | 93.5 | **96.1,** pooled as below |

So sketched passes do well from a good parent where the loss is smooth, and whole ones lost nowhere. The keeper's made rows needed no change, since a member's gradient includes theirs.
`tests/rehearsal/test_whole_passes_from_a_parent.py` checks that on real nodes. The simulator had not told its planner or its sketched passes of a parent, so it decayed weights that real nodes keep.

## The rate

With pooled, unrounded gradients of 160 rows a member, straight from the parent.

| Share of the rate | `wakes` from 96.6, on 18 laps of 600 sites | `wakes` from 89.0 | `gearbox` with a new class | The same, with an eighth of the rows |
| --- | --- | --- | --- | --- |
| 1, and 0.15 after each retreat, of which there were two | 97.0, five sixths through | | | |
| A third | 97.6, with retreats off | 96.1 | 98.1 | **94.0, below the parent's 95.1** |
| A ninth | 97.7, with retreats off | 94.4 | 98.4 | 96.6 |
| A third, decaying towards the parent | | | 98.2 | 94.7 |
| **A third, and a retreat once rows are known by heart** | | | | **96.7** |

A good parent wants a ninth and a poor one a third, and a retreat costs up to a tenth of the passes. With few rows and a new class, neither old check fired. The trained loss only fell, and the new class made the average's loss so high that anything beat it.
But an eighth of the way in, the withheld loss was 2.7 times the trained one, against 1.1 with all rows. The new check fires only once, since withheld rows that are merely harder would trip it at every rate.

These figures predate the tuning of bd8e347f. After it, the last two columns scored 97.8 and 96.6, and `wakes` went from 96.6 to 97.6 at 300 sites.
`turbine`, which has no normalisation, went from 91.4 to 92.6 before it, with half of its rows new.

## Limits

- **A month of few rows with nothing new ended 0.4 below its parent** (97.1 for 97.5). The seal chooses between the passes and the average, and never the parent.
- Local training harms a good parent: 16 sites took `gearbox` from 97.4 to an average of 95.7 in 1,024 steps. The passes start from that, and retreat to it.
- Not measured: a third month, rare faults by balanced accuracy, and frozen backbones or adapters, which keep sketched passes.

## The edge of "auto"

It asks for 300 passes, which 5 models buy from 224 sites on. 128 sites need 9 models. There `wakes` scored 92.5 with whole passes and 83.1 with sketched ones, with no parent. So the edge stays.
