"""How much of some of its own rows a site's model gets right, at most: see `formats.traces.OwnScores`."""

import math
from collections.abc import Iterable
from functools import reduce
from itertools import islice
from operator import add
from typing import Any

import numpy as np
from torch import nn
from torch.utils.data import Subset

from skerry.data.batches import Data, in_order, row_count
from skerry.data.nested import rows_in
from skerry.formats.plan import TrainingPlan
from skerry.formats.score import Metric
from skerry.formats.tally import CLEARLY, Tally
from skerry.tasks.objective import Objective, are_known
from skerry.tasks.scoring import BATCH_ROWS, predictions, tally_of

MOST_ROWS = 1024


def most_points(tally: Tally, rows: int, chosen: Metric | None) -> float:
    """The accuracy or the balanced one, or the higher if the plan names neither, with two standard errors added."""
    right, labels = np.array(tally.sums)
    shares = labels[labels > 0] / labels.sum()
    recalls, counts = right[labels > 0] / labels[labels > 0], rows * shares
    overall, unsure = (rows * shares @ recalls + 2) / (rows + 4), (counts * recalls + 2) / (counts + 4)
    bounds = {
        "accuracy": shares @ recalls + CLEARLY * math.sqrt(overall * (1 - overall) / rows),
        "balanced_accuracy": recalls.mean() + CLEARLY * math.sqrt((unsure * (1 - unsure) / counts).sum()) / len(counts),
    }
    return 100 * float(bounds.get(chosen.name if chosen else "", max(bounds.values())))


def own_batches(data: Data | None, training: TrainingPlan) -> list[Any]:
    """None at all, if their rows are too few to hide one."""
    batches = [] if data is None else list(_spread(data))
    return batches if training.hides(sum(map(rows_in, batches))) else []


def own_points(objective: Objective, model: nn.Module, batches: list[Any], training: TrainingPlan) -> float:
    guesses = predictions(objective, model, batches) if objective.kind == "classes" else []
    if not training.hides(sum(int(are_known(each.targets).any(1).sum()) for each in guesses)):
        return 100.0
    tally = reduce(add, (tally_of("classes", *each[:3]) for each in guesses))
    return most_points(tally, sum(map(rows_in, batches)), training.metric)


def _spread(data: Data) -> Iterable[Any]:
    if (count := row_count(data)) > MOST_ROWS:
        data = Subset(data, [place * count // MOST_ROWS for place in range(MOST_ROWS)])
    return islice(in_order(data, BATCH_ROWS), MOST_ROWS // BATCH_ROWS)
