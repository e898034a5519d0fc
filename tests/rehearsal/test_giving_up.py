"""A rehearsal outlasts the fleet's wait for trainers, unless the fleet could not seal anyway."""

import time
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from skerry.merge.seal.proposer import LEAST_TRAINERS_S
from skerry.rehearsal.launcher import Launcher, Setup


@pytest.mark.parametrize("stage", ["aligning", "sealing"])
@pytest.mark.parametrize(
    ("gone", "quiet_s", "is_over"),
    [(0, LEAST_TRAINERS_S, False), (1, LEAST_TRAINERS_S, False), (0, 2 * LEAST_TRAINERS_S, True), (2, 200, True)],
)
def test_a_rehearsal_is_not_given_up_while_the_fleet_waits_for_trainers(tmp_path, stage, gone, quiet_s, is_over):
    plan = SimpleNamespace(
        start_unix_s=0,
        duration_s=60,
        cells=[range(4)],
        link=SimpleNamespace(patience_s=1),
        merge=SimpleNamespace(grace_s=2, store_s=1, store_deadline_s=5),
        align=SimpleNamespace(duration_s=20, handover_s=1),
    )
    launcher = Launcher(Setup(tmp_path, plan, ()), Mock(), Mock())
    launcher._sites = {i: SimpleNamespace(gone=i < gone, stage="down" if i < gone else stage) for i in range(4)}
    plan.sites, launcher._last_progress_unix_s = launcher._sites, time.time() - quiet_s
    assert launcher._over() is is_over
