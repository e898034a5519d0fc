"""A stand-in for a trainer that aligns. Its addends weigh as much as real ones, and say whose they are."""

import asyncio
import itertools

import msgspec

from simulator.stand_ins import StandInLearner, padded, unpadded
from skerry.formats.events import Emit
from skerry.formats.manifest import Correction
from skerry.formats.plan import AlignSchedule
from skerry.merge.align.trainer_port import Offer, Replay, Totals, TrainerPort

Term = tuple[int, int, bytes]  # a site, its round, and the lineage that it had applied


class MixedBases(Exception):
    pass


def terms_of(payload: bytes) -> list[Term]:
    return msgspec.msgpack.decode(unpadded(payload), type=list[Term]) if payload else []


def add_terms(addends: list[bytes], room_bytes: int, seed: int) -> bytes:
    """In place of `tensors.addends.add`. The seed stays in the sum, as its rounding does."""
    terms = [term for addend in addends for term in terms_of(addend)]
    if len({term[1:] for term in terms}) > 1:
        raise MixedBases(terms)
    return padded(msgspec.msgpack.encode(terms), room_bytes - seed % 8) if terms else b""


async def follow(port: TrainerPort, schedule: AlignSchedule, site: int, learner: StandInLearner, emit: Emit) -> None:
    """Leaves the learner its correction."""
    round, lineage, wanted, learner.aligning = 0, b"", True, True
    while True:
        size, addends = schedule.sums.each_pass if round else schedule.sums.preview, None
        if wanted:
            await asyncio.sleep(learner.gradient_s)
            addend = padded(msgspec.msgpack.encode([(site, round, lineage)]), size.addend_bytes / size.slices)
            addends = [addend] * size.slices
        answer = await port.exchange(Offer(round, lineage, addends))
        if isinstance(answer, Replay):
            emit("replayed", rounds=round)
            round, lineage, wanted = 0, b"", False
        elif isinstance(answer, Totals):
            slices = [terms_of(total) for total in answer.totals]
            if any(term[1:] != (round, lineage) for term in itertools.chain(*slices)):
                raise MixedBases(slices)
            learner.heard.append(min(len(set(terms)) for terms in slices))
            round, lineage, wanted = round + 1, answer.lineage, answer.wanted
        else:
            learner.finish_aligning(Correction(lineage.hex(), round - 1, round - 1, None, None) if round else None)
            return
