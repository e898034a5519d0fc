"""Which classes have become scarce in the fleet, by counts that sites average in gossip."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from skerry.formats.lineage import Taught
from skerry.learning import coding

FEW_ROWS = 32  # in the whole fleet
TINY_SHARE = 1e-4  # of the rows: a site meets such a class about ten times in a run
SMALL_SHARE = 0.1  # of an even share
FALL, COMMON_SHARE = 3.0, 0.1  # by which a class has become rarer than it was taught, unless it still has this share
UNRECORDED = Taught()


class Census:
    """`sums` has the rows of each class that a typical site has trained on. `taught` is the parent's record."""

    def __init__(self, rows: int, sites: int, taught: Taught = UNRECORDED) -> None:
        self._sites, self._taught = sites, np.array([taught.shares, taught.rows])
        self._sums = np.zeros(0)
        self._totals = np.array([0.0, rows])  # the rows that were counted, and those that a site has
        self._downs: Census | None = None

    def weigh(self, rows: int) -> None:
        """A loop's rows are known only once it has named its loader. After a restart, the fleet's mean stays."""
        if not self._totals[0]:
            self._totals[1] = rows

    def count(self, labels: NDArray[np.float64], rows: int, downs: NDArray[np.float64] | None = None) -> None:
        """For flags, `labels` counts the rows in which each is up, and `downs` those in which it is down."""
        if len(self._sums) != len(labels):
            self._sums, self._totals[0] = np.zeros(len(labels)), 0
        if downs is not None:
            if len(self.downs._sums) != len(downs):
                self.downs._sums = self._totals[0] - self._sums
            self.downs._sums += downs
        self._totals[0] += rows
        self._sums += labels

    @property
    def has_rows(self) -> NDArray[np.bool_]:
        return np.asarray(self._sums > 0)

    @property
    def taught_and_present(self) -> tuple[NDArray[np.float64], NDArray[np.bool_]]:
        """Each class's share in the parent's record, and whether it has more than a few rows now."""
        return self._old[0], self._shares * self._totals[1] * self._sites >= FEW_ROWS

    @property
    def was_learned(self) -> NDArray[np.bool_]:
        """By the parent's record, so that the class is no spare output, whether or not a made row reaches it."""
        return np.asarray(self._old[1] >= FEW_ROWS)

    @property
    def _old(self) -> NDArray[np.float64]:
        return np.pad(self._taught, [(0, 0), (0, len(self._sums))])[:, : len(self._sums)]

    @property
    def _shares(self) -> NDArray[np.float64]:
        return np.asarray(self._sums / max(self._totals[0], 1))

    @property
    def scarce(self) -> NDArray[np.bool_]:
        """A small class of which the parent has no record is taken to have been larger."""
        shares, rows, old_rows = self._shares, self._totals[1] * self._sites, self._old[1]
        has_fewer = ((old_rows > FALL * shares * rows) | (old_rows == 0)) & (shares * len(shares) < SMALL_SHARE)
        return np.asarray(has_fewer | self._is_rarer_or_tiny)

    @property
    def _is_rarer_or_tiny(self) -> NDArray[np.bool_]:
        shares, rows = self._shares, self._totals[1] * self._sites
        is_rarer = (self._old[0] > FALL * shares) & (shares < COMMON_SHARE)
        return np.asarray(is_rarer | (shares < max(TINY_SHARE, FEW_ROWS / rows)))

    def encode(self, room_bytes: float, random: np.random.Generator) -> bytes:
        values = np.concatenate([self._totals, *(each._sums for each in self._with_downs)]).astype(np.float32)
        return values.tobytes() if self._sums.size and random.random() * values.nbytes < room_bytes else b""

    def merge(self, encoded: bytes, pull: float) -> None:
        if self._sums.size and len(encoded) == 4 * (count := 2 + sum(each._sums.size for each in self._with_downs)):
            theirs = coding.floats(encoded, count, most=1e30)
            self._totals[:] = (self._totals + np.abs(theirs[:2])) / 2
            for each, sums in zip(self._with_downs, theirs[2:].reshape(-1, self._sums.size), strict=True):
                each._sums = (each._sums + sums) / 2

    def state_dict(self) -> dict[str, Any]:
        downs = {"downs": self._downs._sums.copy()} if self._downs else {}
        return {"sums": self._sums.copy(), "totals": self._totals.copy()} | downs

    def load_state_dict(self, state: dict[str, Any]) -> None:
        """Up to 0.8.0 the sums had a second row, and up to 0.12.0 none were of flags that are down."""
        self._sums, self._totals[:] = np.array(state["sums"], ndmin=2)[0], state["totals"]
        if "downs" in state:
            self.downs._sums = np.array(state["downs"])

    @property
    def downs(self) -> "Census":
        self._downs = self._downs or _Downs(self)
        return self._downs

    @property
    def _with_downs(self) -> list["Census"]:
        return [self, self._downs] if self._downs and self._downs._sums.size else [self]


class _Downs(Census):
    """Of the rows in which each flag is down. No parent has a record of those, so only a tiny share is scarce."""

    def __init__(self, ups: Census) -> None:
        super().__init__(0, ups._sites)
        self._ups, self._totals = ups, ups._totals

    @property
    def scarce(self) -> NDArray[np.bool_]:
        return self._is_rarer_or_tiny & (self._ups._shares > self._shares)
