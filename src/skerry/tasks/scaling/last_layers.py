"""Which unit of which last layer writes each of a model's quantities. Only the model is run, and no loss."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from functools import partial

import torch
from torch import Tensor, nn

from skerry.tasks.scaling.scaler import OutputScaler
from skerry.tasks.undo import eagerly, modes_kept

LEVEL = 32.0  # of the made-up outputs: a ReLU or a softplus passes these as they are
ROUGHLY = 0.05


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


def spreads_written(scalers: Sequence[OutputScaler], units: Mapping[OutputScaler, Tensor], like: Tensor) -> Tensor:
    """For each output that `writers` has been asked about: the spread of its unit, or else 1."""
    sizes = torch.ones(like.shape)
    for scaler in scalers:
        sizes = torch.where((unit := units[scaler].cpu().view(like.shape)) >= 0, scaler.values[1][unit], sizes)
    return sizes.to(like.device)
