"""A loop's model is scored as it will ship, whatever makes it noisy in training."""

import pytest
import torch
from torch import nn
from torch.utils.checkpoint import checkpoint

from skerry.trainer.aligning.loop_modes import ScoringModes
from tests.trainer.test_loop_gradients import BATCHES, drive, gradients_of


class Noisy(nn.Linear):
    def forward(self, features):
        return super().forward(nn.functional.dropout(features, 0.5, self.training))


class Recurrent(nn.Module):
    def __init__(self):
        super().__init__()
        self.lstm = nn.LSTM(2, 1, num_layers=2, dropout=0.5)

    def forward(self, features):
        return self.lstm(features)[0]


class TwoHeads(nn.Sequential):
    def forward(self, features):
        return (self[0](features), features) if self.training else self[0](features)


def loss(model, batch):
    outputs = model(batch[0])
    return ((outputs[0] if isinstance(model, TwoHeads) else outputs) - batch[1]).square().mean()


def body(model, optimizer, batch, _):
    model.train()
    optimizer.zero_grad()
    loss(model, batch).backward()
    optimizer.step()


@pytest.mark.parametrize("given", [None, loss])
@pytest.mark.parametrize("build", [lambda: Noisy(2, 1), Recurrent, lambda: TwoHeads(Noisy(2, 1))])
def test_a_loop_scores_the_model_that_ships(build, given):
    gradients, loop = gradients_of(model := build(), withheld=BATCHES, loss=given)
    losses = drive(loop, gradients.score(BATCHES), body, torch.optim.SGD(model.parameters()))
    assert not isinstance(model, Recurrent) or model.lstm.dropout == 0.5
    assert losses == pytest.approx([(model.eval()(x) - y).square().mean().item() for x, y in BATCHES])


def test_trying_the_modes_breaks_no_gradient_checkpoint():
    model = nn.Sequential(nn.Linear(4, 4), nn.Tanh(), nn.Linear(4, 1))
    with (modes := ScoringModes(model)).learning():
        checkpoint(model, torch.ones(2, 4), use_reentrant=False).sum().backward()
    assert modes.are_known and model[0].weight.grad.any()
