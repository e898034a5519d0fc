"""The outputs of a model inside a user's loop, where the loop is seen to compare them with its batches' targets."""

from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from typing import Any

import torch
from torch import Tensor, nn

from skerry.data.nested import leaves
from skerry.tasks.comparisons import Compared, Comparisons
from skerry.tasks.objective import split


class Hook:
    """A loop may pickle or copy its model while it has this hook, and the copy's does nothing."""

    def __init__(self, call: Callable[..., None] = lambda *_: None) -> None:
        self._call = call

    def __call__(self, *arguments: object) -> None:
        self._call(*arguments)

    def __reduce__(self) -> tuple[type["Hook"], tuple[()]]:
        return Hook, ()


class LoopOutputs:
    def __init__(self) -> None:
        self._calls: list[tuple[Tensor, Comparisons]] = []

    @contextmanager
    def watching(self, model: nn.Module) -> Iterator[None]:
        """Notes the outputs of each call of the model, with what is compared until the next."""

        def note(_: nn.Module, __: object, outputs: object) -> None:
            if isinstance(outputs, Tensor):
                self._calls.append((outputs.detach(), watch.afresh()))

        with (watch := Comparisons()), model.register_forward_hook(Hook(note)):
            yield

    def of(self, batches: Iterable[Any]) -> list[tuple[Tensor, Tensor, Compared]]:
        """The outputs and targets of each of the batches that were watched. Empty unless all were compared."""
        found, later = [], iter(self._calls)
        for batch in batches:
            matches = (
                (outputs, targets, seen)
                for outputs, watch in later
                for targets in _possible_targets(batch)
                if (seen := watch.of(outputs, targets))
            )
            if not (match := next(matches, None)):
                return []
            found.append(match)
        return found


def _possible_targets(batch: Any) -> list[Tensor]:
    """In a dict or a dataclass, only the loss shows which they are."""
    if parts := split(batch):
        return [parts[1]]
    tensors = (each for each in leaves(batch) if isinstance(each, Tensor) and not each.is_nested)
    return [each for each in tensors if each.layout == torch.strided and each.ndim and each.numel()]
