"""Weights that a user holds still, and far sites in a simulated fleet's passes."""

from types import SimpleNamespace

import pytest
import torch
from torch import nn

from skerry.lab.simulate import trial as trials
from skerry.lab.simulate.run import run
from skerry.tasks.loading import Task


def mlp():
    return nn.Sequential(nn.Linear(3, 64), nn.ReLU(), nn.Linear(64, 64), nn.ReLU(), nn.Linear(64, 1))


def readings(site):
    x = torch.randn(1000, 3, generator=torch.Generator().manual_seed(site))
    return x, x[:, :1] + x[:, 1:2].abs()


SKETCHED = trials.Trial(sites=4, steps=128, budget=40, align=trials.Aligning(most_passes=40))
WHOLE = trials.Trial(sites=8, cell_size=4, steps=128, gossip=4, turns="whole", align=trials.Aligning(models=20))


@pytest.fixture(params=[SKETCHED, WHOLE], ids=["sketched", "whole"])
def figures(monkeypatch, request):
    """With `moved`: how far the first row of the first layer has."""

    def moved(setup, final, _):
        return {"moved": float((final["0.weight"][0] - setup.initial[0].weight[0].detach()).abs().max())}

    def of(build_model, rows, **hooks):
        hooks |= {"build_model": build_model, "site_data": lambda site: rows(site.index), "heldout": lambda: rows(99)}
        task = SimpleNamespace(__file__="task.py", **hooks)
        monkeypatch.setattr(trials, "load_task", lambda _: Task("task.py", task, False))
        found = run(request.param, moved)
        assert ("whole_models" in found) == (request.param is WHOLE)
        return found

    return of


def test_the_plain_task_is_learned(figures):
    found = figures(mlp, readings)
    assert found["r2"] > 95 and found["loss_before"] < 1


def test_a_layer_that_no_optimizer_holds_stays_as_it_was(figures):
    assert figures(mlp, readings, build_optimizer=lambda each: torch.optim.Adam(list(each)[2:]))["moved"] == 0


def test_the_padding_of_an_embedding_stays_zero(figures):
    def build_model():
        return nn.Sequential(nn.Embedding(64, 64, padding_idx=0), nn.Flatten(), nn.Linear(128, 4))

    def codes(site):
        x = torch.randint(64, (1000, 2), generator=torch.Generator().manual_seed(site))
        return x, x[:, 0] % 4

    assert figures(build_model, codes)["moved"] == 0


def test_a_simulated_site_that_is_refused_takes_no_part_in_aligning(figures):
    def watts(site):
        x, y = readings(site)
        return (900 + 300 * x) * (1000 if site == 3 else 1), y

    found = figures(mlp, watts)
    assert found["loss_before"] < 1 and found["r2"] >= found["plain_r2"] > 95
