# Trying an optimizer fired its hooks, and skipped one that wraps another

**Found by** a reading of the [check for master weights](bug-loops-that-undo-the-fleet.md).

**How it showed.** After a loop's first update, a step hook was called twice with weights that were far off, so a moving average that it kept was spoiled. So was one in
an attribute of the optimizer. A wrapper whose inner optimizer stepped master copies was not refused, though it undid all gossip.

**Cause.** The user's own optimizer took the two trial steps, and only its `state` and groups were put back. That could not be done for a wrapper, so none was tried.

**Fix.** A copy takes them, with weights of its own, with copies of what it wraps, and with no hooks.

**Tests.** `test_trying_an_optimizer_leaves_no_trace_in_its_hooks_or_attributes`, and `test_an_optimizer_that_overwrites_the_weights_with_its_own_copy_is_refused[WrappedMaster]`.

**Cost.** One copy of the weights and the optimizer's state at each start, for an optimizer that is not torch's own. One that cannot be copied, or that overwrites the weights in a hook, is believed.
