"""Bytes that a finished site can send to latecomers without its cell, even after a reboot.

While its cell is still there, the site has the cell record some of what is left as spent. How much of that is still
unused is on the site's own disk alone. The site draws on it only when no tranche comes, or when nothing else is left.
An empty disk forfeits it. A disk that is rolled back forgets what was drawn since, which no design can avoid: alone,
a site cannot tell an old disk from a sound one.
"""

from contextlib import suppress

import msgspec

from skerry.budget.account import Account
from skerry.formats.events import Emit
from skerry.storage.disk import Disk
from skerry.waiting import Backoff

KEY = "prepaid"


class Prepaid:
    def __init__(self, account: Account, control_db: Disk, emit: Emit) -> None:
        self._account, self._control_db, self._emit = account, control_db, emit

    async def open(self) -> None:
        (stored,) = await self._control_db.get([KEY])
        if stored and self._account.ledger.is_inherited:
            self._account.ledger.prepaid = msgspec.msgpack.decode(stored, type=int)

    async def pay(self, download_bytes: int) -> None:
        """Prepay half of what is left, or more if that makes one download. A lost disk must leave something."""
        ledger = self._account.ledger

        def amount() -> int:
            return max(0, ledger.bulk_room // 2, min(download_bytes, ledger.bulk_room * 3 // 4))

        if amount() and not ledger.prepaid:
            await self._account.until_covered(amount)
            ledger.prepay(amount())
            self._account.review()
            with suppress(OSError):  # a restart then forfeits it
                await self._write(ledger.prepaid)
                self._emit("prepaid", bytes=ledger.prepaid)

    async def keep_drawing(self, patience_s: float, retries: Backoff) -> None:
        """Turn prepaid bytes into an open tranche, whenever bulk bytes have waited this long for the cell."""
        account, ledger = self._account, self._account.ledger
        while True:
            amount = await account.until_prepaid_is_needed(patience_s)
            try:
                await self._write(ledger.prepaid - amount)
            except OSError:
                await retries.sleep()
            else:
                ledger.draw(amount)
                account.review()

    async def _write(self, amount: int) -> None:
        await self._control_db.put({KEY: msgspec.msgpack.encode(amount)})
