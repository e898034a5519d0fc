# One hung disk held up the whole merge

**Found by** an independent test of the commit, as a delay of 30 s that no status named. In the simulator it had no end.

**How it showed.** One site of five could still vote, but its writes of pieces never returned. All five waited for as long as that lasted, and the site blamed a peer.

**Cause.** Only an error counted as a failed disk. So the site kept its share of the sum, and went on telling its peers that the pieces were on their way.

**Fix.** A write of pieces that takes over two patiences counts as a failure until one ends. The site then hands off its work and names its disk, as it does when that is full.
Where votes hang too, peers already took the site for down.

**Test.** `tests/simulator/test_hung_disk.py`.

**Cost.** A disk that stalls for that long in the commit gives up its share of the sum for good. The others still wait for its own contribution until the time to store is over, and say so.
