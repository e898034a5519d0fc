"""The outputs of a model inside a user's loop, where the loop is seen to compare them with its batches' targets."""

from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from typing import Any

import torch
from torch import Tensor, nn

from skerry.data.batches import IGNORED
from skerry.data.nested import leaves
from skerry.tasks.objective import Objective
from skerry.trainer.aligning.loop_comparisons import Compared, Comparisons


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

    def of(self, batches: Iterable[Any], objective: Objective) -> list[tuple[Tensor, Tensor]]:
        """The outputs and targets of each of the batches that were watched. Empty unless all were compared."""
        found, later = [], iter(self._calls)
        for batch in batches:
            matches = (
                _as_usual(objective, outputs, targets, seen)
                for outputs, watch in later
                for targets in _possible_targets(batch)
                if (seen := watch.of(outputs, targets))
            )
            if not (match := next(matches, None)):
                return []
            found.append(match)
        return found


def _as_usual(objective: Objective, outputs: Tensor, targets: Tensor, seen: Compared) -> tuple[Tensor, Tensor]:
    gaps = torch.tensor(False) if seen.ignored is None else seen.ignored
    if seen.axis is not None:
        return outputs.movedim(seen.axis, -1), targets.cpu().long().masked_fill(gaps, IGNORED)
    if seen.are_logits != (objective.kind == "flags"):
        outputs = outputs.sigmoid() if seen.are_logits else outputs.float().clamp(0, 1).logit(1e-7)
    return outputs, targets.cpu().double().masked_fill(gaps, torch.nan)


def _possible_targets(batch: Any) -> list[Tensor]:
    """In a dict or a dataclass, only the loss shows which they are."""
    if parts := Objective(None).split(batch):
        return [parts.targets]
    tensors = (each for each in leaves(batch) if isinstance(each, Tensor) and not each.is_nested)
    return [each for each in tensors if each.layout == torch.strided and each.ndim and each.numel()]
