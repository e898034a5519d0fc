"""`skerry.Standardized`: standardising for a model whose own layers cannot take the scales in."""

from typing import Any

import torch
from torch import Tensor, nn


class Units(nn.Module):
    """A gain and an offset for each column, which change nothing until the fleet's scales are folded into them."""

    weight: Tensor
    bias: Tensor

    def __init__(self, columns: int, axis: int) -> None:
        super().__init__()
        self.axis, self.shape = axis, (columns, *[1] * (-1 - axis))
        self.register_buffer("weight", torch.ones(columns, 1))
        self.register_buffer("bias", torch.zeros(columns))

    def forward(self, values: Tensor) -> Tensor:
        return values * self.weight.view(self.shape) + self.bias.view(self.shape)


class Standardized(nn.Module):
    """Takes and gives raw units, while `model` meets only standardised ones.

    `features` and `targets` count the columns of the first input and of the first output, along axes that count from
    the end. Leave `targets` out for classes and flags. A task's `loss` is given `model` and standardised rows.
    """

    def __init__(
        self, model: nn.Module, features: int, targets: int | None = None, axis: int = -1, target_axis: int = -1
    ) -> None:
        super().__init__()
        if max(axis, target_axis) >= 0:
            raise ValueError("count the axes from the end: -2 is that of the channels of a Conv1d")
        self.features, self.model = Units(features, axis), model
        self.targets = None if targets is None else Units(targets, target_axis)

    def narrowed(self, standardised: Tensor) -> Tensor:
        """In the type of a model whose weights all have 16 bits. Raw units need more, so the wrapper has its own."""
        types = {weight.dtype for weight in self.model.parameters() if weight.is_floating_point()}
        return standardised.to(types.pop()) if types in ({torch.bfloat16}, {torch.float16}) else standardised

    def forward(self, features: Tensor, *others: Any) -> Any:
        outputs = self.model(self.narrowed(self.features(features)), *others)
        if self.targets is None:
            return outputs
        return self.targets(outputs) if isinstance(outputs, Tensor) else (self.targets(outputs[0]), *outputs[1:])
