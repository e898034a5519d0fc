"""`[overlay]` in the fleet file: a Nebula network for sites that can only dial out, and its addresses."""

from ipaddress import IPv4Address, IPv4Network
from typing import Annotated

from pydantic import Field

from skerry.errors import BadInput
from skerry.fleet.roster import Address, parse_address
from skerry.fleet.schema import Table, from_text

MOST_RELAYS = 4  # of a run that an earlier release planned
SITE_PORT = 7400
KEEPALIVE_S = 25  # many NATs forget a UDP flow after 30 s
_OBSERVER_PLACE, _FIRST_SITE_PLACE = 9, 10
_LONGEST_PREFIX = 19  # has room for the largest fleet


def retry_ms(round_trip_s: float) -> int:
    """Between the first tries of a handshake. Nebula's 100 ms would repeat each many times."""
    return max(100, round(500 * round_trip_s))


def _parse_network(text: str) -> IPv4Network:
    network = IPv4Network(text.strip())
    if network.prefixlen > _LONGEST_PREFIX:
        raise ValueError(f'"{text}" is too small; give a /{_LONGEST_PREFIX} or more, such as "10.74.0.0/16"')
    return network


class OverlayTable(Table):
    relays: tuple[Annotated[Address, from_text(parse_address)], ...] = Field(min_length=1, max_length=MOST_RELAYS)
    network: Annotated[IPv4Network, from_text(_parse_network)] = IPv4Network("10.74.0.0/16")

    @property
    def packet_overhead_bytes(self) -> int:
        """IP, UDP, and Nebula's header and tag for both the tunnel and the relay. A name may stand for IPv6."""
        is_ipv4 = all(host.replace(".", "").isdigit() for host, _ in self.relays)
        return (20 if is_ipv4 else 40) + 8 + 2 * 32

    def relay_host(self, number: int) -> IPv4Address:
        """Relays are numbered from 1."""
        return self.network[number]

    @property
    def observer_host(self) -> IPv4Address:
        return self.network[_OBSERVER_PLACE]

    def site_address(self, index: int) -> Address:
        return str(self.network[_FIRST_SITE_PLACE + index]), SITE_PORT


def check_one_relay(table: OverlayTable | None) -> None:
    """For a new plan. A run under way keeps its relays, since its plan cannot change."""
    if table and len(table.relays) > 1:
        raise BadInput(
            f"overlay.relays: give one relay, not {len(table.relays)}. "
            "With more, a relay's crash can leave Nebula's tunnels broken for good"
        )
