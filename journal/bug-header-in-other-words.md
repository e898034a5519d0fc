# A header in other words was taken for units, and a row with a gap for a title

**Found by** independent tests of reading files, at 3b4e7ea and before.

**How it showed.** Under `names=["wind", "power"]`, a file headed `Leistung,Windgeschwindigkeit` was read with its
columns swapped. And a row with an empty cell above the header was only noted, where a full one is refused.

**Cause.** Words were refused only if they held a name in a wrong place. Any empty cell counted as a title's padding.

**Fix.** `data/header.py`. Words above the rows must confirm the place of each name that is read. Padding is only empty
cells at the end of a line that begins with a word, and that `missing="fill"` could not make a row of.

**Tests.** `test_a_header_in_other_words_does_not_swap_the_columns_of_names`,
`test_a_header_must_confirm_the_place_of_each_name_that_is_read`,
`test_a_row_with_an_empty_cell_above_the_header_is_refused`.

**Cost.** `names=` no longer renames a header, which a dict in `features=` does. A row of units with no header is
refused, since it cannot be told from one.
