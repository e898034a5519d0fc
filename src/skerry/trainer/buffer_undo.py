"""A batch that is left out must leave no trace in the model, though its forward pass may have changed buffers."""

from collections.abc import Collection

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
        for owner, name, values in self._before:
            owner.get_buffer(name).data = values

    @property
    def has_spoiled(self) -> bool:
        """Whether a buffer that was finite is no longer so."""
        floats = [each for each in self._before if each[2].is_floating_point() and not each[2].is_sparse]
        sums = [torch.stack([values.sum(), owner.get_buffer(name).detach().sum()]) for owner, name, values in floats]
        finite = torch.stack([each.to(sums[0].device, torch.float64) for each in sums]).isfinite() if sums else None
        return finite is not None and bool((finite[:, 0] & ~finite[:, 1]).any())
