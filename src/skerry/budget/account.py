"""The meter that transports charge: a ledger, with its marks kept ahead on disk and in the cell."""

import math
from collections.abc import Awaitable, Callable

import msgspec

from skerry.budget.ledger import Ledger
from skerry.budget.meter import EARLIER_PURPOSES, OverBudget, Purpose
from skerry.formats.events import Emit
from skerry.storage.disk import Disk
from skerry.waiting import Backoff, Signal, change, now, until

KEY, FORGOTTEN_KEY = "ledger", "forgotten"
REVIEW_EVERY_BYTES = 1000  # most charges are for one acknowledgement, and whoever needs a mark asks for it


class Account:
    def __init__(self, ledger: Ledger, control_db: Disk, emit: Emit) -> None:
        self.ledger = ledger
        self._control_db, self._emit = control_db, emit
        self.settled_at = 0.0  # see `Context.until_settled`
        self.cannot_receive = False
        self._waiting_bytes = {True: 0, False: 0}  # by whether they are bulk
        self._asked_at: float | None = None  # for the next tranche
        self._unreviewed_bytes = 0
        self._is_disk_failing = False
        self._due = Signal()
        self._asked = Signal()
        self._moved = Signal()

    async def open(self) -> None:
        stored, forgotten = await self._control_db.get([KEY, FORGOTTEN_KEY])
        if stored:
            self.ledger.has_forgotten = msgspec.msgpack.decode(forgotten, type=bool | None) if forgotten else None
            self.ledger.open(*msgspec.msgpack.decode(stored, type=tuple[int, dict[Purpose, int]]))

    async def spend(self, amount: int, purpose: Purpose, *, bulk: bool) -> None:
        needs_cell = bulk and purpose not in EARLIER_PURPOSES  # one site must be enough to serve those
        while self.ledger.affords(amount, purpose, bulk=bulk):
            if self.ledger.covers(amount, bulk=needs_cell):
                return self.record(amount, purpose)
            await self._wait_for_a_mark(amount, bulk=needs_cell)
        raise OverBudget(f"no budget is left for {purpose.name.lower()}")

    def record(self, amount: int, purpose: Purpose) -> None:
        self.ledger.charge(amount, purpose)
        self._unreviewed_bytes += amount
        if self._unreviewed_bytes > REVIEW_EVERY_BYTES:
            self._unreviewed_bytes = 0
            if self._next_reservation() or self._next_tranche():
                self._due.fire()

    def receive(self, amount: int, purpose: Purpose) -> bool:
        """See `Ledger.receive`."""
        is_counted = self.ledger.receive(amount, purpose)
        self.cannot_receive = not is_counted if amount > 0 else self.cannot_receive
        return is_counted

    def affords(self, amount: int, purpose: Purpose, *, bulk: bool) -> bool:
        return self.ledger.affords(amount, purpose, bulk=bulk) and not self.cannot_count()

    def cannot_count(self) -> bool:
        """Whether the site must be silent until its disk takes a mark. Its kernel would answer callers uncounted."""
        return self._is_disk_failing and self.ledger.has_outrun_its_marks

    def spares(self, amount: int, purpose: Purpose) -> bool:
        return self.ledger.spares(amount, purpose)

    def would_stall(self, amount: int, patience_s: float) -> bool:
        """Whether these bulk bytes need a tranche that the cell has already kept us waiting for."""
        is_overdue = self._asked_at is not None and now() - self._asked_at > patience_s
        return is_overdue and not self.ledger.prepaid and not self.ledger.covers(amount, bulk=True)

    async def until_reserved(self, mark: int) -> None:
        await until(lambda: self.ledger.reserved > mark, self._moved)

    async def until_room(self) -> None:
        """Calls that are not essential wait here, so that they leave half of the last reserve alone."""
        await until(lambda: self.ledger.has_calls_to_spare, self._moved)

    async def until_recorded(self) -> None:
        while not self.ledger.is_bulk_recorded:
            await self._wait_for_a_mark(0, bulk=True)

    async def until_prepaid_is_needed(self, patience_s: float) -> int:
        """Returns how many prepaid bytes to draw, once they are the last or the cell has not answered in time."""
        while True:
            overdue_at = math.inf if self._asked_at is None else self._asked_at + patience_s
            if amount := self.ledger.next_draw(self._waiting_bytes[True], is_alone=now() >= overdue_at):
                return amount
            await change(self._due, self._asked, deadline=overdue_at if now() < overdue_at < math.inf else None)

    async def first_tranche(self, timeout_s: float | None) -> None:
        """Wait for the first tranche. Until then only the margin covers this incarnation's bytes."""
        await until(lambda: self.ledger.witnessed, self._moved, timeout_s=timeout_s)

    def review(self) -> None:
        """Call after changing the ledger directly."""
        self._due.fire()
        self._moved.fire()

    def report(self, *, final: bool = False) -> None:
        """Log this incarnation's bytes. Until the next report, `spent` stays under `ceiling`."""
        ledger = self.ledger
        by_purpose = {purpose.name.lower(): amount for purpose, amount in ledger.this_incarnation.items()}
        ceiling = max(ledger.spent, ledger.reserved, ledger.witnessed)
        self._emit("bytes", spent=ledger.used, ceiling=ceiling, by_purpose=by_purpose, final=final)

    async def keep_reserving(self, retries: Backoff) -> None:
        while await until(self._next_reservation, self._due):
            mark = self._next_reservation() or 0
            entries = {KEY: (mark, dict(self.ledger.by_purpose())), FORGOTTEN_KEY: self.ledger.has_forgotten}
            try:
                await self._control_db.put({key: msgspec.msgpack.encode(value) for key, value in entries.items()})
            except OSError:
                self._is_disk_failing = True
                await retries.sleep()
            else:
                self._is_disk_failing = False
                retries.reset()
                self.ledger.reserved = mark
                self.report()
                self._moved.fire()

    async def keep_witnessing(self, witness: Callable[[Callable[[], int]], Awaitable[int]]) -> None:
        """`witness` has the cell record a mark, which it reads only once the site has caught up, and returns it."""
        while await until(self._next_tranche, self._due):
            self._asked_at = now()
            self._asked.fire()
            self.ledger.witnessed = await witness(lambda: self._next_tranche() or self.ledger.witnessed)
            self._asked_at, self.ledger.has_forgotten = None, bool(self.ledger.has_forgotten)
            self.report()
            self.review()

    async def _wait_for_a_mark(self, amount: int, *, bulk: bool) -> None:
        self._waiting_bytes[bulk] += amount
        self._due.fire()
        try:
            await change(self._moved)
        finally:
            self._waiting_bytes[bulk] -= amount

    def _next_reservation(self) -> int | None:
        return self.ledger.next_reservation(self._waiting_bytes[False])

    def _next_tranche(self) -> int | None:
        return self.ledger.next_tranche(self._waiting_bytes[True])
