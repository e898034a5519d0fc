# A sound site was excluded for a quiet target

**Found by** an independent test of [the fix of bug 116](bug-116-readings-misjudged.md).

**Cause.** A lone target with a mean near 0 counted as another unit if the site's features were usual. Integer inputs, such as a machine's type, were never measured, so they passed for usual.

**Fix.** A profile holds their means and spreads. The rule applies only if a site with a 100 times larger target has like ones. Otherwise the site trains, and is named.
Dropping the rule for all batches with integers would have let an hour of the day hide a wrong unit.

**Test.** `test_a_lone_quiet_target_excludes_no_site_whose_integer_input_may_explain_it`.

**Cost.** Up to 128 bytes in such a profile. A wrong unit at a site with a code of its own is only named.

**What has no fix.** A target whose mean and spread are both 100 times smaller is the same bytes in megawatts and at a small machine. That site is still excluded, and told of `keep_outliers`.
