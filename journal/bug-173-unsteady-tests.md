# A test of two desks failed now and then

**Found by** CI, which refused a release for `test_two_sites_learn_and_the_steering_shows_it`: an accuracy of 0.837 for a bound of 0.85. On crowded cores it failed 5 of 40 runs.

**The first guess** was a race. A desk answers with its last reading while its trainer takes the next, and the test's visits did not wait. `Course.visit` now does. But the test still failed 2 of 20 runs on crowded cores.

**The cause.** Its bounds lay inside the scatter of its own workload. The two trainers share torch's generator, and a checksum of the steering seeds the rows of each pass, so any difference in timing or rounding gives a new draw.
It passed on a quiet machine because that mostly gave the same lucky one. With the wait, and another seed for dropout each time:

| Rows at the two sites | Rows that steer | Runs | Accuracy | The steering's loss over the average's | Failed |
| --- | --- | --- | --- | --- | --- |
| 200 and 250 | 18 | 44 | 0.849 to 0.90 | 0.01 to 1.07 | 5, at bounds of 0.85 and 0.5 |
| About 5,000 each, with one class missing at each | Several hundred | 60 | 0.941 to 0.966 | Up to 0.13 | 0, at bounds of 0.92 and 0.25 |

Two confident mistakes among 18 rows were enough for the loss to miss its bound, while the model was as good as ever.

**The fix.** The test has the larger sites and the tighter bounds. So has its twin with a loop of the user's own, which scored 0.929 to 0.956 in 30 runs, and now needs 0.9.
At first both large sites had all classes. An independent check then found that the test passed with one site's gradients dropped, or three steps of four, which the old one had caught. It now scores 0.72 and 0.83 to 0.90 under those faults, and fails.
A fixed seed for each trainer would have hidden the scatter on this processor only.

**Why can a late reading cost a real fleet so much?** It does not seem to. With every reading on time, the accuracy scattered nearly as widely, and the run that scored 0.849 had its rate boosted fourfold by those 18 rows.
So the weakness is that a fleet of a few hundred rows steers by noise, which cost up to 3 points here. The README lists the gaps of such small fleets.

**A second race** showed on a crowded machine. `test_a_site_that_meets_far_targets_in_the_run...` mended the task, and ordered the finish once all trainers were ready. They were still ready on the old version, and were rightly excluded. It now waits for a step on the new one.

**Ports** were the cause of the other refusal. Each test now locks its ports' bytes of one file for the whole machine: `tests/trainer/test_ports.py`.
