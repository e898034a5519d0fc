# A site that was told to mend its data stayed refused once it had

**Found by** an independent test of the operator's tools, on 105ad6b. After the documented repair, the site trained on sound rows for 85% of the run, and was excluded for its old ones.

**Cause.** The checkpoint holds the site's profile and the verdict, and nothing measured again.

**Fix.** A refused site's weights do not count. So one that restarts in the first three quarters of training drops them and all that it knows of its readings,
logs `started_over`, and goes on as after a lost disk. If its data is as it was, it is refused again.
At first `status` went on showing the old verdict, as an independent test found. The daemon now forgets it too.
Keeping the weights was rejected: they have trained alone on the bad rows, and gossip would mix them into the others'.

`verify` excuses the lost steps only if the site resumed from a checkpoint that was refused.

**Cost.** This is an exception to promise 3. A refusal can be lifted when more sites are heard, so a site that restarts just before that loses sound steps.
Each restart of a site that is still refused can fetch a model again, within its allowance for gossip.

**Test.** `test_a_site_whose_readings_were_far_is_judged_anew_after_a_restart`.
