"""One socket's bytes, as the provider counts them.

What we write is charged beforehand, as an estimate that errs high. So are the acknowledgements of what we read.
From time to time, and at the close, the estimates are replaced by the kernel's own counts, which include
retransmissions. The difference is shared among the purposes that used the socket since the last time.

The kernel counts payload and packets but not TCP options, and misses a few packets at both ends of a connection's
life. Those are estimated too, on the high side.
"""

import socket
from collections import Counter
from collections.abc import Callable

from skerry.budget.meter import Purpose
from skerry.net.packets import Packets
from skerry.net.sockets import kernel

_SYN_OPTIONS_BYTES = 8  # more than other packets have
_SACK_BYTES = 12  # one block, which any packet may carry while something that we are to receive is missing
_MORE_SACK_BYTES = 16  # two more, in the packet that answers one which came out of order
_DUPLICATES_BYTES = 1  # a packet, for the blocks that report duplicates, of which the kernel keeps no count
_CLOSING_PACKETS = 2  # our reset, and another for a packet that crosses it
_FIRST_WINDOW_PACKETS = 10
_TIMESTAMP_BYTES = 12  # which a reset goes without


class SocketMeter:
    def __init__(self, sock: socket.socket, overhead_bytes: int, record: Callable[[int, Purpose], None]) -> None:
        self._sock = sock
        self._record = record
        self.packets = Packets(overhead_bytes, kernel.ip_version(sock))
        self._packet_bytes = self.packets.header_bytes
        self.total_bytes = 0
        self._uncounted_bytes = 0
        self._recent: Counter[Purpose] = Counter()
        self._last_purpose = Purpose.STRANGERS
        self._connected = self._accepted = False
        self._packets_sent = self._out_of_order = 0  # when last settled
        self._had_gap = False

    def cost(self, size_bytes: int) -> int:
        return self.packets.sent_bytes(size_bytes)

    def paid(self, amount: int, purpose: Purpose) -> None:
        """Note an estimate that the meter has been charged."""
        self.total_bytes += amount
        self._recent[purpose] += amount
        self._last_purpose = purpose

    def acknowledge(self, size_bytes: int, purpose: Purpose) -> None:
        self._charge(self.packets.ack_bytes(size_bytes, acks_a_segment=1), purpose)

    def connected(self, purpose: Purpose, *, accepted: bool) -> None:
        """A listener's SYN-ACKs are sent before the socket exists, so its count of packets leaves them out."""
        counters = kernel.counters(self._sock)
        self._connected, self._accepted = True, accepted
        self.packets = self.packets._replace(segment_bytes=counters.segment_bytes)
        syns = 1 + counters.packets_resent
        self._uncounted_bytes = syns * _SYN_OPTIONS_BYTES + (accepted * syns + _CLOSING_PACKETS) * self._packet_bytes
        self._charge(self._uncounted_bytes, purpose)

    def refused(self) -> None:
        """Each packet that a caller still has in flight draws a reset. Its window grew by one for each that came."""
        if self._accepted:
            packets = _FIRST_WINDOW_PACKETS + kernel.counters(self._sock).data_packets_received
            self._uncounted_bytes += packets * (self._packet_bytes - _TIMESTAMP_BYTES)

    def move(self, source: Purpose, target: Purpose) -> None:
        """Charge all that was paid so far, which went to `source`, to `target` instead."""
        self._record(-self.total_bytes, source)
        self._record(self.total_bytes, target)
        self._recent.clear()
        self._last_purpose = target

    def settle(self, waiting_bytes: int, *, closing: bool = False) -> kernel.Counters:
        """`waiting_bytes` were paid for, but have not reached the kernel yet."""
        counters = kernel.counters(self._sock)
        packet_bytes = self._packet_bytes + (_DUPLICATES_BYTES if self._connected else _SYN_OPTIONS_BYTES)
        counted = counters.bytes_sent + counters.packets_sent * packet_bytes
        if counted == 0 and not self._connected:
            return counters  # a dial that fails at once has its counters wiped, so the estimate stands
        self._uncounted_bytes += self._sack_bytes(counters)
        unsent = 0 if closing else self.cost(waiting_bytes + counters.bytes_unsent)
        difference = counted + self._uncounted_bytes + unsent - self.total_bytes
        self.total_bytes += difference
        self.packets = self.packets._replace(segment_bytes=counters.segment_bytes)
        shares, self._recent = self._recent or Counter([self._last_purpose]), Counter()
        remaining = shares.total()
        for purpose, share in shares.items():
            amount = difference * share // remaining
            self._record(amount, purpose)
            difference, remaining = difference - amount, remaining - share
        return counters

    def _sack_bytes(self, counters: kernel.Counters) -> int:
        sent, out_of_order = (
            counters.packets_sent - self._packets_sent,
            counters.packets_out_of_order - self._out_of_order,
        )
        had_gap, self._had_gap = self._had_gap, out_of_order > 0
        self._packets_sent, self._out_of_order = counters.packets_sent, counters.packets_out_of_order
        return sent * _SACK_BYTES + out_of_order * _MORE_SACK_BYTES if had_gap or out_of_order else 0

    def _charge(self, amount: int, purpose: Purpose) -> None:
        if amount:
            self._record(amount, purpose)
            self.paid(amount, purpose)
