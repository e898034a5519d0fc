"""The simulator with real desks: what it ships has learned, its faults and costs bite, and a stored seed replays."""

from pathlib import Path
from statistics import fmean

import msgspec
import pytest

import simulator.learning
from simulator.learning.preparing import prepare
from simulator.learning.run import run
from simulator.learning.seeds import Case
from simulator.learning.strikes import Strike, drawn
from skerry.fleet.config import load_fleet
from skerry.lab.rehearsal.faults import Faults
from tests.fleets import write_fleet

pytestmark = pytest.mark.xdist_group("learning")  # they share their runs

TASK = """
import torch
from torch import nn

CENTRES = torch.randn(8, 6, 16, generator=torch.Generator().manual_seed(0))

def build_model():
    return nn.Sequential(nn.Linear(16, 128), nn.ReLU(), nn.Linear(128, 128), nn.ReLU(), nn.Linear(128, 8))

def rows(count, classes, seed):
    random = torch.Generator().manual_seed(seed)
    labels = torch.tensor(classes)[torch.randint(len(classes), (count,), generator=random)]
    centres = CENTRES[labels, torch.randint(6, (count,), generator=random)]
    return centres + 0.5 * torch.randn(count, 16, generator=random), labels

def classes_of(site):
    return [7] if site.index == 7 else [site.index, (site.index + 1) % 7, (site.index + 3) % 7]

def site_data(site):
    return rows(600, classes_of(site), site.index)

def site_heldout(site):
    return rows(100, classes_of(site), 100 + site.index)

def heldout():
    return rows(2000, list(range(8)), 200)
"""
HEALING = [
    Strike("cut_off", (2,), at_s=12, lasts_s=10),
    Strike("kill", (1,), at_s=15, lasts_s=5, is_wiped=True, silent=True),
    Strike("pause", (4,), at_s=20, lasts_s=3),
]


@pytest.fixture(scope="module")
def prepared(tmp_path_factory):
    (folder := tmp_path_factory.mktemp("learning")).joinpath("task.py").write_text(TASK)
    tables = {
        "run": {"task": "task.py", "budget": "9 models"},
        "training": {"steps": 4, "batch_size": 128},
        "link": {"up": "500 kbit/s", "down": "500 kbit/s", "packet_overhead": "0 B"},
        "merge": {"turns": "whole", "cell_size": 4, "align_time": "6min"},
    }
    return prepare(load_fleet(write_fleet(folder, 8, "8min", **tables)), folder / "out")


@pytest.fixture(scope="module")
def calm(prepared):
    return run(prepared)


def rows_in_a_gradient(shipped):
    return fmean(each.fields["rows"] for each in shipped.history if each.name == "gradient_taken")


def test_the_shipped_file_has_learned_every_class_and_site(calm):
    assert calm.manifest.corrections and calm.average["accuracy"] < 60 and calm.scores["accuracy"] > 90
    assert sorted(calm.by_class) == sorted(calm.by_site) == list(range(8))
    assert min(*calm.by_class.values(), *(each["accuracy"] for each in calm.by_site.values())) > 80


def test_faults_that_heal_cost_no_accuracy_and_replay_from_their_stored_list(prepared, calm):
    struck = run(prepared, HEALING)
    stored = msgspec.json.decode(msgspec.json.encode(Case(0, 1.0, HEALING)), type=Case)
    again = run(prepared, stored.strikes, stored.seed, stored.slowness)
    assert (again.manifest, again.sealed_s, again.scores) == (struck.manifest, struck.sealed_s, struck.scores)
    assert struck.manifest.model_digest != calm.manifest.model_digest and struck.sealed_s > calm.sealed_s
    assert sum(each.name == "started" and each.site == 1 for each in struck.history) == 2
    assert max(struck.gaps(calm).values()) < 2


def test_slow_machines_take_fewer_rows_and_a_dead_sites_class_shows_as_lost(prepared, calm):
    struck = run(prepared, [Strike("kill", (7,), at_s=-5)], slowness=1000)
    assert rows_in_a_gradient(struck) < rows_in_a_gradient(calm) / 2
    assert struck.by_class[7] < 20 and struck.by_site[7]["accuracy"] < 20 and struck.gaps(calm)["accuracy"] > 10


def test_a_faults_file_becomes_a_list_with_its_share_of_outages(prepared):
    plan, until_s = prepared.plan, 20_000
    strikes = drawn(Faults.read(Path(simulator.learning.__file__).with_name("storm.toml")), plan, until_s)
    offline_s = sum(each.lasts_s for each in strikes if each.kind == "cut_off")
    assert offline_s / until_s / len(plan.sites) == pytest.approx(0.15, abs=0.01)
    deaths = [each for each in strikes if each.kind == "kill" and each.lasts_s is None]
    assert len(deaths) == 1 and 0 <= deaths[0].at_s <= 300 and sum(each.is_wiped for each in strikes) == 1
