"""Work from before a mend is of use only where most of the training has followed it."""

import pytest
from msgspec.structs import replace

from skerry.daemon.snapshot import TrainerStatus
from skerry.formats.manifest import Contributor, Correction, Manifest
from skerry.verify.task import loop_checks, task_checks
from skerry.verify.use import flaw_checks
from tests.ops.test_status import snapshot


@pytest.mark.parametrize(
    ("earlier_steps", "average_task", "has_passes", "status", "words"),
    [
        ((0, 0), "", False, "passed", "the run had version mended"),
        ((0, 50), "", False, "passed", "25% of the sites' steps"),
        ((60, 60), "", False, "failed", "60% of the sites' steps"),
        ((0, 100), "", False, "failed", "with all those of east"),
        ((100, 100), "", True, "failed", "100% of the sites' steps"),
        ((0, 0), "first", False, "failed", "after the average, which is of version first"),
        ((0, 0), "first", True, "failed", "after the average, which is of version first"),
    ],
)
def test_the_verdict_on_a_mended_run(earlier_steps, average_task, has_passes, status, words):
    manifest = Manifest(
        **dict.fromkeys(["run", "plan", "parent", "initial_digest", "model_digest", "bits"]),
        contributors=tuple(
            Contributor(site, 1, 100, "", (), earlier_steps=steps)
            for site, steps in zip(("north", "east"), earlier_steps, strict=True)
        ),
        excluded=(),
        corrections=(Correction("", 1, 1, None, None),) * has_passes,
        task="mended",
        average_task=average_task,
    )
    (check,) = task_checks(manifest, "mended")
    assert check.status == status and words in check.detail
    (check,) = task_checks(manifest, "mended", is_mend_accepted=True)
    assert check.status == "passed" and words in check.detail


@pytest.mark.parametrize(
    ("training", "has_passes", "fails"), [((100, 25), False, True), ((100, 25), True, False), ((25, 20), False, False)]
)
def test_an_average_that_sites_with_far_less_training_drag_down_fails_without_passes(training, has_passes, fails):
    manifest = Manifest(
        **dict.fromkeys(["run", "plan", "parent", "initial_digest", "model_digest", "bits"]),
        contributors=tuple(
            Contributor(site, 1, 100, "", (), training=percent)
            for site, percent in zip(("north", "east"), training, strict=True)
        ),
        excluded=(),
        corrections=(Correction("", 1, 1, None, None),) * has_passes,
    )
    assert [(each.status, "of east had" in each.detail) for each in flaw_checks(manifest)] == [("failed", True)] * fails
    assert not flaw_checks(replace(manifest, keeps_parent=True))


def test_one_task_is_not_vouched_for_if_unlisted_loops_differ():
    def running(**programs):
        return [replace(snapshot(site), trainer=TrainerStatus(program=each)) for site, each in programs.items()]

    assert not loop_checks(running(north="a", east="a", west=""))
    (check,) = loop_checks(running(north="a", east="a", west="b"))
    assert (check.promise, check.status) == (1, "not checked") and check.detail.startswith("west: its own loop")
