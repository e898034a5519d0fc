"""`skerry.Standardized` and `skerry.clamped`: a model's own statement of the ranges of its readings."""

import math
from collections.abc import Sequence
from typing import Any

import torch
from torch import Tensor, nn

Ranges = Sequence[tuple[float, float]]

SPREADS = 4.0  # in a range, which so maps to -2..2
MARGIN = 0.25  # of a range's width: readings are clamped that far outside it, which is at -3 and 3


class Units(nn.Module):
    """A gain and an offset for each column. Without ranges they change nothing, until the plan's are folded in."""

    weight: Tensor
    bias: Tensor

    def __init__(self, columns: int | Ranges, axis: int, *, are_targets: bool) -> None:
        super().__init__()
        ranges = [] if isinstance(columns, int) else _checked(columns, axis)
        self.stated = [((low + high) / 2, (high - low) / SPREADS) for low, high in ranges]  # centres and spreads
        scales = [(0.0, 1.0)] * columns if isinstance(columns, int) else self.stated
        pairs = [(spread, centre) if are_targets else (1 / spread, 0 - centre / spread) for centre, spread in scales]
        self.axis, self.shape = axis, (len(pairs), *[1] * (-1 - axis))
        self.register_buffer("weight", torch.tensor([[gain] for gain, _ in pairs]))
        self.register_buffer("bias", torch.tensor([offset for _, offset in pairs]))

    def forward(self, values: Tensor) -> Tensor:
        return values * self.weight.view(self.shape) + self.bias.view(self.shape)


class Clamp(nn.Module):
    """The limits are no part of the model's file, so a later run may widen them and keep its weights."""

    limits: Tensor
    targets: Ranges = ()  # from `clamped`, which only set the scales of new outputs

    def __init__(self, ranges: Ranges, axis: int) -> None:
        super().__init__()
        ends = [(low - MARGIN * (high - low), high + MARGIN * (high - low)) for low, high in _checked(ranges, axis)]
        self.axis, self.is_on = axis, True  # it is off for skerry's made-up batches, which it would make all alike
        self.register_buffer("limits", torch.tensor(ends).T.reshape(2, -1, *[1] * (-1 - axis)), persistent=False)

    def forward(self, values: Tensor) -> Tensor:
        return values.clamp(self.limits[0], self.limits[1]) if self.is_on else values


class Standardized(nn.Module):
    """Takes and gives raw units, while `model` meets only standardised ones.

    `features` has a range `(low, high)` for each column of the first input, or one for all. Readings far outside their
    range are clamped. `targets` has the ranges of the first output: leave it out for classes and flags. A count of
    columns in place of ranges leaves the scales to `plan`, and clamps nothing. The axes count from the end.

    A task's `loss` is given `model` and standardised rows.
    """

    model: nn.Module

    def __init__(
        self,
        model: nn.Module,
        features: int | Ranges,
        targets: int | Ranges | None = None,
        axis: int = -1,
        target_axis: int = -1,
    ) -> None:
        super().__init__()
        if max(axis, target_axis) >= 0:
            raise ValueError("count the axes from the end: -2 is that of the channels of a Conv1d")
        model = model.model if isinstance(model, Standardized) else model  # a printed line replaces an earlier one
        self.clamp = nn.Identity() if isinstance(features, int) else Clamp(features, axis)
        self.features, self.model = Units(features, axis, are_targets=False), model
        self.targets = None if targets is None else Units(targets, target_axis, are_targets=True)

    def narrowed(self, standardised: Tensor) -> Tensor:
        """In the type of a model whose weights all have 16 bits. Raw units need more, so the wrapper has its own."""
        types = {weight.dtype for weight in self.model.parameters() if weight.is_floating_point()}
        return standardised.to(types.pop()) if types in ({torch.bfloat16}, {torch.float16}) else standardised

    def inputs(self, features: Tensor) -> Tensor:
        return self.narrowed(self.features(self.clamp(features)))

    def forward(self, features: Tensor, *others: Any) -> Any:
        outputs = self.model(self.inputs(features), *others)
        if self.targets is None:
            return outputs
        return self.targets(outputs) if isinstance(outputs, Tensor) else (self.targets(outputs[0]), *outputs[1:])


def clamped(model: nn.Module, features: Ranges, axis: int = -1, targets: Ranges | None = None) -> nn.Module:
    """The same model with the same state dict, which clamps its first input as `Standardized` does.

    It is for a model that goes on from a parent, whose file would not fit a wrapper.
    """
    if _CLAMP not in vars(model):  # or else these ranges replace the earlier ones
        model.register_forward_pre_hook(clamp_first_input, prepend=True)
    vars(model)[_CLAMP] = Clamp(features, axis)  # as a submodule, it would be a Sequential's last layer
    vars(model)[_CLAMP].targets = () if targets is None else _checked(targets, -1)
    return model


_CLAMP = "_clamp_of_features"


def clamp_first_input(model: nn.Module, args: tuple[Any, ...]) -> tuple[Any, ...]:
    return vars(model)[_CLAMP].to(args[0].device)(args[0]), *args[1:]


def clamps_in(model: nn.Module) -> list[Clamp]:
    return [each for module in model.modules() for each in (module, vars(module).get(_CLAMP)) if type(each) is Clamp]


def _checked(ranges: Ranges, axis: int) -> list[tuple[float, float]]:
    try:
        pairs = [(float(low), float(high)) for low, high in ranges]
    except (TypeError, ValueError):
        pairs = []
    if not pairs or axis >= 0 or not all(-math.inf < low < high < math.inf for low, high in pairs):
        raise ValueError("give a range (low, high) for each column, with low under high, as in [(0, 25), (0, 2200)]")
    return pairs
