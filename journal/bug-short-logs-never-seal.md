# A healthy fleet with short logs threw away its correction

**Found by** an independent test of the core, on 3b4e7ea.

**How it showed.** Eight sites had 1,000 windows of 144 readings each. With no fault the fleet kept its average of 86.5 in place of 92.1, and said that sites "did not score".

**Cause.** A site with room for three stretches drew one to judge by with a chance of a half, and the seal needs sites with more than half of the weight. The same held for a site with three short series.

**Fix.** A site with room for two stretches or more that has drawn none judges by its first rows, which need only one margin. One with short series always withholds one. A site that has trained under 0.4.0 keeps its draw.
Counting the other sites' scores on training rows would have weakened the guarantee, and was not built.

**Tests.** `test_withheld.py::test_every_site_with_a_short_log_of_windows_has_rows_to_judge_by`. The case on real nodes now goes from 86.9 to 92.1.

**Cost.** Those sites train on 18% fewer windows in this case, and a site with three series on a third fewer.
