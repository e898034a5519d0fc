# A turbine whose name was spelt in two ways counted twice

**Found by** following a lead from an independent test of reading files.

**How it showed.** Exports that said `WTG01` and `WTG 1` were two turbines, so their overlap counted twice, with no note.

**Cause.** Leading zeros were ignored only in names that are plain numbers.

**Fix.** In `data/fields.py`, a name of letters and then a number is the same whatever spaces, dashes, underscores or zeros stand between.
Each site's copy is made again, in the old one's place.

**Tests.** `test_a_turbine_whose_name_is_spelt_in_two_ways_counts_once` and the one after it.

**Cost.** `A1` and `A01` cannot be two turbines. A turbine that is given another name altogether is still another turbine.

**If they are two.** With `group` and no `time`, 176 windows of such a pair mixed both turbines with no note of it (`test_no_window_spans_turbines_whose_names_differ_only_by_a_zero`, expected to fail).
With `time`, windows were refused, single rows were all kept, and `missing="fill"` lost one row of 180. Without times, the same lines are also one turbine's log whose name was typed in two ways, so no rule is right for both.
Keeping zeros apart would bring back the bug above. Give one of the two another name.

**Since.** Such files [are refused, with the argument that settles them](ambiguous-files.md).
