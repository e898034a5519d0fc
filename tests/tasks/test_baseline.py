import json

import torch
from click.testing import CliRunner

from skerry.cli.main import main
from skerry.data.batches import as_data
from skerry.lab.rehearsal.muon import Muon
from skerry.lab.rehearsal.pooled import Pool
from skerry.tasks.contract import Contract
from skerry.tasks.objective import Objective
from tests.fleets import write_fleet

# The second feature gives away the site, and so its usual label. Only a learner that adjusts for that will ignore it.
TASK = """
import numpy as np
import torch

def build_model():
    return torch.nn.Linear(2, 2)

def rows(labels, marks, rng):
    return np.stack([2 * labels - 1 + rng.normal(size=len(labels)), 2 * marks - 1], 1), labels

def site_data(site):
    rng, marks = np.random.default_rng([site.seed, site.index]), np.full(500, site.index % 2)
    return rows(marks ^ (rng.random(500) < 0.05), marks, rng)
"""
HELDOUT = """
def heldout():
    rng = np.random.default_rng(0)
    return rows(*rng.integers(2, size=(2, 4000)), rng)
"""


def run(folder, task):
    write_fleet(folder, 40, run={"task": "task.py"})
    (folder / "task.py").write_text(task)
    return CliRunner().invoke(
        main, ["baseline", str(folder), "--sites", "4", "--seed", "3", "--threads", "1", "--json"]
    )


def test_the_baseline_comes_near_the_best_possible_classifier(tmp_path):
    baseline = json.loads(run(tmp_path, TASK + HELDOUT).stdout)
    assert (baseline["sites"], baseline["seed"], baseline["rows"]) == (4, 3, 2000)
    assert 82.5 < baseline["accuracy"] < 86  # 84.1 is the limit
    assert 82.5 < baseline["balanced_accuracy"] < 86
    assert baseline["attempts"][0]["setting"]["adjusted"]
    finished = [each for each in baseline["attempts"] if each["halfway"]]
    assert {each["setting"]["optimizer"] == "muon" for each in finished} == {True, False}
    assert baseline["last_doubling"] == finished[0]["score"]["accuracy"] - finished[0]["halfway"]["accuracy"]


def test_muon_moves_every_direction_of_a_filter_about_as_far():
    torch.manual_seed(0)
    weight = torch.zeros(16, 8, 3, requires_grad=True)
    weight.grad = torch.randn(16, 8, 3) * torch.logspace(0, -1.5, 16)[:, None, None]
    Muon([weight], 0.01, 0.0, torch.float32).step()
    strengths = torch.linalg.svdvals(weight.detach().flatten(1))
    assert strengths.max() < 2 * strengths.min() and (weight * weight.grad).sum() < 0
    assert 0.0015 < weight.detach().square().mean().sqrt() < 0.0025


def test_a_baseline_needs_heldout_rows(tmp_path):
    result = run(tmp_path, TASK)
    assert result.exit_code == 2
    assert "heldout()" in result.stderr


def test_the_baseline_pools_rows_that_only_the_contract_can_split():
    sites = [as_data([{"name": "T07", "x": torch.ones(2), "y": site}] * 4, "rows") for site in range(2)]
    pool = Pool(sites, Objective("classes", None, Contract(split=lambda batch: (batch["x"], batch["y"]))))
    batch, _ = pool.take(torch.tensor([0, 1, 5]), torch.tensor([0, 0, 1]))
    assert pool.objective.targets(batch).tolist() == [0, 0, 1] and pool.label_counts.tolist() == [[4, 0], [0, 4]]
