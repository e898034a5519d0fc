# The learning simulator did not decide as real nodes do

**Found by** a design review.

**How it showed.** By reading. A simulated death cost a gain more often than a real one. `forecast` could ship a model that had lost a class of its parent, and let a site contribute raw readings that nobody had compared.

**Cause.** Three rules were written twice. The simulator built its own standings, without own scores, regions or finishers. It made no rows of the parent's classes. And it ended training without stopping the scales.

**Fix.** Both go through `merge/seal/hearing.py`, `learning/align/parents_classes.py` and `Mixer.finish`. A simulated site makes a record as a real one does, if any site is to be absent.

**Tests.** In `tests/learning/test_simulate.py`: `test_the_seal_knows_as_much_of_a_simulated_site_that_dies_as_of_a_real_one`, `test_a_simulated_seal_tries_made_rows_of_the_parents_classes` and `test_a_site_that_never_compared_its_raw_readings_contributes_nothing`.

**Cost.** Trials with deaths score each site's own model once. With a parent and scarce classes, each site makes rows for up to ten seconds.

**What stays.** A simulated site scores its own model only at the end, and counts as a finisher if it dies in the last 5% of aligning. One that is outside the average leaves no trace.
