"""What `watch` has seen and spent, kept in the observer's bundle so that a restart costs the sites nothing."""

import fcntl
import math
import sqlite3
from collections.abc import Iterator, Mapping
from contextlib import closing, contextmanager

import msgspec

from skerry.errors import BadInput, RunFailed
from skerry.fleet.bundle import Bundle
from skerry.formats.plan import OBSERVER, Plan
from skerry.linux import try_lock
from skerry.ops.progress import so_far
from skerry.ops.watch.pacing import Account

FILE, LOCK_FILE = "watch.sqlite", "watch.lock"
_TABLES = """
create table if not exists accounts (plan, site, account, primary key (plan, site));
create table if not exists losses (plan, passes, elapsed_s, loss, primary key (plan, passes));
create table if not exists scores (plan, passes, elapsed_s, score, primary key (plan, passes));
"""

Points = tuple[tuple[int, float, float], ...]  # the passes, the time and the value


class Logbook:
    """One thread writes. Others may read `accounts`, `losses` and `scores`, which are replaced and never changed."""

    def __init__(self, database: sqlite3.Connection, plan: Plan) -> None:
        self._database, self._plan, self._digest = database, plan, plan.digest
        database.executescript(_TABLES)
        rows = database.execute("select site, account from accounts where plan = ?", (self._digest,))
        known = {site: msgspec.msgpack.decode(account, type=Account) for site, account in rows}
        self.accounts = tuple(known.get(site, Account()) for site in range(len(plan.everyone)))
        self.losses, self.scores = self._points("losses"), self._points("scores")

    def write(self, accounts: Mapping[int, Account]) -> None:
        rows = [(self._digest, site, msgspec.msgpack.encode(account)) for site, account in accounts.items()]
        with self._database:
            self._database.executemany("replace into accounts values (?, ?, ?)", rows)
            self.accounts = tuple(accounts.get(site, account) for site, account in enumerate(self.accounts))
            for account in accounts.values():
                self._note_loss(account)
            if any(each.snapshot and each.snapshot.site.current for each in accounts.values()):
                self._note_score(max(each.heard_s or 0.0 for each in self.accounts))

    def _points(self, table: str) -> Points:
        rows = self._database.execute(f"select * from {table} where plan = ? order by passes", (self._digest,))
        return tuple(row[1:] for row in rows)

    def _note_score(self, now_s: float) -> None:
        """A point keeps its time, while more sites' answers add to it."""
        sites = (each.snapshot.site for each in self.accounts if each.snapshot)
        if (known := so_far(self._plan, ((each.site, each.current) for each in sites))) and known.headline:
            *earlier, last = self.scores or [(-1, 0.0, 0.0)]
            if known.passes >= last[0]:
                point = known.passes, last[1] if known.passes == last[0] else now_s, known.headline[1]
                self._database.execute("replace into scores values (?, ?, ?, ?)", (self._digest, *point))
                self.scores = (*(earlier if known.passes == last[0] else self.scores), point)

    def _note_loss(self, account: Account) -> None:
        """A site that has not heard of the last passes adds nothing."""
        if not (account.snapshot and (align := account.snapshot.site.align) and align.loss_after is not None):
            return
        if math.isfinite(align.loss_after) and (not self.losses or align.passes > self.losses[-1][0]):
            point = align.passes, account.heard_s or 0.0, align.loss_after
            self._database.execute("replace into losses values (?, ?, ?, ?)", (self._digest, *point))
            self.losses += (point,)


@contextmanager
def open_logbook(bundle: Bundle) -> Iterator[Logbook]:
    if bundle.index != OBSERVER:
        raise BadInput(
            f'{bundle.path} is the bundle of the site "{bundle.name}"; '
            "use the observer's bundle, or `skerry status` for this site alone"
        )
    try:
        lock = (bundle.path / LOCK_FILE).open("w")
    except OSError as error:
        raise BadInput(f"`watch` must count what it spends in {bundle.path}: {error.strerror}") from None
    with lock:
        if not try_lock(lock, fcntl.LOCK_EX):
            raise BadInput(f"another `skerry watch` runs on {bundle.path}; open its page, in as many tabs as you like")
        try:
            with closing(sqlite3.connect(bundle.path / FILE)) as database:
                yield Logbook(database, bundle.plan)
        except (sqlite3.Error, msgspec.DecodeError) as error:
            raise RunFailed(
                f"{bundle.path / FILE}: {error}. If it is damaged, remove it, which costs each site one more look"
            ) from None
