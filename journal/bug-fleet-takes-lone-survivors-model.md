# After an outage that spared one site, the others took that site's model

**Found by** an independent test of the core, on 105ad6b. Four sites of five were down from 60% of training until just before the cutoff. They replaced the fleet's model with one that had drifted to a single site's classes.
The average scored 76.1, against 93.6 if all five were down.

**Cause.** Time alone counted half towards a model's age, without limit.

**Fix.** It counts only until the model is clearly older than an untrained one, which is what late sites need to know.
Asking for a second peer with the older model was rejected: until then, sites would decline to gossip.

**Cost.** A site that is cut off now fetches the fleet's model as soon as one that was down does: after about a sixteenth of training, where it was an eighth.
If the sites' data is alike, the survivor's model is the better one, and is now only averaged in. After an outage from 12% to 86% of training, an independent test scored 95.3
without aligning, where 105ad6b has 98.4. That is the smaller harm, so the fix stays, and `test_a_fleet_that_was_down_for_most_of_the_run_takes_the_model_of_a_site_with_like_data` is expected to fail.
Two sites or more that go on together are still followed by the rest.

**Test.** `test_a_fleet_that_was_down_does_not_take_the_model_of_a_site_that_went_on_alone`.
