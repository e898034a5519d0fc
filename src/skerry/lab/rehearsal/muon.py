"""Muon (Jordan et al. 2024) for the baseline. PyTorch has its own only from 2.9, and that takes no convolutions."""

import math
from collections.abc import Sequence

import torch
from torch import Tensor

from skerry.formats.whole import WholeSettings
from skerry.merge.align.whole.steps import newton_schulz
from skerry.tensors.cutting import as_matrix

MOMENTUM = 0.9
STEP_SPREAD = 0.2  # against the rate, which is about what AdamW's steps have


class Muon(torch.optim.Optimizer):
    """For parameters with two axes or more."""

    def __init__(self, matrices: Sequence[Tensor], rate: float, decay: float, dtype: torch.dtype) -> None:
        super().__init__(matrices, {"lr": rate, "weight_decay": decay})
        self._dtype = dtype

    @torch.no_grad()
    def step(self, closure: None = None) -> None:  # type: ignore[override]
        (group,) = self.param_groups
        for weight in (each for each in group["params"] if each.grad is not None):
            momentum = self.state[weight].setdefault("momentum", torch.zeros_like(weight))
            ahead = weight.grad.lerp(momentum.lerp_(weight.grad, 1 - MOMENTUM), MOMENTUM)
            matrix = ahead.reshape(as_matrix(tuple(weight.shape), WholeSettings()))
            step = newton_schulz((matrix / matrix.norm().clamp(min=1e-30)).to(self._dtype)).reshape(weight.shape)
            weight.mul_(1 - group["lr"] * group["weight_decay"])
            weight.sub_(step, alpha=group["lr"] * STEP_SPREAD * math.sqrt(max(matrix.shape)))
