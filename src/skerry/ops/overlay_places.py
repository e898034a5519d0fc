"""Each site's address in the overlay. No other ever gets it, since a site that is off may come back with it."""

import dataclasses
from collections.abc import Iterator
from contextlib import suppress
from ipaddress import IPv4Address
from itertools import count
from pathlib import Path
from typing import Self

import msgspec

from skerry.errors import BadInput
from skerry.fleet.bundle import Bundle
from skerry.fleet.config import Fleet
from skerry.fleet.overlay import OverlayTable
from skerry.formats.documents import read_json
from skerry.ops.overlay import issued_keys
from skerry.ops.run_records import authority_folder, last_record, last_records
from skerry.storage.files import write_atomically


def overlay_folder(fleet: Fleet) -> Path:
    return authority_folder(fleet) / "overlay"


@dataclasses.dataclass(frozen=True)
class Places:
    fleet: Fleet  # with every site's address
    by_name: dict[str, int]  # of every site that ever had one

    @classmethod
    def of(cls, fleet: Fleet, table: OverlayTable, observer: Path, bundles: Path) -> Self:
        """Of sites that have joined since the authority's last backup, the `observer`'s bundle knows the present ones.

        Those that have left again are known by their own `bundles`.
        """
        path, issued = _path(fleet), {key.host for key in issued_keys(overlay_folder(fleet))}
        by_name = read_json(path, dict[str, int]) if path.exists() else _by_rows(fleet) if issued else {}
        for folder in (observer, *sorted(bundles.glob("*"))):
            if folder == observer or folder.name not in by_name:
                held = set(by_name.values())
                by_name = {name: place for name, place in _given_in(folder, table) if place not in held} | by_name
        held = set(by_name.values())
        free = (place for place in count() if place not in held and table.site_address(place)[0] not in issued)
        try:
            by_name |= {site.name: next(free) for site in fleet.sites if site.name not in by_name}
            sites = [dataclasses.replace(site, address=table.site_address(by_name[site.name])) for site in fleet.sites]
        except IndexError:
            raise BadInput(f"{fleet.path}: overlay.network: {table.network} is used up; give a larger one") from None
        return cls(dataclasses.replace(fleet, sites=tuple(sites)), by_name)

    def keep(self) -> None:
        overlay_folder(self.fleet).mkdir(mode=0o700, exist_ok=True)
        write_atomically(_path(self.fleet), msgspec.json.encode(self.by_name))


def _path(fleet: Fleet) -> Path:
    return overlay_folder(fleet) / "places.json"


def _given_in(folder: Path, table: OverlayTable) -> Iterator[tuple[str, int]]:
    with suppress(BadInput, ValueError):  # there is none, or it is from before the overlay
        bundle, first = Bundle.open(folder), int(IPv4Address(table.site_address(0)[0]))
        for site, (host, _) in zip(bundle.plan.everyone, bundle.addresses, strict=True):
            if (address := IPv4Address(host)) in table.network and int(address) >= first:
                yield site.name, int(address) - first


def _by_rows(fleet: Fleet) -> dict[str, int]:
    """Releases before 0.5.0 kept no places, and went by the rows of each run."""
    record = last_record(fleet) or max(last_records(fleet), key=lambda each: each.plan.start_unix_s, default=None)
    return {site.name: place for place, site in enumerate(record.plan.sites)} if record else {}
