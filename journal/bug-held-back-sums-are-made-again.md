# Sums were made again while their maker held bytes back

**Found by** [a story that had been eased](bug-44-eased-fault-tests.md), in the simulator.

**How it showed.** Twelve sites were short of bytes, and wrongly believed that they held last copies. Nine never got the model.

**Cause.** Such a site keeps its bytes for those copies for one storing deadline. Meanwhile it refused the finished sum in the same words as a site that will never send it. So each peer
turned to the next worker, which made the sum again and spent the bytes that the spread needed.

**Fix.** It holds the pull, and answers that the pieces are coming. Peers wait, unless one that has the average can serve them. All twelve finish.

**Cost.** Peers of a short site that does hold a last copy wait until that has been pulled, or for one storing deadline at most.

**Test.** `test_bytes_held_back_for_pieces_that_nobody_wants_go_to_the_spread_in_the_end`.
