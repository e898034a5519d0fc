"""A salvage follows from the stuck run's record, whatever has become of the fleet file, the task and the data."""

import asyncio
import dataclasses
import json
import shutil
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from skerry.daemon.checkpoints import Checkpoint, Checkpoints, Label
from skerry.daemon.folder import StateFolder
from skerry.daemon.learner import FolderLearner
from skerry.fleet.config import load_fleet, parse_start
from skerry.formats.events import unheard
from skerry.formats.lineage import Form, runs_whose_rows_hold
from skerry.formats.manifest import ancestry, average_manifest
from skerry.ops.salvage import plan_salvage
from skerry.passes.source.task_gradients import TaskGradients
from skerry.planning.gossip import gossip_bytes
from skerry.tensors.files import read_manifest, write_state
from skerry.tensors.scales import fold
from skerry.trainer.aligning.judging import judge
from skerry.trainer.initial import build_model, initial_weights, site_task
from skerry.trainer.scoring import site_info
from skerry.verify.signoff import has_shaped
from skerry.verify.use import notes
from tests.ops.projects import SITES, skerry
from tests.ops.test_pinning import edit, pass_time, start_node  # noqa: F401
from tests.trainer.sites import wait_until

UNJUDGED = "its readings are in raw units, and it never compared them with another site's"  # up to 0.13.0


def salvage(project, *options, start="in 1 h", status=0):
    return skerry("salvage", project.fleet, "--out", project.out, "--start", start, *options, status=status)


def add_sites(project, *names):
    roster = project.folder / "sites.csv"
    header, *rows = roster.read_text().splitlines()
    added = [rows[0].replace("north", name).replace("127.0.0.1", f"127.0.1.{n}") for n, name in enumerate(names, 1)]
    roster.write_text("\n".join([header, *added, *rows, ""]))


def test_next_months_edits_change_nothing_of_a_salvage(project):
    edit(project.fleet, 'linger = "1 h"', "")
    project.provision()
    stuck, task = project.bundle("north").plan, project.folder / "task.py"
    code = task.read_text()
    project.add("training", "standardize = false")
    project.set(up="1 Mbit/s")
    task.write_text("raise SystemExit")
    add_sites(project, "hill")
    salvage(project)
    plan = project.bundle("north").plan
    assert plan.layout.scalings == stuck.layout.scalings != ()
    assert [(site.name, site.up_bytes_s) for site in plan.sites] == [
        (site.name, site.up_bytes_s) for site in stuck.sites
    ]
    assert plan.merge.stays_until_told and plan.merge.linger_s == stuck.merge.linger_s
    assert (project.site("north") / "task/task.py").read_text() == code


def test_a_second_salvage_merges_the_run_that_trained_and_sites_keep_their_places(project, pass_time):  # noqa: F811
    add_sites(project, "hill")
    project.provision()
    stuck = project.bundle("west")
    salvage(project)
    pass_time(2 * 3600)
    assert "name of its own" in salvage(project, "--without", "hill", status=2)
    project.set(name="first-run-salvage")
    salvage(project, "--without", "hill")
    west = project.bundle("west")
    assert (west.settings.salvages, west.settings.stuck.plan) == ("first-run", stuck.plan.digest)
    assert west.index != stuck.index and site_info(west) == site_info(stuck)


def test_a_site_is_left_out_only_by_name(project):
    add_sites(project, "hill")
    project.provision()
    edit(project.folder / "sites.csv", "hill", "dale")
    assert "the stuck run has hill" in salvage(project, status=2)
    salvage(project, "--without", "hill", "--without", "east")
    assert [site.name for site in project.bundle("north").plan.sites] == ["north", "south", "west", "dale"]


def test_nobody_is_told_that_a_site_which_was_left_out_has_not_shaped_a_salvage(project):
    add_sites(project, "hill")
    project.provision()
    salvage(project, "--without", "hill")
    manifest = average_manifest(project.bundle("north").plan, [], "")
    assert [has_shaped(manifest, site).answer for site in ("hill", "nowhere")] == ["could not check", "no"]


def test_the_rows_that_a_site_kept_in_the_stuck_run_hold_after_a_salvage_that_it_missed(project):
    project.provision()
    stuck = project.bundle("north").plan.name
    salvage(project, "--name", "again")
    assert runs_whose_rows_hold(ancestry(average_manifest(project.bundle("north").plan, [], ""))) == ["again", stuck]


def test_provision_mends_a_salvage_and_never_puts_the_stuck_run_back(project):
    project.provision()
    salvage(project)
    plan = project.bundle("north").plan
    assert "first-run-salvage" in project.provision("--replace", "west", status=2)
    project.set(name="first-run-salvage")
    edit(project.folder / "sites.csv", "127.0.0.1", "127.0.0.2")
    project.provision("--replace", "west")
    north = project.bundle("north")
    assert (north.plan, north.settings.salvages, north.addresses[0][0]) == (plan, "first-run", "127.0.0.2")


@pytest.mark.parametrize(("has_core", "budget"), [(True, "0.25 models"), (False, "1.1 models")])
def test_a_small_budget_lowers_the_precision_until_it_is_refused_by_name(project, has_core, budget):
    edit(project.folder / "task.py", "nn.ReLU()", "nn.ReLU(), nn.Linear(256, 2048), nn.Linear(2048, 256)")
    project.set(budget="5 models", duration="10 min")
    if not has_core:
        edit(project.fleet, "[merge]", "[gossip]\ncore = false\n[merge]")
    project.provision()
    salvage(project, "--budget", budget)
    plan = project.bundle("north").plan
    assert any(tensor.core for tensor in plan.layout.tensors) == has_core
    assert plan.merge.bits <= 4
    assert "--budget: " in salvage(project, "--budget", "0.1 models", status=2)


def test_sites_whose_data_has_gone_bad_contribute_their_checkpoints(project):
    marker = project.folder / "spoilt"
    spoilt = f"generator=random), labels + 7 if __import__('os').path.exists({str(marker)!r}) else labels"
    edit(project.folder / "task.py", "generator=random), labels", spoilt)
    project.add("merge", 'align = false\ngrace = "1 min"')
    project.provision()
    for steps, name in enumerate(SITES, 1):
        with (bundle := project.bundle(name)).occupy():
            weights = {key: np.array(values) for key, values in initial_weights(bundle).items()}
            label = Label(steps=steps, weight=100, typical_weight=100, behind=False)
            Checkpoints(StateFolder(bundle.state_dir).checkpoints).write(Checkpoint(label, weights, {}))
    marker.touch()
    salvage(project, start="in 1 s")
    project.start("north")
    north = project.processes["north"]
    wait_until(lambda: project.events("north", "trainer_failed") or north.poll() is not None, "north to read its data")
    assert north.poll() is None
    for name in SITES[1:]:
        project.start(name)
    project.await_event("north", "finished")
    contributors = read_manifest(project.bundle("north").final_path).contributors
    assert {each.site: each.steps for each in contributors} == {name: n for n, name in enumerate(SITES, 1)}


def write_checkpoint(project, name, refused, doubted):
    with (bundle := project.bundle(name)).occupy():
        weights = {key: np.array(values) for key, values in initial_weights(bundle).items()}
        label = Label(steps=5, weight=100, typical_weight=100, behind=bool(refused), refused=refused, doubted=doubted)
        Checkpoints(StateFolder(bundle.state_dir).checkpoints).write(Checkpoint(label, weights, {}))


def salvaged_manifest(project, contributors):
    salvage(project, start="in 1 s")
    for name in SITES:
        project.start(name)
    assert project.await_event("north", "manifest")["contributors"] == contributors
    project.await_event("north", "finished")
    return read_manifest(project.bundle("north").final_path)


def test_sites_that_never_met_are_salvaged_although_their_run_has_no_manifest(project):
    """One stopped before the cutoff and two after it. The readings of the fourth were refused."""
    project.add("merge", 'align = false\ngrace = "1 min"')
    project.provision()
    for name, refused in zip(SITES, (None, UNJUDGED, UNJUDGED, "far readings"), strict=True):
        write_checkpoint(project, name, refused, doubted=UNJUDGED)
    manifest = salvaged_manifest(project, contributors=3)
    assert [(each.site, each.reason) for each in manifest.excluded] == [("west", "far readings")]
    assert "never compared" in " ".join(notes(manifest))
    assert "only a last resort" in skerry("verify", project.bundle("north").final_path, status=1)


def test_unjudged_weights_stay_out_of_a_salvage_that_has_a_sound_site(project):
    """North is sound. Of the others, one stopped before the cutoff and two after it."""
    project.add("merge", 'align = false\ngrace = "1 min"')
    project.provision()
    for name, refused in zip(SITES, (None, None, UNJUDGED, UNJUDGED), strict=True):
        write_checkpoint(project, name, refused, doubted=None if name == "north" else UNJUDGED)
    manifest = salvaged_manifest(project, contributors=1)
    assert [(each.site, each.flaw) for each in manifest.contributors] == [("north", "")]
    assert {each.site: each.reason for each in manifest.excluded} == dict.fromkeys(SITES[1:], UNJUDGED)


def test_a_site_finds_the_stuck_runs_average_to_start_the_next_from(project):
    project.provision()
    with (stuck := project.bundle("north")).occupy():
        write_state(stuck.average_path, stuck.plan.layout.plain, fold(stuck.plan.layout, initial_weights(stuck))[0])
        stuck.events_path.touch()
    ashore = shutil.copy(stuck.average_path, project.folder)
    for name in ("second", "third", "fourth", "fifth", "sixth"):
        project.set(name=name, init_from="average.safetensors")
        project.provision()
        (project.site("north") / "parent.safetensors").unlink()  # since this average has no manifest
        with (bundle := project.bundle("north")).occupy():
            bundle.events_path.touch()
    Path(ashore).unlink()
    assert bundle.init_from == bundle.path / "earlier/first-run/average.safetensors"


def test_a_sites_scores_go_by_its_place_in_the_salvage(project):
    add_sites(project, "hill")
    project.provision()
    salvage(project, "--without", "hill")
    with (west := project.bundle("west")).occupy():
        task, site = site_task(west), site_info(west)
        model, data, state = build_model(west, task), task.site_data(site), initial_weights(west)
        judged = judge(west, model, 1000, TaskGradients(task, model, data, site, 64), state, state)
    assert [each.site for each in judged.by_site] == [west.index] != [site.index]


@pytest.mark.parametrize(("budget", "aligns"), [("3 models", True), ("3 models", False), ("5 models", False)])
def test_the_default_budget_pays_for_what_the_stuck_run_did(project, budget, aligns):
    project.set(budget=budget, duration="1 h")
    project.add("merge", f"align = {str(aligns).lower()}")
    project.provision()
    stuck = project.bundle("north").plan
    salvage(project)
    plan = project.bundle("north").plan
    assert (bool(stuck.align), bool(plan.align), plan.merge.bits) == (aligns, aligns, stuck.merge.bits)


def test_a_salvage_that_an_earlier_release_began_can_be_mended(project):
    project.provision()
    salvage(project)
    north = project.bundle("north")
    for path in project.folder.glob("authority/runs/*.json"):
        path.write_text(json.dumps(json.loads(path.read_text()) | {"inputs": None}))
    project.set(name="first-run-salvage")
    project.provision("--replace", "west")
    again = project.bundle("north")
    assert (again.plan, again.settings.salvages, again.settings.stuck) == (
        north.plan,
        "first-run",
        north.settings.stuck,
    )


def test_a_change_to_a_salvage_is_named_and_can_be_undone(project, pass_time):  # noqa: F811
    add_sites(project, "hill")
    project.provision()
    salvage(project)
    plan = project.bundle("north").plan
    kept = (project.observer / "plan.json").read_bytes()
    assert "The plan has changed" in salvage(project, "--without", "hill")
    pass_time(10 * 3600)
    assert "sites-plan.json" in salvage(project, status=2)
    (project.folder / "authority/sites-plan.json").write_bytes(kept)
    salvage(project)
    assert project.bundle("north").plan == plan


def test_a_salvage_that_has_begun_does_not_go_back_to_a_draft(project, pass_time, tmp_path):  # noqa: F811
    project.provision()
    salvage(project, start="in 2 h")
    salvage(project)
    plan = project.bundle("north").plan
    start_node(project, shutil.copytree(project.site("north"), tmp_path / "north"))
    pass_time(3700)
    assert "earlier draft" in " ".join(salvage(project, start="in 2 h", status=2).split())
    assert project.bundle("north").plan == plan


@pytest.mark.parametrize("budget", ["5 models", "0.8 models"])
def test_a_wide_model_keeps_its_core_and_so_its_precision_and_its_passes(project, budget):
    edit(project.folder / "task.py", "256), nn.ReLU(), nn.Linear(256,", "1024), nn.Linear(1024, 1024), nn.Linear(1024,")
    project.set(budget=budget, duration="1 h")
    project.provision()
    stuck = project.bundle("north").plan
    assert stuck.align and any(tensor.core for tensor in stuck.layout.tensors)
    salvage(project)
    plan = project.bundle("north").plan
    assert (plan.layout.tensors, plan.merge.bits, bool(plan.align)) == (stuck.layout.tensors, stuck.merge.bits, True)


@pytest.mark.parametrize("waited_s", [0, 7200])
@pytest.mark.parametrize("command", ["provision", "salvage"])
def test_an_authority_from_before_a_salvage_takes_it_from_the_bundles(project, pass_time, command, waited_s):  # noqa: F811
    add_sites(project, "hill")
    project.provision()
    salvage(project, "--without", "hill")
    before = project.bundle("north")
    (project.folder / "authority/runs/first-run-salvage.json").unlink()
    pass_time(waited_s)
    edit(project.folder / "sites.csv", "127.0.0.1", "127.0.0.2")
    if command == "provision":
        project.set(name="first-run-salvage")
        project.provision()
    else:
        salvage(project, "--without", "hill")
    north = project.bundle("north")
    assert (north.plan, north.settings.salvages, north.addresses[0][0]) == (before.plan, "first-run", "127.0.0.2")
    assert north.settings.stuck == before.settings.stuck


def test_an_authority_that_lacks_the_stuck_run_too_leaves_a_salvage_as_it_is(project):
    project.provision()
    salvage(project)
    shutil.rmtree(project.folder / "authority/runs")
    project.set(name="first-run-salvage")
    assert "later backup" in " ".join(project.provision(status=2).split())


@pytest.mark.parametrize("progress", [1, 0.25], ids=["trained in full", "finished early"])
def test_the_weights_of_peers_follow_them_into_a_salvage_and_a_spare_gets_none(project, progress):
    add_sites(project, "hill")
    project.provision()
    with (stuck := project.bundle("west")).occupy():
        met = {peer: (10 + peer) * progress**2 for peer in range(4)}
        label = Label(steps=1, weight=100, typical_weight=100, behind=False, met=met, progress=progress)
        Checkpoints.of(stuck).write(Checkpoint(label, dict(initial_weights(stuck)), {}))
    edit(project.folder / "sites.csv", "hill", "dale")
    salvage(project, "--without", "hill", "--without", "east")
    with (west := project.bundle("west")).occupy():
        gossiped = asyncio.run(FolderLearner(west, None, unheard).gossiped(1.0))
    met = {peer: each.weight(gossiped.age) for peer, each in gossiped.met.items()}
    names = {index: site.name for index, site in (dict(enumerate(west.plan.sites)) | gossiped.gone).items()}
    assert {names[peer]: weight for peer, weight in met.items()} == {"hill": 10, "north": 11, "east": 12, "south": 13}


def test_a_salvage_knows_the_share_of_the_parent_of_a_site_that_it_goes_without(project, monkeypatch):
    add_sites(project, "hill")
    project.provision()
    with project.bundle("west").occupy():
        pass
    salvage(project, "--without", "east")
    parent = SimpleNamespace(excluded=(), corrections=(), cut_short=None, absent=None, untaught=())
    parent.form = Form(keeps_rows=True)
    parent.contributors = [SimpleNamespace(site=name, weight=len(name)) for name in ("east", "north", "retired")]
    monkeypatch.setattr("skerry.daemon.learner.read_manifest", lambda _: parent)
    with (west := project.bundle("west")).occupy():
        monkeypatch.setattr(type(west), "readable_parent", lambda _: Path("parent"))
        weights = asyncio.run(FolderLearner(west, None, unheard).inherited())
    names = [*(site.name for site in west.plan.sites), "east"]
    assert {names[site]: weight for site, weight in weights.items()} == {"east": 4, "north": 5}


@pytest.mark.parametrize("waited_s", [60, 7200])
def test_a_salvage_that_was_mended_after_a_restore_can_be_repeated(project, pass_time, waited_s):  # noqa: F811
    project.provision()
    salvage(project)
    plan = project.bundle("north").plan
    (project.folder / "authority/runs/first-run-salvage.json").unlink()
    pass_time(waited_s)
    project.set(name="first-run-salvage")
    project.provision()
    project.set(name="first-run")
    salvage(project)
    assert project.bundle("north").plan == plan
    salvage(project, start="in 2 h", status=2 * (waited_s > 3600))
    assert (project.bundle("north").plan == plan) == (waited_s > 3600)


def test_a_salvage_keeps_whole_passes_and_pays_for_a_new_overlay(project):
    add_sites(project, *"abcd")
    project.set(budget="100 MB", duration="1 h")
    project.add("merge", 'turns = "whole"\ncell_size = 4')
    project.provision()
    fleet = load_fleet(project.fleet)
    link = fleet.link.model_copy(update={"packet_overhead_bytes": 92})
    fleet = dataclasses.replace(fleet, link=link, overlay=SimpleNamespace(relays=["relay"]))
    plan = plan_salvage(fleet, project.out, "again", parse_start("in 1 h"), None, []).plan
    assert plan.align.visits and plan.link.packet_overhead_bytes == 92 and plan.link.overlay_bytes


def test_a_poor_site_gives_up_only_its_own_share_of_gossips_bytes(project):
    add_sites(project, *"abcd")
    roster = project.folder / "sites.csv"
    header, poor, *rows = roster.read_text().splitlines()
    roster.write_text("\n".join([f"{header},budget", f"{poor},6 models", *(f"{row},20 models" for row in rows), ""]))
    project.set(duration="72 h", task="skerry.workloads.turbine")
    project.provision()
    stuck = project.bundle("north").plan
    assert gossip_bytes(stuck.gossip, 0) > stuck.sites[0].budget_bytes
    salvage(project)
    poor, usual, *_ = project.bundle("north").plan.sites
    assert stuck.sites[0].budget_bytes / 2 < poor.budget_bytes <= stuck.sites[0].budget_bytes < usual.budget_bytes
