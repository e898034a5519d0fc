"""Tells whether a forward pass still awaits its backward pass, in which case the weights must not change.

Autograd holds a reference to each weight that it has saved, or to a view of it, and drops that in the backward pass.
So the weights' reference counts show it, with no hook on the model, and under torch.compile too.
"""

from collections.abc import Iterable

from torch import Tensor, nn


class GraphWatch:
    def __init__(self, model: nn.Module) -> None:
        self._idle_counts: dict[Tensor, int] = {p: _references(p) for p in model.parameters() if p.requires_grad}

    def is_pending(self) -> bool:
        return any(_references(weight) > count for weight, count in self._idle_counts.items())

    def note_idle(self, weights: Iterable[Tensor]) -> None:
        """No backward pass can follow through these weights, as after an optimizer has changed them."""
        self._idle_counts.update((weight, _references(weight)) for weight in weights if weight in self._idle_counts)


def _references(weight: Tensor) -> int:
    """From C++ alone. `torch.utils.swap_tensors` reads the same count for the same purpose."""
    return int(weight._use_count())  # type: ignore[attr-defined]
