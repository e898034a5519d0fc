"""Wild readings that are pulled in for the weights, while the user's own code can still tell what they were.

A model, a loss or a loop may deal with a code itself, as in `torch.where(x == -9999, 0, x)` or `x.clamp(min=0)`, and
the shipped model then meets whatever that gives. So up to the first weight, all that is done to a batch is also done to
the readings as they were, and to ones half as wild. A result that is no float, such as a mask or an index, goes by the
readings as they were. And where half as wild gives the very same value, the code has dealt with it, and that counts.
"""

from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from typing import Any, cast

import torch
from torch import Tensor, nn

from skerry.data.nested import leaves, with_leaves
from skerry.tasks.undo import random_state_kept


class Tamed(Tensor):
    """Outside PyTorch's operations, as in NumPy or TorchScript, it is just the readings that were pulled in."""

    versions: tuple[Tensor, Tensor, Tensor]  # pulled in, half as wild, and as they were

    @staticmethod
    def of(pulled_in: Tensor, raw: Tensor) -> Tensor:
        half = torch.where(pulled_in == raw, raw, pulled_in / 2 + raw / 2)
        return cast(Tensor, _joined(pulled_in, half, raw.clone()))

    @classmethod
    def __torch_function__(
        cls, func: Any, types: Sequence[type], args: Sequence[Any] = (), kwargs: Mapping[str, Any] | None = None
    ) -> Any:
        call, given = (args, kwargs or {}), list(leaves((args, kwargs or {})))

        def result_on(version: int, other: Callable[[Tensor], Tensor]) -> Any:
            each = (_version(leaf, version, other) for leaf in given)
            positional, named = with_leaves(call, each)
            return func(*positional, **named)

        wilder = []
        if not any(_learns(_version(leaf, 0, lambda plain: plain)) for leaf in given):
            for version in (1, 2):
                with suppress(Exception), random_state_kept():
                    wilder.append(list(leaves(result_on(version, Tensor.clone))))  # `func` may write to its arguments
        result = result_on(0, lambda plain: plain)
        if [len(each) for each in wilder] != [len(found := list(leaves(result)))] * 2:
            return result
        return with_leaves(result, map(_joined, found, *wilder))


def with_gaps(values: Tensor) -> Tensor:
    """NaN in place of the readings that are still pulled in."""
    if not isinstance(values, Tamed):
        return values
    pulled_in, _, raw = values.versions
    return pulled_in.masked_fill(pulled_in != raw, torch.nan)


def _version(leaf: Any, version: int, other: Callable[[Tensor], Tensor]) -> Any:
    return leaf.versions[version] if isinstance(leaf, Tamed) else other(leaf) if isinstance(leaf, Tensor) else leaf


def _learns(leaf: object) -> bool:
    return isinstance(leaf, nn.Parameter) or (isinstance(leaf, Tensor) and leaf.requires_grad)


def _joined(pulled_in: Any, half: Any, raw: Any) -> Any:
    if not isinstance(pulled_in, Tensor) or _learns(pulled_in) or pulled_in.is_sparse or pulled_in.shape != raw.shape:
        return pulled_in
    if not pulled_in.is_floating_point():
        return raw
    if half.shape == raw.shape and (is_dealt_with := (half == raw) & (pulled_in != raw) & raw.isfinite()).any():
        pulled_in.copy_(torch.where(is_dealt_with, raw, pulled_in))
    tamed = pulled_in.as_subclass(Tamed)
    tamed.versions = pulled_in, half, raw
    return tamed
