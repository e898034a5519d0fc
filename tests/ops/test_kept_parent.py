"""On real nodes: a run whose own models do not beat their parent ships that parent, and every command agrees."""

import runpy

import torch
from safetensors.torch import load_file, save_file

from tests.ops.projects import SITES, skerry, skerry_json
from tests.trainer.sites import wait_until

TASK = """
import torch

def build_model():
    return torch.nn.Sequential(torch.nn.Linear(8, 256), torch.nn.ReLU(), torch.nn.Linear(256, 4))

def rows(seed, count):
    features = torch.randn(count, 8, generator=torch.Generator().manual_seed(seed))
    return features, features[:, :4].argmax(1)

def site_data(site):
    features, labels = rows(site.index, 1000)
    return features, torch.where(features[:, 7] > 0, (labels + 1) % 4, labels)  # half of this month's labels are wrong

def site_heldout(site):
    return rows(50 + site.index, 500)
"""


def write_parent(task, path):
    torch.manual_seed(0)
    optimizer = torch.optim.Adam((model := task["build_model"]()).parameters(), 0.01)
    for seed in range(200):
        features, labels = task["rows"](1000 + seed, 128)
        optimizer.zero_grad()
        torch.nn.functional.cross_entropy(model(features), labels).backward()
        optimizer.step()
    save_file(model.state_dict(), path)


def test_a_month_whose_labels_are_spoiled_ends_with_its_parent(project):
    (path := project.folder / "task.py").write_text(TASK)
    write_parent(runpy.run_path(path), parent := project.folder / "parent.safetensors")
    project.set(start="in 1 s", duration="1 h", budget="2 MB")
    project.add("training", f'steps = 8\ninit_from = "{parent}"')
    project.add("merge", 'align_time = "10 s"')
    project.provision()
    for name in SITES:
        project.start(name)
    for name in SITES:
        wait_until(lambda name=name: project.status(name).get("trainer", {}).get("steps"), name)
    skerry("finish", project.observer)
    fetched = skerry_json("fetch", project.observer, "--out", out := project.folder / "result", "--wait")
    torch.testing.assert_close(load_file(fetched["model"]), load_file(parent))
    scores = (manifest := fetched["manifest"])["withheld"]["heldout"]
    assert manifest["keeps_parent"] and manifest["model_digest"] != manifest["average_digest"]
    assert scores["final"] == scores["parent"] > 90
    assert "final model is the parent" in " ".join(skerry("verify", out).split())
    assert "is the parent" in skerry("status", project.observer)
    skerry("report", out)
