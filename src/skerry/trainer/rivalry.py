"""Tells whether a loop's optimizers follow different losses, as a GAN's do.

Such a loop descends no one loss, so nothing could steer or judge aligning's passes. And its weights circle, so gossip's
momentum would drive them outwards. See journal/new-user-models.md.
"""

from collections.abc import Iterable

from torch import Tensor
from torch.optim import Optimizer
from torch.utils.hooks import RemovableHandle

WATCHED_STEPS = 256  # after each new optimizer


class Rivalry:
    """Optimizers are rivals if each has been the first to step after a backward pass. A lone one costs no hook."""

    def __init__(self) -> None:
        self._seen: set[Optimizer] = set()
        self._first_to_step: set[Optimizer] = set()
        self._hooks: dict[Optimizer, RemovableHandle] = {}
        self._is_fresh, self._steps_left = False, 0

    def __bool__(self) -> bool:
        return len(self._first_to_step) > 1

    def note_step(self, optimizer: Optimizer, parameters: Iterable[Tensor]) -> None:
        if optimizer not in self._seen:
            self._seen.add(optimizer)
            self._steps_left = WATCHED_STEPS if len(self._seen) > 1 else 0
        if self._is_fresh:
            self._first_to_step.add(optimizer)
        self._is_fresh, self._steps_left = False, self._steps_left - 1
        if self or self._steps_left < 0:
            self.stop()
        elif optimizer not in self._hooks:
            trained = next((each for each in parameters if each.grad is not None and each.requires_grad), None)
            if trained is not None:
                self._hooks[optimizer] = trained.register_post_accumulate_grad_hook(self._note_backward)  # type: ignore[no-untyped-call]

    def stop(self) -> None:
        while self._hooks:
            self._hooks.popitem()[1].remove()

    def _note_backward(self, _: Tensor) -> None:
        self._is_fresh = True
