"""Makes the value of a loss count each target in its own spreads, as `OutputScaler` makes its gradient do.

Aligning steers and judges by that value. In raw units it would see only the target with the largest one.
"""

from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from functools import partial

import torch
from torch import Tensor, nn

from skerry.tasks.scaling.scaler import OutputScaler, channel_axis
from skerry.tasks.scaling.targets import Nesting, Output

UNEVEN = 2.0  # the largest spread over the smallest, from which the units matter


class Spreads:
    """Keeps the spreads that it first finds, so that a parent with other scales is measured alike."""

    def __init__(self, scalers: Sequence[OutputScaler], nesting: Nesting) -> None:
        self._scalers, self._nesting = scalers, nesting
        self._found: list[Tensor] = []

    @property
    def are_uneven(self) -> bool:
        found = self._found = self._found or [scaler.values[1].clone() for scaler in self._scalers]
        return bool(found) and bool(torch.cat(found).max() > UNEVEN * torch.cat(found).min())

    @contextmanager
    def counted(self, model: nn.Module) -> Iterator[None]:
        with ExitStack() as undo:
            undo.callback(self._nesting.spreads.clear)
            for scaler, spreads in zip(self._scalers, self._found, strict=True) if self.are_uneven else ():
                if scaler.slopes or not scaler.trained_batches:
                    self._nesting.spreads[scaler] = spreads
                    for module in map(model.get_submodule, scaler.scaling.modules):
                        undo.enter_context(module.register_forward_hook(partial(self._watch, scaler)))
            yield

    def _watch(self, scaler: OutputScaler, module: nn.Module, _: object, raw: Tensor) -> Tensor:
        if torch.compiler.is_compiling() or isinstance(raw, Output):
            return raw
        units = torch.arange(scaler.scaling.size, device=raw.device).view(-1, *[1] * (-1 - channel_axis(module)))
        return Output.watched(raw, scaler, units.expand_as(raw).contiguous(), self._nesting)
