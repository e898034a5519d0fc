"""Whether a candidate keeps the classes that a site has no judging rows of: journal/classes-without-rows.md.

Such rows may exist nowhere, once the site that had them is down or retired. So the site makes stand-ins from the
parent, as training does, and tries both models on them. They are never reported as a score.
"""

import math
import time
from collections.abc import Mapping, Sequence

import numpy as np
import torch
from torch import Tensor, nn

from skerry.formats.tally import Tally
from skerry.learning.retention.made_rows import SET_ROWS, make_rows
from skerry.learning.retention.odds import Reading
from skerry.learning.retention.twin import Inputs, Twin
from skerry.tasks.model import load_state
from skerry.tasks.objective import Objective
from skerry.tensors.state import State

CLASS_ROWS, MOST_SETS = 64, 8
LONGEST_S = 10.0  # after which it begins no further set


def made_tally(
    model: nn.Module, states: Mapping[str, State], objective: Objective, real: Inputs, classes: Sequence[int], seed: int
) -> Tally | None:
    """For each class: how many more made rows the final model finds than the average, of how many, from how many tries.
    Last, how many the average finds.

    `model` is given away. None if no rows can be made.
    """
    load_state(model.eval(), states["parent"])
    args, kwargs = real[torch.arange(real.count)].call  # a copy, since a model may work in place
    reading = Reading.of(objective, outputs := model(*args, **kwargs))
    twin, random = Twin(model, model), torch.Generator().manual_seed(seed)
    sums, end_s = np.zeros((4, reading.classes), np.int64), time.monotonic() + LONGEST_S

    @torch.no_grad()
    def finds(name: str, rows: Inputs, wanted: Tensor) -> Tensor:
        load_state(model, states[name])
        logits = reading.logits(twin.parent(rows)).cpu()
        return (logits[torch.arange(len(wanted)), :, wanted] >= (0 if reading.has_flags else logits.amax(-1))).any(1)

    sets = math.ceil(len(classes) * CLASS_ROWS / SET_ROWS) if reading.is_decided(reading.logits(outputs)) else 0
    for _ in range(min(MOST_SETS, sets)):
        wanted = torch.tensor(classes)[torch.randint(len(classes), (SET_ROWS,), generator=random)]
        load_state(model, states["parent"])
        if not (made := make_rows(twin, reading, real, wanted, random)):
            return None
        final, average, parent = (finds(name, made.rows, wanted) for name in ("final", "average", "parent"))
        found = (wanted[final & parent], wanted[average & parent], wanted[parent], wanted)
        ours, theirs, *others = (each.bincount(minlength=reading.classes).numpy() for each in found)
        sums += [ours - theirs, *others, theirs]
        if time.monotonic() > end_s:
            break
    return Tally("classes", [[*row] for row in sums.tolist()])
