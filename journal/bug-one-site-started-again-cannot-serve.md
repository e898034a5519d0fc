# One site that was started again could not serve a small model

**Found by** an independent test that followed the operator's manual.

**How it showed.** With no fault, four sites finished a model of 45,000 weights and left. One was started again, and `fetch` got 1 of the 6 pieces
of the correction from it, though 200 kB of its budget were unspent.

**Cause.** Alone, a site can send only what it has prepaid. Where nobody was late it kept its bytes for its own restarts, and prepaid a quarter.

**Fix.** When its lingering ends, a site tops up to one download, and stays four patiences more so that the others have a quorum to do the same.
A download also counts what uneven weights have really added to the total.

**Tried.** Prepaying the download at once fails the story of a finished site that keeps losing its disk, as [it had before](mending.md).

**What remains.** A small model's site that is stopped before its lingering ends has not topped up. A majority of its cell can still serve.

**Test.** `tests/simulator/test_prepaid.py`.

**Cost.** Such a site leaves four patiences later, and keeps less for itself if it then loses its disk.
