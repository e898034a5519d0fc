"""Two months' runs on raw readings, on real processes, with a site that loses its disk."""

import pytest

from skerry.errors import BadInput
from skerry.fleet.config import load_fleet
from skerry.tasks.model import describe_run
from skerry.tensors.files import read_manifest
from skerry.verify.verify import verify
from tests.fleets import write_fleet
from tests.rehearsal.rehearsals import Rehearsal, failed, statuses

TASK = """
import torch
from torch import nn

MEAN, SPREAD = torch.tensor([1500.0, 60, 50]), torch.tensor([200.0, 8, 0.05])

def build_model():
    return nn.Sequential(nn.Linear(3, 96), nn.ReLU(), nn.Linear(96, 96), nn.ReLU(), nn.Linear(96, 1))

def rows(seed, climate):
    x = torch.randn(400, 3, generator=torch.Generator().manual_seed(seed)) + climate
    return MEAN + SPREAD * x, 3000 + 500 * x.sum(1, keepdim=True)

def site_data(site):
    return rows(site.index, (site.index - 2) / 3)

def heldout():
    return rows(99, 0)
"""


def test_the_final_file_takes_raw_readings_verifies_and_starts_the_next_run(tmp_path):
    (task := tmp_path / "task.py").write_text(TASK)
    (second := tmp_path / "second").mkdir()
    wiped = {"kind": "kill", "sites": [1], "at": "checkpoint", "lasts": "1s", "disk": "empty"}
    run = Rehearsal(tmp_path, [wiped], run={"task": str(task)}, training={"steps": 256})
    parent = next(run.out.glob("sites/*/final.safetensors"))
    scales = read_manifest(parent).scales
    assert not failed(run.out) and statuses(run.out)["average"] == "passed"
    assert run.summary["score"]["r2"] > 98
    assert scales["skerry.scales:0:inputs"][0] == pytest.approx([1500, 60, 50], rel=0.1)

    child = Rehearsal(second, run={"task": str(task)}, training={"steps": 8, "init_from": str(parent)})
    assert not failed(child.out) and child.summary["score"]["r2"] > 98
    assert read_manifest(next(child.out.glob("sites/*/final.safetensors"))).scales == scales


BAD_DATA = """
sound = site_data

def site_data(site):
    x, y = sound(site)
    if site.index == 0:
        x[7, 1] = 999999
    return x, y * {3: 1000}.get(site.index, 1)
"""
IDLE = """
def rows(seed, calm):
    x = torch.randn(400, 3, generator=torch.Generator().manual_seed(seed))
    x[:, 0] = -1 - x[:, 0].abs() / 2 if calm else x[:, 0]
    return x, ((x[:, :1] + 1) / 2.5).clamp(0, 1)

def site_data(site):
    return rows(site.index, site.index == 0)
"""


def test_a_site_that_logs_watts_is_named_and_gets_the_model_and_a_wild_cell_is_noted(tmp_path):
    (task := tmp_path / "task.py").write_text(TASK + BAD_DATA)
    run = Rehearsal(tmp_path, run={"task": str(task)}, training={"steps": 256})
    [excluded] = read_manifest(run.out / "sites/site-3/final.safetensors").excluded
    assert excluded.site == "site-3" and "do not suit the run's scales" in excluded.reason
    assert not failed(run.out) and run.summary["score"]["r2"] > 98 and run.summary["withheld"]["final"] > 98
    unserved = [check.name for check in verify(run.out).use if check.status == "failed"]
    assert excluded.refused_rows == 400 and unserved == ["readings"]  # it has a fifth of the rows
    assert "most of the target is out of range" in (run.out / "sites/site-3/status.json").read_text()
    assert "feature 1 is far from its usual values" in (run.out / "sites/site-0/status.json").read_text()


def test_an_idle_site_takes_the_fleets_word_that_its_zeros_are_quantities(tmp_path):
    (task := tmp_path / "task.py").write_text(TASK + IDLE)
    run = Rehearsal(tmp_path, run={"task": str(task)}, training={"steps": 256})
    assert not failed(run.out) and run.summary["score"]["r2"] > 98 and run.summary["withheld"]["metric"] == "r2"


NO_HELDOUT = """
del heldout

def site_data(site):
    x, y = rows(site.index, (site.index - 2) / 3)
    y[::11] = 999999
    return x, {}
"""


@pytest.mark.parametrize(("targets", "status"), [("y", "passed"), ("torch.randn(y.shape)", "failed")])
def test_without_aligning_withheld_rows_still_tell_whether_the_model_is_of_use(tmp_path, targets, status):
    (task := tmp_path / "task.py").write_text(TASK + NO_HELDOUT.format(targets))
    training = {"steps": 256, "target_range": [-5000, 10_000]}
    run = Rehearsal(tmp_path, run={"task": str(task)}, training=training, merge={"align": False})
    assert [check.status for check in verify(run.out).use] == [status]
    assert (run.summary["withheld"]["sites"], run.summary["withheld"]["sampled_rows"]) == (run.summary["sites"], 0)
    manifest = read_manifest(run.out / "sites/site-0/final.safetensors")
    assert [each.left_out for each in manifest.contributors] == [37 * (targets == "y")] * run.summary["sites"]


DEAD_SENSOR = """
import skerry
plain = build_model

def build_model():
    return skerry.Standardized(plain(), features=[(900, 2100), (35, 85), (49.85, 50.15)], targets=[(500, 5500)])

def site_data(site):
    x, y = rows(site.index, 0)
    y -= 500 * (x[:, 2:] - 50) / 0.05
    if site.index == 0:
        x[100:, 2] = -9999
    return x, y

def heldout():
    return site_data(type("Site", (), {"index": 99}))
"""


@pytest.fixture(scope="module")
def with_a_dead_sensor(tmp_path_factory):
    (task := tmp_path_factory.mktemp("dead sensor") / "task.py").write_text(TASK + DEAD_SENSOR)
    return Rehearsal(
        task.parent,
        run={"task": str(task)},
        training={"steps": 1024},
        merge={"align": False},
    )


@pytest.mark.xdist_group("dead sensor")
def test_the_rows_of_a_dead_sensor_are_learned_well(with_a_dead_sensor):
    assert with_a_dead_sensor.summary["withheld"]["final"] > 95


@pytest.mark.xdist_group("dead sensor")
def test_a_site_with_a_dead_sensor_contributes_its_other_readings(with_a_dead_sensor):
    run = with_a_dead_sensor
    assert not read_manifest(run.out / "sites/site-0/final.safetensors").excluded
    assert not failed(run.out) and run.summary["score"]["r2"] > 95 and run.summary["withheld"]["final"] > 92
    assert run.summary["withheld"]["sites"] == run.summary["sites"]  # so the score shows how its coded rows fare


STUCK_SENSOR = """
sound = site_data

def site_data(site):
    x, y = sound(site)
    if site.index in {}:
        x[:, 2] = 0
    return x, y

del heldout
"""


@pytest.mark.parametrize(("stuck", "excluded"), [([3], ["site-3"]), (range(9), [])])
def test_a_sensor_that_reads_zero_since_last_month_stops_no_node(tmp_path, stuck, excluded):
    (task := tmp_path / "task.py").write_text(TASK)
    (second := tmp_path / "second").mkdir()
    parent = next(Rehearsal(tmp_path, run={"task": str(task)}, training={"steps": 256}).out.glob("sites/*/final.*"))
    task.write_text(TASK + STUCK_SENSOR.format(stuck))
    if not excluded:  # `plan` refuses one that is dead everywhere, and prints the line that clamps it
        training = {"init_from": str(parent)}
        with pytest.raises(BadInput, match="If the sensor is dead") as refusal:
            describe_run(load_fleet(write_fleet(second, 4, run={"task": str(task)}, training=training)))
        line = str(refusal.value).rpartition("with: ")[2]
        task.write_text(
            f"{task.read_text()}\nimport skerry\nplain = build_model\ndef build_model():\n model = plain()\n {line}"
        )
    child = Rehearsal(second, run={"task": str(task)}, training={"steps": 256, "init_from": str(parent)})
    manifest = read_manifest(child.out / "sites/site-3/final.safetensors")
    assert [entry.site for entry in manifest.excluded] == excluded and not failed(child.out)
