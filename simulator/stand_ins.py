"""Stand-ins for the model: a tiny one that weighs as much on the wire as a real one, and a trainer for it.

A piece carries a few dozen real values, and marks that say how many bytes it stands for. The simulated links
charge for those. So budgets, deadlines and transfer times are those of the planned model, and the arithmetic is real.
"""

import asyncio
import re
import struct
from collections.abc import Callable, Sequence, Sized

import numpy as np

from skerry.formats.layout import Layout, TensorSpec
from skerry.formats.manifest import Correction, Manifest
from skerry.formats.plan import Plan
from skerry.merge.learner import NothingToContribute, Trained
from skerry.planning.gossip import MESSAGES
from skerry.tensors.codec import Codec
from skerry.tensors.sizes import Sizes
from skerry.tensors.state import State

_MARK = b"\xc1\xc1stands for"
_HEADER = struct.Struct(f"<{len(_MARK)}sI")
_MARKS = re.compile(re.escape(_MARK) + b"(.{4})", re.DOTALL)
VALUES_A_PIECE = 8
MARKS_A_PIECE = 4  # a transfer that is cut off keeps only whole marks

OnFinal = Callable[[State, Manifest], None]


def padded(body: bytes, size_bytes: float) -> bytes:
    share, extra = divmod(max(0, round(size_bytes) - MARKS_A_PIECE * _HEADER.size - len(body)), MARKS_A_PIECE)
    return _HEADER.pack(_MARK, share) * (MARKS_A_PIECE - 1) + _HEADER.pack(_MARK, share + extra) + body


def unpadded(piece: bytes) -> bytes:
    return piece[MARKS_A_PIECE * _HEADER.size :]


def true_size(payload: bytes) -> int:
    return len(payload) + sum(int.from_bytes(size, "little") for size in _MARKS.findall(payload))


def true_start(payload: bytes, size_bytes: float) -> bytes:
    """As much of the payload as stands for no more than this many bytes."""
    padding_bytes = 0
    for mark in _MARKS.finditer(payload):
        if mark.end() + padding_bytes + int.from_bytes(mark[1], "little") > size_bytes:
            return payload[: min(mark.start(), int(size_bytes) - padding_bytes)]
        padding_bytes += int.from_bytes(mark[1], "little")
    return payload[: int(size_bytes) - padding_bytes]


def true_length(value: Sized) -> int:
    return true_size(value) if isinstance(value, bytes) else len(value)


class SizeOnlyCodec:
    """Pieces of the planned sizes, with nothing in them."""

    def __init__(self, plan: Plan) -> None:
        self.pieces = plan.merge.pieces
        self.layout = Layout((TensorSpec("weight", (VALUES_A_PIECE * self.pieces,), "float32"),))
        self.sizes = Sizes.of(plan)
        self._part_bytes = plan.merge.contribution_bytes / self.pieces
        self._sum_bytes = self.sizes.cell_sum_bytes(len(plan.cells[0])) / self.pieces
        self._total_bytes = plan.merge.total_bytes / self.pieces

    def encode(self, state: State, initial: State, weight: int, typical_weight: float, seed: int) -> list[bytes]:
        return [padded(state["weight"][:2].tobytes(), self._part_bytes)] * self.pieces

    def add_parts(self, piece: int, parts: Sequence[bytes], weights: Sequence[int]) -> bytes:
        return padded(b"", self._sum_bytes)

    def add_sums(self, piece: int, sums: Sequence[bytes], total_weight: int) -> bytes:
        return padded(b"", self._total_bytes)

    def assemble(self, totals: Sequence[bytes], total_weight: int, initial: State) -> State:
        return initial


class TinyCodec(SizeOnlyCodec):
    """The shipped codec on the tiny model, in pieces of the planned sizes."""

    def __init__(self, plan: Plan) -> None:
        super().__init__(plan)
        self._codec = Codec(self.layout, plan.merge.bits and 16, self.pieces)

    def encode(self, state: State, initial: State, weight: int, typical_weight: float, seed: int) -> list[bytes]:
        pieces = self._codec.encode(state, initial, weight, typical_weight, seed)
        return [padded(piece, self._part_bytes) for piece in pieces]

    def add_parts(self, piece: int, parts: Sequence[bytes], weights: Sequence[int]) -> bytes:
        return padded(self._codec.add_parts(piece, [*map(unpadded, parts)], weights), self._sum_bytes)

    def add_sums(self, piece: int, sums: Sequence[bytes], total_weight: int) -> bytes:
        return padded(self._codec.add_sums(piece, [*map(unpadded, sums)], total_weight), self._total_bytes)

    def assemble(self, totals: Sequence[bytes], total_weight: int, initial: State) -> State:
        return self._codec.assemble([*map(unpadded, totals)], total_weight, initial)


def weights_after(layout: Layout, site: int, steps: int) -> State:
    """What training gives. No two sites or step counts give the same weights, and no steps give the initial ones."""
    random = np.random.default_rng([site + 1, steps] if steps else 0)
    return {tensor.name: random.standard_normal(tensor.shape, np.float32) for tensor in layout.tensors}


def weight_of(site: int) -> int:
    return 50 + site * 7919 % 400


class StandInLearner:
    """Every incarnation freezes different weights, as a site may that lost its disk, so a second count would show."""

    def __init__(self, layout: Layout, site: int, steps: int, freeze_s: float, on_final: OnFinal) -> None:
        self._layout, self._site, self._steps, self._freeze_s, self._on_final = layout, site, steps, freeze_s, on_final
        self.may_align = steps > 0
        self.gradient_s = freeze_s / 4
        self.heard: list[int] = []  # for each round that it applied, the fewest sites in any slice
        self._correction: Correction | None = None
        self._aligned = asyncio.Event()
        self.aligning = False

    def finish_aligning(self, correction: Correction | None) -> None:
        self._correction = correction
        self._aligned.set()

    async def freeze(self) -> Trained:
        if self.aligning:
            await self._aligned.wait()
        await asyncio.sleep(self._freeze_s)
        if not self._steps:
            raise NothingToContribute("its trainer is broken")
        state = weights_after(self._layout, self._site, self._steps)
        return Trained(state, weight_of(self._site), self._steps, 250.0, self._correction)

    async def initial(self) -> State:
        return weights_after(self._layout, self._site, 0)

    async def publish(self, state: State, manifest: Manifest) -> None:
        await asyncio.sleep(0.01)
        self._on_final(state, manifest)


class StandInTrainer:
    """Says the planned number of bytes in each exchange. While `behind`, it asks for as many as it can get."""

    gossips = True
    patience_s = 1.0

    def __init__(self, plan: Plan, is_behind: Callable[[], bool]) -> None:
        self._is_behind = is_behind
        self._turn = padded(b"", plan.gossip.round_bytes / MESSAGES)

    @property
    def behind(self) -> bool:
        return self._is_behind()

    async def say(self, exchange: int, round: int, heard: bytes | None, *, opening: bool) -> bytes | None:
        return self._turn

    def drop(self, exchange: int) -> None:
        pass
