"""Damps the few input directions along which a matrix's gradients are largest, as K-FAC and Shampoo do.

That allows a far higher rate in all other directions. A site learns the directions from random sums of its *peers'*
gradients, never from its own: that would shrink exactly what the site has to teach.
"""

import math
from collections.abc import Mapping
from contextlib import suppress
from typing import Any

import msgspec
import numpy as np
import torch
from torch import Tensor, nn

from skerry.learning import coding
from skerry.learning.transforms.step import StateOf, Step

SAMPLES = 4  # the most that are sent of one matrix at a time
SAMPLE_EVERY_STEPS = 2
SAMPLE_MEMORY = 200
UNDAMPED_RATE, ENOUGH_SAMPLES = 0.3, 16  # a matrix starts at that share of the rate, and has all within this many


class Preconditioner:
    """`inputs` gives the number of columns in the core of each matrix."""

    def __init__(self, inputs: Mapping[Tensor, int], state_of: StateOf, directions: int, damping: float) -> None:
        self._inputs, self._state_of, self._directions, self._damping = inputs, state_of, directions, damping

    def apply(self, step: Step) -> None:
        for update in step.updates:
            if update.weight.ndim < 2:
                continue
            state, gradient = self._state_of(update.weight), update.direction.flatten(1)
            if "samples" in state and state["steps"] % SAMPLE_EVERY_STEPS == 0:
                mix = torch.randn(SAMPLES, len(gradient), generator=torch.Generator().manual_seed(state["steps"]))
                state["samples"] += mix.to(gradient.device) @ gradient
            if "damped" in state:
                along = gradient @ state["damped"].float().T
                update.square = max(0.0, float(update.square - along.square().sum()))
                gradient.addmm_(along, state["damped"].float(), alpha=-1)
            update.size *= min(1.0, UNDAMPED_RATE + state.get("heard", 0) / ENOUGH_SAMPLES)

    def encode(self, room_bytes: float, random: np.random.Generator) -> bytes:
        affordable = min(SAMPLES, room_bytes * 8 / coding.ROUNDED_BITS / max(sum(self._inputs.values()), 1))
        counts, samples = [], []
        for weight, inputs in self._inputs.items():
            state = self._state_of(weight)
            gathered = state.setdefault("samples", torch.zeros(SAMPLES, inputs, device=weight.device))
            counts.append(int(affordable + random.random()) if gathered.any() else 0)
            if counts[-1]:
                samples.append(gathered[: counts[-1]].float().cpu().numpy())
                state["samples"] = torch.zeros_like(gathered, dtype=torch.float32)
        return msgspec.msgpack.encode((bytes(counts), coding.pack(samples)))

    def merge(self, encoded: bytes, pull: float) -> None:
        counts, packed = coding.decode(encoded, tuple[bytes, bytes])
        if len(counts) != len(self._inputs):
            raise coding.BadTurn("the peer's optimizer has other tensors")
        shapes = {w: (count, inputs) for (w, inputs), count in zip(self._inputs.items(), counts, strict=True) if count}
        for weight, samples in zip(shapes, coding.unpack(packed, list(shapes.values())), strict=True):
            self._learn(self._state_of(weight), torch.from_numpy(samples).to(weight.device))

    def _learn(self, state: dict[str, Any], samples: Tensor) -> None:
        """`factor`'s Gram matrix is the samples' covariance; the preconditioner is 1 minus that of `damped`."""
        state["heard"] = state.get("heard", 0) + len(samples)
        share = len(samples) * max(2 / (state["heard"] + 2 * SAMPLES), 1 / SAMPLE_MEMORY)
        rows = nn.functional.normalize(samples, dim=1, eps=coding.TINY) * math.sqrt(share / len(samples))
        if "factor" in state:
            rows = torch.cat([state["factor"].float() * math.sqrt(1 - share), rows])
        energies, turn = _eigh(rows @ rows.T)
        state["factor"] = turn[:, -self._directions :].T @ rows
        state["damped"] = state["factor"] * (energies[-self._directions :, None] + self._damping).rsqrt()


def _eigh(gram: Tensor) -> list[Tensor]:
    """Directions that no sample has fade to float32's denormals, on which LAPACK may give NaN or raise."""
    with suppress(RuntimeError):
        found = list(torch.linalg.eigh(gram))
        if all(each.isfinite().all() for each in found):
            return found
    return [each.float() for each in torch.linalg.eigh(gram.double())]
