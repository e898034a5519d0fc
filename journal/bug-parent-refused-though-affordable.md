# Neighbours that could spare the parent model did not send it

**Found by** an independent test of f6e3248, which caused it. No release had it.

**How it showed.** At 5 models of 1.5 MB, a machine that was replaced after the merge never got the model that the run
starts from, though each of its three neighbours could spare over half of it.

**Cause.** A neighbour sent a whole part of 1 MB or nothing, since a shorter part meant the end of the file.

**Fix.** `daemon/parent.py` halves a part until it takes at most half of what the site can spare, which leaves room for
other traffic meanwhile. The end is known by the file's digest, or by an empty part. The result's bytes stay kept.

**Test.** `tests/daemon/test_parent.py`.

**Cost.** The asking site hashes what it has after each short part. Sites of 0.4.0 would take one for the end, but have
another wire version.
