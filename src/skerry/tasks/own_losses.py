"""What a task's own loss asks of the outputs, found by giving it made-up ones in place of the model's."""

from contextlib import suppress
from typing import Any

import torch
from torch import Tensor, nn

from skerry.data.batches import for_model
from skerry.tasks.objective import Loss, Objective, class_axis, loss_if, split

NEAR, LOPSIDED = 0.2, 2.0  # so far off, the Poisson and gamma losses favour a side by 1.3 and 1.7
MADE_UP_TARGET = 4.0  # where a batch has none but 0


def aims_at_targets(objective: Objective, model: nn.Module, batch: Any) -> bool:
    """Not if it likes half or twice the targets as well as those, as a hinge does, or one that rescales them."""
    if objective.kind != "quantities" or (own_loss := objective.own_loss) is None:
        return True
    with suppress(Exception):
        best, *others = _losses_near(own_loss, model, batch, (0, 0), (-0.5, 0), (1, 0))
        return not (min(others) <= best and max(others) != min(*others, best))  # it may not call the model at all
    return True


def is_quiet(batch: Any) -> bool:
    """Whether all its targets are 0 or gaps. Half or twice those is the same, so they show nothing of a loss."""
    return (parts := split(batch)) is not None and not parts[1].nan_to_num(0, 0, 0).any()


def takes_a_side(own_loss: Loss, model: nn.Module, batch: Any) -> bool:
    """Whether it minds errors of one sign far more, as for a quantile. Its best model then has no small errors."""
    with suppress(Exception):
        return is_lopsided(*_losses_near(own_loss, model, batch, (0, 0), (0, NEAR), (0, -NEAR)))
    return False


def is_lopsided(best: float, above: float, below: float) -> bool:
    """Of the losses for the targets, and for outputs on either side of them."""
    return max(above, below) - best > LOPSIDED * (min(above, below) - best)


def ignored_targets(objective: Objective, model: nn.Module, batch: Any, outputs: Tensor) -> Tensor | None:
    """Those whose outputs get no gradient, whatever they are, as for an `ignore_index` or a masked code."""
    if (own_loss := objective.own_loss) is None or (parts := split(batch)) is None:
        return None
    axis, random = class_axis(outputs, parts[1], objective.classes_first), torch.Generator().manual_seed(0)

    def slopes(wrong: Tensor) -> Tensor:
        tried = wrong.to(outputs.dtype).requires_grad_()
        return torch.autograd.grad(loss_if(tried, own_loss, model, batch), tried)[0]

    def unused() -> Tensor:
        wrong = torch.rand(outputs.shape, generator=random).to(outputs.device)
        if objective.kind == "quantities":  # with the targets' sign, which a loss may need
            wrong = wrong + (1.25 + wrong) * _in_place_of(outputs, parts[1])
        is_unused = slopes(wrong) == 0
        return is_unused if axis is None else is_unused.all(axis)

    with suppress(Exception), torch.enable_grad():
        if (ignored := unused()).any() and not ignored.all() and ignored.equal(unused()):
            for wrong in _near_and_far(_in_place_of(outputs, parts[1])) if objective.kind == "quantities" else ():
                with suppress(Exception):  # the loss may not be defined there
                    ignored &= slopes(wrong).nan_to_num(0, 0, 0) == 0
            return ignored
    return None


def _near_and_far(targets: Tensor) -> list[Tensor]:
    """Outputs on both sides of them, as a loss may be flat for small errors, for large ones, or for one sign."""
    largest = targets.abs().max()
    return [1.0001 * targets, targets - largest / 100, targets + largest, targets - 1000 * largest]


def _losses_near(own_loss: Loss, model: nn.Module, batch: Any, *offsets: tuple[float, float]) -> list[float]:
    """For outputs that lie off the targets by a share of each, and by a share of its size."""
    arguments, targets = split(batch := for_model(batch, model))  # type: ignore[misc]
    if arguments[0] is not targets and is_quiet(batch):
        targets = torch.full_like(targets, MADE_UP_TARGET)
        batch = [*arguments, targets]
    right = _in_place_of(model(*arguments), targets)
    tries = (right + share * right + lift * right.abs() for share, lift in offsets)
    return [loss_if(outputs, own_loss, model, batch).item() for outputs in tries]


def _in_place_of(outputs: Tensor, targets: Tensor) -> Tensor:
    same = torch.empty_like(outputs)
    same.copy_(targets.reshape(outputs.shape))
    return same.nan_to_num(0, 0, 0)
