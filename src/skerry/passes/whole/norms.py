"""BatchNorm on the fleet's statistics, which have an owner as weights do.

A member that normalised by its own rows would take out just what sets them apart. So each layer runs in eval mode, and
members say how far its statistics are from what they see. Variances travel as logarithms, which no rounding can make
negative. journal/whole-passes.md has the alternatives.
"""

from collections.abc import Container, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial

import torch
from torch import Tensor, nn

from skerry.learning.quantizers import Quantizers
from skerry.tasks.batchnorm import BatchNorm
from skerry.tasks.model import layout_of

MOST_CHANGE = 4.0  # of a mean in deviations, and of a deviation as a factor, that one member can ask for in a pass


class Norms:
    """All sites must find the same layers, though a loop may have frozen weights that the fleet has `trained`."""

    def __init__(self, model: nn.Module, trained: Container[Tensor] = frozenset()) -> None:
        layout = layout_of(model)
        is_traced = layout.structure and not layout.untraced
        held = {
            name for each in layout.tensors if is_traced and not each.changes for name in (each.name, *each.aliases)
        }
        layers = {
            f"{name}." if name else "": module
            for name, module in model.named_modules()
            if isinstance(module, BatchNorm) and module.running_mean is not None and _trains(module, trained)
        }
        self._layers = {prefix: layer for prefix, layer in layers.items() if prefix + "running_var" not in held}
        self.quantizers = Quantizers(model)  # whose ranges move as means do
        self.means = {prefix + "running_mean" for prefix in self._layers} | {*self.quantizers.pooled}
        self.variances = {prefix + "running_var" for prefix in self._layers}
        self._seen: dict[str, list[tuple[int, Tensor]]] = {}  # each batch's errors, after its number of values

    @contextmanager
    def watched(self) -> Iterator[None]:
        with ExitStack() as undo:
            for prefix, layer in self._layers.items():
                undo.enter_context(layer.register_forward_pre_hook(partial(self._see, prefix)))
            for hook in self.quantizers.watch():
                undo.enter_context(hook)
            yield

    def take(self) -> dict[str, Tensor]:
        """Over the batches since the last call: how far each statistic is too high.

        The squares are about the fleet's mean, so their mean over members counts the differences between members too.
        """
        errors, seen, self._seen = {}, self._seen, {}
        for prefix, batches in seen.items():
            if sound := [(count, each) for count, each in batches if each.isfinite().all()]:  # others were skipped
                mean = torch.stack([count * each for count, each in sound]).sum(0) / sum(count for count, _ in sound)
                errors[prefix + "running_mean"], errors[prefix + "running_var"] = mean
        return errors | {name: each * self.quantizers.width(name) for name, each in self.quantizers.take().items()}

    def _see(self, prefix: str, layer: BatchNorm, arguments: tuple[Tensor, ...]) -> None:
        if not (torch.is_grad_enabled() and arguments):  # a loop may score other rows between its steps
            return
        assert layer.running_mean is not None and layer.running_var is not None
        deviation = (layer.running_var.float() + layer.eps).sqrt()
        values = arguments[0].detach().float().movedim(1, -1).flatten(0, -2) - layer.running_mean
        shift, square = values.mean(0) / deviation, values.square().mean(0) / deviation.square()
        errors = [-shift.clamp(-MOST_CHANGE, MOST_CHANGE) * deviation, 1 - square.clamp_max(MOST_CHANGE)]
        self._seen.setdefault(prefix, []).append((len(values), torch.stack(errors)))


def _trains(layer: nn.Module, trained: Container[Tensor]) -> bool:
    """A frozen layer keeps its statistics."""
    return all(parameter.requires_grad or parameter in trained for parameter in layer.parameters())
