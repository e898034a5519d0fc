"""Before the start, `provision` has no memory. After it, an edit that the plan cannot take is refused."""

import json
import random
import shutil
import time

import pytest

from tests.ops.projects import SITES, skerry
from tests.ops.test_pinning import contents, pass_time  # noqa: F401

TASK = """
import skerry
from torch import nn

CONTRACT = skerry.Contract({predicts}, may_miss={may_miss}, weights={{"0.weight": skerry.Weights(rate={rate})}})

def build_model():
    return nn.Sequential(nn.Linear(2, 16), nn.ReLU(), nn.Linear(16, {outputs}))

def site_data(site):
    return skerry.read_rows({rows!r}, features={features}, {targets})
"""
FAULTS = {
    "predicts": "skerry.Classes({names}, retired={retired})",
    "targets": "label='fault', classes={classes}",
    "outputs": 3,
}
HEAT = {"predicts": "skerry.Quantities()", "targets": "label='heat', regression=True", "outputs": 1}
CHOICES = {
    "features": (["wind", "pitch"], ["pitch", "wind"]),
    "classes": (["ok", "gear", "ice"], ["ok", "ice", "gear"]),
    "names": ([], ["ok", "gear", "ice"]),
    "retired": ([], [2]),
    "may_miss": (0.1, 0.2),
    "rate": (0.3, 0.1),
    "target_range": ("any", [0, 120]),
    "wind": (10, 400),  # in the rows
    "batch_size": (32, 64),
}
FIRST = {name: values[0] for name, values in CHOICES.items()}


def write(project, kind, choices):
    draw, rows = random.Random(0), project.folder.parent / f"rows-{choices['wind']}.csv"
    lines = (
        f"{choices['wind'] * draw.gauss(3, 1):.3f},{draw.gauss(0, 1):.3f},{draw.choice(FIRST['classes'])},"
        f"{draw.gauss(55, 3) if row % 50 else 65535:.3f}\n"
        for row in range(300)
    )
    rows.write_text("wind,pitch,fault,heat\n" + "".join(lines))
    (link := rows.with_name("rows.csv")).unlink(missing_ok=True)
    link.symlink_to(rows)
    parts = {name: str(part).format(**choices) for name, part in kind.items()}
    (project.folder / "task.py").write_text(TASK.format(**choices, **parts, rows=str(link)))
    if kind is HEAT and "target_range" not in project.fleet.read_text():
        project.add("training", "target_range = 0")
    project.set(batch_size=choices["batch_size"], **{"target_range": choices["target_range"]} if kind is HEAT else {})


def said_by(out):
    """All but the keys, and when they were written."""
    settings = [json.loads((out / "sites" / name / "bundle.json").read_text()) for name in SITES]
    kept = [{key: each[key] for key in each.keys() - {"written_unix_s", "revision", "checksum"}} for each in settings]
    north = out / "sites/north"
    return kept, (north / "plan.json").read_text(), sorted(contents(north / "task").values())


@pytest.mark.parametrize(
    ("kind", "edited"),
    [(FAULTS, ["features", "classes", "retired", "rate", "batch_size"]), (HEAT, ["target_range", "wind", "may_miss"])],
    ids=["faults", "heat"],
)
def test_after_any_edits_the_bundles_are_those_of_a_first_provision(project, tmp_path, kind, edited):
    project.set(start=time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 86400)))
    choices, seen = dict(FIRST), set()
    for step, name in enumerate([None, *random.Random(166).sample([*edited, edited[0]], len(edited) + 1)]):
        choices |= {name: next(each for each in CHOICES[name] if each != choices[name])} if name else {}
        write(project, kind, choices)
        project.provision()
        fresh = tmp_path / f"fresh-{step}"
        shutil.copytree(project.folder, fresh, ignore=shutil.ignore_patterns("authority", "bundles"))
        skerry("provision", fresh / "fleet.toml", "--out", fresh / "bundles")
        assert said_by(project.out) == said_by(fresh / "bundles"), name
        seen.add(project.bundle("north").plan.digest)
    assert len(seen) >= len(edited)


@pytest.mark.parametrize("rows", ["have grown", "are gone"])
def test_rows_that_show_nothing_new_change_no_plan(project, rows):
    write(project, HEAT, FIRST | {"target_range": [0, 120]})
    project.provision()
    plan, path = project.bundle("north").plan, project.folder.parent / "rows.csv"
    assert any(each.is_measured for each in plan.layout.scalings)
    path.write_text(path.read_text() + "33,0.5,ok,57\n" * 3) if rows == "have grown" else path.unlink()
    assert "The plan has changed" not in project.provision() and project.bundle("north").plan == plan


def test_milder_rows_refuse_no_mend(project, pass_time):  # noqa: F811
    write(project, HEAT, FIRST)
    project.provision()
    plan, path = project.bundle("north").plan, project.folder.parent / "rows.csv"
    pass_time(3700)
    path.write_text(path.read_text().replace("65535.000", "55"))
    (task := project.folder / "task.py").write_text(task.read_text() + "# mended")
    project.provision()
    assert project.bundle("north").plan == plan


def test_a_new_release_plans_anew_before_the_start(project, monkeypatch):
    with monkeypatch.context() as earlier_release:
        earlier_release.setattr("skerry.planning.gossip.MOST_ROUNDS", 7)
        project.provision()
    draft = project.bundle("north").plan
    assert "The plan has changed" in project.provision()
    assert project.bundle("north").plan.start_unix_s == draft.start_unix_s
    assert project.bundle("north").plan.gossip.rounds > draft.gossip.rounds == 7


@pytest.mark.parametrize(
    ("kind", "name", "named"),
    [
        (FAULTS, "features", "the features or classes"),
        (FAULTS, "classes", "the features or classes"),
        (FAULTS, "names", "names of the outputs"),
        (FAULTS, "retired", "retired"),
        (FAULTS, "may_miss", "may_miss"),
        (FAULTS, "rate", "weights"),
        (HEAT, "target_range", "the scale of the targets"),
    ],
    ids=lambda each: each if isinstance(each, str) else "",
)
def test_after_the_start_an_edit_of_what_the_plan_holds_is_refused(project, pass_time, kind, name, named):  # noqa: F811
    write(project, kind, FIRST)
    project.provision()
    plan = project.bundle("north").plan
    pass_time(3700)
    write(project, kind, FIRST | {name: CHOICES[name][1]})
    assert named in project.provision(status=2)
    write(project, kind, FIRST)
    (task := project.folder / "task.py").write_text(task.read_text() + "# mended")
    project.provision()
    assert project.bundle("north").plan == plan


def test_a_site_that_has_begun_gets_its_plan_back_whatever_the_clock_says(project, tmp_path):
    write(project, HEAT, FIRST)
    project.provision()
    first = project.bundle("north").plan
    with project.bundle("north").occupy():
        (project.site("north") / "status.json").write_text('{"site": {"phase": "training"}}')
    site = shutil.move(project.site("north"), tmp_path / "north")
    write(project, HEAT, FIRST | {"wind": 400})
    project.provision()
    assert project.bundle("north").plan != first
    shutil.copytree(project.site("north"), site, dirs_exist_ok=True)
    assert "sites-plan.json" in skerry("node", site, status=1)
    shutil.copy(site / "state/plan.json", project.folder / "authority/sites-plan.json")
    project.provision()
    assert project.bundle("north").plan == first
