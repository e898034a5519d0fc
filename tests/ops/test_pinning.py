"""No edit, upgrade or backup costs a run its plan."""

import asyncio
import shutil
import time

import pytest

from skerry.daemon.calling import HUNG_UP
from skerry.daemon.event_log import read_events
from skerry.daemon.inspection import STATUS
from skerry.errors import BadInput
from skerry.fleet.bundle import Bundle
from skerry.ops.fetch import planned_weights
from skerry.ops.observer import observing
from skerry.ops.task_checks import check_data
from skerry.passes.source.task_gradients import TaskGradients
from skerry.tensors.files import write_state
from skerry.tensors.scales import fold
from skerry.trainer.aligning.judging import judge
from skerry.trainer.initial import build_model, initial_weights, site_task
from skerry.trainer.scoring import site_info
from tests.ops.projects import skerry
from tests.stored.test_releases import stored  # noqa: F401
from tests.trainer.sites import is_listening, wait_until

TRACED_ON_ROWS = """
import torch
from torch import nn

class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.readings, self.settings, self.out = nn.Linear(8, 16), nn.Linear(5, 16), nn.Linear(16, 3)

    def forward(self, inputs):
        return self.out((self.readings(inputs["readings"]) + self.settings(inputs["settings"])).relu())

def build_model():
    return Model()

import skerry
CONTRACT = skerry.Contract(skerry.Classes(), split=lambda batch: ((batch,), batch["label"]))

def loss(model, batch):
    return nn.functional.cross_entropy(model(batch), batch["label"])

def site_data(site):
    random = torch.Generator().manual_seed(int(open({sample!r}).read()))
    rows = 1000 + 50 * torch.randn(200, 8, generator=random)
    return [dict(readings=row, settings=row[:5], label=torch.tensor(n % 3)) for n, row in enumerate(rows)]
"""


@pytest.fixture
def pass_time(monkeypatch):
    return lambda seconds: monkeypatch.setattr("time.time", lambda now=time.time: now() + seconds)


def contents(*folders):
    return {path: path.read_bytes() for folder in folders for path in folder.rglob("*") if path.is_file()}


def start_node(project, folder):
    """In a copy of a bundle, as on another machine. A node logs its start before it listens."""

    def starts():
        return {event["time"] for event in read_events(folder / "events.jsonl") if event["event"] == "started"}

    before = starts()
    project.start("copy", "-m", "skerry", "node", folder=folder)
    wait_until(lambda: starts() - before and (folder / "status.json").exists(), "the node's start")
    bundle = Bundle.open(folder)
    wait_until(lambda: is_listening(bundle.addresses[bundle.index][1]), "the node's port")


def edit(path, old, new):
    assert old in path.read_text()
    path.write_text(path.read_text().replace(old, new, 1))


@pytest.mark.parametrize(
    ("file", "old", "new", "named"),
    [
        ("fleet.toml", 'linger = "1 h"', 'linger = "2 h"', "merge.linger"),
        ("fleet.toml", "in 1 h", "in 2 h", "run.start"),
        ("sites.csv", "east", "least", "the roster's east, least"),
        ("task.py", "ReLU", "Tanh", "what the model or the loss in task.py computes"),
    ],
)
def test_a_run_that_has_begun_refuses_a_change_before_it_writes(project, pass_time, file, old, new, named):
    project.provision()
    plan, before = project.bundle("north").plan, contents(project.out, project.folder / "authority")
    pass_time(10 * 3600)
    edit(project.folder / file, old, new)
    assert named in " ".join(project.provision("--replace", "north", status=2).split())
    assert contents(project.out, project.folder / "authority") == before
    edit(project.folder / file, new, old)
    project.provision()
    assert project.bundle("north").plan == plan


def test_undoing_an_early_edit_gives_the_plan_back_after_the_deadline(project, pass_time):
    project.provision()
    plan = project.bundle("north").plan
    shutil.copy(project.observer / "plan.json", project.folder / "authority/sites-plan.json")
    project.set(start="in 2 h")
    project.provision()
    pass_time(10 * 3600)
    project.set(start="in 1 h")
    assert "earlier plan of a run that has begun" in project.provision()
    assert project.bundle("north").plan == plan


def test_an_authority_from_before_the_run_takes_the_plan_from_a_sites_copy(project, pass_time, tmp_path):
    project.provision()
    backup = shutil.copytree(project.folder / "authority", tmp_path / "backup")
    project.set(name="second")
    project.provision()
    with (north := project.bundle("north")).occupy():
        kept = (north.state_dir / "plan.json").read_bytes()
    for lost in (project.out, project.folder / "authority"):
        shutil.rmtree(lost)
    backup.rename(project.folder / "authority")
    project.observer.mkdir(parents=True)
    (project.observer / "plan.json").write_bytes(kept)
    pass_time(10 * 3600)
    project.provision()
    assert project.bundle("north").plan == north.plan


@pytest.mark.parametrize("waited_s", [0, 3700])
def test_the_plan_does_not_depend_on_the_rows_that_can_be_read_today(project, pass_time, waited_s):
    sample = project.folder / "sample"
    sample.write_text("1")
    (project.folder / "task.py").write_text(TRACED_ON_ROWS.format(sample=str(sample)))
    project.provision()
    layout = (first := project.bundle("north")).plan.layout
    write_state(project.folder / "parent.safetensors", layout.plain, fold(layout, planned_weights(first))[0])
    project.set(name="second", init_from="parent.safetensors")
    project.provision()
    plan = project.bundle("north").plan
    assert any(scaling.given for scaling in plan.layout.scalings)
    sample.unlink()
    pass_time(waited_s)
    project.provision()
    assert project.bundle("north").plan == plan


@pytest.mark.parametrize(
    ("stored", "table", "step", "status"),
    [
        ("0.2.1", "merge", "align = false", 0),
        ("0.2.1", "training", "least_rows = 1\nstandardize = false", 0),
        ("0.4.0", "training", "least_rows = 16", 0),
        ("0.3.0", "merge", 'align_time = "5 s"', 2),
        ("0.3.0", "training", 'keep_outliers = ["north"]', 2),
        ("0.3.0", "training", 'loss = "classes"', 2),
    ],
    indirect=["stored"],
)
def test_an_upgrade_step_in_mid_run_keeps_the_plan_or_is_refused(stored, table, step, status):  # noqa: F811
    project = stored / "training"
    fleet, plan = project / "fleet.toml", Bundle.open(project / "bundles/observer").plan
    text = fleet.read_text()
    fleet.write_text(
        text.replace(f"[{table}]", f"[{table}]\n{step}") if f"[{table}]" in text else f"{text}\n[{table}]\n{step}"
    )
    output = skerry("provision", fleet, "--out", project / "again", status=status)
    assert not status or f"{table}.{step.split()[0]}" in output
    fleet.write_text(text)
    skerry("provision", fleet, "--out", project / "again")
    assert Bundle.open(project / "again/observer").plan == plan


@pytest.mark.parametrize("stored", ["0.2.1", "0.3.0"], indirect=True)
def test_a_run_of_an_earlier_release_is_not_refused_for_its_raw_readings(stored, monkeypatch):  # noqa: F811
    def refuse(*_, **__):
        raise BadInput("the readings are in raw units")

    monkeypatch.setattr("skerry.trainer.site_ranges.site_refusal", refuse)
    assert "training rows" in check_data(Bundle.open(stored / "training/bundles/sites/north"))


def test_a_model_that_is_mended_before_the_start_is_traced_anew(project):
    sample, task = project.folder / "sample", project.folder / "task.py"
    sample.write_text("1")
    mended = TRACED_ON_ROWS.format(sample=str(sample))
    plans = []
    for text in (
        broken := mended.replace("        return self.out(", "        assert False\n        return self.out("),
        mended,
        broken,
    ):
        task.write_text(text)
        project.provision()
        plans.append(project.bundle("north").plan)
    assert plans[0].layout.untraced and plans[1].layout.scalings and plans[2] == plans[0]


@pytest.mark.parametrize("stored", ["0.2.1", "0.3.0"], indirect=True)
def test_a_parent_of_an_earlier_release_is_not_scored_on_rows_that_it_trained_on(stored):  # noqa: F811
    project = stored / "finished"
    edit(project / "fleet.toml", '"stored"', '"next"')
    edit(project / "fleet.toml", "[training]", '[training]\ninit_from = "result/final.safetensors"')
    skerry("provision", project / "fleet.toml", "--out", project / "bundles")
    with (north := Bundle.open(project / "bundles/sites/north")).occupy():
        task, site = site_task(north), site_info(north)
        model, data, state = build_model(north, task), task.site_data(site), initial_weights(north)
        judged = judge(north, model, 1000, TaskGradients(task, model, data, site, 64), state, state)
    assert judged.final and judged.parent is None


@pytest.mark.parametrize("sites_have", ["the edit", "the first plan"])
def test_after_the_start_the_sites_tell_an_undo_from_a_stale_draft(project, pass_time, tmp_path, sites_have):
    project.provision()
    first = project.bundle("north").plan
    shutil.copytree(project.site("north"), tmp_path / "the first plan")
    project.set(linger="2 h")
    project.provision()
    shutil.copytree(project.site("north"), tmp_path / "the edit")
    start_node(project, tmp_path / sites_have)
    pass_time(3700)
    project.set(linger="1 h")
    if sites_have == "the edit":
        before = contents(project.out, project.folder / "authority")
        assert "has begun at north" in " ".join(project.provision(status=2).split())
        assert contents(project.out, project.folder / "authority") == before
    else:
        project.provision()
        assert project.bundle("north").plan == first


@pytest.mark.parametrize("place", ["authority/sites-plan.json", "bundles/sites/north/state/plan.json"])
def test_if_no_site_answers_only_a_sites_copy_tells_an_undo_from_a_stale_draft(project, pass_time, place):
    project.provision()
    first, draft = project.bundle("north").plan, (project.observer / "plan.json").read_bytes()
    project.set(linger="2 h")
    project.provision()
    pass_time(3700)
    project.set(linger="1 h")
    (copy := project.folder / place).parent.mkdir(exist_ok=True)
    for _ in ("without a copy", "with that of the later plan"):
        before = contents(project.out, project.folder / "authority")
        assert "sites-plan.json" in project.provision(status=2)
        assert contents(project.out, project.folder / "authority") == before
        shutil.copy(project.observer / "plan.json", copy)
    copy.write_bytes(draft)
    project.provision()
    assert project.bundle("north").plan == first


def test_a_site_that_hangs_up_on_status_still_stops_a_stale_draft(project, pass_time, tmp_path):
    project.provision()
    project.set(linger="2 h")
    project.provision()
    start_node(project, shutil.copytree(project.site("north"), tmp_path / "north"))

    async def use_up_the_allowance():
        for _ in range(1000):
            async with observing(Bundle.open(project.observer), only_looks=True) as observer:
                if (await observer.inspect(STATUS, [project.bundle("north").index]))[1] == {"north": HUNG_UP}:
                    return True
        return False

    assert asyncio.run(use_up_the_allowance())
    pass_time(3700)
    project.set(linger="1 h")
    assert "has begun at north" in " ".join(project.provision(status=2).split())


def test_a_sites_copy_counts_for_more_than_a_plan_that_was_made_without_it(project, pass_time):
    project.provision()
    plan, kept = project.bundle("north").plan, (project.observer / "plan.json").read_bytes()
    for lost in (project.out, project.folder / "authority/runs"):
        shutil.rmtree(lost)
    pass_time(3700)
    project.provision()
    assert project.bundle("north").plan != plan
    (project.observer / "plan.json").write_bytes(kept)
    for _ in range(2):
        project.provision()
        assert project.bundle("north").plan == plan
