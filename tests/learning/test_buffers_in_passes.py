"""Both kinds of passes keep a spectral norm a bound, and leave alone the statistics that training has left alone."""

import copy

import numpy as np
import pytest
import torch
from torch import nn

from skerry.formats.whole import WholeSettings
from skerry.learning.resting import RestingInPasses
from skerry.passes.sketched.aligner import Aligner
from skerry.passes.whole.replica import Replica
from skerry.tasks.model import layout_of, load_state, state_of
from skerry.tensors.correction import apply
from tests.passes.sketched.test_aligner import ROWS, SITES, Fleet, classifier, one_class_each


def sketched(average, initial):
    class FromInitial(Fleet):
        def aligner(self, model):
            return Aligner(self.plan, model, self.average, initial, rows=ROWS, seed=1, sites=SITES)

    (fleet := FromInitial(average, [(3 * x + 1, y) for x, y in one_class_each()], passes=30)).run()
    return apply(fleet.average, fleet.handed[0], layout_of(average))


def whole(average, initial):
    model, random = copy.deepcopy(average), np.random.default_rng(0)
    replica = Replica(model, WholeSettings(), None, RestingInPasses(model, state_of(model), initial))
    replica.load((each, each.base + random.normal(0, 0.1, each.base.shape).astype("f")) for each in replica.blocks)
    return {**state_of(average), **replica.moved()}


@pytest.mark.parametrize("passes", [sketched, whole])
@pytest.mark.parametrize("bound", [nn.utils.parametrizations.spectral_norm, nn.utils.spectral_norm])
def test_a_spectral_norm_holds_in_the_model_that_ships(passes, bound):
    model = classifier(bound(nn.Linear(64, 64)))
    load_state(model, passes(model, state_of(model)))
    model.eval()(torch.zeros(1, 20))
    assert torch.linalg.matrix_norm(model[1].weight, 2).item() == pytest.approx(1, abs=0.03)


@pytest.mark.parametrize("passes", [sketched, whole])
@pytest.mark.parametrize("was_frozen", [True, False])
def test_statistics_that_no_training_moved_stay_to_the_bit(passes, was_frozen):
    initial = copy.deepcopy(state_of(model := classifier(nn.BatchNorm1d(64, affine=False))))
    model.train(not was_frozen)(torch.randn(8, 20))
    for weight in model.parameters():
        weight.data += 0.001
    before, after = copy.deepcopy(state_of(model)), passes(model, initial)
    assert all(np.array_equal(before[name], after[name]) == was_frozen for name in ("1.running_mean", "1.running_var"))
