"""Stand-ins for the model: a tiny one that weighs as much on the wire as a real one, and a trainer for it.

A piece carries a few dozen real values, and marks that say how many bytes it stands for. The simulated links
charge for those. So budgets, deadlines and transfer times are those of the planned model, and the arithmetic is real.
"""

import asyncio
import re
import struct
from array import array
from collections.abc import Callable, Sequence, Sized
from contextlib import suppress

import msgspec
import numpy as np
from blake3 import blake3

from simulator.annals import Annals
from skerry.daemon.trainer_server import COMEBACK_S
from skerry.formats.layout import Layout, TensorSpec
from skerry.formats.manifest import Manifest
from skerry.formats.plan import Plan
from skerry.formats.withheld import Paired, Scored, SiteError, Withheld
from skerry.merge.desk import Desk
from skerry.merge.learner import Gossiped, NothingToContribute, Trained
from skerry.planning.gossip import MESSAGES
from skerry.storage.disk import Disk
from skerry.tensors.codec import Codec
from skerry.tensors.correction import correction_bytes
from skerry.tensors.sizes import Sizes
from skerry.tensors.state import State

_MARK = b"\xc1\xc1stands for"
_HEADER = struct.Struct(f"<{len(_MARK)}sI")
_MARKS = re.compile(re.escape(_MARK) + b"(.{4})", re.DOTALL)
VALUES_A_PIECE = 8
MARKS_A_PIECE = 4  # a transfer that is cut off keeps only whole marks
CHECKPOINT = "checkpoint"
SIGNATURE = 4.0
CHUNKS = 32  # of a correction

Publish = Callable[[State, Manifest], None]
Loss = Callable[[int], float]  # of a correction, by its passes; the average's is 1


def padded(body: bytes, size_bytes: float) -> bytes:
    share, extra = divmod(max(0, round(size_bytes) - MARKS_A_PIECE * _HEADER.size - len(body)), MARKS_A_PIECE)
    return _HEADER.pack(_MARK, share) * (MARKS_A_PIECE - 1) + _HEADER.pack(_MARK, share + extra) + body


def unpadded(piece: bytes) -> bytes:
    return piece[MARKS_A_PIECE * _HEADER.size :]


def true_size(payload: bytes) -> int:
    return len(payload) + sum(array("I", b"".join(_MARKS.findall(payload))) if _MARK in payload else ())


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
        self.layout = Layout(
            (TensorSpec("weight", (max(VALUES_A_PIECE * self.pieces, 4 * len(plan.sites)),), "float32"),)
        )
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
    """What training gives. No two sites or step counts give the same weights, and no steps give the initial ones.

    The first quarter is zero, but for the site's signature at its own index. So an average shows whose models it holds.
    """
    values = np.random.default_rng([site + 1, steps] if steps else 0).standard_normal(layout.size, np.float32)
    values[: layout.size // 4] = 0
    values[site] = SIGNATURE if steps else 0
    return {"weight": values}


def stand_in_correction(plan: Plan, seed: bytes, passes: int, quirk: int = 0, *, is_last: bool = False) -> list[bytes]:
    """Chunks of the planned size. Each says which correction it is part of, and where.

    A `quirk` changes one of them, as another kind of processor would.
    """
    assert plan.align
    sums = plan.align.sums
    size_bytes = correction_bytes(plan.layout, sums.final_bits if is_last else sums.correction_bits) / CHUNKS
    sizes = [size_bytes - quirk * (place == quirk % CHUNKS) for place in range(CHUNKS)]
    return [padded(msgspec.msgpack.encode((seed, passes, place)), size) for place, size in enumerate(sizes)]


def passes_in(chunks: Sequence[bytes]) -> int:
    parts = [msgspec.msgpack.decode(unpadded(chunk), type=tuple[bytes, int, int]) for chunk in chunks]
    seed, passes, _ = parts[0]
    assert parts == [(seed, passes, place) for place in range(CHUNKS)], "not the chunks of one correction"
    return passes


def apply_correction(average: State, chunks: Sequence[bytes], layout: Layout) -> State:
    """In place of `tensors.correction.apply`. No two corrections give the same shift."""
    random = np.random.default_rng([passes_in(chunks), *blake3(b"".join(chunks)).digest(8)])
    return {"weight": average["weight"] + random.standard_normal(layout.size, np.float32)}


def weight_of(site: int) -> int:
    return 50 + site * 7919 % 400


class StandInLearner:
    """Every incarnation freezes different weights, as a site may that lost its disk, so a second count would show.

    The last that it froze is its checkpoint, which shares the fate of `disk`.
    """

    make_desk: Callable[[], Desk]
    are_batches_bad: Callable[[], bool]
    label: Callable[[Trained], Trained]
    annals: Annals

    def __init__(
        self, layout: Layout, site: int, steps: int, freeze_s: float, disk: Disk, publish: Publish, loss: Loss
    ) -> None:
        self._layout, self._site, self._steps, self._freeze_s = layout, site, steps, freeze_s
        self._disk, self._publish, self.loss = disk, publish, loss
        self.may_align = False  # until its trainer has started
        self.is_trainer_starting = bool(steps)
        self.is_trainer_lost = False  # of a broken one nothing is known
        self.gradient_s = freeze_s / 4
        self.heard: list[int] = []  # for each pass that it applied, the fewest sites in any slice
        self._is_scoring, self.bars, self.refusals = False, asyncio.Queue[bool](), asyncio.Queue[int]()
        self.has_trainer, self.has_average = asyncio.Event(), asyncio.Event()

    @property
    def is_trainer_working(self) -> bool:
        return self.has_trainer.is_set()

    def desk(self) -> Desk:
        return self.make_desk()

    async def start_trainer(self, delay_s: float) -> None:
        """A broken one never gets that far."""
        await (asyncio.sleep(delay_s) if self._steps else asyncio.Future())
        self.may_align, self.is_trainer_starting, self.is_trainer_lost = True, False, False
        self.has_trainer.set()

    async def lose_trainer(self, *, hangs: bool) -> None:
        """Runs until cancelled."""
        self.may_align, self.is_trainer_starting = hangs and self.may_align, False
        self.has_trainer.clear()
        await asyncio.sleep(COMEBACK_S)
        self.is_trainer_lost = True
        await asyncio.Future()

    async def freeze(self) -> Trained:
        await asyncio.sleep(self._freeze_s)
        if not self._steps:
            raise NothingToContribute("its trainer is broken")
        with suppress(OSError):
            await self._disk.put({CHECKPOINT: b"%d" % self._steps})
        return self.label(self._trained(self._steps))

    async def checkpoint(self, steps: int) -> Trained | None:
        await asyncio.sleep(self._freeze_s)
        return self._trained(steps) if await self._disk.get([CHECKPOINT]) == [b"%d" % steps] else None

    def _trained(self, steps: int) -> Trained:
        return Trained(weights_after(self._layout, self._site, steps), weight_of(self._site), steps, 250.0)

    async def gossiped(self, share: float) -> Gossiped:
        return Gossiped()

    async def inherited(self) -> dict[int, int]:
        return {}

    async def initial(self) -> State:
        return weights_after(self._layout, 0, 0)

    async def share_average(self, state: State) -> None:
        self.has_average.set()

    async def is_average_sound(self) -> bool:
        return True

    async def new_refusal(self, rows: int) -> int:
        return await self.refusals.get()

    async def new_bar(self, is_barred: bool) -> bool:
        return await self.bars.get()

    async def score(self, correction: list[bytes] | None, *, adjusts: bool) -> Withheld:
        assert self.has_average.is_set() and not self._is_scoring, "a trainer answers one question at a time"
        self._is_scoring = True
        self.annals.was_judged |= correction is not None
        try:
            await self.has_trainer.wait()
            await asyncio.sleep(self._freeze_s)
        finally:
            self._is_scoring = False
        weight, loss = weight_of(self._site), self.loss(passes_in(correction)) if correction else 1
        lead = Paired(weight * (1 - loss), weight * (1 - loss) ** 2)  # the same on every row
        models, own = (Scored(loss * weight), Scored(weight)), (SiteError(self._site, weight, loss, 1),)
        return Withheld(weight, 1, weight, 0, weight, weight, *models, by_site=own, lead=lead)

    async def publish(self, state: State, manifest: Manifest) -> None:
        await asyncio.sleep(0.01)
        self._publish(state, manifest)


class StandInTrainer:
    """Says the planned number of bytes in each exchange. While `behind`, it asks for as many as it can get."""

    gossips = has_trained = True
    patience_s, task = 1.0, ""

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
