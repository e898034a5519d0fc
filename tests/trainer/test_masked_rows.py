"""The trial of standardising refuses no task for rows that its loss leaves out, or for the chance of its scales."""

import math
from functools import partial

import pytest
import torch
from torch import nn
from torch.nn import functional as F

import skerry
from skerry.errors import BadInput
from skerry.trainer import proof
from tests.tasks.test_tracing import Net
from tests.trainer.test_proof import checked


@pytest.fixture(autouse=True)
def unhurried(monkeypatch):
    monkeypatch.setattr(proof, "is_better_unscaled", partial(proof.is_better_unscaled, most_s=math.inf))


def mlp(*first):
    return nn.Sequential(*first, nn.Linear(2, 32), nn.ReLU(), nn.Linear(32, 1))


def coded(*steps):
    z = torch.randn(4000, *steps, 2, generator=torch.Generator().manual_seed(0))
    x = torch.tensor([8.0, 1400]) + torch.tensor([3.0, 200]) * z
    x.view(-1, 2)[::5, 0] = 65535
    return x, 1500 + 600 * z.sum(-1, keepdim=True)


LOSSES = {
    "after the model": lambda model, x, y, known: F.mse_loss(model(x)[known], y[known]),
    "before the model": lambda model, x, y, known: (model(x[known]) - y[known]).square().mean(),
    "by a factor": lambda model, x, y, known: ((model(x) - y).square() * known[..., None]).mean(),
}


def masking(name):
    return lambda model, batch: LOSSES[name](model, *batch, (batch[0] != 65535).all(-1))


@pytest.mark.parametrize(("name", "steps"), [*((name, ()) for name in LOSSES), ("after the model", (6,))])
def test_a_loss_that_leaves_out_rows_with_a_code_is_not_refused(name, steps):
    assert not checked(build_model=mlp, site_data=lambda site: coded(*steps), loss=masking(name))[-1]


def test_a_model_that_would_train_badly_on_the_other_rows_is_refused(monkeypatch):
    monkeypatch.setattr(proof, "TRIAL_STEPS", (256,))
    with pytest.raises(BadInput, match="raw units"):
        checked(build_model=lambda: mlp(nn.Dropout(0.1)), site_data=lambda _: coded(), loss=masking("after the model"))


@pytest.mark.parametrize("seed", range(8))
def test_a_standardized_model_with_a_likelihood_of_skewed_targets_is_not_left_to_the_luck_of_a_trial(seed, monkeypatch):
    def site_data(site):
        z = torch.randn(4000, 2, generator=torch.Generator().manual_seed(seed))
        return 1000 + 10 * z, (5 + 1.3 * z[:, :1]).exp()

    def build_model():
        return skerry.Standardized(Net(lambda m, x: (m.mean(x), m.spread(x).exp()), mean=mlp(), spread=mlp()), 2, 1)

    def loss(model, batch):
        return -torch.distributions.Normal(*model(batch[0])).log_prob(batch[1]).mean()

    def no_trial(*_):
        pytest.fail("its gradient was taken for another")

    monkeypatch.setattr(proof._Trials, "_merit", no_trial)
    assert not checked(build_model=build_model, site_data=site_data, loss=loss)[-1]
