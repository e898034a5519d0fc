# Bug 109: every node crashed on conda-forge's Python

**Found by** an independent test of installing.

**How it showed.** `doctor` passed, and each node then ended with `module 'os' has no attribute 'memfd_create'`.

**Cause.** Python has that function only if it was built against glibc 2.27 or later. `doctor` never did what a node does at its start.

**Fix** (af0b8552). skerry calls the C library for it. `doctor` has a check `node`: it imports the daemon and the trainer, checks that this user may write the state, opens a database and a socket in the bundle, and starts the trainer's process as a node does.

**Tests.** `test_a_python_without_memfd_create_can_start_a_trainer` and `test_what_would_stop_the_node`. They take the function away, and do not run that build.

**Cost.** `doctor` starts one more short process.
