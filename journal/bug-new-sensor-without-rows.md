# A new sensor could not train where `plan` read no rows

**How it showed.** A parent without stated ranges gained a sensor or a target in raw units. Every site refused to train, and went on refusing with the line that it had printed.

**Cause.** A new column took its scale only from rows that `plan` could read. The printed `skerry.clamped` stated the ranges, but they set nothing but the clamp.

| Option | Verdict |
| --- | --- |
| Match the ranges to a layer's columns by their numbers | Wrong for a window that is transposed or pooled, where a sensor has several columns in other places |
| Give the model two made-up rows, one spread to each side of the middle of each range, and measure those | Chosen. Only new columns take these scales, so a wide range never moves a column that the parent knew |

`clamped` also takes `targets` now, which the line has if there are new outputs.
A `Standardized` around a flattened window could not be traced without rows, so its new sensor was refused too. Tracing now tries the shape that the names in `read_rows` give.
A run that has begun keeps its scales, so `provision` then says that the line needs a new name.

On four real nodes, provisioned without rows, a month with a new sensor and a new target reached an R² of 100.0 with the line that `doctor` had printed.

**Test.** `test_a_new_sensor_trains_with_the_printed_line_where_no_rows_can_be_read`.
