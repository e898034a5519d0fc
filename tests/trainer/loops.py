"""Optimizers, and bodies of loops, as users write them."""

import torch
from torch import nn
from torch.utils.data import DataLoader, TensorDataset

FEATURES, TARGETS = torch.randn(4, 8, 3, generator=torch.Generator().manual_seed(0)).split(2, dim=2)
BATCHES = list(zip(FEATURES, TARGETS, strict=True))


def loader_of(*tensors, size=None):
    """By default, one batch holds all rows."""
    return DataLoader(TensorDataset(*tensors), size or len(tensors[0]))


def new_model():
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(2, 4), nn.BatchNorm1d(4), nn.Linear(4, 1))
    model[1].eval()
    return model


class Wrapper(torch.optim.Optimizer):
    def __init__(self, parameters, rate):
        super().__init__(parameters, {})
        self.inner = torch.optim.SGD(self.param_groups, rate)

    def step(self, closure=None):
        return self.inner.step(closure)


class Subclass(torch.optim.SGD):
    def step(self, closure=None):
        return super().step(closure)


class SharpnessAware(Wrapper):
    def step(self, closure):
        closure()
        weights = self.param_groups[0]["params"]
        moves = [each.grad * 1e-4 for each in weights]
        for each, move in zip(weights, moves, strict=True):
            each.data += move
        loss = closure()
        for each, move in zip(weights, moves, strict=True):
            each.data -= move
        self.inner.step()
        return loss


class Lookahead(Wrapper):
    def __init__(self, parameters, rate):
        super().__init__(parameters, rate)
        self.slow, self.count = [torch.zeros_like(each) for each in self.param_groups[0]["params"]], 0

    def step(self):
        self.inner.step()
        self.count += 1
        if self.count % 3 == 0:
            for fast, slow in zip(self.param_groups[0]["params"], self.slow, strict=True):
                fast.data.copy_(slow.lerp_(fast.data, 0.5))


def loss_of(model, batch):
    return nn.functional.mse_loss(model(batch[0]), batch[1])


def plain(model, optimizer, batch, _):
    optimizer.zero_grad()
    loss_of(model, batch).backward()
    optimizer.step()


def with_closure(model, optimizer, batch, _):
    def closure():
        optimizer.zero_grad()
        (loss := loss_of(model, batch)).backward()
        return loss

    assert optimizer.step(closure) > 0
