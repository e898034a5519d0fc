"""Keeps passes that go on without some sites from unlearning the classes which those have most of.

The rows that are left would teach that such a class has become rare. So the share of it that is left is added to its
output in the loss, which then has the same best model as with all rows. See journal/bug-passes-unlearn-the-absent.md.
"""

from typing import Any

import torch
from torch import Tensor, nn
from torch.nn import functional

from skerry.formats.class_shares import MOST_EXACT, Present
from skerry.tasks.objective import Objective

LEAST_SHARE = 1e-3  # so that a class with no rows left still cannot take the others'


def loss_without_the_absent(objective: Objective, model: nn.Module, batch: Any, present: Present) -> Tensor:
    """Only its gradient differs from the plain one, since steering sets its value beside that of withheld rows.

    A task's own loss is left alone: with label smoothing, for one, this would raise those classes above all others.
    """
    plain: list[Tensor] = []

    def shifted(outputs: Tensor, labels: Tensor) -> Tensor:
        if (width := outputs.shape[-1]) > MOST_EXACT:  # the records do not tell so many apart
            return outputs
        plain.append(functional.cross_entropy(outputs.detach(), labels))
        left = dict(present)
        shares = torch.tensor([left.get(each, 1.0) for each in range(width)])
        return outputs + shares.clamp(min=LEAST_SHARE).log().to(outputs)

    loss = objective.loss(model, batch, shifted if present and objective.kind == "classes" else None)
    return loss + (plain[0] - loss.detach()) if plain else loss
