# A folder that was cleared and filled again was read in part

**Found by** an independent test of 520663b. It shows at 3b4e7ea too.

**How it showed.** An export removed 12 files during the read and wrote them again. The read gave 3, with no note.

**Cause.** The read waited only for the one file that it had missed, and never compared its listings.

**Fix.** It waits for the size of the whole source to stand still, and longer while that is smaller than before. It lists
the files again at its end. New files count as growth, and each file that came or went is noted.

**Tests.** `test_a_folder_that_is_filled_again_meanwhile_is_read_whole` and the one after it.

**Cost.** One more listing for each read. A busy log beside a file that changed makes the wait last its full 10 s, or a
minute if the source has shrunk.
