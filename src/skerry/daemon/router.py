"""Every request to a site comes in here: who may ask it, which protocol answers, and what the answer is charged to."""

from collections.abc import Awaitable, Callable
from typing import Any, TypeVar

import msgspec

from skerry.budget.meter import Purpose
from skerry.cell.context import Context
from skerry.cell.finish_order import FinishOrder
from skerry.cell.member import Member
from skerry.cell.order_log import OrderLog
from skerry.cell.voter import Voter
from skerry.errors import RunFailed
from skerry.formats import messages as m
from skerry.formats.align_messages import AlignRequest
from skerry.formats.chunks import CHUNKS_PREFIX
from skerry.formats.current import CURRENT_PREFIX
from skerry.formats.manifest import SEAL_SLOT, Seal
from skerry.formats.plan import OBSERVER
from skerry.formats.series import DECISIONS, SEAL, TOTALS_PREFIX
from skerry.formats.status import Phase
from skerry.formats.visit_messages import VisitRequest
from skerry.merge import chunks
from skerry.merge.align import stage
from skerry.merge.align.holding import HELD, PACED, STALLS
from skerry.merge.average.serve import purpose_of
from skerry.merge.merge import Merge
from skerry.net.transport import Parcel, Refusal
from skerry.stopwatch import stopping_timers

Routed = TypeVar("Routed", m.Gossip, m.Inspect, m.Pull, m.PullParent)
ONLY_ORDERS = "this connection is only for orders"
RESULT = TOTALS_PREFIX, CHUNKS_PREFIX
REQUESTS: msgspec.msgpack.Decoder[m.Request] = msgspec.msgpack.Decoder(m.Request)


def decode_request(payload: bytes) -> m.Request:
    try:
        return REQUESTS.decode(payload)
    except msgspec.DecodeError as error:
        raise Refusal(f"malformed request: {error}") from error


class Router:
    def __init__(
        self, context: Context, voter: Voter, member: Member, merge: Merge, orders: OrderLog, order: FinishOrder
    ) -> None:
        self._context, self._voter, self._member, self._merge = context, voter, member, merge
        self._peers, self._order, self._sender = context.peers, order, merge.commit.copies.sender
        self._orders, self._visits = orders, merge.align and merge.align.visits
        self.phase: Callable[[], Phase] = lambda: "catching_up"
        self._routes: dict[type, Callable[[int, Any], Awaitable[object]]] = {}

    def route(self, kind: type[Routed], handler: Callable[[int, Routed], Awaitable[object]]) -> None:
        self._routes[kind] = handler

    async def receive(self, peer: int, payload: bytes) -> Parcel:
        request = decode_request(payload)
        if isinstance(request, m.Join):
            await self._orders.take(peer, request.admission)
        self._check_allowed(peer, request)
        self._peers.heard_from(peer)
        self._member.first_contact.heard_from(peer)
        if peer not in m.OBSERVERS:
            await self._peers.wait_out_pause(request)
        try:
            with stopping_timers(peer not in m.OBSERVERS and not m.goes_on_in_a_pause(request)):
                answer = await self.answer(peer, request)
        except RunFailed as error:  # a transport would only tell the caller
            self._context.tasks.fail(error)
            raise Refusal(str(error)) from error
        if isinstance(request, VisitRequest) and self._visits:
            purpose, bulk = self._visits.parcel_of(request, answer)
            return Parcel(msgspec.msgpack.encode(answer), purpose, bulk, m.urgency_of(request))
        align = self._merge.align if isinstance(request, AlignRequest) else None
        purpose = align.purpose_of(answer) if align else _purpose(peer, request)
        is_small = isinstance(request, m.Pull) and request.series in (DECISIONS, SEAL)
        has_pieces = isinstance(answer, m.Pieces) and bool(answer.pieces) and not is_small
        if purpose is Purpose.HANDOVER and not has_pieces:  # or a site that has spent those bytes would seem to be down
            purpose = Purpose.UPKEEP
        has_total = stage.has_payload(answer)
        is_relayed = isinstance(request, m.Gossip | m.PullParent) and answer is not None
        bulk = has_pieces or has_total or is_relayed or request == m.MODEL
        return Parcel(msgspec.msgpack.encode(answer), purpose, bulk, m.urgency_of(request))

    def _check_allowed(self, peer: int, request: m.Request) -> None:
        match request:
            case m.Finish() | m.Trade():
                return
            case _ if peer == m.ORDERER:
                raise Refusal(ONLY_ORDERS)
            case m.Hello() | m.Inspect():
                return
            case _ if peer != OBSERVER and peer not in self._peers.directory:
                raise Refusal("this site has yet to hear of the caller's admission")
            case m.Pull():
                return
            case m.Join() | m.Witness() if peer in self._context.associates():
                return
            case _ if (
                isinstance(request, m.Gossip | m.PullParent | m.AskFlaw | m.Relay | AlignRequest | VisitRequest)
                and peer != OBSERVER
            ):
                return
            case m.Prepare(site=site) | m.AskOpinion(site=site):
                concerned = [site]
            case m.Accept(value=value) | m.Learn(value=value):
                concerned = [value.site]
            case m.Keep(record=record, keepers=keepers) | m.Announce(record=record, keepers=keepers):
                concerned = [record.site, *record.keepers, *keepers]
            case m.Hold(record=record):
                concerned = [record.site, *record.keepers]
            case _:
                concerned = []
        if not {peer, *concerned} <= {*self._context.members, SEAL_SLOT}:
            raise Refusal("only members of this cell may ask that, and only about each other")

    async def answer(self, peer: int, request: m.Request) -> object:
        if peer == OBSERVER and isinstance(request, m.Pull) and request.series.startswith(RESULT):
            self._context.account.ledger.begin_download()
        match request:
            case m.Hello():
                if peer != OBSERVER:
                    self._peers.note(peer, request.standing)
                    if not request.standing.has_order:
                        self._order.tell(peer)
                return self._peers.standing
            case m.Relay() | m.Survey() | m.Assess() | m.Prepare() | m.Accept() if _is_for_seal(request):
                return await self._merge.sealing.answer(peer, request)
            case m.Join():
                vote = await self._voter.vote(peer, request)
                return msgspec.structs.replace(vote, orders=self._orders.beyond(request.held))
            case m.Trade():
                return await self._orders.answer(peer, request)
            case m.Witness() | m.Prepare() | m.Accept():
                return await self._voter.vote(peer, request)
            case m.Barred():
                self._merge.sealing.bars.note(peer, request.is_barred)
            case m.Refused():
                self._merge.commit.refusals.note(peer, max(0, request.rows))
                return True
            case m.ClockMoved():
                self._member.doubt_clock()
            case m.Finish():
                waits = self._merge.waiting()
                names = {name for each in waits if each.what in (HELD, PACED) for name in each.sites}
                is_stalled = any(each.what.startswith(STALLS) for each in waits)
                held_for = [index for index, site in self._peers.directory.items() if site.name in names]
                reply = await self._order.answer(peer, request, held_for=held_for, is_stalled=is_stalled)
                lacks_trainer = bool(self._visits and self._visits.lacks_trainer)
                is_ending = self.phase() == "aligning" and self._visits and self._visits.ring.baton.course.closings
                phase = "sealing" if is_ending else self.phase()
                return msgspec.structs.replace(reply, lacks_trainer=lacks_trainer, phase=phase)
            case m.Learn():
                self._voter.learn(request.value)
            case m.Announce():
                self._merge.commit.hear(request)
            case m.AskOpinion():
                return self._merge.commit.decide.opinion(request.site)
            case m.AskFlaw():
                return await self._merge.commit.store.fitness.answer(peer, request)
            case _ if isinstance(request, AlignRequest) and self._merge.align:
                return await self._merge.align.answer(peer, request)
            case _ if isinstance(request, VisitRequest) and self._visits:
                return await self._visits.answer(peer, request)
            case m.Keep():
                return await self._merge.commit.copies.answer(request)
            case m.Hold():
                return await self._merge.commit.copies.hold(request)
            case m.Pull() if request.series.startswith(RESULT) and not self._sender.has_the_turn(peer):
                return m.Pieces({}, False, self._peers.standing)
            case m.Pull() if request.series.startswith(CURRENT_PREFIX) and peer == OBSERVER and m.Pull in self._routes:
                return await self._routes[m.Pull](peer, request)
            case m.Pull() if request.series.startswith(CHUNKS_PREFIX):
                return await self._merge.chunks.answer(request)
            case m.Pull():
                return await self._merge.commit.server.answer(peer, request)
            case m.Gossip() | m.Inspect() | m.PullParent() if type(request) in self._routes:
                return await self._routes[type(request)](peer, request)
        return None


def _is_for_seal(request: m.Request) -> bool:
    match request:
        case m.Relay() | m.Survey() | m.Assess() | m.Accept(value=Seal()) | m.Learn(value=Seal()):
            return True
    return isinstance(request, m.Prepare) and request.site == SEAL_SLOT


def _purpose(peer: int, request: m.Request) -> Purpose:
    match request:
        case _ if peer == OBSERVER:
            return Purpose.OBSERVER
        case m.Pull():
            return chunks.purpose_of(request) if request.series.startswith(CHUNKS_PREFIX) else purpose_of(peer, request)
        case _ if _is_for_seal(request):
            return Purpose.SEAL
        case m.Gossip():
            return Purpose.GOSSIP
        case m.PullParent():
            return Purpose.EARLIER_RUN
        case m.Keep() | m.Hold() | m.Announce():
            return Purpose.STORE
        case m.Prepare() | m.Accept() | m.Learn() | m.AskOpinion() | m.AskFlaw():
            return Purpose.DECIDE
        case _:
            return Purpose.UPKEEP
