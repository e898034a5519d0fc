# `doctor` failed a peer that had moved

**Found by** an independent test of the operator's tools.

**How it showed.** A peer had [moved](bug-moved-site.md), and its old address was silent. The node reached it, but `doctor` at the same site failed.

**Cause.** Only the node read `state/moves.json`.

**Fix.** Every command that calls from a bundle reads it. Only the node writes it.

**Test.** `test_doctor_calls_a_peer_where_its_node_has_heard_that_it_moved_to`, which fails at 9b629775.

**Cost.** None.
