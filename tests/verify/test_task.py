"""Work from before a mend is of use only where training or passes have followed it."""

import pytest

from skerry.formats.manifest import Contributor, Correction, Manifest
from skerry.verify.task import task_checks


@pytest.mark.parametrize(
    ("earlier_steps", "average_task", "has_passes", "status", "words"),
    [
        ((0, 0), "", False, "passed", "the run had version mended"),
        ((0, 50), "", False, "passed", "25% of the sites' steps"),
        ((60, 60), "", False, "failed", "60% of the sites' steps"),
        ((0, 100), "", False, "failed", "with all those of east"),
        ((100, 100), "", True, "passed", "100% of the sites' steps"),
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
