"""`skerry.Standardized` and `skerry.clamped`: a model's own statement of the ranges of its readings."""

import inspect
import math
from collections.abc import Callable, Sequence
from typing import Any

import torch
from torch import Tensor, nn

from skerry.data.nested import leaves, with_leaves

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
    targets: Ranges = ()  # from `clamped`, which only set scales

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

    Other inputs and outputs pass as they are. A loss is given the wrapper and raw rows.
    """

    model: nn.Module

    def __init__(
        self,
        model: nn.Module,
        features: int | Ranges | None = None,
        targets: int | Ranges | None = None,
        axis: int = -1,
        target_axis: int = -1,
    ) -> None:
        super().__init__()
        if max(axis, target_axis) >= 0:
            raise ValueError("count the axes from the end: -2 is that of the channels of a Conv1d")
        model = model.model if isinstance(model, Standardized) else model  # a printed line replaces an earlier one
        self.clamp = nn.Identity() if features is None or isinstance(features, int) else Clamp(features, axis)
        self.features = nn.Identity() if features is None else Units(features, axis, are_targets=False)
        self.model = model
        self.targets = None if targets is None else Units(targets, target_axis, are_targets=True)

    def narrowed(self, standardised: Tensor) -> Tensor:
        """In the type of a model whose weights all have 16 bits. Raw units need more, so the wrapper has its own."""
        types = {weight.dtype for weight in self.model.parameters() if weight.is_floating_point()}
        return standardised.to(types.pop()) if types in ({torch.bfloat16}, {torch.float16}) else standardised

    def inputs(self, features: Tensor) -> Tensor:
        return self.narrowed(self.features(self.clamp(features)))

    def __getattr__(self, name: str) -> Any:
        try:
            return super().__getattr__(name)
        except AttributeError:
            raise AttributeError(
                f"skerry.Standardized has no {name}. A loss gets it and raw rows, so write model.model.{name}. "
                "The inner model reads model.inputs(x), and model.targets(outputs) puts its outputs into raw units"
            ) from None

    def forward(self, *args: Any, **kwargs: Any) -> Any:
        args, kwargs = with_first_input(self.model, args, kwargs, self.inputs)
        outputs = self.model(*args, **kwargs)
        if self.targets is None:
            return outputs
        first, *others = leaves(outputs)
        return with_leaves(outputs, iter([self.targets(first), *others]))


def clamped(model: nn.Module, features: Ranges, axis: int = -1, targets: Ranges | None = None) -> nn.Module:
    """The same model with the same state dict, which clamps its first input and still meets raw units.

    Where `plan` can read no rows, the ranges also set the scales of its first and last layers.
    """
    if _CLAMP not in vars(model):  # or else these ranges replace the earlier ones
        model.register_forward_pre_hook(clamp_first_input, prepend=True, with_kwargs=True)
    vars(model)[_CLAMP] = Clamp(features, axis)  # as a submodule, it would be a Sequential's last layer
    vars(model)[_CLAMP].targets = () if targets is None else _checked(targets, -1)
    return model


_CLAMP = "_clamp_of_features"


def clamp_first_input(model: nn.Module, args: tuple[Any, ...], kwargs: dict[str, Any]) -> tuple[Any, Any]:
    return with_first_input(model, args, kwargs, lambda values: vars(model)[_CLAMP].to(values.device)(values))


def with_first_input(
    model: nn.Module, args: tuple[Any, ...], kwargs: dict[str, Any], change: Callable[[Tensor], Tensor]
) -> tuple[tuple[Any, ...], dict[str, Any]]:
    """Of keywords, it is the one that `forward` names first, in whatever order a caller gives them."""
    if args:
        return (change(args[0]), *args[1:]), kwargs
    forward = (model.model if isinstance(model, Standardized) else model).forward
    name = next(each for each in (*inspect.signature(forward).parameters, *sorted(kwargs)) if each in kwargs)
    return args, kwargs | {name: change(kwargs[name])}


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
