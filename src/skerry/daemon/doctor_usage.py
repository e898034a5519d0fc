"""The bytes that `doctor` sends for a site. `doctor` has no ledger, so the site's daemon charges them later.

Each run of `doctor` has a file, locked while it runs. The file holds the whole allowance before anything is sent, and
the true amount afterwards. The daemon deletes a file only once its cell has witnessed the charge. A crash at any point
can only count bytes twice. The allowance is in the file's name too, and counts if the amount fails its checksum.
"""

import asyncio
import fcntl
import os
import secrets
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from blake3 import blake3

from skerry.budget.meter import Meter, OverBudget, Purpose
from skerry.storage.files import make_folder, sync

SETTLE_EVERY_S = 10.0
_AMOUNT_BYTES = 8


class Allowance:
    """A meter that counts in memory, up to a limit."""

    def __init__(self, limit_bytes: int) -> None:
        self.limit_bytes = limit_bytes
        self.sent_bytes = 0

    async def spend(self, amount: int, purpose: Purpose, *, bulk: bool) -> None:
        if not self.affords(amount, purpose, bulk=bulk):
            raise OverBudget("doctor has sent all that it may")
        self.record(amount, purpose)

    def record(self, amount: int, purpose: Purpose) -> None:
        self.sent_bytes += amount

    def affords(self, amount: int, purpose: Purpose, *, bulk: bool) -> bool:
        return self.sent_bytes + amount <= self.limit_bytes

    def spares(self, amount: int, purpose: Purpose) -> bool:
        return self.affords(amount, purpose, bulk=False)


class DoctorUsage:
    def __init__(self, bundle_path: Path) -> None:
        self.folder = bundle_path / "doctor"

    def owed_bytes(self) -> int:
        owed_bytes = 0
        for path in self._files():
            with suppress(FileNotFoundError):  # the daemon has just charged it
                owed_bytes += _amount(path, path.read_bytes())
        return owed_bytes

    @contextmanager
    def running_up(self, limit_bytes: int) -> Iterator[Allowance]:
        make_folder(self.folder)
        allowance = Allowance(limit_bytes)
        draft = self.folder / f"{secrets.token_hex(4)}-{max(0, limit_bytes)}"
        with draft.open("xb", buffering=0) as file:

            def note(amount: int) -> None:
                os.pwrite(file.fileno(), _checked(max(0, amount)), 0)
                os.fsync(file.fileno())

            self._hand_over(file.fileno())
            fcntl.flock(file, fcntl.LOCK_EX)
            note(limit_bytes)
            draft.rename(draft.with_suffix(".owed"))
            sync(self.folder)
            try:
                yield allowance
            finally:
                note(allowance.sent_bytes)

    async def keep_settling(self, meter: Meter, caught_up: asyncio.Event) -> None:
        await caught_up.wait()
        charged: set[Path] = set()  # a file that cannot be deleted must not drain the budget
        while True:
            for path in self._files():
                with suppress(OSError), path.open("rb") as file:  # locked, if that doctor is still at work
                    fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    if path not in charged:
                        await _charge(meter, _amount(path, file.read()))
                        charged.add(path)
                    path.unlink()
            await asyncio.sleep(SETTLE_EVERY_S)

    def _hand_over(self, descriptor: int) -> None:
        """To the bundle's owner, whose daemon could not otherwise charge and delete a file that root wrote."""
        owner = self.folder.parent.stat()
        with suppress(OSError):
            os.chown(self.folder, owner.st_uid, owner.st_gid, follow_symlinks=False)
            os.chown(descriptor, owner.st_uid, owner.st_gid)

    def _files(self) -> list[Path]:
        return list(self.folder.glob("*.owed"))


def _checked(amount: int) -> bytes:
    return (plain := amount.to_bytes(_AMOUNT_BYTES)) + blake3(plain).digest(8)


def _amount(path: Path, content: bytes) -> int:
    amount, allowance = int.from_bytes(content[:_AMOUNT_BYTES]), path.stem.partition("-")[2]
    return amount if content == _checked(amount) or not allowance else int(allowance)  # format 2 has neither


async def _charge(meter: Meter, amount: int) -> None:
    try:
        await meter.spend(amount, Purpose.UPKEEP, bulk=True)  # bulk bytes wait until the cell has witnessed them
    except OverBudget:
        meter.record(amount, Purpose.UPKEEP)
