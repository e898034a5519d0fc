"""An open bug: the passes do not record the version of the task that made them."""

import pytest

from skerry.verify.task import task_checks
from tests.simulator.telling import contributors, run_to
from tests.simulator.test_ending import make_passes
from tests.simulator.test_one_task import MENDED, UNDONE, fleet_of, give

UNRECORDED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the seal's version is recorded")


@pytest.mark.parametrize("is_undone", [False, pytest.param(True, marks=UNRECORDED)])
def test_passes_on_an_edit_that_was_undone_do_not_pass_verify(is_undone):
    with fleet_of(4, passes=32) as (fleet, _):
        run_to(fleet, "averaged")
        give(fleet, MENDED, range(4))
        make_passes(fleet, 26)
        give(fleet, UNDONE if is_undone else MENDED, range(4))
        contributors(fleet)
    manifest = fleet.finals[0].manifest
    assert not manifest.corrections or [each.status for each in task_checks(manifest)] == ["failed"]
