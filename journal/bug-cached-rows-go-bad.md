# A flipped bit in the copy of a site's rows changed them for good

**Found by** an independent reading of the code at edf8ae2, and then shown by flipping bits.

**How it showed.** `read_rows` gave a wrong reading or label at every later start, until the source changed.

**Cause.** The copy had no checksum.

**Fix.** Its summary holds one. `read_rows` checks it whenever it reuses a copy, and makes the copy again if it is wrong. A loader's workers
do not check it, and a bit that flips while a trainer runs is found at the next start.

**Test.** `test_a_flipped_bit_in_the_copy_changes_no_row`.

**Cost.** Each call of `read_rows` reads the whole copy once.
