"""How much of its floor a model's step can bear. See journal/architectures.md.

A matrix steps in proportion to its size, and a small one as if it had a usual size, which is its *floor*. Weights that
start near zero need that to grow. Other weights are small because the model multiplies them by a large number, as a
network of sines does, and such steps wreck those. Their sizes cannot tell the two apart, so the step is tried: it is
safe while the model's outputs follow it in a straight line. How far they leave that line is their *bend*.
"""

import math
from collections.abc import Callable, Sequence
from copy import deepcopy
from functools import cache, partial
from typing import Any, NamedTuple

import torch
from torch import Tensor, nn

from skerry.data.devices import tolerated
from skerry.tasks.contract import Contract, Parts
from skerry.tasks.undo import buffers_kept, modes_kept, random_state_kept

STEP = 0.06  # that is tried, against the size
MOST_BEND, MOST_ROUNDING = 0.01, 0.2  # against the spread of the outputs over the rows
SHARES = tuple(2 ** (-halves / 2) for halves in range(13))


class Lifted(NamedTuple):
    weight: Tensor
    size: float
    floor: float


def bearable_share(
    model: nn.Module, lifted: Sequence[Lifted], contract: Contract, draw: Callable[[], Any]
) -> float | None:
    """Of the floors, on the batch that `draw` gives. None if the outputs are unknown. The model is left as it was."""
    if not lifted:
        return 1.0
    kept = [each.weight.detach().clone() for each in lifted]

    def outputs(parts: Parts, share: float, sign: int) -> Tensor:
        noise = torch.Generator().manual_seed(0)
        for (weight, size, floor), values in zip(lifted, kept, strict=True):
            step = torch.randn(weight.shape, generator=noise).to(weight)
            weight.data.copy_(values).add_(step, alpha=sign * STEP * max(0.0, share * floor - size))
        with random_state_kept(), torch.autocast("cpu", enabled=False), torch.autocast("cuda", enabled=False):
            found: Tensor = contract.scores(deepcopy(parts).run(model.eval()))  # it may write to its inputs
        return found.double()

    with tolerated(), modes_kept(model), buffers_kept(model), torch.no_grad():
        try:
            if (parts := contract.parts(draw())) and len(parts.targets) > 1:
                return _share(partial(outputs, parts))
        finally:
            for each, values in zip(lifted, kept, strict=True):
                each.weight.data.copy_(values)
    return None


def _share(outputs_at: Callable[[float, int], Tensor]) -> float | None:
    still = outputs_at(0.0, 0)
    if not math.isfinite(spread := _size(still - still.mean(0))):
        return None

    @cache
    def bend(share: float) -> float:
        """Behind a last layer of zeros the outputs have no spread yet, so their move stands in for it."""
        up, down = outputs_at(share, 1), outputs_at(share, -1)
        return _size((up + down) / 2 - still) / (max(spread, _size(up - down) / 2) or 1)

    # Half a step leaves a quarter of a true bend. What a model's own rounding adds does not shrink so.
    if MOST_BEND < bend(1.0) < MOST_ROUNDING and bend(0.5) > 0.6 * bend(1.0):
        return 1.0
    return next((share for share in SHARES if bend(share) <= MOST_BEND), SHARES[-1])


def _size(values: Tensor) -> float:
    """In the median row. A hard choice, as among experts, makes a few rows jump however short the step is."""
    return float(values.reshape(len(values), -1).square().mean(1).median().sqrt())
