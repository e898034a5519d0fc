# Kept rows brought back what was refused, dropped, deleted or retired

**Found by** an independent test of 0.14.0, which followed the manual through several months. `verify` passed in three of its four cases.

| What the user did | What happened | Cause |
| --- | --- | --- |
| One site exported kelvin for a month, and rightly refused to train | The next month's average was off by 9 to 22 °C | The site wrote its file before it checked its readings |
| Ran a month with `earlier_rows=False`, which one site missed | That site brought the outdated rows back: an error of 1.8 to 5.8 °C for 0.8 | It fell back on its newest file, by the clock, and no record said that rows were dropped |
| Cut half a day of bad lines out of a file that stayed | Those lines became an eighth of the site's training | They were all that was left of their month, and stood for the whole of it |
| Retired a class beside `ignore_index=-1` | Its rows still trained, and the parent shipped: 75.6 for 97.5 | The contract was rebuilt without `retired` |

## The fixes

- **A site stores its rows once it has accepted them,** and deletes that file if a later check in the same life refuses them. So a restart on spoiled files does not replace a sound file either.
  A file of 0.14.0 may hold refused rows. Its newest month is left out if the parent's chain lists the site as excluded in that run.
- **Each manifest says whether its run went on with its parent's rows,** and the chain of ancestors carries that. A site takes the newest file of an unbroken chain. A release that did not record it breaks the chain, and the site says which file it could not use.
- **What is left of a month stands for only so much of it.** That share is stored, or the bug would come back a month later.
- **Rows that were cut out of a timed file, or changed there, are dropped.** So are kept rows outside a new `target_range`.

## Telling a deleted row from a rotated one

Both are missing from this month's files. The first must go and the second must stay.

| Option | Verdict |
| --- | --- |
| Drop a kept row if this month has a row with the same inputs | With few distinct inputs, healthy rows would drive out an absent fault |
| Drop it if this month has a reading of the same turbine and time | A counter such as a cycle's number begins again each month, so all rows would go |
| Drop it if this month's files span its time | One wrong timestamp, or one old file of a fault, spans everything |
| Drop it if it lay between rows of its turbine that are still there, at the same times and with the same values, and most of that stretch is still there | Chosen. Files are rotated from their start, so a hole is the user's own work |

These were weighed by their counterexamples, and only the last was built.

## What the first fix broke

A second independent test found these, and each now has a test.

- **A site that missed a salvage lost the stuck run's rows,** and its fault's recall fell from 99.5 to 0. The chain named only the salvage. It now names the stuck run too.
- **A rolling window diluted its oldest part.** That counted for its share of the seventh that kept rows get. It now counts as it did in its own month, up to that seventh.
- **A relabelled fault came back.** All of a rare class is kept, so it was most of its turbine's kept rows, and "most of that stretch" failed. Rows now count there as the rows that they stand for, over all turbines.
- **After a parent that was trained elsewhere, no site kept rows that judge.** That came from [the fix of replaced machines](bug-158-trained-rows-judge-the-parent.md), which now leaves such parents out.

## What is left

- Arrays, Datasets and files without `time=` do not say where a row stood. Their deleted or relabelled rows still come back, but for no more than they counted before. So do rows that were cut from the very start or end of a month.
- Kept rows are not yet checked against ranges that were narrowed since their month.
- If a mend changes `earlier_rows` after the start, the manifest has the planned value.
- If a run of 0.14.0 kept its parent, its chain lists no excluded sites, so rows that were refused in it are used.

**Cost.** A kept row takes 16 bytes more, and the file has format 2. A site that missed a run of 0.14.0 loses its earlier rows, unless the files of those months are included once. `learning` and `formats` outgrew their ceilings by 18 and 11 lines, and nothing there could go.

**Tests.** `tests/learning/test_kept_corrections.py` and `tests/trainer/test_kept_files.py`.
