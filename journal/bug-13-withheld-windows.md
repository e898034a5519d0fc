# Bug 13: withheld windows overlapped those that trained

**Found by** a run on real nodes with NASA's C-MAPSS engines.

**How it showed.** The withheld rows gave an RMSE of 5.3 for a model whose true one was 20.6.

**Cause.** Only `read_rows` said that rows were windows. Others were withheld at random, so each had nearly all of its readings in rows that trained.

**Fix.** Windows are known by their overlap. A site withholds one short series whole, or stretches of a long one with margins. See [Withheld rows](withheld-rows.md).
In eight later runs on real nodes, the withheld rows' R² was within 2.6 points of the test engines' in seven, and 5.5 above it in one.

**Cost.** A site with six engines trains on five. That cost centralized training at most 0.4 point.

**Test.** `test_short_series_are_withheld_whole_by_nearly_every_site`.

**What remains.** That fix does not find shuffled windows, or groups without windows: see [twins](bug-withheld-rows-had-twins-in-training.md) for the later search. The fleet still misses the 2 points on this data.
