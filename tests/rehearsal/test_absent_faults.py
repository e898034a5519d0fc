"""On real processes, a month keeps a fault that only the last one had rows of, and learns a new one."""

import runpy
import shlex
import shutil
import sys

import pytest
import torch
from safetensors.torch import load_file, save_file

from skerry.verify.verify import verify
from tests.rehearsal.rehearsals import Rehearsal, failed, skerry

TASK = """
import torch
from torch import nn

MONTH = 1

def build_model():
    return nn.Sequential(nn.Linear(12, 128), nn.ReLU(), nn.Linear(128, 64), nn.ReLU(), nn.Linear(64, 4))

def rows(seed, shares, count=4000):
    random = torch.Generator().manual_seed(seed)
    labels = torch.multinomial(torch.tensor([1 - sum(shares), *shares]), count, True, generator=random)
    return torch.randn(count, 12, generator=random) + 3 * (torch.arange(12) // 4 + 1 == labels[:, None]), labels

def site_data(site):
    return rows(site.index + 10 * MONTH, (0, 0.05, 0.05) if MONTH else (0.05, 0.05, 0))

def heldout():
    return rows(99, (0.2, 0.2, 0.2))
"""

FINAL = "sites/site-0/final.safetensors"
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


def month(folder, number, trainer="task", parent=None, faults=()):
    folder.mkdir(exist_ok=True)
    (path := folder / "task.py").write_text(f"{TASK}\nMONTH = {number}\n")
    (folder / "loop.py").write_text(LOOP)
    command = shlex.join([sys.executable, str(folder / "loop.py"), str(path)]) + " {index} " + trainer
    training = {"steps": 256} | ({"init_from": str(parent / FINAL)} if parent else {})
    fleet = {"sites": 4, "run": {"name": f"month-{number}", "task": str(path)}, "training": training}
    return Rehearsal(folder, faults, ["--loop", command] * (trainer != "task"), "patient_clock 4", **fleet)


@pytest.fixture(scope="module")
def first(tmp_path_factory):
    """One of its sites then loses the rows that it kept."""
    run = month(tmp_path_factory.mktemp("first"), 0)
    assert run.process.returncode == 0, run.process.stderr
    shutil.rmtree(run.out / "sites/site-3/kept")
    return run.out


@pytest.mark.parametrize("trainer", ["task", "loop", "loss"])
def test_the_average_and_the_final_model_keep_it_and_real_rows_check_that(tmp_path, first, trainer):
    kill = {"kind": "kill", "sites": [1], "at": "checkpoint", "lasts": "1s"}
    run = month(tmp_path, 1, trainer, first, [kill])
    assert run.process.returncode == 0 and not failed(run.out), run.process.stderr
    before = recalls(task := runpy.run_path(str(tmp_path / "task.py")), first / FINAL)
    for name in ("average", "final"):
        after = recalls(task, run.out / f"sites/site-0/{name}.safetensors")
        assert after[1] > before[1] - 5 > 90 and after[0] > 98 and after[2] > 95
    assert after[3] > 95
    line = next(each for each in run.summary["scorecard"]["classes"] if each["name"] == "1")
    assert line["rows"] >= 16 and line["parent"] > 80
    assert not [each for each in verify(run.out).use if each.status != "passed"]
    assert recalls(task, run.out / "sites/site-0/average.safetensors")[3] > 90


def test_verify_fails_if_no_site_has_kept_the_fault(tmp_path, first):
    (bare := tmp_path / "bare" / FINAL).parent.mkdir(parents=True)
    shutil.copy(first / FINAL, bare)
    run = month(tmp_path / "second", 1, parent=tmp_path / "bare")
    [check] = [each for each in verify(run.out).use if each.status == "failed"]
    assert "no site had a row to check class 1 by" in check.detail and "retired=[1]" in check.detail
    said = skerry("verify", run.out)
    assert said.returncode == 1 and "beside the classes that it should know" in said.stdout, said.stderr
