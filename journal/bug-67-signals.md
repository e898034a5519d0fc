# A stop exited with 0 and no checkpoint, and a process pool killed the trainer

**Found by** an independent test of own loops and of the ways in which SIGTERM comes, at edf8ae2.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A `multiprocessing.Pool` cut the link to the daemon, or hung | Its workers inherited the handler and the socket | A fork drops both. SIGTERM is blocked until it has |
| SIGTERM to a node's group lost the steps | The handler shut the socket, so the daemon took the trainer for dead | It wakes the trainer through a socket of its own |
| So did SIGTERM in a slow step | The daemon gave up on a stalled trainer after 10 s | It waits 100 s, and exits with 1 if that was not enough |
| So did SIGTERM to a loop with loader workers | torch raised from SIGCHLD in the middle of the step | That handler goes once SIGTERM has come |

A checkpoint that cannot be written at a stop also gives status 1. `timeout` signals the process and then its group, so a second
SIGTERM now kills only if it comes over two seconds after the first.

**Test.** `tests/trainer/test_stopping.py`.

**Cost.** A node whose trainer hangs takes 100 s to stop.
