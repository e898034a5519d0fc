"""What each part of the protocol costs one site, in bytes as billed and in time.

Over the fleet, every site receives about as much as it sends. So one figure serves for both directions, and the
acknowledgements that a site sends are counted against its own payload.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace

from skerry.budget.meter import Purpose
from skerry.fleet.cells import KEEPERS, Cells, majority
from skerry.formats.plan import SitePlan
from skerry.formats.series import DECISION_BYTES
from skerry.net.packets import SEGMENT_BYTES, Packets
from skerry.net.patience import HANDSHAKE_BYTES, HANDSHAKE_PACKETS
from skerry.tensors.sizes import Sizes

SLOW_LINK_BYTES_S = 125_000  # below this, segments come so far apart that each draws its own acknowledgement
ACKS_A_SEGMENT = 0.6  # on faster links
RESENDS = 10  # of one packet on each socket, by the kernel of a site that is paused and cut off
CONTROL_PACKET_BYTES = 150
TLS_SHARE = 0.005
CALL_BYTES, CALL_PACKETS = 420, 3  # a small request and its answer
CALLS_A_MEMBER = 3  # to ask after it, decide and learn
REPAIR_CONTRIBUTIONS, REPAIR_TOTALS = 1.5, 0.25  # what standing in for failed peers can cost one site
LAST_HOLDER_CONTRIBUTIONS = KEEPERS + 1.5  # its group's four, and what it sends before it knows that it is alone
WINDOW_OVER_FLOOR = 1.08
WINDOW_ROUND_TRIPS = 20
PIECE_WORK_S = 0.002  # of arithmetic, hashing and syncing that the link does not hide


@dataclass(frozen=True)
class Costs:
    sites: int
    cells: int
    members: int  # of the largest cell
    columns: int  # members of the smallest
    rate_bytes_s: float  # of the slowest link, in either direction
    round_trip_s: float
    packet_overhead_bytes: int

    @staticmethod
    def of(sites: Sequence[SitePlan], cells: Cells, round_trip_s: float, packet_overhead_bytes: int) -> "Costs":
        rate_bytes_s = min(min(site.up_bytes_s, site.down_bytes_s) for site in sites)
        sizes = [len(cell) for cell in cells]
        return Costs(len(sites), len(cells), max(sizes), min(sizes), rate_bytes_s, round_trip_s, packet_overhead_bytes)

    def of_turn(self, width: int) -> "Costs":
        """For so many cells working alone."""
        return replace(self, sites=min(self.sites, width * self.members), cells=width)

    @property
    def neighbours(self) -> int:
        return self.members - 1 + self.cells - 1

    @property
    def call_bytes(self) -> int:
        return CALL_BYTES + CALL_PACKETS * self.packet_overhead_bytes

    @property
    def handshake_bytes(self) -> int:
        return HANDSHAKE_BYTES + HANDSHAKE_PACKETS * self.packet_overhead_bytes

    @property
    def catch_up_bytes(self) -> int:
        """What one start costs a site: handshakes with its cell, and with its counterparts in the others."""
        return self.neighbours * self.handshake_bytes + (self.members - 1) * self.call_bytes

    @property
    def doctor_bytes(self) -> int:
        """One run of `doctor`, which calls every neighbour and may be called by each."""
        return 2 * self.neighbours * (self.handshake_bytes + self.call_bytes)

    @property
    def witness_bytes(self) -> int:
        """What it costs to have one tranche recorded."""
        return min(self.members - 1, majority(self.members) + 2) * self.call_bytes

    @property
    def batch_bytes(self) -> int:
        """The most that one pull asks for."""
        return round(min(max(self.rate_bytes_s * max(1, 2 * self.round_trip_s), 32_000), 1_000_000))

    @property
    def packets(self) -> Packets:
        return Packets(self.packet_overhead_bytes)

    @property
    def acks_a_segment(self) -> float:
        return 1 if self.rate_bytes_s < SLOW_LINK_BYTES_S else ACKS_A_SEGMENT

    def download_bytes(self, payload_bytes: float) -> int:
        """What a site sends in order to receive this much."""
        return math.ceil(payload_bytes * self.acks_a_segment * self._header_share)

    def resent_bytes(self, *, bulk: bool) -> int:
        """The most that a site's sockets send again while it cannot read their counters."""
        payload_bytes = SEGMENT_BYTES if bulk else CONTROL_PACKET_BYTES
        return self.neighbours * RESENDS * Packets(self.packet_overhead_bytes).sent_bytes(payload_bytes)

    def bulk_bytes(self, payload_bytes: float, batch_bytes: int) -> int:
        packets_bytes = payload_bytes * (1 + TLS_SHARE + self._header_share) + self.download_bytes(payload_bytes)
        return math.ceil(packets_bytes + payload_bytes / batch_bytes * self.call_bytes)

    def upkeep_bytes(self, spent_bytes: int, tranche_bytes: int) -> int:
        tranches = math.ceil(spent_bytes / tranche_bytes)
        return self.catch_up_bytes + tranches * self.witness_bytes

    def merge_bytes(self, sizes: Sizes, batch_bytes: int, *, busiest: bool) -> dict[Purpose, int]:
        """Without faults. The busiest site stores only contributions of the full size; the mean site does not."""
        mean_bytes = sizes.mean_contribution_bytes()
        stored_bytes = KEEPERS * (sizes.largest_contribution_bytes() if busiest else mean_bytes)
        slices_bytes = mean_bytes * (self.members - KEEPERS - 1) / self.members
        sums_bytes = 2 * sizes.cell_sum_bytes(self.members) / self.columns * (1 - 1 / self.cells)
        total_bytes = sizes.total_bytes(self.sites) * (1 - 1 / self.sites)
        decisions_bytes = (self.cells - 1) * (self.members * DECISION_BYTES + self.call_bytes)
        pulls_bytes = self.neighbours * self.call_bytes
        return {
            Purpose.STORE: self.bulk_bytes(stored_bytes, batch_bytes),
            Purpose.DECIDE: CALLS_A_MEMBER * (self.members - 1) * self.call_bytes + decisions_bytes,
            Purpose.SUM: self.bulk_bytes(slices_bytes + sums_bytes, batch_bytes) + pulls_bytes,
            Purpose.SPREAD: self.bulk_bytes(total_bytes, batch_bytes) + pulls_bytes,
        }

    def repair_bytes(self, sizes: Sizes, batch_bytes: int) -> int:
        """At least enough for the last of four holders to send all four contributions, and leave the rest to others."""
        payload_bytes = REPAIR_CONTRIBUTIONS * sizes.contribution_bytes + REPAIR_TOTALS * sizes.total_bytes(self.sites)
        planned = self.merge_bytes(sizes, batch_bytes, busiest=True)
        alone_bytes = self.bulk_bytes(LAST_HOLDER_CONTRIBUTIONS * sizes.contribution_bytes, batch_bytes)
        alone_bytes -= planned[Purpose.SUM] + planned[Purpose.SPREAD]
        return max(self.bulk_bytes(payload_bytes, batch_bytes), alone_bytes)

    def floor_s(self, sizes: Sizes, batch_bytes: int) -> float:
        """The least that the merge can take: the busiest site's bytes over the slowest link."""
        return sum(self.merge_bytes(sizes, batch_bytes, busiest=True).values()) / self.rate_bytes_s

    def window_s(self, floor_s: float, pieces: int) -> float:
        """What the merge should take without faults."""
        return WINDOW_OVER_FLOOR * floor_s + WINDOW_ROUND_TRIPS * self.round_trip_s + pieces * PIECE_WORK_S

    @property
    def _header_share(self) -> float:
        return Packets(self.packet_overhead_bytes).header_share
