# Sites meant different things by one input

**Found by** an independent test of reading files, at edf8ae2.

**How it showed.** One site of four had `pitch` where the others had `load`, or listed a category's words in another
order, or had a header in another order than `names=`. It trained at full weight, all exited with 0, and 99% fell to
between 49% and 72%.

**Cause.** Four holes in one check. `site_data` cleared the record of reads, so a cached read was never compared.
`provision` looked for the text `read_rows` in the task's folder, so a library's read gave a bundle that checked nothing.
Only the columns' names were compared, and not categories or classes. A header under `names=` was dropped as units.

**Fix.** A read records its whole meaning (features, categories, classes, several labels) and the site that it was made
for, and the record is never cleared. `provision` always runs `site_data` as far as `read_rows`. A bundle that knows no
columns now says so, which makes the site stricter. A list that the bundle cannot vouch for must consist of names that
stand in the program, in the program's order, since the program is the one thing that all sites share. A file with a header is read by it, or
refused if it contradicts `names=` and lacks a column.

**Tests.** `tests/data/test_agreement.py`, `test_the_task_may_read_through_an_installed_library`,
`test_a_header_counts_for_more_than_names`.

**Cost.** `provision` calls the first site's `site_data` once more. Sites can no longer spell classes differently.

**Not chosen.** Refusing every task that `provision` cannot run as far as `read_rows`: that refuses all who list a
folder first. Sorting the words: their order is what the user's final model is fed by.

**What a second independent test found.** Numeric fault codes taken from each site's file passed as
written. Classes and categories must now be a whole list of the program's, or count from 0
(`test_no_part_of_the_fleets_codes_passes_for_a_constant`).
