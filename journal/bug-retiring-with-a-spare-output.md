# Retiring a site cost the next run its gain, if the model had a spare output

**Found by** an independent test of the seal, on real nodes. It was a regression of c740c4f.

**How it showed.** Five sites had six classes, and the model seven outputs. After one was retired, the next run kept its average of 85.6, where 105ad6b sealed 91.6.

**Cause.** The seal asked whether today's sites lack a class, and not whether the parent had been taught it.

**Fix.** A seal lists in the manifest, as `untaught`, the classes that no site behind the model had rows of. The next run guards a retired site only for a class outside that list.
A site whose classes are unknown may have any. So while one is down for a whole run, only what the parent listed stays listed.
On real nodes, with a sealed parent and drifted rows, the run after the retirement seals 87.7 over 72.7. Where the retired site had two classes of its own, it keeps its average of 79.3.

**Cost.** `verify` of 0.6.0 refuses a manifest with the new key. Only a model with such an output has it.

**What remains.** A parent has no list if 0.6.0 sealed it, or if its run did not align. The parent in the first report was of the second kind. An output that is added in the same run as the retirement is not listed either.
A small fleet then keeps its average in that one run, unless the gain is large, and says why. The guard stays, since [the bug behind it](bug-retired-site-is-unlearned.md) sealed a loss of 13 points.

**The try that failed.** The model itself could be asked: a class counts as taught if the parent names it for any judging row. That misses a class that is easy to tell from the others.
In a pooled trial, a model with a recall of 99.7% named the class in none of 320 other rows in 36% of 200 draws. Training without the class then took its recall to 6%.

**Tests.** `test_a_retirement_costs_no_gain_for_a_class_that_the_parent_was_never_taught`, whose last case is expected to fail, and `test_a_site_that_is_down_for_a_whole_run_may_have_any_class_that_the_parent_was_taught`.
