"""Where each site is dialled: at the address in this machine's bundle, or at one from a later bundle.

A greeting between sites carries the latest moves that its sender has heard of, and a dialler's own address. So a site
that has moved needs only its own new bundle. The bundle's address is still tried, in case the other does not lead there
from here. The handshake proves who answers, so a wrong address costs only a dial.
"""

from collections.abc import Mapping, Sequence
from contextlib import suppress
from typing import NamedTuple

import msgspec

from skerry.net.sockets.kernel import Address
from skerry.storage.records import Record

MOST_TOLD = 8


class Listing(NamedTuple):
    written_unix_s: float  # when the bundle that has it was provisioned, by the operator's clock
    address: Address


class AddressBook:
    def __init__(
        self,
        addresses: Sequence[Address],
        written_unix_s: float,
        record: Record | None = None,
        *,
        may_write: bool = True,
    ) -> None:
        self._listed = {site: Listing(written_unix_s, address) for site, address in enumerate(addresses)}
        self._record, self._is_recorded = record if may_write else None, True
        self._moves: dict[int, Listing] = {}
        self._answered: dict[int, Address] = {}
        if record:
            with suppress(OSError, msgspec.ValidationError):  # the peers remember it
                self._take(msgspec.convert(record.read(), dict[int, Listing], str_keys=True))

    def admit(self, site: int, address: Address) -> None:
        """The site's own greeting says if it has moved since."""
        self._listed.setdefault(site, Listing(0.0, address))

    def listed(self, site: int) -> Address:
        return self._listed[site].address

    def to_try(self, site: int) -> list[Address]:
        """The likeliest first."""
        known = dict.fromkeys([self._latest(site).address, self.listed(site)])
        return sorted(known, key=lambda address: address != self._answered.get(site))

    def note_answer(self, site: int, address: Address) -> None:
        self._answered[site] = address

    def latest_moves(self) -> dict[int, Listing]:
        return dict(sorted(self._moves.items(), key=lambda move: move[1])[-MOST_TOLD:])

    def to_tell(self, me: int) -> dict[int, Listing]:
        return self.latest_moves() | {me: self._listed[me]}

    def hear(self, listings: Mapping[int, Listing]) -> None:
        """Only from a site of this run whose key is not retired. A move is rare enough to write on the event loop."""
        self._is_recorded &= not self._take(listings)
        if self._record and not self._is_recorded:
            with suppress(OSError):  # the next handshake tries again
                self._record.write({str(site): listing for site, listing in self._moves.items()})
                self._is_recorded = True

    def _take(self, listings: Mapping[int, Listing]) -> bool:
        news = {
            site: listing
            for site, listing in listings.items()
            if site in self._listed
            and listing.written_unix_s > self._latest(site).written_unix_s
            and (site in self._moves or listing.address != self.listed(site))
        }
        self._moves |= news
        for site in news:
            self._answered.pop(site, None)
        return bool(news)

    def _latest(self, site: int) -> Listing:
        return self._moves.get(site, self._listed[site])
