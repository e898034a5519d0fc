"""Bytes that a finished site can send to latecomers without its cell, even after a reboot.

While its cell is still there, the site has the cell record some of what is left as spent. How much of that is still
unused is on the site's own disk alone. The site draws on it only when no tranche comes, or when nothing else is left.
An empty disk forfeits it. A disk that is rolled back forgets what was drawn since, which no design can avoid: alone,
a site cannot tell an old disk from a sound one.

A site that finishes without its cell prepays one download on the word of its disk, if that has never forgotten
anything and there is ample room. So that happens once at most, and a later disk that finds such room gives one up.
"""

import asyncio
from contextlib import suppress

import msgspec

from skerry.budget.account import Account
from skerry.formats.events import Emit
from skerry.storage.disk import Disk
from skerry.waiting import Backoff

KEY = "prepaid"
OWN_PART = 32  # of what is left, which is never prepaid. The bytes that aligning leaves are a download and about 4%
AMPLE_DOWNLOADS, KEPT_DOWNLOADS = 3.0, 1.5


class Prepaid:
    def __init__(self, account: Account, control_db: Disk, emit: Emit) -> None:
        self._account, self._control_db, self._emit = account, control_db, emit
        self._paid, self._is_recorded = asyncio.Event(), False
        self._changing = asyncio.Lock()  # held while the amount on the disk is not the ledger's

    async def open(self) -> None:
        (stored,), ledger = await self._control_db.get([KEY]), self._account.ledger
        match msgspec.msgpack.decode(stored, type=int | tuple[int, int]) if stored and ledger.is_inherited else None:
            case int(amount) if amount:
                self._is_recorded = True
            case amount, mark if mark <= ledger.reserved:
                pass
            case _:
                return
        ledger.prepaid = amount
        ledger.finish()  # it has those bytes to draw on, even if its pieces have since gone bad
        self._paid.set()

    async def pay(self, download_bytes: int, own_bytes: int, *, is_alone: bool) -> None:
        """Prepay half of what is left, or more if that makes one download, but not what the site may need itself.

        A lost disk forfeits it all. So would a crash, were it not on disk before the cell records it.
        """
        account, ledger = self._account, self._account.ledger
        is_ample = ledger.bulk_room >= AMPLE_DOWNLOADS * download_bytes
        if is_alone and is_ample and not self._paid.is_set() and ledger.has_forgotten is False:
            return await self._pay_alone(download_bytes)
        await account.first_tranche(None)
        if ledger.has_forgotten and not self._paid.is_set():
            ledger.spent += max(0, min(download_bytes, ledger.bulk_room - round(KEPT_DOWNLOADS * download_bytes)))
        with suppress(OSError):  # a restart then forfeits it
            room = ledger.bulk_room
            amount = max(room // 4, min(max(room // 2, download_bytes), room - max(own_bytes, room // OWN_PART)))
            if amount > 0 and not self._paid.is_set():
                ledger.prepay(amount)
                await self._write((amount, ledger.spent))
        self._paid.set()

    async def _pay_alone(self, download_bytes: int) -> None:
        account, ledger = self._account, self._account.ledger
        ledger.has_forgotten = True  # so that this disk does not do it again either
        ledger.prepay(download_bytes)
        account.review()
        await account.until_reserved(ledger.spent - 1)
        ledger.vouch()
        with suppress(OSError):  # a restart then forfeits it
            await self._write(ledger.prepaid)
        self._emit("prepaid", bytes=ledger.prepaid)
        self._is_recorded = True
        self._paid.set()

    async def top_up(self, download_bytes: int, patience_s: float) -> None:
        """Prepay up to one download after all, if the cell records it in time. Only then is it on the disk."""
        account, ledger = self._account, self._account.ledger
        async with self._changing:
            if (amount := min(download_bytes, ledger.bulk_room - ledger.bulk_room // OWN_PART) - ledger.prepaid) <= 0:
                return
            ledger.prepay(amount)
            try:
                await asyncio.wait_for(account.until_recorded(), patience_s)
            except TimeoutError:
                return ledger.prepay(-amount)
            with suppress(OSError):  # a restart then forfeits it
                await self._write(ledger.prepaid)
                self._emit("prepaid", bytes=ledger.prepaid)

    async def keep_drawing(self, patience_s: float, retries: Backoff) -> None:
        """Turn prepaid bytes into an open tranche, whenever bulk bytes have waited this long for the cell."""
        account, ledger = self._account, self._account.ledger
        await self._paid.wait()
        if ledger.prepaid and not self._is_recorded:
            async with self._changing:
                await account.until_recorded()
                with suppress(OSError):
                    await self._write(ledger.prepaid)
                    self._emit("prepaid", bytes=ledger.prepaid)
        while wanted := await account.until_prepaid_is_needed(patience_s):
            try:
                async with self._changing:
                    amount = min(wanted, ledger.prepaid)
                    await self._write(ledger.prepaid - amount)
                    ledger.draw(amount)
            except OSError:
                await retries.sleep()
            else:
                account.review()

    async def _write(self, amount: int | tuple[int, int]) -> None:
        """Until the cell has recorded it, the amount comes with the mark that it lies under."""
        await self._control_db.put({KEY: msgspec.msgpack.encode(amount)})
