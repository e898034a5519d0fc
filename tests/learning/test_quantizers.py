"""The ranges of a quantised model follow the passes, so it scores as well once its observers are off."""

import copy

import numpy as np
import pytest
import torch
from msgspec import UNSET
from msgspec.structs import replace

from skerry.formats.whole import WholeSettings
from skerry.lab.simulate.run import run
from skerry.lab.simulate.sweep import grid, trial_of
from skerry.passes.whole.replica import Replica
from skerry.tasks.conversion import convert
from skerry.tasks.model import layout_of, load_state, state_of
from skerry.tasks.observers import start_observers
from skerry.tensors import correction
from skerry.tensors.state import state_digest
from skerry.verify.correction import corrected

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


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize(("version", "batches"), [(0, 100), (1, 0), (0, 0)])
def test_a_site_that_saw_no_row_writes_ranges_that_suit_the_weights(version, batches):
    exec(TASK, task := {"VERSION": version})
    average, (features, _) = start_observers(task["build_model"]()), task["rows"](0)
    for _ in range(batches):
        average(features[:64])
    member, writer = (Replica(copy.deepcopy(average), WholeSettings()) for _ in range(2))
    weights = [3 * block.base for block in member.blocks]
    for _ in range(40):
        member.load(zip(member.blocks, weights, strict=True))
        with member.norms.watched():
            member.model(features).sum().backward()
        member.add_gradient(sums := {}, 1)
        for block, values, errors in zip(member.blocks, weights, member.as_blocks(sums, 1), strict=True):
            values -= errors * (block.kind == "statistics")
    writer.load(zip(writer.blocks, weights, strict=True))
    layout, before = layout_of(average), state_of(average)
    chunks = correction.encode(before | writer.moved(), before, layout, 12)
    load_state(average, after := correction.apply(before, chunks, layout))
    assert state_digest(layout, corrected(layout, before, chunks)) == state_digest(layout, after)
    quantised = average.apply(task["quantization"].disable_observer)(features)
    exact = average.apply(task["quantization"].disable_fake_quant)(features)
    assert torch.dist(quantised, exact) < 0.1 * exact.norm()


@pytest.mark.filterwarnings("ignore")
def test_a_run_that_an_earlier_release_planned_keeps_its_zero_points_and_its_chunks():
    exec(TASK, task := {"VERSION": 0})
    model = start_observers(task["build_model"]())
    convert(model, layout := replace(layout_of(model), zero_points=UNSET))
    before, replica = state_of(model), Replica(model, WholeSettings())
    replica.load((block, block.base - 1) for block in replica.blocks)
    assert all(np.array_equal(values, before[name]) for name, values in state_of(model).items() if "zero_point" in name)
    floats = replace(layout, tensors=tuple(each for each in layout.tensors if each.is_float))
    after = before | replica.moved()
    assert correction.encode(after, before, layout, 12) == correction.encode(after, before, floats, 12)
