# Bug 167: copying a bundle ended every node, or left every site stale

Testers of 0.14.0 found both.

## A copy during the first start

A bundle that arrived while the first trainer read its rows made all four nodes exit with 2, after which the unit does not restart them. The trainer rightly found that its modules were no longer the bundle's, and the supervisor took any `BadInput` before the first join for a wrong task.

A failure now counts as the task's only if the files were whole, were not written while the trainer ran, and are the run's version. That compares the files' change times before and after, so it also covers a module that was imported half written.
The same mistake was in the node's own start: a cut `plan.json` or key, or a bundle of another plan, gave status 2. Those now give 1, so the unit tries again.

## A copy just before an upgrade

0.13.0 leaves `target_range` out of the digest. A node of that release read a new bundle, and stored and spread its own digest for the new revision. Ties went by the digest's text, so for half of all tasks every upgraded site was stale, and no copy helped.

- **Ignoring another digest of the same revision** is simpler, but a site without that revision's bundle could keep the old digest, and the seal needs all to name the same.
- **Chosen:** a site that holds a revision, and hears another digest for it that sorts higher, announces its own one revision later. A real mend with that number does the same in its turn, so it still wins.

**Cost.** A node with a damaged bundle, or with a task that was edited by hand, no longer stops for good. It restarts, or waits as stale.

Tests: `tests/ops/test_copies.py`.
