"""A batch that is left out must leave no trace in the model, though its forward pass may have changed buffers."""

from collections.abc import Collection, Iterator

import torch
from torch import Tensor, nn

from skerry.tensors.sizes import LARGEST_EXACT_BUFFER


class BufferUndo:
    """Covers all small buffers, and those large ones that are `changing`, by their names in the model."""

    def __init__(self, model: nn.Module, changing: Collection[str] = ()) -> None:
        self._owners = [(path, each) for path, each in model.named_modules() if list(each.buffers(recurse=False))]
        self._changing = set(changing)
        self._before: list[tuple[nn.Module, str, Tensor]] = []

    def remember(self) -> None:
        self._before = [
            (owner, name, buffer.detach().clone())
            for path, owner in self._owners
            for name, buffer in owner.named_buffers(recurse=False)
            if buffer.numel() <= LARGEST_EXACT_BUFFER or f"{path}.{name}".lstrip(".") in self._changing
        ]

    def undo(self) -> None:
        """A cache, which is not saved or has grown, stays unless it holds NaN: the model may know its size."""
        for owner, name, values, now in self._pairs():
            is_state = name not in owner._non_persistent_buffers_set and now.shape == values.shape
            if is_state or _gained_nan(values, now):
                now.data = values

    @property
    def has_spoiled(self) -> bool:
        """Infinity is no damage, since masks hold it."""
        gains = [_gained_nan(values, now) for _, _, values, now in self._pairs()]
        return bool(gains) and bool(torch.stack([each.to(gains[0].device) for each in gains]).any())

    def _pairs(self) -> Iterator[tuple[nn.Module, str, Tensor, Tensor]]:
        for owner, name, values in self._before:
            if (now := getattr(owner, name, None)) is not None:
                yield owner, name, values, now


def _gained_nan(before: Tensor, now: Tensor) -> Tensor:
    if now.is_sparse or not now.is_floating_point():
        return torch.zeros((), dtype=torch.bool, device=now.device)
    return now.isnan().any() & ~before.isnan().any().to(now.device)
