# A comment could list the columns in another order than `names`

**Found by** following a lead from an independent test of reading files.

**How it showed.** With `names=["wind", "power"]`, a file that began with `# power wind` or `# power,speed` was read with its columns
swapped. `# wind power` over columns that spaces divide, as `numpy.savetxt` writes it, was refused.

**Cause.** A comment was cut only at the rows' delimiter, and its `#` stayed in the first name, or became a column.

**Fix.** `data/header.py` reads a comment as a list under any delimiter, without its caption and units, and refuses one that moves a name.

**Tests.** `test_a_comment_may_not_list_the_columns_in_another_order_than_names` and the one after it.

**Cost.** A remark that happens to be such a list is refused.

**What it broke.** An independent test of the fix found two faults, both from counting a comment's words. Over columns that spaces divide,
`# timestamp temp wind power` was passed over if `names` had a date and a clock, and the columns were swapped. And `# Hourly wind power data`
was refused over four columns. Words are now judged by the order of the names among them, which must stand close together
(`test_a_list_in_another_order_may_have_more_or_fewer_words_than_names` and the one after it). A title such as `# Wind power time series`
over four columns that begin with `time` is still refused, by its line.

**A title that begins with the names.** `# Wind Power Temp Logger v2` over `names=["wind", "temp", "power"]` is refused, though 0.5.0 read it
(`test_a_title_that_begins_with_the_names_in_another_order_is_read`, expected to fail). A try took a comment for a title if two or more words follow its last name and the first of them has a capital.
That read this file, but also read `# Temp Wind Power Hourly Means`, `# Temp Power Wind Speed Avg` and `# Temp Wind Power Sampled at 1 Hz` with swapped columns.
The very same title can stand over either order, so no rule is right for both, and a refusal does less harm. It now says how to pass the file without editing it: with names that the title lacks.

**Since.** Such files [are refused, with the argument that settles them](ambiguous-files.md).
