"""What a site's rows have been used for, so that none that has trained is withheld after a restart or in the next run.

Rows are drawn by their place, which changes when others are put before them or pruned. So their uses are kept by their
keys. The draw's seed is kept too, since a site's index changes with the roster.
"""

from base64 import b64decode
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from skerry.storage.records import Record

MOST_KEYS = 4_000_000
NEW, MARGIN, JUDGES, STEERS, TRAINS = range(5)  # a row's use can only go up

_USES = np.dtype([("key", "<u8"), ("use", "u1"), ("listed", "u1")])


class WithheldRows(NamedTuple):
    """Indexes, in order. One that the data repeats is listed as often."""

    steering: list[int]
    judging: list[int]
    untrained: list[int]  # those, their twins, and the windows around them


class Recall:
    """Goes by the first of `record` and the `earlier` ones that is there. A disk's trouble only leaves it blank.

    A site that `has_trained` and has none did so under 0.4.0, which kept no record, and the draw must stay as it was.
    """

    def __init__(self, record: Record | None = None, earlier: Sequence[Record] = (), has_trained: bool = False) -> None:
        self._record, fields = record, None
        try:
            found = next((each for each in (record, *earlier) if each and each.path.exists()), None)
            fields, has_trained = found and found.read(), has_trained and not found
        except OSError:
            self._record, has_trained = None, False  # it may be sound
        self.seed: list[int] | None = fields["seed"] if fields else None
        self.is_of_old: bool = fields["is_of_old"] if fields else has_trained
        self.parent_knows_twins: bool = bool(fields and fields["parent_knows_twins"])  # of rows that are withheld
        self._past = np.frombuffer(b64decode(fields["uses"]) if fields else b"", _USES)
        if not (fields or self._write()):
            self.is_of_old = True  # as it will seem after a restart

    @property
    def knows_rows(self) -> bool:
        return bool(len(self._past))

    def settle(self, drawn: WithheldRows, seed: list[int], keys: npt.NDArray[np.uint64] | None) -> WithheldRows:
        """The draw, if it suits the past. Or else its new rows, and the others in the uses that they had."""
        if self._record is None and not self.knows_rows:
            return drawn
        if keys is not None:
            now, before = _uses(drawn, keys), _uses(WithheldRows([], [], []), keys)
            before["use"] = NEW
            _, here, there = np.intersect1d(keys, self._past["key"], assume_unique=True, return_indices=True)
            before[here] = self._past[there]
            if (before["use"] > now["use"]).any():
                now[here] = before[here]
                if 2 * (now["use"] != TRAINS).sum() > len(now):
                    now["use"] = TRAINS
                drawn = _rows(now)
            self._past = np.concatenate([now, np.delete(self._past, there)])[:MOST_KEYS]
        self.seed = seed
        self._write()
        return drawn

    def _write(self) -> bool:
        try:
            if self._record:
                history = {"is_of_old": self.is_of_old, "parent_knows_twins": self.parent_knows_twins}
                self._record.write({"seed": self.seed, "uses": self._past.tobytes(), **history})
        except OSError:
            return False
        return True


def _uses(drawn: WithheldRows, keys: npt.NDArray[np.uint64]) -> npt.NDArray[np.void]:
    uses = np.zeros(len(keys), _USES)
    uses["key"], uses["use"] = keys, TRAINS
    for use, rows in ((MARGIN, drawn.untrained), (JUDGES, drawn.judging), (STEERS, drawn.steering)):
        uses["use"][rows] = use
    uses["listed"] = np.bincount(np.array(drawn.steering + drawn.judging, np.int64), minlength=len(keys))
    return uses


def _rows(uses: npt.NDArray[np.void]) -> WithheldRows:
    steering, judging = (
        np.arange(len(uses)).repeat(uses["listed"] * (uses["use"] == use)).tolist() for use in (STEERS, JUDGES)
    )
    return WithheldRows(steering, judging, np.flatnonzero(uses["use"] != TRAINS).tolist())
