# Bug 166: provisioning again before the start kept the draft's plan

Testers of 0.14.0 edited a run before its start, and only the second bundles reached the sites.

| The edit | What shipped |
| --- | --- |
| The order of two classes and two features | A scorecard with gear 0% and ice 98%, where the truth was the reverse |
| `target_range` from `"any"` to `[0, 120]` | A spread of 7,046 for 3.8, and an R² of 87 for 99.9 |
| An upgrade from 0.13.0 | A plan without scales, under which no site trained |

**Cause.** `pinned` kept the last plan unless one of a list of things had changed. The list had three fields of the layout, and was read only if the task's files had changed.

## The fix

Until the start, `provision` makes the plan anew, and the list is gone. Only the time that a delay stood for is remembered.

After the start, an edit of anything that the plan has copied from the task is refused: names, `retired`, `may_miss`, `weights` and the kind of targets. A task that is as it was provisioned is not asked again, so runs of earlier releases go on.
Scales cannot be compared exactly, since today's rows may be others, and `target_range` is a documented mend. So only targets whose spread has shrunk eightfold are refused, which is the factor at which a parent's scale counts as stale. Other such changes get a warning.
A later tester found that a restored authority took an edit of `offline` after the start, and then refused its undoing. It now takes that setting from the plan that it finds. A plan does not record `outage`, so there an edit gets a warning if it would change the plan.

## Who says that a run has begun

The operator's clock may be behind, and bundles may arrive late. These were weighed, and none was measured.

| Option | Why not, or how it is used |
| --- | --- |
| The clock alone | With a clock that is behind, a new release would give a live run another plan, and no undo could bring the old one back |
| Always ask the sites | Most edits come before any site is installed, and each would wait for silent sites |
| Ask only if the plan changes while the settings do not | Chosen. An edit of the settings can be undone, but a release or the rows cannot. Eight sites are asked |
| The site decides | Chosen as the guard. A site with a checkpoint, a model, or a status past waiting takes no other plan, whatever any clock says |

If no site could be reached, a copy of a site's plan at `authority/sites-plan.json` brings it back.

Planning anew changes the plan more often, and a site that had merely waited used to refuse every other plan. Such a site now sets its draft's state aside, and a running node does so by itself.

## What the first fix broke

An independent test found three regressions, all from rows that had changed while nothing was edited.

- **Six more rows changed the plan.** So a new key for one site needed a copy to all, and copies on both sides of the start split the fleet.
- **A sample that was not mounted wiped the scales,** and no site trained.
- **Milder rows made it refuse any mend.** It now refuses only if `target_range` has changed, and otherwise warns.

So the draft stays if the task, the settings, the parent and the release are the same, the planner agrees, and today's rows show nothing new. That is a memory of rows, with a threshold of half a spread.
Rounding the scales would need no memory, but a column near a rounding step would still flip. Refusing to provision without rows would stop fleets whose rows never leave the sites.

**Cost.** Before the start, an edit or clearly other rows change the plan, and every site then needs its new bundle before the start. If some get it later, the fleet is split until all have one plan. Bytes that a site sent while it waited under a draft do not count against the new plan. An edit of the task after the start traces the model once more.

`ops/` outgrew its ceiling by about 100 lines. The list of fields and `modulefinder` went, but the comparison after the start and the question to the sites are new.

Tests: `tests/ops/test_drafts.py`, whose first test compares each of a seeded series of edits with a first `provision`. In `tests/ops/test_copies.py`: `test_a_node_that_waits_takes_up_a_new_plan` and `test_sites_that_have_begun_keep_their_plan_although_the_clock_here_is_behind`.
