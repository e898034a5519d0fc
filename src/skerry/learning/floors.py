"""How much of its floor a model's step can bear. See journal/architectures.md.

A matrix steps in proportion to its size, and a small one as if it had a usual size, which is its *floor*. Weights that
start near zero need that to grow. Other weights are small because the model multiplies them by a large number, as a
network of sines does, and such steps wreck those. Their sizes cannot tell the two apart, so the step is tried: it is
safe while the model's outputs follow it in a straight line.
"""

import math
from collections.abc import Callable, Sequence
from copy import deepcopy
from typing import Any, NamedTuple

import torch
from torch import Tensor, nn

from skerry.data.devices import tolerated
from skerry.tasks.contract import Contract, Parts
from skerry.tasks.undo import buffers_kept, modes_kept, random_state_kept

STEP = 0.06  # that is tried, against the size
MOST_BEND = 0.01  # how far the outputs may leave the straight line, against their spread over the rows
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

    def moved(parts: Parts, share: float, sign: int) -> Tensor:
        noise = torch.Generator().manual_seed(0)
        for (weight, size, floor), values in zip(lifted, kept, strict=True):
            step = torch.randn(weight.shape, generator=noise).to(weight)
            weight.data.copy_(values).add_(step, alpha=sign * STEP * max(0.0, share * floor - size))
        with random_state_kept():  # a model that draws numbers draws the same each time
            outputs: Tensor = contract.scores(deepcopy(parts).run(model))  # it may write to its inputs
        return outputs.double()

    with tolerated(), modes_kept(model), buffers_kept(model), torch.no_grad():
        try:
            with torch.autocast("cpu", enabled=False), torch.autocast("cuda", enabled=False):
                if (parts := contract.parts(draw())) is None or len(parts.targets) < 2:
                    return None
                model.eval()
                still = moved(parts, 0.0, 0)
                spread = _size(still - still.mean(0))
                for share in SHARES:
                    up, down = moved(parts, share, 1), moved(parts, share, -1)
                    # Behind a last layer of zeros the outputs have no spread yet, so their move stands in for it.
                    if _size((up + down) / 2 - still) <= MOST_BEND * max(spread, _size(up - down) / 2) < math.inf:
                        return share
                return SHARES[-1] if math.isfinite(spread) else None
        finally:
            for each, values in zip(lifted, kept, strict=True):
                each.weight.data.copy_(values)
    return None


def _size(values: Tensor) -> float:
    return float(values.square().mean().sqrt())
