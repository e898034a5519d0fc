"""What a task's own loss makes of made-up outputs. These trials run on the CPU, and decide no score."""

from functools import partial
from typing import Any

import torch
from torch import Tensor, nn

from skerry.data.batches import for_model
from skerry.data.devices import tolerated
from skerry.tasks.objective import Objective, line_up
from skerry.tasks.scaling.standardized import Standardized
from skerry.tasks.undo import modes_kept, random_state_kept

MADE_UP_TARGET = 4.0  # where a batch has none but 0
FAINT = 0.01  # of the slope that a plain absolute error has
WIDER = 3.0  # times the spread of any target that counts in full


def aims_at_targets(objective: Objective, model: nn.Module, batch: Any) -> bool:
    """Not if it likes half or twice the targets as well as those, as a hinge does, or one that rescales them."""
    if objective.kind is not None:
        return True
    with tolerated():
        arguments, _, targets = Objective(None).parts(batch := for_model(batch, model))
        if arguments[0] is not targets and not targets.nan_to_num(0, 0, 0).any():
            batch = [*arguments, targets := torch.full_like(targets, MADE_UP_TARGET)]
        outputs = model(*arguments)
        if not line_up(outputs, targets):
            return True
        right = torch.empty_like(outputs).copy_(targets.reshape(outputs.shape)).nan_to_num(0, 0, 0)
        best, *others = (loss_if(factor * right, objective, model, batch).item() for factor in (1, 0.5, 2))
        return not (min(others) <= best and max(others) != min(*others, best))  # it may not call the model at all
    return True


def has_units(objective: Objective, model: nn.Module, batch: Any) -> bool:
    """Whether the loss holds a constant in the targets' raw units.

    One that masks by it reads other targets once they are standardised. One that divides by it all but ignores some.
    """
    inner, axis = model, -1
    if isinstance(model, Standardized) and model.targets and isinstance(objective.own_loss, partial):
        inner, axis, objective = model.model, model.targets.axis, Objective(None, objective.own_loss.args[0])

    def slopes(targets: Tensor, spreads: Tensor | float) -> Tensor:
        tried = (targets + spreads).nan_to_num().reshape(shape).requires_grad_()
        loss = loss_if(tried, objective, inner, [*arguments, targets.view_as(given)])
        return torch.autograd.grad(loss, tried)[0].view_as(targets).abs() * targets.numel()

    with tolerated():
        arguments, _, given = Objective(None).parts(for_model(batch, model))
        shape, raw = model(*arguments).shape, given[:, None] if given.ndim == 1 else given
        others = [each for each in range(raw.ndim) if each != raw.ndim + axis]
        centres = raw.nanmean(others, keepdim=True)
        spreads = (raw - centres).square().nanmean(others, keepdim=True).sqrt()
        if arguments[0] is given or not spreads.all():
            return False
        before, after = slopes(raw, spreads), slopes((raw - centres) / spreads, 1.0)
        steepest = after.amax(others, keepdim=True)
        is_faint = (steepest > 0) & (steepest < FAINT) & (centres.hypot(spreads) > FAINT**-0.5)
        is_faint &= spreads > WIDER * torch.where(steepest >= FAINT, spreads, 0).max()  # or its weight may be meant
        return bool(is_faint.any()) or not (before == 0).equal(after == 0)
    return False


def loss_if(outputs: Tensor, objective: Objective, model: nn.Module, batch: Any) -> Tensor:
    with modes_kept(model), random_state_kept(), model.eval().register_forward_hook(lambda *_: outputs):
        return objective.loss(model, batch)
