# Tests of the commands, the daemon and the network that could fail by chance

**Found by** a developer, after [a race in a test](bug-test-calls-a-node-before-it-listens.md) had failed CI. Each test with real processes, sockets or clocks in `tests/ops`, `daemon`, `net`, `audit` and `stored` was read against the source, and most were run with a slow disk on crowded cores.

| How it showed | Cause | Fix |
|---|---|---|
| `test_a_run_of_an_hour_is_looked_at_and_finished_in_its_first_minute` gave up once on crowded cores, at pass 669 of 1,024, while the fleet still made two a second | One wait of 300 s covered all passes, which the plan allows 720 s, and which a slow fleet makes all the same | `await_passes` waits up to 300 s for each next pass. So the test still fails a fleet that stands still, and no longer one that is slow |
| Not seen: `test_a_fleet_behind_nat_finishes_within_what_the_plan_allows` used 152 s of such a wait | The same | The same |
| With a pause put in, `test_a_site_whose_readings_were_far_is_judged_anew_after_a_restart_on_mended_data` took the old checkpoint for the new verdict. It still passed | It read the checkpoint before the event that says that it is new | The event is read first |
| Not seen | Torch's default seed differs in each process, and a test went on from whatever its worker had run before. Eight modules also draw from it as they are imported | `tests/conftest.py` seeds it before each module and each test. Seeds that tests set are as they were |
| Not seen | Six of Hypothesis's tests drew new examples in each run. Four had its deadline of 200 ms for one example | Its profile `ci`. The six first passed 3,000 to 20,000 fresh examples each |

One find was [the product's](bug-doctor-reads-a-settled-tab.md).

**Cost.** No assertion changed. Two tests no longer bound the passes' whole time. A single test file now always imports torch.

## Looked at, and left

- `tests/net` passed twice with up to 30% of `fsync` calls delayed by 0.2 to 0.4 s. With the process frozen for up to 0.5 s about once a second, one test failed in one of six runs: `test_an_answer_with_hardly_any_pace_is_not_given_up`, whose idle answer ended first.
  On crowded cores without freezes, that answer was 59 to 61% done in all of 18 runs.
- The meter under 3% of random loss was 1.008 to 1.014 times the kernel's count in 60 runs, where the test allows 1 to 1.02.
- The tests of provisioning pass with the wall clock standing still, so none needs two commands to fall into different seconds.
- Some tests still need trainers to start within a real window: about 20 s in `test_whole_job.py`, `test_latecomers.py` and `tests/stored`, and 48 s in `test_no_early_finish_leaves_sound_sites_without_a_model`. None missed it on crowded cores.
