# `finish` for a site that was cut off excused all the others

**Found by** an independent test of the core, on real nodes.

**How it showed.** One site could reach the observer but no peer, and `finish` let the passes go on. Another site was later down for 25 s and was not awaited: 68.9 and 78.5, for 98.

**Cause.** The order listed every member that any site took for down, and the one that was cut off named all the others.

**Fix.** A site that answers the command is excused only if the passes wait for it, at a site that has its cell's quorum.

**Test.** `test_a_site_that_only_the_observer_reaches_gets_no_sound_site_excused`.

**Cost.** A site that is cut off, and not yet awaited, needs another `finish`.
