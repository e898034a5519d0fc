"""On real nodes: a correction that too few sites could judge is not lost, and its average does not pass."""

import runpy

import torch
from safetensors.torch import load_file

from tests.ops.projects import SITES, skerry, skerry_json
from tests.trainer.sites import wait_until

TASK = """
import inspect

import torch

def build_model():
    return torch.nn.Sequential(torch.nn.Linear(8, 256), torch.nn.ReLU(), torch.nn.Linear(256, 4))

def site_data(site):
    features = torch.randn(2000, 8, generator=torch.Generator().manual_seed(site.index))
    return features, features[:, :4].argmax(1)

import skerry
CONTRACT = skerry.Contract(skerry.Classes())

def loss(model, batch):
    frame = inspect.currentframe()
    while (frame := frame.f_back) and frame.f_code.co_name != "judge":
        pass
    if frame:  # so the site abstains
        next(model.parameters()).data *= 1e4
    return torch.nn.functional.cross_entropy(model(batch[0]), batch[1])
"""


def test_fetch_brings_a_model_that_nobody_could_judge_and_verify_fails_the_average(project):
    (path := project.folder / "task.py").write_text(TASK)
    project.set(start="in 1 s", duration="1 h", budget="2 MB")
    project.add("training", "steps = 8")
    project.add("merge", 'align_time = "20 s"')
    project.provision()
    for name in SITES:
        project.start(name)
    for name in SITES:
        wait_until(lambda name=name: project.status(name).get("trainer", {}).get("steps"), name)
    skerry("finish", project.observer)
    fetched = skerry_json("fetch", project.observer, "--out", out := project.folder / "result", "--wait")
    assert fetched["manifest"]["is_unjudged"] and "refused model" in skerry("verify", out, status=1)
    assert "no manifest" in skerry("verify", fetched["refused"], status=1)
    model, features = runpy.run_path(path)["build_model"](), torch.randn(4000, 8)

    def accuracy(file):
        model.load_state_dict(load_file(file))
        return (model(features).argmax(1) == features[:, :4].argmax(1)).float().mean()

    assert accuracy(fetched["refused"]) > accuracy(fetched["model"]) + 0.02
