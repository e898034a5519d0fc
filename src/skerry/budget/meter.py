"""What a transport needs of the budget."""

from enum import IntEnum
from typing import Protocol


class Purpose(IntEnum):
    """The numbers are stored, and travel in four bits of each frame's header."""

    UPKEEP = 0  # handshakes, probes, catching up and tranches
    GOSSIP = 1
    STORE = 2
    DECIDE = 3
    SUM = 4
    SPREAD = 5
    OBSERVER = 6
    STRANGERS = 7  # answers to connections that never proved who they were
    PREVIEW = 8  # only in ledgers of version 2
    PASSES = 9  # aligning: the sums of gradients
    EARLIER_RUN = 10  # its result, for a site that has yet to finish it
    HANDOVER = 11  # aligning: the model, from one turn to the next
    SEAL = 12
    EARLIER_OBSERVER = 13  # an earlier run's result, for `fetch`


COMMIT_PURPOSES = (Purpose.STORE, Purpose.DECIDE, Purpose.SUM, Purpose.SPREAD)
EARLIER_PURPOSES = (Purpose.EARLIER_RUN, Purpose.EARLIER_OBSERVER)
MERGE_PURPOSES = (*COMMIT_PURPOSES, Purpose.PREVIEW, Purpose.PASSES, Purpose.HANDOVER, Purpose.SEAL)


class OverBudget(Exception):
    """These bytes may not be sent."""


class Meter(Protocol):
    """All amounts are bytes as the provider bills them: whole IP packets, plus the VPN's overhead."""

    async def spend(self, amount: int, purpose: Purpose, *, bulk: bool) -> None:
        """Charge for bytes before they go to the kernel. Returns once they are reserved, or raises `OverBudget`.

        Bulk bytes may wait long here for the next tranche, and must not hold up control messages meanwhile.
        """

    def record(self, amount: int, purpose: Purpose) -> None:
        """Charge for bytes that the kernel sent unasked, or refund (if negative) an estimate that was too high."""

    def affords(self, amount: int, purpose: Purpose, *, bulk: bool) -> bool:
        """Whether the budget still has room. With none left for control messages, a transport goes silent."""

    def spares(self, amount: int, purpose: Purpose) -> bool:
        """Whether a caller could have these bytes, and none be missed by the merge, by latecomers or by `fetch`."""
