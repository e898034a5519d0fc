# An admitted site's classes were lost in silence, so such sites no longer train

**Found by** an independent test of 0.15.0 on real nodes, before its release. A site that was admitted to a live run joined its passes, and alone had one class. `verify` passed each of these:

| What happened | That class's recall | In the control |
| --- | --- | --- |
| The site was killed after a quarter of the passes | 6 | 87 |
| The fleet was paused and switched off, and the site came back 25 s after the others | 0 | 88 |

**Cause.** The waits and the seal go by the sites' records, and an admitted site had none. Only its own cell knew its classes, and only in memory.

| Option | Verdict |
| --- | --- |
| Store its classes in its cell, and send them along with each baton and score | A second account of who matters, beside the records. Each wait and each verdict would have to read both |
| Fail `verify` if an admitted site has not scored the result | It misses the second case, and mends neither |
| Give it a record | That is a change of membership under Paxos |
| **Let an admitted site only receive the model** | Chosen. No release has had the feature, and a refresh learns from the new site's rows with every guard in place |

So the code that let such a site into both kinds of passes and the seal is deleted, with its three stories in the simulator. A new row of a live run is admitted as a receiver or a relay.

**Cost.** A new site's rows wait for the next run.

**Test.** `test_admitted_sites_and_receivers_get_the_same_file_and_shape_none_of_it`.
