# A site with a mended address could only dial out

**Found by** an independent test of the operator's tools.

**How it showed.** A site got a new address as the manual said: provision, copy its bundle, restart it. After an outage of its peers it was excluded as unreachable, and its `doctor` blamed a closed port.

**Cause.** Each site dials the addresses in its own bundle, and learns none from a caller.

**Not fixed.** The manual and `doctor` now say that every site needs its new bundle. Spreading an address in greetings was considered, and not tried:
sites may rightly reach one peer by different addresses, as through a forwarded port, and nothing says which of two bundles is right.

**Test.** `test_a_site_can_call_back_a_peer_that_has_moved`, which is expected to fail.
