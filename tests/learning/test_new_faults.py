"""Simulated refreshes in which only two sites have a new fault."""

import pytest
import torch
from safetensors.torch import save_file
from torch import nn
from torch.nn import functional

from skerry.lab.simulate.trial import Aligning
from tests.learning.months import month

TASK = """
import skerry
from tests.learning.test_new_faults import LATE, build_model, rows

CONTRACT = skerry.Contract(skerry.{0}())

def site_data(site):
    return rows("{0}", site.index, 2000, (0.8, 0.1, 0.1, {1} * (site.index in LATE)))

def heldout():
    return rows("{0}", 99, 8000, (1.0, 1, 1, 1))
"""
LATE = (6, 7)


def build_model():
    return nn.Sequential(nn.Linear(12, 128), nn.ReLU(), nn.Linear(128, 64), nn.ReLU(), nn.Linear(64, 4))


def rows(kind, seed, count, mix):
    random = torch.Generator().manual_seed(seed)
    labels = torch.multinomial(torch.tensor(mix), count, True, generator=random)
    features = torch.randn(count, 12, generator=random) + 1.5 * (torch.arange(12) // 4 + 1 == labels[:, None])
    return features, labels if kind == "Classes" else functional.one_hot(labels, 4).float()


def write_parent(kind, path):
    torch.manual_seed(0)
    optimizer = torch.optim.Adam((model := build_model()).parameters(), 0.003)
    loss = functional.cross_entropy if kind == "Classes" else functional.binary_cross_entropy_with_logits
    for step in range(300):
        features, targets = rows(kind, 1000 + step, 128, (1.0, 1, 1, 0))
        optimizer.zero_grad()
        loss(model(features), targets).backward()
        optimizer.step()
    save_file(model.state_dict(), path)


def recall_of_the_new_fault(kind, model):
    outputs = model(rows(kind, 99, 2000, (0.0, 0, 0, 1))[0])
    return 100 * float((outputs.argmax(1) == 3 if kind == "Classes" else outputs[:, 3] > 0).float().mean())


@pytest.mark.parametrize(("turns", "kind"), [("sketch", "Classes"), ("whole", "Flags")])
def test_their_fault_is_learned_although_they_missed_the_cutoff(tmp_path, turns, kind):
    write_parent(kind, parent := tmp_path / "parent.safetensors")
    fleet = {"sites": 8, "cell_size": 4, "turns": turns, "budget": 25, "metric": "balanced_accuracy"}
    fleet |= {"steps": 0, "init_from": str(parent)}
    twin, late = (
        month(tmp_path / name, TASK.format(kind, 0.05), align=Aligning(most_passes=60, unrecorded=sites), **fleet)
        for name, sites in [("twin", ()), ("late", LATE)]
    )
    assert recall_of_the_new_fault(kind, late.model) > recall_of_the_new_fault(kind, twin.model) - 5 > 70
    assert late.figures["balanced_accuracy"] > twin.figures["balanced_accuracy"] - 1


def test_whole_passes_find_a_fault_of_few_rows_about_as_often_as_the_others(tmp_path):
    write_parent("Classes", parent := tmp_path / "parent.safetensors")
    fleet = {"sites": 8, "cell_size": 4, "turns": "whole", "budget": 25, "metric": "balanced_accuracy", "steps": 0}
    source = TASK.format("Classes", 0.01)
    run = month(tmp_path / "run", source, init_from=str(parent), align=Aligning(most_passes=60), **fleet)
    assert recall_of_the_new_fault("Classes", run.model) > 80
