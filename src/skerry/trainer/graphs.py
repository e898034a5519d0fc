"""Tells whether a forward pass still awaits its backward pass, in which case the weights must not change.

Autograd holds a reference to each weight that it has saved, or to a view of it, and drops that in the backward pass.
So the weights' reference counts show it, with no hook on the model, and under torch.compile too.
"""

from collections.abc import Iterable

from torch import Tensor, nn
from torch.autograd.grad_mode import _unsafe_preserve_version_counter


class GraphWatch:
    def __init__(self, model: nn.Module) -> None:
        self._model = model
        self._abandoned: _unsafe_preserve_version_counter | None = None
        self._idle_counts: dict[Tensor, int] = {p: _references(p) for p in model.parameters() if p.requires_grad}

    def is_pending(self) -> bool:
        return any(_references(weight) > count for weight, count in self._idle_counts.items())

    def note_idle(self, weights: Iterable[Tensor]) -> None:
        """No backward pass can follow through these weights, as after an optimizer has changed them."""
        self._idle_counts.update((weight, _references(weight)) for weight in weights if weight in self._idle_counts)

    def abandon(self) -> None:
        """The weights are about to change all the same, because training is over."""
        if self._abandoned is None and self.is_pending():
            self._abandoned = _unsafe_preserve_version_counter((*self._model.parameters(), *self._model.buffers()))

    def allow_abandoned(self) -> bool:
        """Let the loop finish an abandoned pass without an error. Returns True if its gradient must be thrown away."""
        abandoned, self._abandoned = self._abandoned, None
        if abandoned is not None:
            abandoned.__exit__()
        return abandoned is not None


def _references(weight: Tensor) -> int:
    """From C++ alone. `torch.utils.swap_tensors` reads the same count for the same purpose."""
    return int(weight._use_count())  # type: ignore[attr-defined]
