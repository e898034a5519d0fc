"""Which weights only feed last layers that write no raw targets. Autograd's graph shows it."""

from collections.abc import Iterator, Sequence
from functools import partial
from typing import Any

import torch
from torch import Tensor, nn

from skerry.data.nested import leaves
from skerry.tasks.scaling.scaler import OutputScaler
from skerry.tasks.scaling.standardized import Standardized
from skerry.tensors.scales import is_identity


class Heads:
    def __init__(self, scalers: Sequence[OutputScaler]) -> None:
        self._scalers, self._of_targets, self._of_others = scalers, set[Tensor](), set[Tensor]()

    def attach(self, model: nn.Module) -> None:
        for scaler in self._scalers if len(self._scalers) > 1 else ():
            scaler.layer.register_forward_hook(partial(self._after, scaler))
        if isinstance(model, Standardized) and model.targets and all(x.scaling.raw_loss for x in self._scalers):
            model.register_forward_hook(self._after_wrapper)

    def _after(self, scaler: OutputScaler, _: nn.Module, __: object, outputs: Tensor) -> None:
        if not torch.compiler.is_compiling():
            self.note(outputs, are_targets=not is_identity(scaler.values.numpy()))

    def _after_wrapper(self, _: nn.Module, __: object, result: object) -> None:
        """It has no scaler for any output but the first."""
        if not (torch.compiler.is_compiling() or isinstance(result, Tensor)):
            for at, outputs in enumerate(leaves(result)):
                (self._of_others if at else self._of_targets).update(_weights(outputs))

    def note(self, outputs: Tensor, *, are_targets: bool) -> None:
        if not torch.compiler.is_compiling() and len({is_identity(x.values.numpy()) for x in self._scalers}) > 1:
            (self._of_targets if are_targets else self._of_others).update(_weights(outputs))

    @property
    def are_apart(self) -> bool:
        """Whether there are other heads, and they share no weight with the targets'."""
        return bool(self._of_targets and self._of_others) and self._of_others.isdisjoint(self._of_targets)

    def is_other(self, weight: Tensor | None) -> bool:
        return bool(self._of_targets) and weight in self._of_others and weight not in self._of_targets

    def multiply_others(self, loss: Tensor, factor: float) -> None:
        """Their gradients, in this graph alone."""

        def multiply(chosen: list[bool], gradients: Sequence[Tensor | None], _: object) -> tuple[Tensor | None, ...]:
            return tuple(x * factor if y and x is not None else x for x, y in zip(gradients, chosen, strict=True))

        for node in _nodes(loss) if self._of_others and factor != 1 else ():
            chosen = [self.is_other(getattr(each, "variable", None)) for each, _ in node.next_functions]
            if any(chosen) and __name__ not in node.metadata:  # under autocast, several graphs share a weight's cast
                node.metadata[__name__] = node.register_hook(partial(multiply, chosen))


def _weights(values: object) -> Iterator[Tensor]:
    return (leaf for node in _nodes(values) if isinstance(leaf := getattr(node, "variable", None), nn.Parameter))


def _nodes(values: object) -> Iterator[Any]:
    waiting: list[Any] = [getattr(values, "grad_fn", None)]
    seen = {None}
    while waiting:
        if (node := waiting.pop()) not in seen:
            seen.add(node)
            waiting += (each for each, _ in node.next_functions)
            yield node
