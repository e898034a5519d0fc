"""Our own calls on one connection: sending the request, granting the answer, and giving up on a silent peer."""

import asyncio
import time
from dataclasses import dataclass, field
from functools import partial

from skerry.budget.meter import OverBudget, Purpose
from skerry.formats.messages import Urgency
from skerry.net.flow.downlink import Inflow
from skerry.net.frames import MOST_BODY_BYTES, Frame, Kind, Malformed, pack_sizes, unpack_sizes
from skerry.net.rpc.channel import MOST_REASON_BYTES, Channel, cut
from skerry.net.transport import Parcel, Unreachable

_LAST_NUMBER = 2**32 - 1


class Rerouted(Unreachable):
    """The call's connection was stuck, and has given way to a new one."""


@dataclass(slots=True)
class _Call:
    purpose: Purpose
    urgency: Urgency
    patience_s: float
    outcome: asyncio.Future[bytes]
    answer: bytearray
    sending: asyncio.Task[None] | None = None
    timer: asyncio.TimerHandle | None = None
    since_s: float = field(default_factory=time.monotonic)  # when we last did something that the peer must follow
    inflow: Inflow | None = None
    answered: bool = False

    def fail(self, error: Exception) -> None:
        if not self.outcome.done():
            self.outcome.set_exception(error)


class Calls:
    def __init__(self, channel: Channel, name: str) -> None:
        self._channel, self._stream, self._settings, self._name = channel, channel.stream, channel.settings, name
        self._calls: dict[int, _Call] = {}
        self._last_call = 0

    def __len__(self) -> int:
        return len(self._calls)

    def is_granted(self, number: int) -> bool:
        return number in self._calls and self._calls[number].inflow is not None

    def fail(self, reason: str, kind: type[Unreachable] = Unreachable) -> None:
        for call in self._calls.values():
            call.fail(kind(f"{self._name}: {reason}"))

    async def make(self, request: Parcel, patience_s: float, expect_bytes: int, answer: bytearray) -> bytes:
        number = self._last_call = self._last_call % _LAST_NUMBER + 1
        outcome: asyncio.Future[bytes] = asyncio.get_running_loop().create_future()
        call = self._calls[number] = _Call(request.purpose, request.urgency, patience_s, outcome, answer)
        try:
            with self._settings.downlink.expecting(expect_bytes) as must_offer:
                call.sending = self._channel.tasks.spawn(
                    self._request(Kind.PULL if must_offer else Kind.REQUEST, number, request)
                )
                self._watch(call)
                return await call.outcome
        finally:
            del self._calls[number]
            for pending in call.sending, call.timer:
                if pending:
                    pending.cancel()
            if call.inflow:
                self._settings.downlink.remove(call.inflow)
            if not call.answered:
                self._channel.notify(Kind.CANCEL, number)
            self._channel.call_ended.fire()

    def receive(self, frame: Frame) -> None:
        if not (call := self._calls.get(frame.call)) or call.outcome.done():
            return
        if frame.kind == Kind.REFUSAL:
            call.answered = True
            call.fail(Unreachable(f"{self._name}: {frame.body[:MOST_REASON_BYTES].decode(errors='replace')}"))
            return
        if frame.kind == Kind.OFFER:
            size_bytes, part_bytes = unpack_sizes(frame, 2)
            if call.inflow or size_bytes > self._settings.most_payload_bytes or not 0 < part_bytes <= MOST_BODY_BYTES:
                raise Malformed(f"an offer of {size_bytes} bytes in parts of {part_bytes}")
            cost_bytes, grant = self._stream.part_cost_bytes(part_bytes), partial(self._grant, frame.call)
            call.inflow = Inflow(self._channel.peer, call.urgency, size_bytes, part_bytes, cost_bytes, grant)
            self._settings.downlink.add(call.inflow)
        else:
            call.answer += frame.body
            if len(call.answer) > self._settings.most_payload_bytes:
                raise Malformed(f"an answer of more than {self._settings.most_payload_bytes} bytes")
            if call.inflow:
                self._settings.downlink.received(call.inflow, len(frame.body))
            if not frame.more:
                call.answered = True
                call.outcome.set_result(bytes(call.answer))
                return
        if call.patience_s > self._settings.patience.planned_s:  # the time for which it may be held is over
            call.patience_s = self._settings.patience.planned_s
            self._watch(call)

    async def _request(self, kind: Kind, number: int, request: Parcel) -> None:
        call = self._calls[number]
        try:
            for frame in cut(kind, number, request, self._stream.part_bytes):
                await self._stream.send(frame, self._channel.priority(request))
                call.since_s = time.monotonic()
        except OverBudget as error:
            call.fail(error)
        call.sending = None

    def _watch(self, call: _Call) -> None:
        """Time counts against the peer only while the next move is its own."""
        now_s = time.monotonic()
        is_our_move = (call.sending and not self._stream.is_blocked) or (call.inflow and not call.inflow.owed_bytes)
        if is_our_move:
            call.since_s = now_s
        patience_s = call.patience_s + self._settings.patience.extra_s(self._channel.peer)
        left_s = max(call.since_s, self._stream.heard_s) + patience_s - now_s
        if call.timer:
            call.timer.cancel()
        if left_s > 0:
            call.timer = asyncio.get_running_loop().call_later(left_s, self._watch_after_reading, call, now_s + left_s)
        else:
            call.fail(Unreachable(f"{self._name}: it sent nothing for {patience_s:.3g} s"))

    def _watch_after_reading(self, call: _Call, due_s: float) -> None:
        """After a stall of our own, timers fire before the sockets are read. The stall is not the peer's fault."""
        self._settings.patience.note_lag(stall_s := time.monotonic() - due_s)
        stall_s = min(stall_s, self._settings.patience.planned_s)
        call.timer = asyncio.get_running_loop().call_later(max(0.01, stall_s), self._watch, call)

    def _grant(self, number: int, granted_bytes: int) -> None:
        call = self._calls[number]
        call.since_s = time.monotonic()
        self._channel.tasks.spawn(self._send_grant(call, number, granted_bytes))

    async def _send_grant(self, call: _Call, number: int, amount: int) -> None:
        try:
            await self._stream.send(Frame(Kind.GRANT, call.purpose, number, pack_sizes(amount)))
        except OverBudget as error:
            call.fail(error)
