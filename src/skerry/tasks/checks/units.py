"""Refuses a task's own loss that does not suit its targets' units. It is called on made-up outputs, on the CPU."""

import math
from dataclasses import replace
from functools import partial
from typing import Any

import torch
from torch import Tensor, nn

from skerry.data.batches import for_model
from skerry.data.devices import tolerated
from skerry.data.nested import copied, with_tensors
from skerry.errors import BadInput
from skerry.tasks.checks.wording import line_to_add
from skerry.tasks.objective import Objective
from skerry.tasks.ranges.slopes import slopes_of
from skerry.tasks.scaling.scaler import OutputScaler
from skerry.tasks.scaling.standardized import Standardized
from skerry.tasks.undo import modes_kept, random_state_kept, seed_random_state

UNEVEN = 10.0  # times another target's slope, in spreads
OUT_OF_SCALE = 100.0
FAINT = 0.01  # of the slope that a plain absolute error has
WIDER = 3.0  # times the spread of any target that counts in full


def converting_refusal(objective: Objective, model: nn.Module, batch: Any, place: str) -> BadInput | None:
    """Such a loss likes half or twice the targets better than those, as one does that takes their logarithm."""
    if objective.kind != "quantities" or not objective.own_loss or objective.contract.outputs:
        return None
    if isinstance(model, Standardized):
        model, objective = model.model, _inner(objective)
    with tolerated(), torch.no_grad():
        parts = objective.parts(copied(batch))
        with modes_kept(model):
            outputs = parts.run(model.eval())
        right = torch.empty_like(outputs).copy_(parts.targets.reshape(outputs.shape)).nan_to_num(0, 0, 0)
        best, *others = (float(_loss_if(k * right, objective, model, copied(batch))) for k in (1, 0.5, 2))
        with random_state_kept():  # one that mixes or noises its rows may have a point
            seed_random_state([1])
            is_repeatable = best == float(_loss_if(right, objective, model, copied(batch)))
        if is_repeatable and min(others) < best - abs(best) / 5:
            return BadInput(
                f"{place}: the loss converts its targets, so the outputs will not equal them, and the scores would be "
                "wrong. Convert them in the contract's split as well, as in split=lambda batch: (batch[0], "
                "batch[1].log()). To be judged by the loss alone, "
                + line_to_add(objective.contract, "predicts=skerry.Other()")
            )
    return None


def loss_problem(model: nn.Module, objective: Objective, batch: Any) -> str | None:
    """Whether the loss all but ignores the targets in small units. `model` has the plan's scales."""
    found = slopes_of(model, objective, batch)
    if not (found := {scaler: _as_trained(scaler, slopes) for scaler, slopes in found.items()}):
        return None
    slopes, spreads = torch.cat([*found.values()]), torch.cat([scaler.values[1] for scaler in found])
    steepest = int(slopes.argmax())
    is_faint = (slopes > 0) & (UNEVEN * slopes < slopes[steepest])
    if (is_faint & ((spreads / spreads[steepest]).log().abs() > math.log(WIDER))).any():
        sizes = ", ".join(f"{each:.3g}" for each in spreads[:16].tolist()) + ", ..." * (len(spreads) > 16)
        return (
            "the targets have unlike units, so the loss all but ignores some. Make it one of torch's in the task, such "
            f"as loss = nn.MSELoss() or nn.L1Loss(), which skerry balances, "
            f"or divide the errors by their spreads: [{sizes}]"
        )
    if not 1 / OUT_OF_SCALE < (slopes.sum() or 1) < OUT_OF_SCALE:
        return (
            "the targets are in raw units, in which this loss is of another size than the task's. Define the same loss "
            "in the task, and provision where its rows can be read"
        )
    return None


def _as_trained(scaler: OutputScaler, slopes: Tensor) -> Tensor:
    with torch.no_grad():
        scaler.refresh(slopes.device)
        return scaler.balanced(slopes.view(scaler.shape)).flatten()


def _inner(objective: Objective) -> Objective:
    """With the loss as the task wrote it, which takes the model inside a `Standardized`."""
    loss = objective.own_loss
    return replace(objective, own_loss=loss.args[0]) if isinstance(loss, partial) and loss.args else objective


def constant_refusal(objective: Objective, model: Standardized, batch: Any, task_name: str) -> BadInput | None:
    """Whether the loss holds a constant in the targets' raw units.

    One that masks by it reads other targets once they are standardised. One that divides by it all but ignores some.
    """

    def slopes(targets: Tensor, spreads: Tensor | float) -> Tensor:
        tried = (targets + spreads).nan_to_num().reshape(shape).requires_grad_()
        loss = _loss_if(
            tried, _inner(objective), model.model, with_tensors(batch, {place or -1: targets.view_as(given)})
        )
        return torch.autograd.grad(loss, tried)[0].view_as(targets).abs() * targets.numel()

    with tolerated():
        parts = objective.contract.parts(batch := for_model(batch, model))
        place = objective.contract.place_of_targets(batch)
        assert parts and place and model.targets
        given, axis = parts.targets, model.targets.axis
        shape, raw = parts.run(model).shape, given[:, None] if given.ndim == 1 else given
        others = [each for each in range(raw.ndim) if each != raw.ndim + axis]
        centres = raw.nanmean(others, keepdim=True)
        spreads = (raw - centres).square().nanmean(others, keepdim=True).sqrt()
        if parts.features is given or not spreads.all():
            return None
        before, after = slopes(raw, spreads), slopes((raw - centres) / spreads, 1.0)
        steepest = after.amax(others, keepdim=True)
        is_faint = (steepest > 0) & (steepest < FAINT) & (centres.hypot(spreads) > FAINT**-0.5)
        is_faint &= spreads > WIDER * torch.where(steepest >= FAINT, spreads, 0).max()  # or its weight may be meant
        if is_faint.any() or not (before == 0).equal(after == 0):
            return BadInput(
                f"{task_name}: loss() holds a constant in the targets' units, such as a rating that divides them or "
                "the 0 of `y > 0`, but skerry.Standardized gives it standardised targets. Take the constant out, and "
                "mark missing targets by NaN."
            )
    return None


def _loss_if(outputs: Tensor, objective: Objective, model: nn.Module, batch: Any) -> Tensor:
    with modes_kept(model), random_state_kept(), model.eval().register_forward_hook(lambda *_: outputs):
        return objective.loss(model, batch)
