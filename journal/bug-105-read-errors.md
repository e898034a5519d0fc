# A passing or small fault of the disk was final

**Found by** independent tests of the commit and of keys, at d739112.

**How it showed.** Ten seconds of read errors ended a node with status 2, after which its unit does not start it. Two minutes set a sound database aside, with no event.
One flipped bit in `identity/fleet.json` retired another site's key in the whole fleet.

**Cause.** Every reader turned any `OSError` into bad input. SQLite calls a failed read corruption, and had a patience of its own. Several small records took a read error for "absent":
retired keys, the cut of withheld rows, a site's being left out, and the parent's weights for the seal. Each of those turned a guard off. The identity files had no checksum.

**Fix (d97c4737).**

- An error that is not of the path or its permissions ends a command with 1, also where a task's code met it.
- One patience of five minutes, in `storage/patience.py`, serves checkpoints, databases and those records.
- A running database holds its calls until reads work again, and `status` names the wait. Corruption must be reported five times in a row of a file that can be read page by page, and twenty times once any read has failed.
- The new database is complete before the old one is renamed. So a disk that fails as a whole, or a kill in between, sets nothing aside.
- `fleet.json` and `authority.json` have a checksum.

**What remains.** Identity files that 0.8.0 or earlier wrote have no checksum until they are written again. `bundle.json` has none.
A bad sector under a bundle's own files makes the unit restart the node without end, at no cost in bytes.

**Tests.** `tests/storage/test_read_errors.py`.

**Cost.** A database on a truly bad sector is replaced after up to ten minutes, where it was two.
