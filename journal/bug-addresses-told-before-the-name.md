# A listener told addresses to a key under another's name

**Found by** an independent reading of the fix for [a moved site](bug-moved-site.md), which caused it.

**How it showed.** A caller with a key of the fleet, the observer's too, could claim to be any site. It was refused, but the greeting that it got first listed the listener's address and the latest moves.
The audit's `intruders` allows a refused caller 41 bytes, and that greeting was longer.

**Cause.** The listener greets before it refuses, so that both ends can name the cause. It chose what to tell by the caller's claim, and compared the claim with the certificate only afterwards.

**Fix.** It tells moves only if the certificate has the claimed site's name. It no longer tells its own address at all: the caller has just reached it. So the audit's bound holds as it was.

**Test.** `test_a_listener_tells_only_moves_and_only_to_a_site_under_its_own_name`. All three cases fail at 9b629775.

**Cost.** A move is now first heard of only when the moved site dials.
