import asyncio
import subprocess
import sys
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from skerry.budget.ledger import Ledger
from skerry.budget.meter import Purpose
from skerry.daemon.daemon import Daemon
from skerry.daemon.inspection import STATUS, SUMMARY, answer_inspection, read_answer
from skerry.daemon.snapshot import Progress, Snapshot, TrainerStatus, write_snapshot
from skerry.formats.plan import OBSERVER, BudgetPlan
from skerry.formats.status import SiteStatus, Waiting
from tests.ops.projects import skerry

STALLED = Waiting("the contribution of [red]west", ("[red]west", "south"))


def snapshot(name, losses=(), warning=None, **changes):
    site = {
        "site": name, "phase": "summing", "elapsed_s": 80.0, "clock_error_s": 0.0, "budget_bytes": 10**7,
        "bytes_spent": 10**6, "bytes_by_purpose": {}, "saved": True, "outcome": "contributed", "reason": None,
        "pieces_held": 3, "pieces": 32, "waiting": (), "unreachable": (), "model_digest": None,
    }  # fmt: skip
    history = tuple(Progress(step * 1.0, step, loss, None) for step, loss in enumerate(losses, 1))
    trainer = TrainerStatus(state="done", warning=warning)
    return Snapshot(
        time=0, pid=1, running=True, site=SiteStatus(**site | changes), trainer=trainer, history=history, score=None
    )


def test_a_killed_node_is_not_shown_as_running(project):
    project.provision()
    write_snapshot(project.bundle("north").status_path, snapshot("north", waiting=(STALLED,), elapsed_s=150.0))
    output = skerry("status", project.site("north"))
    assert "not running" in output and "OVERDUE by 60 s" in output
    assert "for the contribution of [red]west; held up by [red]west, south" in output
    assert project.status("north")["running"] is False


def test_the_observer_sums_up_the_fleet(project, monkeypatch):
    project.provision()
    snapshots = {
        "north": snapshot("north", [1.0] * 8, waiting=(STALLED,), clock_error_s=-7200.0),
        "east": snapshot("east", [1.0] * 7 + [50.0], warning="drifting apart", waiting=(STALLED,)),
        "south": snapshot("south", [1.0] * 8, outcome="excluded", reason="it was silent"),
    }
    monkeypatch.setattr("skerry.ops.observer.inspect_fleet", lambda *_: (snapshots, {"west": "no reply"}))
    lines = [" ".join(line.split()) for line in skerry("status", project.observer).splitlines()]
    assert {
        "Run first-run: 3 of 4 sites answered",
        "Waiting for the contribution of [red]west; held up by [red]west, south (at north, east)",
        "Excluded south: it was silent",
        "Problem east: drifting apart",
        "Problem north: its clock is -7200 s off its cell's",
        "No answer west: no reply",
        "8 s 1 50 - - -",
    } <= set(lines)


def test_status_says_that_no_correction_showed_a_gain(project, monkeypatch):
    project.provision()
    for no_gain in (False, True):
        north = snapshot("north", phase="finished", model_digest="abc", no_gain=no_gain)
        write_snapshot(project.bundle("north").status_path, north)
        monkeypatch.setattr("skerry.ops.observer.inspect_fleet", lambda *_, north=north: ({"north": north}, {}))
        for bundle in (project.site("north"), project.observer):
            assert ("no correction showed a gain" in " ".join(skerry("status", bundle).split())) == no_gain


def test_an_answer_thins_the_history_but_keeps_its_end():
    whole = snapshot("north", range(100))
    answer = read_answer(answer_inspection(STATUS, lambda: whole))
    assert answer.site == whole.site
    assert 6 <= len(answer.history) <= 12 and answer.history[-1] == whole.history[-1]


def test_evidence_goes_only_with_a_summary_and_only_from_spare_bytes():
    def sent(question, spare_bytes):
        whole = replace(snapshot("north", range(3)), evidence=bytes(100))
        return read_answer(answer_inspection(question, lambda: whole, lambda size: size <= spare_bytes)).evidence

    assert [sent(SUMMARY, 100), sent(SUMMARY, 99), sent(STATUS, 100)] == [bytes(100), b"", b""]


def test_help_and_status_never_load_torch(project):
    project.provision()
    for arguments in (["--help"], ["status", project.site("north")], ["status", project.observer]):
        command = [sys.executable, "-X", "importtime", "-m", "skerry", *arguments]
        assert "torch" not in subprocess.run(command, capture_output=True, text=True, check=True).stderr


@pytest.mark.parametrize(("room_bytes", "is_sent"), [(100_000, True), (5000, False)])
def test_evidence_is_paid_for_as_the_model_is_once_waiting_has_spent_the_allowance(room_bytes, is_sent):
    ledger = Ledger(BudgetPlan(26_000, 81_000, 182_000, 20_000, 63_000, seal_bytes=77_000), 1_000_000)
    ledger.charge(22_000, Purpose.OBSERVER)
    ledger.finish()
    ledger.charge(ledger.bulk_room - room_bytes, Purpose.PASSES)
    whole = replace(snapshot("north"), evidence=bytes(4000))
    daemon = SimpleNamespace(snapshot=lambda: whole, site=SimpleNamespace(account=SimpleNamespace(ledger=ledger)))
    assert bool(read_answer(asyncio.run(Daemon._answer_inspection(daemon, OBSERVER, SUMMARY))).evidence) == is_sent
