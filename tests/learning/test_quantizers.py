"""The ranges of a quantised model follow the passes, so it scores as well once its observers are off."""

import pytest

from skerry.learning.simulate.run import run
from skerry.learning.simulate.sweep import grid, trial_of

TASK = """
import torch
from torch import nn
from torch.ao import quantization

def build_model():
    model = nn.Sequential(quantization.QuantStub(), nn.Linear(16, 96), nn.ReLU(), nn.Linear(96, 96), nn.Linear(96, 8))
    model.qconfig = quantization.get_default_qat_qconfig("x86", VERSION)
    return quantization.prepare_qat(model)

def rows(seed):
    labels = torch.arange(800) % 8
    return 5 * torch.eye(16)[labels] + torch.randn(800, 16, generator=torch.Generator().manual_seed(seed)), labels

def site_data(site):
    return rows(site.index)

def heldout():
    return rows(99)

def metrics(model, _):
    features, labels = rows(99)
    outputs = model.apply(quantization.disable_observer)(features)
    model.apply(quantization.enable_observer)
    return {"score": -nn.functional.cross_entropy(outputs, labels).item()}
"""


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize(("turns", "is_fused"), [("sketch", True), ("whole", False)])
def test_a_quantised_model_learns_beyond_the_ranges_of_the_average(tmp_path, turns, is_fused):
    (task := tmp_path / f"quantised_{turns}.py").write_text(f"VERSION = {is_fused:d}" + TASK)
    found = run(
        trial_of(
            next(
                grid(
                    f"task={task} sites={4 if is_fused else 8} cell_size=4 steps=4 method=none budget=10 turns={turns}"
                )
            )
        )
    )
    assert found["plain_score"] < -2 and found["score"] > -0.1
