"""Two things that a user's loop may do besides descending a loss. See journal/own-loops.md."""

import math
from collections.abc import Iterable

from torch import Tensor, nn
from torch.optim import Optimizer
from torch.utils.hooks import RemovableHandle

from skerry.trainer.bounds import Bounds

WATCHED_STEPS = 256  # after each new optimizer
ROUNDING = 1e-6  # of a tensor's largest value: what moving it away and back may leave
USUAL_PERIOD, LONGEST_PERIOD = 4, 16  # in batches: of a constraint that has not been seen twice, and of any
MEASURED_BATCHES = 64  # the first so many, and then one in so many


class Rivalry:
    """Whether optimizers follow different losses, as a GAN's do: each has been the first to step after a backward pass.

    Such a loop descends no one loss, so nothing could steer or judge the passes. And its weights circle, so gossip's
    momentum would drive them outwards. An optimizer that takes over another's weights is no rival of it.
    """

    def __init__(self) -> None:
        self._seen: set[Optimizer] = set()
        self._first_to_step: dict[Optimizer, set[Tensor]] = {}
        self._hooks: dict[Optimizer, RemovableHandle] = {}  # a lone optimizer costs none
        self._is_fresh, self._is_found, self._steps_left = False, False, 0

    def __bool__(self) -> bool:
        return self._is_found

    def note_step(self, optimizer: Optimizer, parameters: Iterable[Tensor]) -> None:
        if optimizer not in self._seen:
            self._seen.add(optimizer)
            self._steps_left = WATCHED_STEPS if len(self._seen) > 1 else 0
        if self._is_fresh and optimizer not in self._first_to_step:
            self._is_found |= any(map(set(parameters).isdisjoint, self._first_to_step.values()))
            self._first_to_step[optimizer] = set(parameters)
        self._is_fresh, self._steps_left = False, self._steps_left - 1
        if self or self._steps_left < 0:
            self.stop()
        elif optimizer not in self._hooks:
            trained = next((each for each in parameters if each.grad is not None and each.requires_grad), None)
            if trained is not None:
                self._hooks[optimizer] = trained.register_post_accumulate_grad_hook(self._note_backward)  # type: ignore[no-untyped-call]

    def note_found(self) -> None:
        self._is_found = True

    def stop(self) -> None:
        while self._hooks:
            self._hooks.popitem()[1].remove()

    def _note_backward(self, _: Tensor) -> None:
        self._is_fresh = True


class Constraints:
    """Whether the loop has been seen to change trained weights outside of an optimizer's step, as a clamp does."""

    def __init__(self, model: nn.Module) -> None:
        self.weights = [parameter for parameter in model.parameters() if parameter.requires_grad]
        self.bounds = Bounds(model)
        self.batches = 0  # since this program started
        self._is_found = self._is_measured = False
        self._before: list[Tensor] = []
        self._changed_at, self._gap = -math.inf, math.inf

    def __bool__(self) -> bool:
        return self._is_found

    @property
    def period(self) -> int:
        """In how many batches the loop acts once."""
        return int(self._gap) if self._gap <= LONGEST_PERIOD else USUAL_PERIOD

    def note_found(self) -> None:
        self._is_found = True

    def begin_batch(self) -> None:
        is_first = self.batches < MEASURED_BATCHES
        self._is_measured = is_first or not (self or self.batches % MEASURED_BATCHES)
        self.batches += 1
        self.measure()

    def measure(self) -> None:
        self._before = [weight.detach().clone() for weight in self.weights] if self._is_measured else []

    def compare(self) -> None:
        """With the weights as they were last measured, which it then lets go."""
        before, self._before = self._before, []
        changed = [pair for pair in zip(self.weights, before, strict=False) if _has_changed(*pair)]
        for weight, old in changed if self.batches <= MEASURED_BATCHES else ():
            self.bounds.note(weight, old)
        if self._changed_at < self.batches and changed:
            self._is_found, self._gap = True, min(self._gap, self.batches - self._changed_at)
            self._changed_at = self.batches


def _has_changed(now: Tensor, then: Tensor) -> bool:
    return bool(then.numel() and (now.detach() - then).abs().max() > ROUNDING * then.abs().max())
