"""On real nodes, the passes train what the sites' optimizers hold, although one update could not move it."""

import numpy as np
import pytest

from skerry.lab.simulate.run import run as simulate
from skerry.lab.simulate.sweep import grid, trial_of
from skerry.tensors.files import read_state
from tests.rehearsal.rehearsals import Rehearsal, failed

TASK = """
import torch
from torch import nn

def build_model():
    model = nn.Sequential(nn.Linear(8, 96), nn.ReLU(), nn.Linear(96, 96), nn.ReLU(), nn.Linear(96, 2))
    nn.init.zeros_(model[4].weight)
    return model

def build_optimizer(parameters):
    return torch.optim.Adam(parameters[2:])

def site_data(site):
    x = torch.randn(1000, 8, generator=torch.Generator().manual_seed(site.index))
    return x, (x[:, 0] * x[:, 1] > 0).long()
"""


@pytest.mark.parametrize(("turns", "sites"), [("sketch", 4), ("whole", 8)])
def test_the_layer_under_a_head_of_zeros_trains_and_one_that_no_optimizer_holds_rests(tmp_path, turns, sites):
    (task := tmp_path / "task.py").write_text(TASK)
    merge = {"turns": turns, "cell_size": 4}
    run = Rehearsal(tmp_path, sites=sites, run={"task": str(task)}, training={"steps": 1}, merge=merge)
    assert run.process.returncode == 0 and not failed(run.out), run.process.stderr
    average, final = (read_state(run.out / f"sites/site-0/{name}.safetensors") for name in ("average", "final"))
    assert [np.array_equal(average[name], final[name]) for name in ("0.weight", "2.weight")] == [True, False]


@pytest.mark.parametrize("turns", ["sketch", "whole"])
def test_so_it_does_in_the_learning_simulator(tmp_path, turns):
    heldout = "def heldout():\n    return site_data(type('Site', (), {'index': 99}))\n"
    (task := tmp_path / "zero_head.py").write_text(TASK + heldout)

    def moved(setup, final, _):
        return {name: not weight.equal(final[name]) for name, weight in setup.initial.named_parameters()}

    line = f"task={task} sites=8 cell_size=4 steps=1 method=none budget=10 turns={turns}"
    found = simulate(trial_of(next(grid(line))), moved)
    assert (found["0.weight"], found["2.weight"]) == (False, True)
