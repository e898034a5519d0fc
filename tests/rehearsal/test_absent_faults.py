"""A run on real processes keeps a fault that its parent knew and that no site has rows of, and learns a new one."""

import runpy
import shlex
import sys

import pytest
import torch
from safetensors.torch import load_file, save_file

from skerry.verify.verify import verify
from tests.rehearsal.rehearsals import Rehearsal, failed

TASK = """
import torch
from torch import nn

def build_model():
    return nn.Sequential(nn.Linear(12, 128), nn.ReLU(), nn.Linear(128, 64), nn.ReLU(), nn.Linear(64, 4))

def rows(seed, shares, count=4000):
    random = torch.Generator().manual_seed(seed)
    labels = torch.multinomial(torch.tensor([1 - sum(shares), *shares]), count, True, generator=random)
    return torch.randn(count, 12, generator=random) + 3 * (torch.arange(12) // 4 + 1 == labels[:, None]), labels

def site_data(site):
    return rows(site.index, (0, 0.05, 0.05))

def heldout():
    return rows(99, (0.2, 0.2, 0.2))
"""

LOOP = """
import runpy, sys, types
import skerry, torch

task = runpy.run_path(sys.argv[1])
index = int(sys.argv[2])
data = torch.utils.data.TensorDataset(*task["site_data"](types.SimpleNamespace(index=index)))
model = task["build_model"]()
optimizer = torch.optim.Adam(model.parameters(), 0.003)

def loss_of(model, batch):
    return torch.nn.functional.cross_entropy(model(batch[0]), batch[1], reduction="sum")

with skerry.join("bundle/", model, optimizer, rows=len(data), loss=loss_of if sys.argv[3] == "loss" else None) as run:
    for batch in run.batches(torch.utils.data.DataLoader(data, 32, shuffle=True)):
        optimizer.zero_grad()
        if index % 2:
            optimizer.step(lambda: loss_of(model, batch).backward())
        else:
            loss_of(model, batch).backward()
            optimizer.step()
    run.final_model()
"""


def recalls(task, path):
    (model := task["build_model"]()).load_state_dict(load_file(path))
    features, labels = task["heldout"]()
    return 100 * labels[model(features).argmax(1) == labels].bincount(minlength=4) / labels.bincount()


def write_parent(task, path):
    torch.manual_seed(0)
    optimizer = torch.optim.Adam((model := task["build_model"]()).parameters(), 0.003)
    for seed in range(400):
        features, labels = task["rows"](1000 + seed, (0.05, 0.05, 0), 64)
        optimizer.zero_grad()
        torch.nn.functional.cross_entropy(model(features), labels).backward()
        optimizer.step()
    save_file(model.state_dict(), path)


@pytest.mark.parametrize("trainer", ["task", "loop", "loss"])
def test_the_average_and_the_final_model_keep_it_and_no_report_speaks_for_it(tmp_path, trainer):
    (path := tmp_path / "task.py").write_text(TASK)
    (tmp_path / "loop.py").write_text(LOOP)
    write_parent(task := runpy.run_path(str(path)), parent := tmp_path / "parent.safetensors")
    command = shlex.join([sys.executable, str(tmp_path / "loop.py"), str(path)]) + " {index} " + trainer
    kill = {"kind": "kill", "sites": [1], "at": "checkpoint", "lasts": "1s"}
    fleet = {"sites": 4, "run": {"task": str(path)}, "training": {"steps": 256, "init_from": str(parent)}}
    run = Rehearsal(tmp_path, [kill], ["--loop", command] * (trainer != "task"), "patient_clock 4", **fleet)
    assert run.process.returncode == 0 and not failed(run.out), run.process.stderr
    before = recalls(task, parent)
    for name in ("average", "final"):
        after = recalls(task, run.out / f"sites/site-0/{name}.safetensors")
        assert after[1] > before[1] - 5 > 90 and after[0] > 98 and after[2] > 95
    assert after[3] > 95
    assert "1" in run.summary["scorecard"]["unjudged"]["classes"]
    check = next(each for each in verify(run.out).use if each.name == "parent")
    assert check.status != "failed" and (
        check.status == "not checked" or "made rows have checked class 1" in check.detail
    )
    assert recalls(task, run.out / "sites/site-0/average.safetensors")[3] > 90
