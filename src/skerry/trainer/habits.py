"""Two things that a user's loop may do besides descending a loss. See journal/own-loops.md."""

from collections.abc import Iterable
from functools import cached_property

import torch
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.utils.hooks import RemovableHandle

from skerry.data.devices import host_copy
from skerry.tasks.model import layout_of
from skerry.tasks.tracing.passes import first_weight, made_up
from skerry.tasks.tracing.rewrites import self_bounding
from skerry.trainer.bounds import REPEATS, Bounds

WATCHED_STEPS = 256  # after each new optimizer
ROUNDING = 1e-6  # of a tensor's largest value: what moving it away and back may leave
MOST_CHANGES = 256  # that are looked at; so many are a habit, which the site's status names


class Rivalry:
    """Whether optimizers follow different losses, as a GAN's do: each has been the first to step after a backward pass.

    Such a loop's weights circle, so gossip's momentum would drive them outwards. An optimizer that takes over
    another's weights is no rival of it.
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
    """Watches for changes to trained weights outside of an optimizer's step, as a clamp makes, or an update by hand.

    Until the first, it only compares their sums. Those that a forward pass writes to look after themselves.
    """

    def __init__(self, model: nn.Module) -> None:
        self.weights: list[Tensor] = [parameter for parameter in model.parameters() if parameter.requires_grad]
        self.bounds = Bounds(model)
        self.habit: str | None = None  # the name of a weight that has been changed again and again
        self._model, self._is_found, self.changes = model, False, 0
        self._sums, self._before = torch.empty(0), list[Tensor]()
        self._earlier: list[Tensor] = []  # as they were measured the time before

    def __bool__(self) -> bool:
        return self._is_found

    def measure(self) -> None:
        if not self:
            self._sums = _sums(self.weights)
        elif self.bounds.names and self.changes < MOST_CHANGES:
            self._before = [weight.detach().clone() for weight in self.weights]

    def compare(self) -> None:
        """With the weights as they were last measured, which it then lets go."""
        before, earlier = self._before, dict(zip(self.weights, self._earlier, strict=False))
        self._before, self._earlier = [], before
        self._is_found = self._is_found or not _sums(self.weights).equal(self._sums)
        changed = {now: old for now, old in zip(self.weights, before, strict=False) if _has_changed(now, old)}
        self.changes += bool(changed)
        if changed := {now: old for now, old in changed.items() if self.bounds.names[now] not in self._self_bounding}:
            for weight in changed.keys() & earlier.keys():
                self.bounds.note_return(weight, changed[weight], earlier[weight])
            self.bounds.note(changed)
            self.habit = self.bounds.names[next(iter(changed))] if self.changes > REPEATS else None

    @cached_property
    def _self_bounding(self) -> set[str]:
        model, probe = host_copy(self._model), layout_of(self._model).probe
        return self_bounding(model, probe and made_up(probe.example, probe.integers, first_weight(model)))


def _sums(weights: list[Tensor]) -> Tensor:
    sums = [weight.detach().sum(dtype=torch.float32) for weight in weights]
    return torch.stack([each.to(sums[0].device) for each in sums]).nan_to_num() if sums else torch.empty(0)


def _has_changed(now: Tensor, then: Tensor) -> bool:
    return bool(then.numel() and (now.detach() - then).abs().max() > ROUNDING * then.abs().max())
