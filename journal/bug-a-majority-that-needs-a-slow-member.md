# A turn whose majority needed a slow member slept in nearly every pass

**Found by** an independent test of the merge under faults, at 3b4e7ea.

**How it showed.** Of four sites, one died and one had a slow link. The passes took 125 to 170 s, and 32 s without the death.

**Cause.** A root does not wait for a slow member, so for a moment it had no majority. When that member's answer came, the root slept for a
patience, as it does when a split has healed and a second root may exist.

**Fix.** It sleeps only if it has lacked a majority for longer than a patience, which is what a split takes to be noticed.

**Test.** `test_absences.py::test_a_majority_that_needs_its_slow_member_goes_at_the_pace_of_that_member`. A pass takes 2.1 s there, and took 6.1 s. The case on real nodes now takes 33 s.

**Cost.** None was seen. Two totals for one slice remain possible, and the longer log wins as before.
