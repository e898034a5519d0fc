"""`pause`, `resume` and `extend`, through the commands."""

import json
import shutil
from contextlib import nullcontext
from types import SimpleNamespace

import pytest

from skerry.formats.messages import FinishReply, Trade
from skerry.formats.orders import Extend, Pause, Terms
from skerry.net.tls.greeting import OTHER_RUN
from skerry.net.transport import Unreachable
from tests.ops.projects import SITES, skerry, skerry_json
from tests.trainer.sites import wait_until


@pytest.fixture
def fleet(project, monkeypatch):
    """Sites that keep orders, and say what the test tells them to."""
    project.provision()
    plan, orders = project.bundle("north").plan, {}
    fleet = SimpleNamespace(plan=plan, orders=orders, says={"since_start_s": 10.0}, away=set(), reason="no reply")

    async def ask(site, request, kind):
        if site in fleet.away:
            raise Unreachable(fleet.reason)
        held = orders.setdefault(site, {})
        if isinstance(request, Trade):
            held |= {order.id: order for order in request.orders}
            return Trade(tuple(held), tuple(held.values()))
        return FinishReply(plan.cutoff_s, **{"elapsed_s": fleet.says["since_start_s"]} | fleet.says)

    monkeypatch.setattr("skerry.ops.orders.observing", lambda *_, **__: nullcontext(SimpleNamespace(ask=ask)))
    fleet.deeds = lambda: {order.deed for held in orders.values() for order in held.values()}
    return fleet


@pytest.mark.parametrize(
    "command, says, words",
    [
        (["extend"], {}, "give --by, --budget or both"),
        (["extend", "--by", "0 s"], {}, "more than 0"),
        (["extend", "--budget", "0 models"], {}, "more than 0"),
        (["extend", "--by", "soon"], {}, "--by"),
        (["extend", "--by", "99999999 h"], {}, "--by"),
        (["extend", "--budget", "1 kB"], {"spent_bytes": 5000}, "has spent 5 kB"),
        (["extend", "--by", "1 min"], {"since_start_s": 1e6}, "in the past"),
        (["extend", "--by", "1 min"], {"phase": "sealing"}, "the passes have ended"),
        (["extend", "--by", "1 min"], {"quick": True}, "the passes have ended"),
        (["extend", "--by", "1 min"], {"phase": "finished"}, "has finished"),
        (["pause"], {"phase": "finished"}, "has finished"),
        (["pause"], {"since_start_s": -60.0}, "the run starts in"),
        (["resume"], {}, "not paused"),
    ],
)
def test_bad_input_is_named_and_changes_nothing(project, fleet, command, says, words):
    fleet.says |= says
    assert words in " ".join(skerry(command[0], project.observer, *command[1:], status=2).split())
    assert not fleet.deeds() and not [*project.observer.glob("orders-*")]


def test_so_is_the_wrong_bundle(project, fleet):
    fleet.away, fleet.reason = set(range(4)), f"it has another plan{OTHER_RUN}"
    assert "for another run" in skerry("pause", project.observer, status=2)


def test_a_command_counts_once_also_from_a_copy_or_while_the_sites_that_took_it_are_away(project, fleet, tmp_path):
    copy = shutil.copytree(project.observer, tmp_path / "copy")
    for command in (["pause"], ["resume"], ["extend", "--by", "1 h", "--budget", "1 GB"]):
        news = []
        for observer, fleet.away in (project.observer, {2, 3}), (project.observer, {0, 1}), (copy, set()):
            fleet.says["since_start_s"] += 100
            news.append(skerry_json(command[0], observer, *command[1:])["is_new"])
        assert news == [True, False, False]
    assert len(fleet.deeds()) == 3 and Extend(3600, 10**9) in fleet.deeds()
    assert "give --by '90 min'" in skerry("extend", copy, "--by", "30 min", status=2)
    assert skerry_json("pause", copy)["is_new"] and max(d.number for d in fleet.deeds() if isinstance(d, Pause)) == 1


def test_finish_ends_a_pause(project, fleet):
    skerry("pause", project.observer)
    skerry("finish", project.observer)
    assert not Terms.of(fleet.deeds()).is_paused


@pytest.mark.parametrize("command", ["resume", "finish"])
def test_a_pause_does_not_end_by_a_clock_that_no_cell_has_agreed_on(project, fleet, command):
    skerry("pause", project.observer)
    [paused], fleet.says = fleet.deeds(), {"since_start_s": 86_400.0, "elapsed_s": None}
    assert "has met its cell yet" in skerry(command, project.observer, status=1) and fleet.deeds() == {paused}


def test_finish_counts_the_time_of_the_passes_that_an_extension_has_bought(project, fleet):
    before_s = skerry_json("finish", project.observer)["merge_s"]
    skerry("extend", project.observer, "--by", "1 h", "--budget", "1 GB")
    assert before_s + 3000 < skerry_json("finish", project.observer)["merge_s"] < fleet.plan.duration_s + 3600


def test_real_nodes_pause_resume_and_are_verified_against_their_extension(project, tmp_path):
    project.set(start="in 1 s", duration="10 min")
    project.add("training", "steps = 100_000")
    project.add("training", 'checkpoint_every = "10 min"')
    project.add("merge", 'grace = "1 min"')
    project.provision()
    plan, copy = project.bundle("north").plan, shutil.copytree(project.observer, tmp_path / "copy")
    for name in SITES:
        project.start(name)
    for name in SITES:
        wait_until(lambda name=name: project.status(name).get("trainer", {}).get("steps"), f"steps at {name}")
    project.processes["west"].kill()
    assert skerry_json("pause", project.observer)["untold"] == ["west"]
    paused_s = project.await_event("north", "paused")["elapsed_s"]
    project.start("west")
    project.await_event("west", "paused")
    wait_until(lambda: project.status("north")["paused_s"] > 3, "the last step")
    steps = project.status("north")["trainer"]["steps"]
    wait_until(lambda: project.status("north")["paused_s"] > 8, "more of the pause")
    assert project.status("north")["trainer"]["steps"] == steps and "PAUSED" in skerry("status", project.observer)
    assert [project.status(name)["elapsed_s"] for name in SITES] == pytest.approx([paused_s] * 4, abs=1)

    budget_bytes = 2 * plan.sites[0].budget_bytes
    assert skerry_json("extend", project.observer, "--by", "1 h", "--budget", f"{budget_bytes} B")["more_passes"]
    wait_until(lambda: project.status("north")["trainer"]["checkpoint_steps"] > 0, "a checkpoint in the pause")
    skerry("resume", project.observer)
    wait_until(lambda: project.status("north")["trainer"]["steps"] > steps, "steps after the pause")
    wait_until(lambda: project.status("west")["trainer"]["state"] == "training", "west's trainer")
    wait_until(lambda: project.status("west")["trainer"]["steps"], "steps at west")
    skerry("finish", project.observer)
    wait_until(lambda: (project.status("east")["align"] or {}).get("passes", 0) > 50, "some passes")
    skerry("finish", project.observer, "--quick")
    for name in SITES:
        project.await_event(name, "scored")
    assert "has finished" in skerry("pause", project.observer, status=2)
    out = project.folder / "result"
    manifest = skerry_json("fetch", copy, "--out", out, "--wait")["manifest"]
    assert len(manifest["contributors"]) == 4
    skerry("verify", out)

    summaries = json.loads((out / "summaries.json").read_text())
    summaries["east"]["site"]["bytes_spent"] = budget_bytes - 1
    (out / "summaries.json").write_text(json.dumps(summaries))
    skerry("verify", out)
    (out / "orders.json").write_text(
        (out / "orders.json").read_text().replace(str(budget_bytes), str(budget_bytes + 1))
    )
    assert "east spent" in skerry("verify", out, status=1)
