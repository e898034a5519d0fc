"""Finds out what a last layer's outputs are compared with, in any loss and any loop.

A batch does not tell: a loss may divide its labels by 1,000, compare the outputs with the inputs, or take them for
logits. So for a run's first steps the outputs are an `Output`, a tensor that follows itself through changes of shape
and sums, and reports the target once a squared or absolute error, or a subtraction, meets one. Anything else that is
done to it gives a plain tensor, and the layer stays unscaled.
"""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Any, Protocol

import torch
from torch import Tensor
from torch.utils._pytree import tree_leaves, tree_map_only

# The slope of each loss is the size of its error, held between these limits.
SLOPES = {"mse_loss": (0.0, math.inf), "l1_loss": (1.0, 1.0), "smooth_l1_loss": (0.0, 1.0), "huber_loss": (0.0, 1.0)}
SUBTRACTIONS = {"sub", "subtract", "__sub__", "__rsub__"}
ADDITIONS = {"add", "add_", "__add__", "__radd__", "__iadd__"}
KEEPING = {"float", "double", "to", "type_as", "contiguous", "clone", "relu", "relu_", "clamp", "clamp_min", "softplus"}
MOVING = {"view", "view_as", "reshape", "reshape_as", "flatten", "unflatten", "squeeze", "unsqueeze", "__getitem__"}
MOVING |= {"transpose", "permute", "movedim", "t", "flip", "cat", "concat", "stack", "unbind", "chunk", "split"}
LEAST_WEIGHT = 0.01  # a loss that weighs an error by less has allowed for its units already
ROOT = 0.0, 50.0  # marks the root of a squared error, also in checkpoints. These are no limits: see `typical_spread`
MOST_PARTS = 64  # by which a loop may divide a root, as it does to accumulate


class Layer(Protocol):
    slopes: tuple[float, float] | None
    trained_batches: int

    def see_targets(self, targets: Tensor, units: Tensor, outputs: Tensor) -> Tensor: ...


class Nesting:
    """Whether the model's `forward` is running. A subtraction in there is part of the model, and no error."""

    is_inside = False

    def __init__(self) -> None:
        self.spreads: dict[Layer, Tensor] = {}  # in which errors count for now: see `spreads`
        self.by_hand: set[tuple[float, float] | None] = set()  # the slopes that subtractions have had

    def enter(self, *_: object) -> None:
        self.is_inside = True

    def leave(self, *_: object) -> None:
        self.is_inside = False


@dataclass
class Origin:
    """For each value of an `Output`: what has been added to it, and for each layer the unit that wrote it, or -1."""

    added: Tensor
    nesting: Nesting
    units: dict[Layer, Tensor] = field(default_factory=dict)


class Output(Tensor):
    origin: Origin | None = None

    @staticmethod
    def watched(values: Tensor, layer: Layer, units: Tensor, nesting: Nesting) -> Tensor:
        return _marked(values, Origin(torch.zeros_like(values), nesting, {layer: units}))

    @classmethod
    def __torch_function__(
        cls, func: Any, types: Sequence[type], args: Sequence[Any] = (), kwargs: Mapping[str, Any] | None = None
    ) -> Any:
        name, kwargs = getattr(func, "__name__", ""), kwargs or {}
        with torch._C.DisableTorchFunctionSubclass():
            origins = [origin for arg in tree_leaves(args[:2]) if (origin := getattr(arg, "origin", None))]
            if not origins or not (torch.is_grad_enabled() or origins[0].nesting.spreads):
                return func(*args, **kwargs)
            origin, is_pair = origins[0], len(origins) == 1 and len(args) > 1 and isinstance(args[1], Tensor)
            if is_pair and (name in SLOPES or (name in SUBTRACTIONS and not origin.nesting.is_inside)):
                return _compare(func, args, kwargs, origin, SLOPES.get(name))
            own = args[0] if getattr(args[0], "origin", None) else args[-1]
            before = own.detach().clone() if name in ADDITIONS else None
            result = func(*args, **kwargs)
            if name in MOVING:
                return _move(func, args, kwargs, origins, result)
            if name in KEEPING and own is args[0] and result.is_floating_point() and result.shape == own.shape:
                return _marked(result, origin)
            if before is not None and len(origins) == 1 and result.shape == before.shape:
                return _marked(result, replace(origin, added=origin.added + (result.detach() - before)))
            if result is args[0] and isinstance(result, Output):  # it was changed in place
                result.origin = None
            return result


def _marked(values: Tensor, origin: Origin) -> Tensor:
    output = values.as_subclass(Output)
    output.origin = origin
    return output


def _move(func: Any, args: Sequence[Any], kwargs: Mapping[str, Any], origins: list[Origin], result: Any) -> Any:
    def moved(layer: Layer | None) -> list[Tensor]:
        def stand_in(part: Tensor) -> Tensor:
            origin = getattr(part, "origin", None)
            if layer is None:
                return (origin.added if origin else torch.zeros_like(part)).contiguous()
            return (
                origin.units[layer].contiguous()
                if origin and layer in origin.units
                else torch.full(part.shape, -1, device=part.device)
            )

        return tree_leaves(func(tree_map_only(Tensor, stand_in, args[0]), *args[1:], **kwargs))

    units = {layer: moved(layer) for origin in origins for layer in origin.units}
    marked = [
        _marked(part, Origin(added, origins[0].nesting, {layer: each[at] for layer, each in units.items()}))
        for at, (part, added) in enumerate(zip(tree_leaves(result), moved(None), strict=True))
    ]
    return marked[0] if isinstance(result, Tensor) else tuple(marked)


def _compare(
    func: Any, args: Sequence[Any], kwargs: Mapping[str, Any], origin: Origin, slopes: tuple[float, float] | None
) -> Any:
    is_first = getattr(args[0], "origin", None) is origin
    outputs, targets = args[:2] if is_first else args[1::-1]
    is_for_each_row = targets.ndim == outputs.ndim and targets.shape[:1] == outputs.shape[:1]
    fits = is_for_each_row and all(size in (1, full) for size, full in zip(targets.shape, outputs.shape, strict=True))
    if not fits or targets.grad_fn is not None:
        return func(*args, **kwargs)
    wanted = targets.detach() - origin.added
    for layer, units in origin.units.items():
        written = (outputs - origin.added)[own := units >= 0]
        change = layer.see_targets(wanted[own], units[own], written) - written
        outputs = outputs + torch.zeros(own.shape, dtype=change.dtype, device=change.device).masked_scatter(own, change)
    error = func(*((outputs, targets) if is_first else (targets, outputs)), *args[2:], **kwargs)

    def note_slopes(gradient: Tensor) -> None:
        found, weight = (slopes, gradient.abs().sum()) if slopes else _slopes_of(error.detach(), gradient)
        is_root = (
            found == SLOPES["mse_loss"]
            # A square whose weight is constant must not pass for a root by chance, as its error falls.
            and not any(layer.trained_batches and layer.slopes in (None, found) for layer in origin.units)
            and _is_root(error.detach(), weight, is_squared=bool(slopes))
        )
        if not gradient.isfinite().all() and any(layer.slopes == ROOT for layer in origin.units):
            return
        found = found if is_root or weight >= LEAST_WEIGHT else None
        origin.nesting.by_hand.update(() if slopes else [found])
        for layer in origin.units:
            layer.slopes = ROOT if is_root else found

    counted = [layer for layer in origin.units if layer in origin.nesting.spreads]
    is_known = counted and all(layer.slopes for layer in counted) and (slopes or origin.nesting.by_hand)
    if error.requires_grad and not is_known:
        error.register_hook(note_slopes)
    is_plain = slopes or (None not in origin.nesting.by_hand and len(origin.nesting.by_hand) == 1)
    if not (counted and is_plain):  # another subtraction, such as a penalty's, cannot be told from the error's
        return error
    sizes = torch.ones(outputs.shape, device=outputs.device)
    for layer in counted:
        units, spreads = origin.units[layer], origin.nesting.spreads[layer].to(sizes.device)
        sizes = torch.where(units >= 0, spreads[units], sizes)
    if outputs.requires_grad and all(layer.slopes == ROOT for layer in counted):  # the root now meets no units
        typical = torch.ones_like(sizes)
        for layer in counted:
            spreads = origin.nesting.spreads[layer].to(sizes.device)
            typical = torch.where(origin.units[layer] >= 0, typical_spread(spreads), typical)
        outputs.register_hook(lambda gradient: (gradient / typical).to(gradient.dtype))
    zero = error - error.detach()  # it carries the gradient, which must stay as it is
    if slopes:
        gaps = (outputs - targets).detach() / sizes
        return func(gaps, torch.zeros_like(gaps), *args[2:], **kwargs) + zero
    return error.detach() / sizes + (zero * sizes if SLOPES["mse_loss"] in origin.nesting.by_hand else zero)


def typical_spread(spreads: Tensor) -> Tensor:
    """A root's gradient is the squared error's, divided by the root itself. Raw units multiply that by this."""
    return spreads.double().square().mean().sqrt().to(spreads.dtype)


def _is_root(errors: Tensor, weight: Tensor, is_squared: bool) -> bool:
    """Whether that is the weight which the root of their mean square gives them, or a whole part of it."""
    size = 2 * errors.float().mean().sqrt() if is_squared else errors.float().square().mean().sqrt()
    parts = 1 / (weight * size)
    return bool(parts.round() <= MOST_PARTS and (parts / parts.round() - 1).abs() < 1e-4)


def _slopes_of(errors: Tensor, gradient: Tensor) -> tuple[tuple[float, float] | None, Tensor]:
    """Recognises a squared or absolute error that is written by hand, and weighs all its terms alike."""
    for name, plain in (("mse_loss", errors), ("l1_loss", errors.sign())):
        factor = gradient.abs().sum() / plain.abs().sum()
        if torch.allclose(gradient, factor * plain, rtol=1e-3, atol=0):
            return SLOPES[name], factor * errors.numel()
    return None, gradient.new_zeros(())
