# `fetch --wait` loaded the task while the sites left

**Found by** [an independent check of the record of requests](audit-of-0-12.md), at ccfa3b39 and at 30574649.

**How it showed.** Twelve sites and the observer shared one core, and `linger` was 30 s. `fetch --wait` had been waiting for minutes. It got the sites' summaries, and then asked for no piece in the 24 s until the test's limit of 300 s killed it.
A second `fetch` began as the sites left.

**Cause.** The model is rebuilt from the initial weights, which come from the task. `fetch` imported torch and built the model only once a site had finished, and before its first pull. So all of that time came out of `linger`.
The same fleet and seed failed again on eae54ecd, and every sample of the stack in those 24 s was inside `import torch`.

**A wrong guess** was that `status` had spent the observer's allowance. All twelve sites still answered `status` after they had finished. The power cut and the full disks only made the run end close to the test's limit.

**Fix.** With `--wait`, the task is loaded before the wait. The weights stay in memory, since a plan in the folder would refuse a run that is provisioned again. If the task does not load, `fetch` warns, waits, and tries again at the end.
No other command waits first and loads afterwards: `fetch --snapshot` already loads first.

| Fleet | Before | After |
| --- | --- | --- |
| Four sites, no fault, no `status`, `linger` of 30 s, and a task that takes two minutes to load | Exit 1: no site answered. With a quick task, the model | The sites' file, and `verify` passes |
| The fleet that showed it, on one core | No piece | The model 5 s after the sites had it, and `verify` passes |
| That fleet on two cores | Not run | Every check holds |

On one core the check still counts the command as failed. The sites finished 276 s into its 300 s, and it killed `fetch` after that had printed its result, while Python was exiting.

**Test.** `test_the_task_is_loaded_before_the_wait_and_not_while_the_sites_linger`.

**Cost.** A waiting `fetch` holds torch and one copy of the weights. If every site is excluded, and all leave while the task still loads, it says that no site answered, where it used to say that none has a model.

**Not chosen:** loading beside the wait. Importing torch holds up the event loop, so a `fetch` that comes after the end could take sites for silent and lack their summaries.

**Not changed.** A `fetch` that is started just before the sites leave still comes too late.
