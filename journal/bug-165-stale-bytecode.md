# Bug 165, in part: a site ran the old bytecode of a mended module

A tester of 0.14.0 sent bundles in archives with fixed times, and mended a module without changing its size. Two of four sites had run `doctor` on the first bundle. They reported the new version and trained on the old code: an R² of 73 for 98.8, and `verify` passed.

**Cause.** The version covers the sources, but Python trusts `__pycache__` if a source's size and time fit.

**Fix.** Before a site loads its task, it compares the code that Python would load with the compiled source, and deletes bytecode that differs. A loop that has imported such a module already is told to start again. `provision` drops such bytecode too before it plans.
Deleting all bytecode would be simpler, but could not tell whether a loop had already run the wrong code.

**Cost.** Each of the task's modules is compiled once more at a trainer's start.

Test: `test_a_site_runs_no_bytecode_of_an_earlier_module_of_the_same_size_and_time` in `tests/ops/test_task_files.py`.
