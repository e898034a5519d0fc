"""Whole passes on real nodes, in three cells."""

import shlex
import sys

import pytest

from skerry.daemon.folder import StateFolder
from tests.rehearsal.rehearsals import Rehearsal, failed
from tests.rehearsal.test_own_loop import LOOP

SITES = 12
FLEET = {
    "run": {"budget": "30 models"},
    "training": {"steps": 64},
    "merge": {"turns": "whole", "cell_size": 4},
    "link": {"up": "16 Mbit/s", "down": "16 Mbit/s", "round_trip": "10ms"},
}
RESTARTED, WIPED = 1, 2


@pytest.mark.parametrize("by", ["task", "loop"])
def test_the_fleet_learns_while_a_member_restarts_and_an_owner_is_wiped(tmp_path, by):
    (tmp_path / "loop.py").write_text(LOOP.replace("count=4", f"count={SITES}"))
    loop = ["--loop", shlex.join([sys.executable, str(tmp_path / "loop.py")]) + " {index} {bundle}"]
    faults = [
        {"kind": "kill", "sites": [RESTARTED], "at": "visit_sent", "lasts": "1s"},
        {"kind": "kill", "sites": [WIPED], "at": "visit_stepped", "lasts": "1s", "disk": "empty"},
    ]
    options = loop if by == "loop" else []
    run = Rehearsal(tmp_path, faults, options, steady="all_whole_passes", sites=SITES, duration="60s", **FLEET)
    assert run.process.returncode == 0, run.process.stderr
    assert run.summary["contributors"] == SITES and not failed(run.out) and not run.summary["cut_short"]
    assert run.summary["score"]["accuracy"] > run.summary["average_score"]["accuracy"] + 15
    card = run.summary["scorecard"]
    assert card["classes"] and all(each["false_alarms"] and each["pr_auc"] for each in card["classes"])
    assert sum(each["pr_auc"]["final"] - each["pr_auc"]["average"] for each in card["classes"]) > 0
    assert not any(StateFolder(site.folder / "state").views.exists() for site in run.record.sites)
