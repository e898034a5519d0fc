"""Which callers with the fleet's token must pause, so that none can spend the merge's bytes. No I/O.

A restart of a peer, a run of `doctor` and each command of the observer cost this site a handshake. While it has bytes
to spare, they are free. Without, a caller has a few more visits, and then each doubles its pause. So does a visit that
the budget refused, or whose proof failed. A pause is void while the site has the bytes that it lacked, and it keeps
nobody else out. The site may still dial a peer that must pause.

Where a path strips a SYN's payload, the kernel could only pause a whole address. So `status` and `doctor` may *knock*
there: they are let in as far as their claim, and then turned away. That is cheap, but has an allowance too.
"""

from collections import Counter
from enum import Enum, auto

from skerry.budget.meter import Meter, Purpose
from skerry.net.sockets.steering import Caller

VISIT_BYTES = 4000  # about the most that one more connection can cost before it has proved anything
SHARE = 0.005  # of the budget: for one caller's visits past the spare bytes, and for all that follow a longest pause
KNOCK_BYTES = 800
LEAST_VISITS, LEAST_LOOKS = 8, 2
_MOST_KEPT, _MOST_IN_FORCE = 1024, 64  # the kernel takes only a short program
_MOST_CLAIMS = 3  # that may fail their proof at one address, before the whole address must pause


class Lack(Enum):
    SPARE = auto()  # the visit was served
    ALLOWANCE = auto()  # it was refused
    PROOF = auto()


def longest_pause_s(budget_bytes: int, span_s: float) -> float:
    """So long that visits all through the span would cost one share."""
    return span_s * VISIT_BYTES / (SHARE * budget_bytes)


class Pauses:
    def __init__(self, meter: Meter, budget_bytes: int, patience_s: float, duration_s: float, now_s: float) -> None:
        self._meter, self._patience_s, self._duration_s, self._began_s = meter, patience_s, duration_s, now_s
        self._budget_bytes, self._paid_visits = budget_bytes, SHARE * budget_bytes / VISIT_BYTES
        self.knocks_left = max(LEAST_VISITS, int(SHARE * budget_bytes / KNOCK_BYTES))
        self._visits: Counter[Caller] = Counter()
        self._pauses: dict[tuple[Caller, Lack, Purpose], tuple[float, float]] = {}  # until when, and for how long

    def note_visit(self, caller: Caller, purpose: Purpose, now_s: float, *, only_looks: bool) -> None:
        if self._lacks(Lack.SPARE, purpose):
            self._visits[caller] += 1
            if self._visits[caller] >= (LEAST_LOOKS if only_looks else max(LEAST_VISITS, self._paid_visits)):
                self._double(caller, Lack.SPARE, purpose, now_s)

    def note_refusal(self, caller: Caller, purpose: Purpose, now_s: float) -> None:
        self._double(caller, Lack.ALLOWANCE, purpose, now_s)

    def note_failed_proof(self, caller: Caller, now_s: float) -> None:
        if self._lacks(Lack.PROOF, Purpose.STRANGERS):
            host = caller[0]
            others = {each for each, lack, _ in self._pauses if lack is Lack.PROOF and each[0] == host} - {caller}
            self._double((host, None) if len(others) >= _MOST_CLAIMS else caller, Lack.PROOF, Purpose.STRANGERS, now_s)

    def in_force(self, now_s: float) -> list[Caller]:
        running = (key for key, (until_s, _) in self._pauses.items() if until_s > now_s)
        return [caller for caller, lack, purpose in running if self._lacks(lack, purpose)][-_MOST_IN_FORCE:]

    def _lacks(self, lack: Lack, purpose: Purpose) -> bool:
        if lack is Lack.SPARE:
            return not self._meter.spares(VISIT_BYTES, purpose)
        return not self._meter.affords(VISIT_BYTES, purpose, bulk=False)

    def _double(self, caller: Caller, lack: Lack, purpose: Purpose, now_s: float) -> None:
        _, last_s = self._pauses.pop((caller, lack, purpose), (0, self._patience_s / 2))
        longest_s = longest_pause_s(self._budget_bytes, max(self._duration_s, now_s - self._began_s))
        longest_s *= 1 + len(self._pauses)
        pause_s = min(2 * last_s, max(self._patience_s, longest_s))
        self._pauses[caller, lack, purpose] = now_s + pause_s, pause_s
        if len(self._pauses) > _MOST_KEPT:
            del self._pauses[next(iter(self._pauses))]
