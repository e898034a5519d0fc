"""Makes a user's Adam scale its steps by the fleet's gradients, and not by the site's own.

Adam divides each step by the size of the site's recent gradients. A site that never sees a class has tiny gradients in
that class's row, which Adam blows up until they outweigh those of the few sites that do see it. So sites average Adam's
second moments, as one mean for each row of a matrix. This serves any optimizer that keeps them under Adam's name.

Aligning takes away its gain, so it does not ship: see journal/own-optimizers.md. Commit d7afafc has it in the mixer.
"""

import itertools
from typing import Annotated

import numpy as np
import torch
from msgspec import Meta
from msgspec.msgpack import encode
from torch import Tensor

from skerry.learning import coding
from skerry.learning.core import Core
from skerry.learning.statistics.shared import choose_within

FINENESS = 1 / 4  # of the usual rounding
BITS = coding.ROUNDED_BITS + 2
TENSOR_BYTES = 12
LEAST = 1e-4  # of a tensor's mean, added to each row so that its logarithm is finite
LOUDEST = 10.0  # against the site's own mean of a tensor, so that one site's spike cannot stall the fleet
MOST_GROWTH = 1e12

Rows = Annotated[int, Meta(ge=1, le=2**28)]


class SecondMoments:
    def __init__(self, optimizer: torch.optim.Optimizer, core: Core) -> None:
        self._optimizer, self._core = optimizer, core

    def encode(self, room_bytes: float, random: np.random.Generator) -> bytes:
        if not (moments := self._moments()):
            return b""
        chosen = choose_within(room_bytes, [TENSOR_BYTES + len(each) * BITS / 8 for each in moments.values()], random)
        means = {place: _row_means(moments[place]).cpu().numpy() for place in itertools.compress(moments, chosen)}
        logs = {at: np.log(each + LEAST * each.mean()) for at, each in means.items() if 1e-30 < each.mean() < 1e30}
        return encode(({at: len(each) for at, each in logs.items()}, coding.pack_centred([*logs.values()], FINENESS)))

    def merge(self, encoded: bytes, pull: float) -> None:
        if not (encoded and (moments := self._moments())):
            return
        rows, packed = coding.decode(encoded, tuple[dict[int, Rows], bytes])
        for place, logs in zip(rows, coding.unpack_centred(packed, [(each,) for each in rows.values()]), strict=True):
            if place in moments and len(moments[place]) == len(logs):
                _average(moments[place], torch.from_numpy(logs).clamp(-80, 70).exp())

    def _moments(self) -> dict[int, Tensor]:
        """Views of the core, by the weight's place in the optimizer."""
        weights = (weight for group in self._optimizer.param_groups for weight in group["params"])
        states = ((place, weight, self._optimizer.state.get(weight, {})) for place, weight in enumerate(weights))
        return {
            place: self._core.of(weight, moments) if moments.ndim else moments[None]
            for place, weight, state in states
            if isinstance(moments := state.get("exp_avg_sq"), Tensor) and moments.shape == weight.shape
            if moments.numel()
        }


def _row_means(moments: Tensor) -> Tensor:
    return moments.float().reshape(len(moments), -1).mean(1)


def _average(moments: Tensor, theirs: Tensor) -> None:
    """Each row keeps its own pattern, and takes the mean of the two sites' sizes."""
    ours = _row_means(moments)
    theirs = theirs.to(ours)
    theirs *= (LOUDEST * ours.mean() / theirs.mean()).clamp(max=1)
    factors = (1 + theirs / ours) / 2
    moments.mul_(factors.nan_to_num(1, 1).clamp(max=MOST_GROWTH).view(-1, *[1] * (moments.ndim - 1)))
