"""What a loss and a model make of made-up outputs of its layers. They are called, and never inspected."""

from contextlib import ExitStack
from functools import partial
from typing import Any

import torch
from torch import Tensor, nn

from skerry.data.batches import for_model
from skerry.data.devices import tolerated
from skerry.data.nested import copied, with_tensors
from skerry.tasks.contract import Parts
from skerry.tasks.conversion import scalers_of
from skerry.tasks.objective import Objective
from skerry.tasks.scaling.last_layers import spreads_written, writers, writing
from skerry.tasks.scaling.loss_scale import LossScale
from skerry.tasks.scaling.scaler import OutputScaler, channel_axis
from skerry.tasks.tracing.passes import floats_in, trial_pass
from skerry.tensors.scales import is_identity

MISS = 0.5  # of a spread. There a squared error, an absolute one and their roots all have a slope of 1
FAR_OUT = 1e9


def constant_of(model: nn.Module, objective: Objective, batch: Any) -> float | None:
    """By which the loss's gradient is larger than a plain one on standardised targets. None if it cannot be tried."""
    slopes = slopes_of(model, objective, batch)
    if LossScale.of(model).heads.are_apart:  # then the other heads' slopes reach no weight that is divided
        slopes = {scaler: each for scaler, each in slopes.items() if not is_identity(scaler.values.numpy())}
    return float(f"{sum(float(each.sum()) for each in slopes.values()):.3g}") or None


def slopes_of(model: nn.Module, objective: Objective, batch: Any) -> dict[OutputScaler, Tensor]:
    """How hard an own loss pulls at each unit of the last layers, if any is scaled.

    The targets are made up too where they can be, so that all sites find the same.
    """
    last = [each for each in scalers_of(model) if isinstance(each, OutputScaler)]
    written, found = list[tuple[OutputScaler, Tensor]](), dict[OutputScaler, Tensor]()
    if not (LossScale.of(model).is_needed and objective.own_loss):
        return found

    def made_up(scaler: OutputScaler, raw: Tensor) -> Tensor:
        means, spreads = scaler.values.to(raw.device).view(2, *scaler.shape)
        away = (MISS + 2 * _draws(raw)) * torch.where(means < 0, -1, 1)  # from 0, where a loss may have a pole
        written.append((scaler, moves := torch.zeros_like(raw).requires_grad_()))
        level: Tensor = raw if is_identity(scaler.values.numpy()) else means + spreads * away
        return level.addcmul(moves, spreads)

    made = partial(writing, {each: partial(made_up, each) for each in last})
    with trial_pass(model, training=True, is_made_up=False), tolerated(), torch.enable_grad():
        batch = for_model(copied(batch), model)
        with tolerated():
            parts, place = objective.parts(batch), objective.contract.place_of_targets(batch)
            run = partial(first_output, model, objective, parts)
            with made():
                outputs = run().detach()
            misses = (
                MISS * spreads_written(last, writers(model, last, run)[0], outputs) * (_draws(outputs, 1) - 0.5).sign()
            )
            given = objective.contract.parts(batch)
            assert given and place and given.targets.is_floating_point()
            targets = (outputs + misses).view_as(given.targets).to(given.targets)
            batch = with_tensors(
                batch, {place: targets.where(parts.targets.view_as(targets).isfinite(), given.targets)}
            )
        written.clear()
        with made():
            loss = objective.own_loss(model, batch)
        slopes = torch.autograd.grad(loss, [moves for _, moves in written], materialize_grads=True)
        for (scaler, _), each in zip(written, slopes, strict=False):
            columns = each.movedim(channel_axis(scaler.layer), 0).reshape(scaler.scaling.size, -1)
            found[scaler] = found.get(scaler, 0) + columns.nan_to_num(0, 0, 0).abs().double().sum(1)
    return found


def has_floor(model: nn.Module, objective: Objective, parts: Parts) -> bool:
    """Whether its first output stays at 0 or above whatever its layers write, as after a softplus."""

    def lowest(level: float) -> Tensor:
        def made_up(_: nn.Module, __: object, real: Any) -> Any:
            return torch.full_like(real, level) if isinstance(real, Tensor) and real.is_floating_point() else real

        with ExitStack() as hooks, trial_pass(model, training=False), torch.no_grad():
            for layer in (each for each in model.modules() if [*each.parameters(recurse=False)]):
                if not [*layer.children()]:
                    hooks.enter_context(layer.register_forward_hook(made_up))
            return first_output(model, objective, parts).min()

    return bool(lowest(-FAR_OUT) >= 0 and lowest(FAR_OUT) >= 0)


def first_output(model: nn.Module, objective: Objective, parts: Parts) -> Tensor:
    return floats_in(objective.contract.scores(parts.run(model)))[0]


def _draws(like: Tensor, seed: int = 0) -> Tensor:
    return torch.rand(like.shape, generator=torch.Generator().manual_seed(seed)).to(like.device)
