"""Frames over TLS over one socket.

TLS runs in memory and we drive the socket ourselves. The event loop's own TLS would write handshakes unasked, hide
how much waits in its buffers, and take far more memory a connection.
"""

import asyncio
import socket
import ssl
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress

from skerry.budget.meter import Purpose
from skerry.formats.messages import Urgency
from skerry.net.flow.pacing import Priority
from skerry.net.flow.uplink_state import Reading, UplinkState
from skerry.net.frames import HEADER_BYTES, MOST_BODY_BYTES, Decoder, Frame
from skerry.net.sockets.metered_socket import MeteredSocket

_RECORD_BYTES = 22  # what TLS 1.3 adds to each record
_MOST_RECORD_BYTES = 2**14


class Stream(MeteredSocket):
    def __init__(self, sock: socket.socket, link_state: UplinkState) -> None:
        super().__init__(sock, link_state)
        self._tls: ssl.SSLObject
        self._from_peer, self._to_peer = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._decoder = Decoder()
        self._gathered: list[bytes] = []  # frames that will share a record
        self._bulk_turns: dict[Urgency, asyncio.Lock] = defaultdict(asyncio.Lock)

    async def accept(self, size_bytes: int) -> bytes:
        """Read the first bytes of a connection that someone else dialled."""
        self.meter.connected(Purpose.STRANGERS, accepted=True)
        self._start_reading()
        while self._from_peer.pending < size_bytes:
            self._from_peer.write(await self._take())
        return self._from_peer.read(size_bytes)

    async def handshake(self, context: ssl.SSLContext, purpose: Purpose, *, listening: bool) -> ssl.SSLObject:
        """The dialler's last flight is held back, to share a packet with its first frame."""
        self._tls = context.wrap_bio(self._from_peer, self._to_peer, server_side=listening)
        while True:
            try:
                self._tls.do_handshake()
                return self._tls
            except ssl.SSLWantReadError:
                await self.send_raw(self._to_peer.read(), purpose)
                self._from_peer.write(await self._take())
            except ssl.SSLError:
                await self.send_raw(self._to_peer.read(), purpose)  # the alert that says why
                raise

    @property
    def part_bytes(self) -> int:
        """The body of a frame that fills an even number of packets, since the peer acknowledges them in pairs."""
        pair_bytes = 2 * self.meter.packets.segment_bytes
        pairs = max(1, min(self._link_state.uplink.most_part_bytes, MOST_BODY_BYTES) // pair_bytes)
        return pairs * pair_bytes - _RECORD_BYTES - HEADER_BYTES

    def part_cost_bytes(self, part_bytes: int) -> int:
        """What a part takes of a downlink that also carries the acknowledgements of as much going the other way."""
        size_bytes = part_bytes + _RECORD_BYTES + HEADER_BYTES
        return self.meter.cost(size_bytes) + self.meter.packets.ack_bytes(size_bytes)

    async def send(self, frame: Frame, priority: Priority | None = None) -> None:
        """Control frames of one turn of the event loop share a record. A bulk frame waits its turn by priority."""
        data = frame.encode()
        size_bytes = self._to_peer.pending + len(data) + _RECORD_BYTES
        if priority:
            async with self._bulk_turns[priority.urgency]:  # so that peers take turns, however many calls each has
                await self._wait_for_room(len(frame.body), priority)
                await self._pay(size_bytes, frame.purpose, priority)
                self._gathered.append(data)
                self.flush()
        else:
            await self._pay(size_bytes, frame.purpose)
            if not self._gathered:
                self._loop.call_soon(self.flush)
            self._gathered.append(data)

    def flush(self) -> None:
        gathered, self._gathered = self._gathered, []
        if gathered and self._failure is None:
            with suppress(ssl.SSLError):  # then reading has failed too, and reports it
                self._tls.write(b"".join(gathered))
                self._transmit(self._to_peer.read())

    async def receive(self) -> Iterator[Frame]:
        """Wait for more bytes, and give the frames that they complete. There may be none."""
        if not self._from_peer.pending:
            self._from_peer.write(await self._take())
        records = []
        with suppress(ssl.SSLWantReadError):
            while self._from_peer.pending:
                records.append(self._tls.read(_MOST_RECORD_BYTES))
                if not records[-1]:
                    raise ConnectionError("it closed the connection")
        return self._decoder.feed(b"".join(records))

    def read_counters(self) -> Reading:
        self.flush()
        return super().read_counters()

    async def delivered(self) -> None:
        self.flush()
        await super().delivered()
