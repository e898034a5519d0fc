"""A stand-in for a trainer that aligns. Its addends weigh as much as real ones, and say whose they are."""

import asyncio
from collections.abc import Iterable
from typing import NamedTuple

import msgspec

from simulator.stand_ins import StandInLearner, padded, unpadded
from skerry.formats.events import Emit
from skerry.formats.manifest import Correction
from skerry.formats.plan import AlignSchedule
from skerry.merge.align.trainer_port import Offer, Replay, Totals, TrainerPort


class Terms(NamedTuple):
    """What a sum is made of."""

    round: int
    lineage: bytes  # that its sites had applied
    sites: bytes  # a bit for each


class MixedBases(Exception):
    pass


def encode(round: int, lineage: bytes, sites: int, size_bytes: float) -> bytes:
    return padded(msgspec.msgpack.encode((round, lineage, sites.to_bytes(sites.bit_length() // 8 + 1))), size_bytes)


def sites_in(payloads: Iterable[bytes], round: int, lineage: bytes) -> int:
    sites = 0
    for terms in map(_decode, filter(None, payloads)):
        if terms[:2] != (round, lineage):
            raise MixedBases(terms, round, lineage)
        sites |= int.from_bytes(terms.sites)
    return sites


def add_terms(addends: list[bytes], room_bytes: int, seed: int) -> bytes:
    """In place of `tensors.addends.add`. Two sums of the same sites differ, as they do by their rounding."""
    if not addends:
        return b""
    round, lineage, _ = _decode(addends[0])
    return encode(round, lineage, sites_in(addends, round, lineage), room_bytes - seed % 8)


def _decode(payload: bytes) -> Terms:
    return msgspec.msgpack.decode(unpadded(payload), type=Terms)


async def follow(port: TrainerPort, schedule: AlignSchedule, site: int, learner: StandInLearner, emit: Emit) -> None:
    """Leaves the learner its correction."""
    round, lineage, wanted, learner.aligning = 0, b"", True, True
    while True:
        size, addends = schedule.sums.each_pass if round else schedule.sums.preview, None
        if wanted:
            await asyncio.sleep(learner.gradient_s)
            addends = [encode(round, lineage, 1 << site, size.addend_bytes / size.slices)] * size.slices
        answer = await port.exchange(Offer(round, lineage, addends))
        if isinstance(answer, Replay):
            emit("replayed", rounds=round)
            round, lineage, wanted = 0, b"", False
        elif isinstance(answer, Totals):
            learner.heard.append(min(sites_in([total], round, lineage).bit_count() for total in answer.totals))
            round, lineage, wanted = round + 1, answer.lineage, answer.wanted
        else:
            learner.finish_aligning(Correction(lineage.hex(), round - 1, round - 1, None, None) if round else None)
            return
