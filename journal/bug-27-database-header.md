# A flipped bit in a database's header stopped a site for good

**Found by** flipping one bit in each of 1,174 copies of a database: see [assumptions](assumptions.md).

**How it showed.** Four flips read as a newer format, and one marked the file read-only. The site failed at every start or write.

**Cause.** No check of SQLite's covers those fields.

**Fix.** A version that is one bit from ours, or above 255, is damage, so later versions must avoid those numbers. Opening tries a write that
changes nothing. Either way the file is set aside and its sound entries are kept. `BEGIN IMMEDIATE` would not do: it passes on such a file.

**Test.** `test_no_flipped_bit_of_the_header_keeps_a_site_from_starting_or_writing`.

**Cost.** None.
