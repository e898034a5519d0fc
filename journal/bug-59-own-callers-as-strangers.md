# The fleet's own callers shut its ports (bugs 59 and 42)

**Found by** an independent test of the byte cap, at edf8ae2, and by the audit's `knocking-bare`.

**How it showed.** `skerry status` in a loop shut every port for good, so that a run never ended after a short outage. With
`CAP_NET_ADMIN` it got the observer's address banned, `finish` included. On a budget under 400 kB no node without that capability ever
listened. Port checks that queued up while a node was paused were charged 44% of its budget.

**Cause.** A look past the allowance failed in the handshake, and every failed handshake was a stranger's. Once strangers had spent their
1%, a socket filter told the fleet's SYNs from others, but that filter needs the capability. Without it, the listener stopped accepting.

**Fix.** The port has three sockets, and a `SO_REUSEPORT` program, which needs no privilege, picks one for each SYN (`net/sockets/listener.py`).
The fleet's SYNs, and those of neighbours' addresses, always have a queue of their own. The strangers' queue is only as long as their
allowance pays for. The third is always full, and so drops a SYN for nothing. A refused look is no stranger's. It pauses that one
claim at that address, for a bounded time, and only while the bytes are lacking. The unit grants no capability any more.

**Tests.** `tests/net/test_callers.py`. The two tests of the filter that needed the capability now always run.

**Cost.** Two more sockets. A look that must pause ends in a timeout, not at once. A SYN that has lost its payload cannot be told from
a stranger's at the same address, or from a paused caller's, so on such a path `finish` waits out the pause of `status`.

The first test of `tests/ops/test_steering.py` now uses up every site's allowance by snapshots, since a look at a spent site waits for a timeout. Its assertions are the same.
