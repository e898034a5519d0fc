"""Whether a candidate keeps the classes that a site has no judging rows of: journal/classes-without-rows.md.

Such rows may exist nowhere, once the site that had them is down or retired. So the site makes stand-ins from the parent, as
training does, and tries both models on them. They can show that a class is gone, and are never reported as a score.
"""

import math
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from skerry.data.batches import for_model
from skerry.formats.tally import Tally
from skerry.learning.retention.made_rows import make_rows
from skerry.learning.retention.odds import labels_in, reading_of
from skerry.learning.retention.twin import Inputs, Twin
from skerry.tasks.model import load_state
from skerry.tensors.state import State

SET_ROWS, MOST_SETS = 128, 4
CLASS_ROWS = 32


def made_tally(
    model: nn.Module, states: Mapping[str, State], batch: Any, classes: Sequence[int], seed: int
) -> Tally | None:
    """For each class: how many more made rows the final model gets right than the average, and how many were made.

    No row can be made of a class that the parent never learned. `model` is given away. The rows start from `batch`.
    """
    if (labels := labels_in(batch)) is None:
        return None
    real = Inputs((for_model(batch[:-1], model), {}), len(labels))
    load_state(model, states["parent"])
    if not (reading := reading_of(model.eval()(*real[torch.arange(real.count)].call[0]), batch, real.call)):
        return None
    twin, random, sums = Twin(model, model), torch.Generator().manual_seed(seed), np.zeros((2, reading.classes))

    def finds(name: str, rows: Inputs, wanted: Tensor) -> Tensor:
        load_state(model, states[name])
        with torch.no_grad():
            logits = reading.logits(twin.parent(rows))
        bar = 0 if reading.has_flags else logits.amax(-1)
        return (logits[torch.arange(len(wanted)), :, wanted] >= bar).any(1)

    for _ in range(min(MOST_SETS, math.ceil(len(classes) * CLASS_ROWS / SET_ROWS))):
        wanted = torch.tensor(classes)[torch.randint(len(classes), (SET_ROWS,), generator=random)]
        load_state(model, states["parent"])
        if not (made := make_rows(twin, reading, real, wanted, random)):
            return None
        parent, average, final = (finds(name, made.rows, wanted).double() for name in ("parent", "average", "final"))
        sums += [wanted.bincount(each, reading.classes).numpy() for each in (parent * (final - average), parent)]
    return Tally("classes", sums.tolist())
