# `doctor` on a new disk passed the cap

**Found by** an independent test of the byte cap, at edf8ae2.

**How it showed.** A site that had sent 64% of its budget got a new machine. An installer repeated `doctor` there, which said "budget ok"
38 times, until the kernel had counted more than the budget.

**Cause.** `doctor` took what was spent from `status.json`, and 0 if there was none.

**Fix.** Members of the cell put the site's recorded mark into their answer, and `doctor` keeps it for its next run (`ops/doctor_limit.py`).
The one run that it makes without knowing is within the plan's margin, like a start on an empty disk. In mid-run, without a node, it
stops once it has sent half of that margin and no member has answered.

**Test.** `tests/ops/test_doctor_limit.py`.

**Cost.** A few bytes in each answer. What `doctor` has sent is still on the site's disk alone until the node next runs, so a disk that is lost
before then forgets it.
