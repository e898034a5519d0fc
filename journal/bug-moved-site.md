# A site with a mended address could only dial out

**Found by** an independent test of the operator's tools.

**How it showed.** A site got a new address as the manual said: provision, copy its bundle, restart it. After an outage of its peers it was excluded as unreachable, and its `doctor` blamed a closed port.

**Cause.** Each site dials the addresses in its own bundle, and learns none from a caller.

**A first answer** only had the manual say that every site needs its new bundle. Sites may rightly reach one peer by different addresses, and nothing seemed to say which of two bundles is right.
But each bundle records when it was written, all by one clock, and a wrong guess costs only a dial, since the handshake proves who answers.

**Fix.** A greeting carries the sender's address with that time, and the last eight moves that it has heard of (`net/addresses.py`). A site keeps a later address in `state/moves.json`, and dials it first.
It dials its bundle's too if that fails or is slow, and then prefers whichever answered. The call that `doctor` asks for uses the same addresses.

**What no design can mend.** Until the moved site has reached one peer, none can know where it is. It then counts as cut off, and dials them at growing intervals.

**Tests.** `test_a_site_can_call_back_a_peer_that_has_moved`, and `tests/net/test_moves.py`.

**Cost.** About 30 bytes in each greeting.
