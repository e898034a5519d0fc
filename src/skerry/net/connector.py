"""Making connections, by dialling peers and by accepting them, up to the point where the peer has proved who it is.

The kernel times the dial itself, because a timer of ours can fire before a stalled event loop has seen the answer.

After a reset both ends dial at once, and only one handshake is paid for: the earlier one, or else the one that the site
with the lower index has dialled. The other waits a little, in case that one is stuck in a firewall.
"""

import asyncio
import socket
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from contextlib import suppress

from skerry.budget.meter import OverBudget, Purpose
from skerry.fleet.cells import Topology
from skerry.formats.events import Emit
from skerry.formats.messages import OBSERVERS
from skerry.formats.plan import OBSERVER, Plan
from skerry.net.addresses import AddressBook
from skerry.net.flow.uplink_state import UplinkState
from skerry.net.frames import Malformed
from skerry.net.patience import Redials, crossing_s, handshake_s, retry_bytes
from skerry.net.rpc.tasks import Tasks
from skerry.net.sockets.kernel import Address, new_socket
from skerry.net.sockets.listener import Listener
from skerry.net.sockets.pauses import Pauses
from skerry.net.sockets.steering import Caller, index_in, is_visiting
from skerry.net.tls.greeting import Mismatch
from skerry.net.tls.handshake import Handshakes, PeerInfo
from skerry.net.tls.stream import Stream
from skerry.waiting import Signal, until

_MOST_UNPROVEN = 256
_ACCEPTING_HANDSHAKES = 10  # the time that a dialler is given, since it knows best when to give up
_LOOKUP_PACKETS, _QUERY_BYTES = 4, 66  # a resolver asks for both families, up to twice; a query has the name besides
_STRANGER = "a stranger"

FAILURES = OSError, Mismatch, Malformed, OverBudget


class Connector:
    """Each proven stream goes to `adopt`, with the peer's index. `review` is called when a handshake has failed."""

    def __init__(
        self,
        plan: Plan,
        addresses: AddressBook,
        handshakes: Handshakes,
        link_state: UplinkState,
        new_stream: Callable[[socket.socket, UplinkState], Stream],
        emit: Emit,
        adopt: Callable[[Stream, int, PeerInfo], None],
        review: Callable[[], None],
    ) -> None:
        self._plan, self._addresses, self._handshakes, self._link_state = plan, addresses, handshakes, link_state
        self._new_stream, self._emit, self._adopt, self._review = new_stream, emit, adopt, review
        self._redials = Redials(plan, lambda: not link_state.meter.affords(1, Purpose.PASSES, bulk=False))
        self._abandoned_bytes = 0  # of handshakes that diallers with the token did not finish
        self._unproven: dict[Stream, None] = {}  # streams that others have dialled, oldest first
        self._dialling, self._accepting = set[int](), set[int]()  # peers
        self._proofs, self._proved = Counter[int](), Signal()
        self._refused: dict[str, set[str]] = defaultdict(set)
        self._earlier_plans: Iterable[str] = ()
        self._pauses: Pauses
        self._processes: dict[int, int | None] = {}  # of each peer, when it last called
        self.listener: Listener | None = None
        self.tasks = Tasks(*FAILURES)

    def listen(self, address: Address, earlier_plans: Iterable[str]) -> None:
        self._earlier_plans = earlier_plans
        plan, index, meter = self._plan, self._handshakes.index, self._link_state.meter
        budget_bytes, token = plan.site(index).budget_bytes, self._handshakes.token
        self._pauses = Pauses(meter, budget_bytes, plan.link.patience_s, plan.duration_s, time.monotonic())
        neighbours = (self._addresses.to_try(peer)[0][0] for peer in Topology(plan.cells).neighbours(index))
        self.listener = Listener(address, plan.link, token, meter, self._pauses, neighbours, self._admit)

    def stop_listening(self) -> None:
        if self.listener:
            self.listener.close()
        self.listener = None

    def close_unproven(self, reason: str) -> None:
        for stream in self._unproven:
            stream.close(reason)

    def is_paused(self, peer: int) -> bool:
        return self._redials.is_paused(peer, time.monotonic())

    async def dial(self, peer: int, mss_bytes: int) -> None:
        if self.listener and not self._redials.may_dial(peer, time.monotonic()):  # a visitor has no budget to protect
            raise ConnectionError("it has been dialled in vain too often, and is left alone for a while")
        if peer in self._accepting and await self._is_proved_soon(peer):
            return
        first, *others = self._addresses.to_try(peer)
        await (self._dial_both(peer, first, others[0], mss_bytes) if others else self._dial_at(peer, first, mss_bytes))

    async def _dial_both(self, peer: int, first: Address, second: Address, mss_bytes: int) -> None:
        """The second is dialled once the first has failed, or is slow. If both fail, the first says why."""
        proofs, dials = self._proofs[peer], [self.tasks.spawn(self._dial_at(peer, first, mss_bytes))]
        try:
            await asyncio.wait(dials, timeout=crossing_s(self._plan))
            if self._proofs[peer] == proofs:
                dials.append(self.tasks.spawn(self._dial_at(peer, second, mss_bytes)))
            for dial in asyncio.as_completed(dials):
                with suppress(*FAILURES):
                    return await dial
            await dials[0]
        finally:
            for each in dials:
                each.cancel()

    async def _dial_at(self, peer: int, listed: Address, mss_bytes: int) -> None:
        async with asyncio.timeout(handshake_s(self._link_state.patience.with_s(peer))):
            family, address = await self._resolve(listed)
            stream = self._new_stream(new_socket(family, self._plan.link, mss_bytes), self._link_state)
            proofs = self._proofs[peer]
            self._dialling.add(peer)
            try:
                info = await self._handshakes.dial(stream, peer, address)
            except BaseException as error:
                self.drop(stream, self._handshakes.name_of(peer), error)
                if self._proofs[peer] == proofs:
                    self._redials.note_in_vain(peer, stream.meter.total_bytes, time.monotonic())
                raise
            finally:
                self._dialling.discard(peer)
        self._addresses.note_answer(peer, listed)
        self._prove(stream, peer, info)

    def drop(self, stream: Stream, name: str, error: BaseException) -> None:
        """Each cause is reported once, and then not until that peer has connected, so nobody can flood the log."""
        reason = describe(error)
        stream.close(reason)
        cause = reason if isinstance(error, Mismatch) and name != _STRANGER else "nonsense"
        if isinstance(error, Mismatch | Malformed) and cause not in self._refused[name]:
            self._refused[name].add(cause)
            self._emit("refused", peer=name, reason=reason)

    def _admit(self, sock: socket.socket, host: str) -> None:
        """Whoever has waited longest makes room, so that those who only wait cannot keep peers out."""
        stream = self._new_stream(sock, self._link_state)
        self._unproven[stream] = None
        self.tasks.spawn(self._accept(stream, host))
        if len(self._unproven) > _MOST_UNPROVEN:
            del self._unproven[oldest := next(iter(self._unproven))]
            oldest.close("too many others were waiting")

    async def _accept(self, stream: Stream, host: str) -> None:
        """A connection's bytes are a stranger's until it shows the token, and again if it then fails its proof.

        One that only hangs up is a peer, which has crashed or given up. But a token can be copied off the wire, so
        those too are strangers once they have cost more than the fleet's retries may. One refused for bytes is not.
        """
        peer, claim, name, purpose = None, 0, _STRANGER, Purpose.STRANGERS
        try:
            async with asyncio.timeout(_ACCEPTING_HANDSHAKES * handshake_s(self._link_state.patience.usual_s)):
                claim = await self._handshakes.read_preamble(stream)
                peer = index_in(claim)
                if peer in OBSERVERS or 0 <= peer < len(self._plan.everyone):
                    name = self._handshakes.name_of(peer)
                if is_visiting(claim) and (host, claim) in self._pauses.in_force(time.monotonic()):
                    return self._turn_away(stream)
                purpose = Purpose.OBSERVER if peer == OBSERVER else Purpose.UPKEEP
                stream.meter.move(Purpose.STRANGERS, purpose)
                if peer in self._dialling and self._handshakes.index < peer and await self._is_proved_soon(peer):
                    return stream.close("both ends dialled at once")
                self._accepting.add(peer)
                info = await self._handshakes.accept(stream, peer, purpose, self._earlier_plans)
        except BaseException as error:
            if isinstance(error, Mismatch):
                with suppress(TimeoutError, asyncio.CancelledError):
                    await asyncio.wait_for(stream.delivered(), 2 * self._plan.link.round_trip_s + 0.1)
            self.drop(stream, name, error)
            self._note_failure(stream, (host, claim), purpose, error)
            self._review()
            raise
        finally:
            self._unproven.pop(stream, None)
            self._accepting.discard(peer)
        self._note_visit((host, claim), peer, purpose, info)
        self._prove(stream, peer, info)

    def _turn_away(self, stream: Stream) -> None:
        self._pauses.knocks_left -= 1
        stream.meter.move(Purpose.STRANGERS, Purpose.UPKEEP)
        stream.close("it must pause")
        self._review()

    def _note_failure(self, stream: Stream, caller: Caller, purpose: Purpose, error: BaseException) -> None:
        if purpose is Purpose.STRANGERS:
            if self.listener:
                self.listener.note_stranger(caller[0])
        elif isinstance(error, OverBudget):
            stream.meter.move(purpose, Purpose.UPKEEP)  # or refusals would eat what is kept of the observer's allowance
            self._pauses.note_refusal(caller, purpose, time.monotonic())
        else:
            is_sound = not isinstance(error, Mismatch | Malformed)
            self._abandoned_bytes += stream.meter.total_bytes if is_sound else 0
            if not (is_sound and self._abandoned_bytes <= retry_bytes(self._plan)):
                stream.meter.move(purpose, Purpose.STRANGERS)
                self._pauses.note_failed_proof(caller, time.monotonic())

    def _note_visit(self, caller: Caller, peer: int, purpose: Purpose, info: PeerInfo) -> None:
        """A peer that calls again without having restarted has only lost its connection, which is not its fault."""
        if info.process is None or self._processes.setdefault(peer, info.process) != info.process:
            self._pauses.note_visit(caller, purpose, time.monotonic(), only_looks=caller[1] != peer)
        if info.process is not None:
            self._processes[peer] = info.process
        if self.listener:
            self.listener.note_proof(caller[0])
            self.listener.review()

    async def _is_proved_soon(self, peer: int) -> bool:
        proofs = self._proofs[peer]
        return await until(lambda: self._proofs[peer] > proofs, self._proved, timeout_s=crossing_s(self._plan))

    def _prove(self, stream: Stream, peer: int, info: PeerInfo) -> None:
        stream.proven = True
        self._proofs[peer] += info.process is not None  # a visitor takes no calls
        self._proved.fire()
        self._redials.note_connected(peer, time.monotonic(), is_visitor=info.process is None)
        if not info.earlier_plan:
            self._refused.pop(self._handshakes.name_of(peer), None)
        self._adopt(stream, peer, info)

    async def _resolve(self, address: Address) -> tuple[int, Address]:
        """Prefers IPv4, whose headers are shorter. An address in digits needs no thread, and costs no bytes."""
        try:
            found = socket.getaddrinfo(*address, type=socket.SOCK_STREAM, flags=socket.AI_NUMERICHOST)
        except socket.gaierror:
            query_bytes = _QUERY_BYTES + len(address[0]) + self._plan.link.packet_overhead_bytes
            await self._link_state.spend(_LOOKUP_PACKETS * query_bytes, Purpose.UPKEEP)
            found = list(await asyncio.get_running_loop().getaddrinfo(*address, type=socket.SOCK_STREAM))
        family, *_, (host, *_) = min(found, key=lambda entry: entry[0])
        return family, (str(host), address[1])


def describe(error: BaseException) -> str:
    match error:
        case Malformed():
            return f"it sent {error}"
        case TimeoutError():
            return "no reply"
        case OSError(strerror=str(text)):
            return text
    return str(error) or "the connection was closed"
