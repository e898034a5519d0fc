"""The sites that keep hanging up on `status`, which leaves each alone for longer each time.

A site pays for every call that it turns away. On some paths it can stop them only by dropping all calls from that
address, those of `finish` and `fetch` too: see `net.sockets.pauses`.
"""

from collections.abc import Iterable
from contextlib import suppress

from skerry.fleet.bundle import Bundle
from skerry.formats.plan import SitePlan
from skerry.net.sockets.pauses import longest_pause_s
from skerry.storage.records import Record

FILE = "hang-ups.json"
FREE_HANG_UPS = 2


class HangUps:
    def __init__(self, bundle: Bundle, unix_s: float) -> None:
        self._plan, self._unix_s = bundle.plan, unix_s
        self._record = Record(bundle.path / FILE, bundle.plan.digest)
        self._sites: dict[str, tuple[int, float]] = {}  # how often each has hung up, and when it last did
        with suppress(OSError):
            self._sites = self._record.read() or {}

    def spares(self, site: SitePlan) -> bool:
        count, at_unix_s = self._sites.get(site.name, (0, 0.0))
        return count > FREE_HANG_UPS and 0 <= self._unix_s - at_unix_s < self._pause_s(site, count)

    def note(self, answered: Iterable[str], hung_up: Iterable[str]) -> None:
        """An answer takes back only one step, as a site that must be sparing also answers now and then."""
        sites, before = {site.name: site for site in self._plan.sites}, dict(self._sites)
        for name in answered:
            if (count := self._sites.pop(name, (0, 0.0))[0]) > 1:
                self._sites[name] = count - 1, 0.0
        for name in hung_up:
            count = self._sites.get(name, (0, 0.0))[0]
            grows = count <= FREE_HANG_UPS or self._pause_s(sites[name], count + 1) > self._pause_s(sites[name], count)
            self._sites[name] = count + grows, self._unix_s
        if self._sites != before:
            with suppress(OSError):
                self._record.write(self._sites)

    def _pause_s(self, site: SitePlan, count: int) -> float:
        plan = self._plan
        longest_s = longest_pause_s(site.budget_bytes, max(plan.duration_s, self._unix_s - plan.start_unix_s))
        return min(plan.link.patience_s * 2.0 ** (count - FREE_HANG_UPS - 1), longest_s)
