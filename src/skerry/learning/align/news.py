"""Whether a site's rows hold anything that the parent does not know: journal/bug-month-ends-below-its-parent.md.

The few rows that steer can miss a new fault, so this takes all that trained. Where classes overlap, even the best model
makes mistakes. Its own chances say how many and how sure, and whatever goes beyond that is news.
"""

import torch
from torch import nn
from torch.nn import functional

from skerry.data.batches import Data, for_model, in_order, row_count
from skerry.data.devices import tolerated
from skerry.learning.retention.odds import Reading
from skerry.tasks.objective import Objective
from skerry.tasks.undo import random_state_kept

MOST_ROWS = 4096  # a site with more has enough to improve on its parent
BY_CHANCE = 3.0  # in standard errors of one class's loss


def has_nothing_new(parent: nn.Module, objective: Objective, data: Data, batch_rows: int) -> bool:
    """False wherever that cannot be shown."""
    if objective.kind not in ("classes", "flags") or row_count(data) > MOST_ROWS:
        return False
    with tolerated(), random_state_kept(), torch.enable_grad():  # the graph shows whether outputs are chances
        sums = []
        for batch in in_order(data, batch_rows):
            *features, labels = for_model(batch, parent)
            reading = Reading.of(outputs := parent(*features), labels)
            if reading is None or (truths := reading.truths(labels)) is None:
                return False
            odds = reading.odds(reading.logits(outputs).detach())
            if reading.has_flags:
                odds, truths = torch.cat([odds, -odds], -1), torch.cat([truths, 1 - truths], -1)
            chances, losses = odds.sigmoid(), functional.softplus(-odds) * truths.isfinite()
            parts = (truths.nan_to_num() - chances) * losses, chances * (1 - chances) * losses**2
            sums.append(torch.stack(parts).sum((1, 2)))
        excess, variance = torch.stack(sums).sum(0)
        return bool((excess < BY_CHANCE * (variance + 1).sqrt()).all())
    return False
