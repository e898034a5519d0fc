"""Which keys are retired, as far as this machine knows: by its bundle, by the keys that it has met, or by its peers.

Every greeting between sites carries that knowledge, and news goes out on every open connection. So it reaches the whole
fleet, and a site that has lost it has it back before any peer's first call.
"""

from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import msgspec

from skerry.formats.events import Emit
from skerry.formats.plan import FIRST_STAMPED_VERSION, OBSERVER, Plan
from skerry.net.tls.identity import FIRST_GENERATION, OBSERVER_NAME, Identity
from skerry.storage.patience import patiently
from skerry.storage.records import Record


def with_earlier_retirements(identity: Identity, paths: Iterable[Path]) -> Identity:
    """Adds what the records of earlier runs know. A later bundle may come from a backup of the authority."""
    least = dict(identity.generations)
    for path in paths:
        with suppress(OSError, msgspec.ValidationError):
            known = msgspec.convert(patiently(Record(path, identity.authority_pem).read), dict[str, int])
            least |= {name: max(number, least.get(name, FIRST_GENERATION)) for name, number in known.items()}
    return replace(identity, generations=least)


class Generations:
    """The least generation that is accepted of each machine."""

    def __init__(
        self, plan: Plan, identity: Identity, path: Path | None, emit: Emit, on_news: Callable[[], None]
    ) -> None:
        self._on_news, self._least = on_news, dict(identity.generations)
        self.names = {OBSERVER: OBSERVER_NAME} | {index: site.name for index, site in enumerate(plan.everyone)}
        stamp = identity.authority_pem if plan.version >= FIRST_STAMPED_VERSION else ""  # true in all of a fleet's runs
        self._record, recorded = Record(path, stamp) if path else None, {}
        self.has_heard = False  # from a site, since this process started
        if self._record and self._record.path.exists():
            try:
                self._raise(recorded := msgspec.convert(patiently(self._record.read), dict[str, int]))
            except (OSError, msgspec.ValidationError):
                path = self._record.path
                emit("disk_damaged", set_aside=path.replace(path.with_name(f"{path.name}.corrupt")).name)
        self._is_recorded = recorded == self._least  # what the bundle knows must outlast the bundle
        self._learn({})

    def least(self, name: str) -> int:
        return self._least.get(name, FIRST_GENERATION)

    def by_index(self) -> dict[int, int]:
        """Of the run's machines that have been replaced."""
        if not self._least:
            return {}
        return {index: self._least[name] for index, name in self.names.items() if name in self._least}

    def hear(self, by_index: Mapping[int, int]) -> None:
        """Only from a site of this run whose own key is not retired."""
        self.has_heard = True
        self._learn({self.names[index]: number for index, number in by_index.items() if index in self.names})

    def meet(self, name: str, generation: int) -> None:
        self._learn({name: generation})

    def _learn(self, generations: Mapping[str, int]) -> None:
        """Writes to disk only when a machine has been replaced, which is rare enough to do on the event loop."""
        if self._raise(generations):
            self._is_recorded = False
            self._on_news()
        if self._record and not self._is_recorded:
            with suppress(OSError):  # the next handshake tries again, and the peers remember it
                self._record.write(self._least)
                self._is_recorded = True

    def _raise(self, generations: Mapping[str, int]) -> bool:
        news = {name: number for name, number in generations.items() if number > self.least(name)}
        self._least |= news
        return bool(news)
