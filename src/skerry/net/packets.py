"""What TCP's packets cost, as the provider bills them. The meter, the planner and the simulator all ask here."""

import math
from typing import NamedTuple

SEGMENT_BYTES = 1448  # the payload of a full packet on Ethernet
TCP_HEADER_BYTES = 32  # with timestamps
IP_HEADER_BYTES = {4: 20, 6: 40}  # by version
ACKS_A_SEGMENT = 0.5  # while segments follow each other closely
_LONG_ROUND_TRIP_S, _LONG_PACKETS = 0.3, 64


def is_long(rate_bytes_s: float, round_trip_s: float) -> bool:
    """Whether a link has so many packets in flight that each one lost is dear."""
    return round_trip_s >= _LONG_ROUND_TRIP_S and rate_bytes_s * round_trip_s >= _LONG_PACKETS * SEGMENT_BYTES


class Packets(NamedTuple):
    """The packets of one path."""

    overhead_bytes: int  # what a VPN adds to each
    ip_version: int = 4
    segment_bytes: int = SEGMENT_BYTES

    @property
    def header_bytes(self) -> int:
        """The cost of a packet without payload, such as an acknowledgement."""
        return IP_HEADER_BYTES[self.ip_version] + TCP_HEADER_BYTES + self.overhead_bytes

    @property
    def header_share(self) -> float:
        """What its header adds to a full segment."""
        return self.header_bytes / self.segment_bytes

    @property
    def two_way_share(self) -> float:
        """What headers and acknowledgements add to the payload of a site that receives as much as it sends."""
        return (1 + ACKS_A_SEGMENT) * self.header_share

    def sent_bytes(self, size_bytes: int) -> int:
        """The cost of one write."""
        return size_bytes + math.ceil(size_bytes / self.segment_bytes) * self.header_bytes

    def ack_bytes(self, size_bytes: int, acks_a_segment: float = ACKS_A_SEGMENT) -> int:
        """What the receiver of one write sends back."""
        return math.ceil(size_bytes / self.segment_bytes * acks_a_segment) * self.header_bytes
