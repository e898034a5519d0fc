# Bug 39: a row that was taken for a header left the site

**Found by** trying exports as a new user would, at edf8ae2.

**How it showed.** The observer's `status` quoted a whole row of a rotated log.

**Cause.** That file had no header, and one row's label was also a column's name. The row was taken for the header, and the error listed its cells as the file's columns.

**Fix.** A header must hold every column that was asked for. Since a row of words can still pass for one, an error has a second text, without anything from a file, and only that leaves the site.
See [Silent misreads](reading-files.md#silent-misreads).

**Cost.** The observer is not told which columns the file has.

**Test.** `test_a_row_is_not_taken_for_a_header_and_does_not_leave_the_site`.
