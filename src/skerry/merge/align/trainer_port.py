"""The align stage's side of its dialogue with the site's trainer.

The trainer follows the log at its own pace. It says where it stands and hands in its addends for that round, and the
answer is the round's totals. A trainer that is restarted begins again at the preview, and one that is behind is asked
for no gradients until it has caught up. The daemon relays whether or not it has a trainer.
"""

from collections.abc import Callable

from msgspec import Struct

from skerry.formats.align import AlignReport
from skerry.merge.align.log import Log
from skerry.merge.learner import Learner
from skerry.waiting import Signal, now, until

LOOK_EVERY_S = 0.25  # at whether the trainer is still there


class Offer(Struct, tag=True):
    """The trainer has applied the rounds before this one. It is answered with `Totals`, `Replay` or `Aligned`."""

    round: int
    lineage: bytes
    addends: list[bytes] | None = None  # one for each slice
    done: bool = False  # it sees no gain in more passes
    report: AlignReport | None = None


class Totals(Struct, tag=True):
    totals: list[bytes]
    progress: float
    lineage: bytes  # after this round
    wanted: bool  # the fleet is at the next round, so addends for it are worth computing
    in_preview: bool  # the preview holds this site's own model


class Replay(Struct, tag=True):
    """The trainer has applied a round that the fleet did not keep. It starts again from its own model."""


class Aligned(Struct, tag=True):
    """There are no more rounds."""


class TrainerPort:
    def __init__(self, site: int, log: Log, trainer: Learner, wants_addends: Callable[[], bool]) -> None:
        self._log, self._trainer, self._wants_addends = log, trainer, wants_addends
        self._site = site
        self._offer: Offer | None = None
        self._asked_for = 0  # the round whose addends the trainer is computing
        self._closed = False
        self._changed = Signal()
        self.report: AlignReport | None = None

    async def exchange(self, offer: Offer) -> Totals | Replay | Aligned:
        log = self._log
        self._offer, self.report = offer, offer.report
        self._changed.fire()
        await until(lambda: self._closed or len(log) > offer.round, log.changed, self._changed)
        if not log.has_lineage(offer.round, offer.lineage):
            return Replay()
        if offer.round == len(log) or (totals := await log.totals(offer.round)) is None:
            return Aligned()
        if not log.has_lineage(offer.round, offer.lineage):
            return Replay()
        after = log.positions[offer.round + 1]
        wanted = offer.round + 1 == len(log) and not self._closed and self._wants_addends()
        in_preview = self._site not in log.positions[1].absent
        self._asked_for = offer.round + 1 if wanted else -1
        return Totals([total.payload for total in totals], after.progress, after.lineage, wanted, in_preview)

    async def offer(self, timeout_s: float, *, may_be_starting: bool) -> Offer | None:
        """For the round at the log's end. A trainer that missed the last round is not waited for, unless starting."""
        round, deadline = len(self._log), now() + timeout_s

        def current() -> Offer | None:
            offer = self._offer
            return offer if offer and (offer.round, offer.lineage) == (round, self._log.end.lineage) else None

        def is_on_its_way() -> bool:
            is_answered = self._offer is not None and self._offer.round == round - 1
            is_following = self._trainer.may_align and (is_answered or self._asked_for == round)
            return (is_following or may_be_starting) and now() < deadline

        while not current() and is_on_its_way():
            await until(current, self._changed, timeout_s=min(deadline - now(), max(LOOK_EVERY_S, timeout_s / 16)))
        if not current():
            self._offer = None
        return current()

    def close(self) -> None:
        self._closed = True
        self._changed.fire()
