"""A stand-in for a trainer that aligns. Its addends weigh as much as real ones, and say whose they are."""

import asyncio
from collections.abc import Iterable
from functools import reduce
from operator import or_
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from simulator.annals import Annals
from simulator.stand_ins import StandInLearner, padded, passes_in, stand_in_correction, unpadded
from skerry.formats.align import TurnReport
from skerry.formats.chunks import index_of, name_of
from skerry.formats.events import Emit
from skerry.formats.plan import Plan
from skerry.merge.align.dialogue import Again, Begin, End, Offer, Totals
from skerry.merge.align.turns.trainer_port import TrainerPort
from skerry.tensors.correction import correction_bytes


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
        assert not sites & int.from_bytes(terms.sites), "a site is in a sum twice"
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


def quirk_of(site: int) -> int:
    """One site in seven rounds in a way of its own."""
    return site if site % 7 == 5 else 0


async def follow(port: TrainerPort, plan: Plan, site: int, learner: StandInLearner, emit: Emit, annals: Annals) -> None:
    """The optimizer's state names the sites whose gradients are in the model, so that a manifest can be checked."""
    assert plan.align
    sums, offer, before, shapers = plan.align.sums, Offer(), 0, [0]
    state_bytes = sums.handover_bytes - correction_bytes(plan.layout, sums.correction_bits)
    while True:
        match order := await port.exchange(offer):
            case Begin(tag, turn, correction, state):
                assert learner.has_average.is_set()
                before, shapers = passes_in(correction) if correction else 0, [sites_in(state, 0, b"")]
                offer, base = Offer(tag), name_of(index_of(correction)).hex() if correction else None
                shapers[0] |= annals.closings.get(base, 0)  # which leaves no state
            case Totals(totals, _, lineage, missed):
                heard = [sites_in([total], offer.passes, offer.lineage) for total in totals]
                assert missed == [slice for slice, sites in enumerate(heard) if not sites >> site & 1]
                learner.heard.append(min(sites.bit_count() for sites in heard))
                offer = Offer(offer.tag, offer.passes + 1, lineage)
                shapers.append(reduce(or_, heard, shapers[-1]))
                annals.turnout[before + offer.passes] = reduce(or_, heard)
                annals.most_passes = max(annals.most_passes, before + offer.passes)
            case Again():
                offer = Offer(offer.tag, offer.passes, offer.lineage)
            case End():
                passes = before + offer.passes
                correction = stand_in_correction(plan, offer.lineage, passes, quirk_of(site), is_last=turn.is_closing)
                losses = 1, learner.loss(before) if before else 1, learner.loss(before + offer.passes)
                report = TurnReport(offer.passes, 1, *losses)
                kept = shapers[-1 - report.undone]
                state = [] if turn.is_closing else [encode(0, b"", kept, state_bytes)]
                if turn.is_closing:
                    annals.closings[name_of(index_of(correction)).hex()] = kept
                emit("handed_over", digest=name_of(index_of(correction)).hex(), shapers=kept, base_digest=base)
                offer = replace(offer, addends=None, report=report, handover=(correction, state))
                continue
            case _:
                offer = Offer()
                continue
        if order.wanted:
            await asyncio.sleep(learner.gradient_s)
            if learner.are_batches_bad():
                offer.has_failed = True
                continue
            size = sums.each_pass
            offer.addends = [
                encode(offer.passes, offer.lineage, 1 << site, size.addend_bytes / size.slices)
            ] * size.slices
