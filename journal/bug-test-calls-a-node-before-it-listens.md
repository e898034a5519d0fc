# A test called a node before it listened

**Found by** CI, which refused eae54ecd.

**How it showed.** `test_a_retired_observer_is_told_so_by_each_command` met "Connection refused" where it expected "retired". The same commit had passed on another machine.

**Cause.** The tests' `start_node` waited for the `started` event and for `status.json`. Since 3c48333e a node records its start on disk between that event and opening its port. On a quick disk the test's next command always came later.
With every `fsync` delayed by 0.2 to 0.4 s, the test failed at the first try, with CI's message. Five other cases use the same helper. `status` told the truth, so users were not affected.

**Fix.** `start_node` also waits until the kernel lists the node's port as listening. With the same slow disk, all six pass. No assertion changed.

**Not chosen.** Logging `started` later: a node that is stopped while it pauses would then log bytes without a start, and `verify` counts each life's bytes from that event. Calling the port until it answers: a site pays for strangers' calls, and one of those tests measures what callers may spend.

**The same kind.** `free_ports` found ports that nothing then held, so two of pytest's workers could pick the same one. That was not seen to happen. Each worker now has ports of its own.

**Cost.** None.
