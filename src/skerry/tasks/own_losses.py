"""What a task's own loss makes of made-up outputs. These trials run on the CPU, and decide no score."""

from typing import Any

import torch
from torch import Tensor, nn

from skerry.data.batches import for_model
from skerry.data.devices import tolerated
from skerry.tasks.objective import Objective, split
from skerry.tasks.undo import modes_kept, random_state_kept

MADE_UP_TARGET = 4.0  # where a batch has none but 0


def aims_at_targets(objective: Objective, model: nn.Module, batch: Any) -> bool:
    """Not if it likes half or twice the targets as well as those, as a hinge does, or one that rescales them."""
    if objective.kind != "quantities" or objective.own_loss is None:
        return True
    with tolerated():
        arguments, targets = split(batch := for_model(batch, model))  # type: ignore[misc]
        if arguments[0] is not targets and not targets.nan_to_num(0, 0, 0).any():
            batch = [*arguments, targets := torch.full_like(targets, MADE_UP_TARGET)]
        outputs = model(*arguments)
        right = torch.empty_like(outputs).copy_(targets.reshape(outputs.shape)).nan_to_num(0, 0, 0)
        best, *others = (loss_if(factor * right, objective, model, batch).item() for factor in (1, 0.5, 2))
        return not (min(others) <= best and max(others) != min(*others, best))  # it may not call the model at all
    return True


def loss_if(outputs: Tensor, objective: Objective, model: nn.Module, batch: Any) -> Tensor:
    with modes_kept(model), random_state_kept(), model.eval().register_forward_hook(lambda *_: outputs):
        return objective.loss(model, batch)
