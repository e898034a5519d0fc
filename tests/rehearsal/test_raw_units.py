"""Two months' runs on raw readings, on real processes, with a site that loses its disk."""

import pytest

from skerry.tensors.files import read_manifest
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
