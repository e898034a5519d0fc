# Bug 12: connections that kept breaking stopped the passes

**Found by** the independent audit: [findings 15 and 23](audit.md).

**How it showed.** With a connection aborted every half second, 8 sites made 0 or 1 of 70 passes. Once aligning had no deadline, it stood still, and there was no final model.

**Cause.** After each break, parent and child gave each other up. Only a poll undid that, and polls back off. Both ends also dialled again at once, and paid for two handshakes.

**Fix.** A broken call is made again, and of two crossing dials one gives way (8797e2f). See [Taking turns](taking-turns.md). Two earlier cures made at most 2 passes of 41, and were dropped.

**Cost.** None is recorded for the fix. Under such faults handshakes still take a third of the bytes, so the fleet makes fewer passes.

**Test.** `test_connections_that_keep_breaking_cost_little_but_their_handshakes` demands 48 of 96 passes at four aborts a second.
