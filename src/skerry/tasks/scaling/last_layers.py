"""Which unit of which last layer writes each of a model's quantities. Only the model is run, and no loss."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from functools import partial

import torch
from torch import Tensor, nn

from skerry.tasks.objective import SPREADS
from skerry.tasks.scaling.scaler import OutputScaler
from skerry.tasks.undo import eagerly, modes_kept

LEVEL = 32.0  # of the made-up outputs: a ReLU or a softplus passes these as they are
ROUGHLY = 0.05
UNEVEN = 2.0  # the largest spread over the smallest, from which the units matter


@contextmanager
def writing(values: Mapping[OutputScaler, Callable[[Tensor], Tensor]]) -> Iterator[None]:
    """Meanwhile each of these layers writes what its function gives for its real output."""
    with ExitStack() as hooks:
        for scaler, change in values.items():
            for layer in scaler.layers:
                hooks.enter_context(layer.register_forward_hook(lambda _, __, raw, change=change: change(raw)))
        yield


def writers(
    model: nn.Module, scalers: Sequence[OutputScaler], run: Callable[[], Tensor]
) -> tuple[dict[OutputScaler, Tensor], Tensor]:
    """For each output of `run`: its unit in each layer or else -1, and what the model adds to that unit."""

    def outputs(chosen: OutputScaler | None = None, more: Tensor | None = None) -> Tensor:
        def made_up(scaler: OutputScaler, raw: Tensor) -> Tensor:
            return torch.full_like(raw, LEVEL) + (more.to(raw).view(scaler.shape) if scaler is chosen else 0)  # type: ignore[union-attr]

        with writing({each: partial(made_up, each) for each in scalers}):
            return run().double()

    with eagerly(), modes_kept(model), torch.no_grad():
        model.eval()
        level, units, moved = outputs(), {}, []
        for scaler in scalers:
            size = scaler.scaling.size
            gains, numbers = (outputs(scaler, more) - level for more in (torch.ones(size), torch.arange(size)))
            is_plain = ((gains - 1).abs() < ROUGHLY) & ((numbers - numbers.round().clamp(0, size - 1)).abs() < ROUGHLY)
            units[scaler] = torch.where(is_plain, numbers.round(), -1).long()
            moved.append(gains != 0)
    has_one = torch.stack(moved).sum(0) == 1 if moved else torch.tensor(False)
    return {scaler: each.where(has_one, -1) for scaler, each in units.items()}, level - LEVEL


class Spreads:
    """Makes the value of a plain loss count each target in its own spreads, as `OutputScaler` makes its gradient do.

    Aligning steers and judges by that value. In raw units it would see only the target with the largest one.
    """

    def __init__(self, scalers: Sequence[OutputScaler]) -> None:
        self._scalers, self._by_shape = scalers, dict[torch.Size, Tensor]()
        self._found: list[Tensor] = []  # once, since an earlier release's parent may have other scales than its child

    @property
    def are_uneven(self) -> bool:
        found = self._found = self._found or [scaler.values[1].clone() for scaler in self._scalers]
        return bool(found) and bool(torch.cat(found).max() > UNEVEN * torch.cat(found).min())

    @contextmanager
    def counted(self, model: nn.Module) -> Iterator[None]:
        if self.are_uneven:
            vars(model)[SPREADS] = partial(self._of, model)
        try:
            yield
        finally:
            vars(model).pop(SPREADS, None)

    def _of(self, model: nn.Module, run: Callable[[], Tensor], outputs: Tensor) -> Tensor:
        if (shape := outputs.shape[1:]) not in self._by_shape:
            sizes, units = torch.ones(shape), writers(model, self._scalers, run)[0]
            for spreads, each in zip(self._found, units.values(), strict=True):
                sizes = torch.where((unit := each[0].cpu().view(shape)) >= 0, spreads[unit], sizes)
            self._by_shape[shape] = sizes
        return self._by_shape[shape].to(outputs.device)
