"""The step suits weights of any size and shape, and obeys what a task states: see docs/contract.md."""

import copy
import importlib
from unittest import mock

import numpy as np
import pytest
import torch
from torch import nn

import skerry
from skerry.errors import BadInput
from skerry.formats.whole import WholeSettings
from skerry.lab.simulate.run import run
from skerry.lab.simulate.sweep import grid, trial_of
from skerry.lab.simulate.trial import set_up
from skerry.learning.recipe import Recipe
from skerry.merge.align.whole import owner
from skerry.merge.align.whole.parts import parts_of
from skerry.merge.align.whole.states import State
from skerry.merge.align.whole.steps import Pace
from skerry.passes.sketched.shared import SharedModel
from skerry.passes.whole.replica import Replica
from skerry.tasks.loading import SiteInfo, load_task
from skerry.tasks.model import initial_model, state_of
from skerry.tasks.objective import Objective


def from_zoo(name):
    torch.manual_seed(0)
    task = importlib.import_module(f"benchmarks.zoo.{name}")
    return task.build_model(), task.site_data(SiteInfo(0, 1, "", "", 0))


def floor_share(model, rows):
    return Replica(model, WholeSettings()).floor_share(lambda: tuple(each[:64] for each in rows))


def blocks_of(model, settings=WholeSettings(), **weights):  # noqa: B008
    blocks = Replica(model, settings, contract=skerry.Contract(weights=weights)).blocks
    return {piece.name: block for block in blocks for piece in block.pieces}


def test_a_network_of_sines_learns_in_whole_passes_at_its_first_attempt():
    line = "task=benchmarks.zoo.sines sites=8 cell_size=4 turns=whole budget=18 train=false split.visit_rows=128"
    figures = run(trial_of(next(grid(line))))
    assert figures["r2"] > 90 and not figures["retreats"]


def test_a_network_of_sines_learns_with_the_default_optimizer():
    model, (x, y) = from_zoo("sines")
    recipe = Recipe(model, None, loss=Objective("quantities").loss)
    for step in range(250):
        recipe.step(tuple(each[step % 31 * 128 :][:128] for each in (x, y)), step / 250)
    assert (model(x) - y).square().mean() < 0.2 * y.var()


@pytest.mark.parametrize("name", ["plain", "tiny", "layer_scale", "experts"])
def test_weights_that_must_grow_keep_their_whole_floor(name):
    assert floor_share(*from_zoo(name)) == 1


def test_the_floor_rises_once_a_last_layer_of_zeros_has_grown():
    model, rows = from_zoo("zeros")
    assert 0.25 < floor_share(model, rows) < 1
    nn.init.normal_(model[-1].weight, std=0.1)
    assert floor_share(model, rows) == 1


@pytest.mark.parametrize("spacing", [0.03, 0.4])
def test_rounded_activations_cost_no_floor(spacing):
    model, rows = from_zoo("zeros")
    nn.init.normal_(model[-1].weight, std=0.1)
    model[-1].register_forward_pre_hook(lambda _, inputs: (inputs[0] / spacing).round() * spacing)
    assert floor_share(model, rows) == 1


def test_trying_a_step_leaves_no_mark():
    model, rows = from_zoo("sines")
    model.register_forward_pre_hook(lambda _, inputs: inputs[0].add_(torch.randn(1)))
    before, state = copy.deepcopy((model.state_dict(), rows)), torch.get_rng_state()
    assert floor_share(model.train(), rows) < 0.15
    torch.testing.assert_close((model.state_dict(), rows), before, rtol=0, atol=0)
    assert model.training and torch.get_rng_state().equal(state)


def test_a_model_whose_outputs_are_unknown_measures_no_floor():
    model, rows = from_zoo("sines")
    before = copy.deepcopy(model.state_dict())
    model.register_forward_hook(lambda *parts: {"field": parts[-1]})
    assert floor_share(model, rows) is None
    torch.testing.assert_close(model.state_dict(), before, rtol=0, atol=0)


def test_stacked_experts_are_no_rows_of_one_matrix_but_filters_are():
    assert blocks_of(from_zoo("experts")[0])["2.down"].shape == (8 * 48, 32)
    assert blocks_of(nn.Conv1d(8, 4, 31))["weight"].shape == (4, 8 * 31)


def test_a_plan_of_an_earlier_release_keeps_its_blocks():
    blocks = blocks_of(from_zoo("experts")[0], WholeSettings(side=2048))
    assert blocks["2.down"].shape == (8, 48 * 32) and blocks["2.router.weight"].fineness == 1


def test_small_matrices_are_rounded_finely_and_no_part_has_a_far_longer_gradient():
    blocks = blocks_of(from_zoo("state_space")[0])
    assert blocks["frequency"].fineness > 1 and not blocks["frequency"].is_end and blocks["head.3.weight"].fineness == 1
    model, settings = nn.Sequential(nn.Linear(12, 256), *(nn.Linear(256, 256) for _ in range(3))), WholeSettings(100**2)
    assert max(part.load for part in parts_of(Replica(model, settings).blocks, settings)) <= 100**2


@pytest.mark.parametrize(
    ("role", "kind", "shape"),
    [
        (None, "matrix", (64, 24)),
        ("stack", "matrix", (256, 6)),
        ("table", "table", (64, 24)),
        ("values", "vectors", (48, 32)),
    ],
)
def test_a_stated_role_is_obeyed(role, kind, shape):
    model = nn.ParameterDict({"experts": torch.randn(64, 4, 6)})
    block = blocks_of(model, **{"exp*": skerry.Weights(role=role), "*": skerry.Weights(role="matrix")})["experts"]
    assert (block.kind, block.shape) == (kind, shape)


@pytest.mark.parametrize("name", ["1.weight", "1.bias", "2.down"])
def test_a_stated_rate_scales_only_those_steps_in_passes_and_in_local_training(name):
    def steps(rate):
        (model, (x, y)), weights = from_zoo("experts"), {name: skerry.Weights(rate=rate)}
        before, passed = copy.deepcopy(model.state_dict()), {k: v.numpy().copy() for k, v in model.state_dict().items()}
        for block in set(blocks_of(model, **weights).values()):
            total = np.random.default_rng(0).standard_normal(block.shape, np.float32)
            owner.apply(state := State(block, WholeSettings()), total, Pace(1.0))
            block.put(state.weights, passed)
        Recipe(model, y.bincount(), pretrained=True, contract=skerry.Contract(weights=weights)).step(
            (x[:64], y[:64]), 0.0
        )
        ends = passed, model.state_dict()
        return [
            {key: float((before[key] - torch.as_tensor(end[key])).norm()) for key in (name, "4.weight")} for end in ends
        ]

    for slow, usual in zip(steps(0.25), steps(1.0), strict=True):
        assert usual[name] > 0 and slow == pytest.approx(usual | {name: usual[name] / 4}, rel=0.02)


def test_weights_with_a_low_rate_hardly_fade():
    def left(rate, size=1.0):
        (layer := nn.Linear(8, 8)).weight.data *= size
        block = blocks_of(layer, weight=skerry.Weights(rate=rate))["weight"]
        owner.apply(state := State(block, WholeSettings()), block.base, Pace(0.0, 0.5))
        return np.linalg.norm(state.weights) / np.linalg.norm(block.base)

    assert left(1.0) == pytest.approx(0.5) and left(0.1) > 0.99
    assert left(1.0, size=100.0) > 0.98  # such as frequencies, whose steps are short too


def test_a_pattern_that_fits_nothing_is_refused(tmp_path):
    contract = 'CONTRACT = skerry.Contract(weights={"*.freq": skerry.Weights(rate=0.3)})'
    (path := tmp_path / "task.py").write_text(f"import skerry\nfrom benchmarks.zoo.state_space import *\n{contract}")
    with pytest.raises(BadInput, match=r'"\*.freq" in the contract.s weights fits no parameter.*frequency'):
        initial_model(load_task(path), 0)


@pytest.mark.parametrize("wrong", [{"role": "filter"}, {"rate": 0}, {"rate": float("nan")}, {"rate": "low"}])
def test_an_unknown_role_or_an_unsound_rate_is_refused(wrong):
    with pytest.raises(TypeError, match=f"{next(iter(wrong))} must be"):
        skerry.Weights(**wrong)


STATING = """
import skerry, torch
CONTRACT = skerry.Contract(weights={"*.weight": skerry.Weights(%s)})
def build_model(): return torch.nn.Sequential(torch.nn.Linear(64, 64, bias=False))
def site_data(site): return torch.randn(200, 64), torch.randn(200, 64)
"""


def set_up_stating(path, facts, turns):
    path.write_text(STATING % facts)
    return set_up(trial_of(next(grid(f"task={path} sites=8 cell_size=4 budget=200 turns={turns}"))))


def test_the_planner_foresees_the_bytes_of_a_stated_role(tmp_path):
    plain, stated = (set_up_stating(tmp_path / f"t{len(x)}.py", x, "whole").visits for x in ("", 'role="values"'))
    assert stated.gradient_bytes > 4 * plain.gradient_bytes


def test_sketched_passes_obey_a_stated_role_and_rate(tmp_path):
    begun = []
    for facts in ("", 'role="values", rate=0.25'):
        setup = set_up_stating(tmp_path / f"t{len(facts)}.py", facts, "sketch")
        state = state_of(setup.initial)
        model = SharedModel(setup.align.sums, setup.initial, state, state, 0)
        model.begin(mock.Mock(number=0), [], [])
        begun.append(model.descent)
    plain, stated = (np.linalg.norm([block._length for block in each.blocks]) for each in begun)
    assert begun[1].weights["0.weight"].shape == (64 * 64, 1) and stated == pytest.approx(plain / 4)
