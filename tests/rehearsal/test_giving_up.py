"""A rehearsal outlasts the fleet's wait for trainers, unless the fleet could not seal anyway."""

import io
import math
import time
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from rich.console import Console

from skerry.formats.orders import Terms
from skerry.lab.rehearsal.launcher import Launcher, Setup
from skerry.lab.rehearsal.progress import Display
from skerry.lab.rehearsal.site import RehearsedSite
from skerry.merge.seal.proposer import LEAST_TRAINERS_S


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


@pytest.mark.parametrize(("pieces", "passes", "has_moved"), [(8, 3, False), (9, 3, True), (8, 4, True)])
def test_a_pass_or_a_piece_counts_as_progress(tmp_path, monkeypatch, pieces, passes, has_moved):
    def look(pieces, passes):
        status = SimpleNamespace(site=SimpleNamespace(pieces_held=pieces, align=SimpleNamespace(passes=passes)))
        monkeypatch.setattr("skerry.lab.rehearsal.site.read_snapshot", lambda _: status)
        launcher._last_progress_unix_s = 0
        launcher._look_for_progress()
        return launcher._last_progress_unix_s > 0

    site = SimpleNamespace(folder=tmp_path, seen={"frozen"}, progress=lambda: RehearsedSite.progress(site))
    launcher = Launcher(Setup(tmp_path, SimpleNamespace(cells=[range(1)]), ()), Mock(), Mock())
    launcher._sites = {0: site}
    assert look(8, 3) and look(pieces, passes) == has_moved


def test_the_progress_line_shows_a_pause_and_leaves_its_time_out():
    display = Display(screen := Console(file=io.StringIO(), width=200))
    with display.following(SimpleNamespace(start_unix_s=time.time() - 500, cutoff_s=60)):
        display.terms = Terms(((20, math.inf),))
        display.show(["training"])
    assert "paused by order, 40 s to the cutoff: 1 training" in screen.file.getvalue()
