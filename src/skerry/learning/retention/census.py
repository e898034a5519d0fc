"""Which classes have become scarce in the fleet, by counts that sites average in gossip."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from skerry.learning import coding

FEW_ROWS = 32  # in the whole fleet
TINY_SHARE = 1e-4  # of the rows: a site meets such a class about ten times in a run
SMALL_SHARE = 0.1  # of an even share
FALL = 3.0  # by which a class of a small share has become rarer than the parent expects


class Census:
    """`sums` has the rows of each class that a typical site has trained on, and how many more the parent expected.

    A calibrated parent expects as many as there are, until the class becomes rarer than it was.
    """

    def __init__(self, rows: int, sites: int) -> None:
        self._sites = sites
        self._sums = np.zeros((2, 0))
        self._totals = np.array([0.0, rows])  # the rows that were counted, and those that a site has

    def count(self, labels: NDArray[np.float64], rows: int) -> None:
        if self._sums.shape[1] != len(labels):
            self._sums, self._totals[0] = np.zeros((2, len(labels))), 0
        self._totals[0] += rows
        self._sums[0] += labels

    def expect(self, surplus: NDArray[np.float64]) -> None:
        self._sums[1] += surplus

    @property
    def has_rows(self) -> NDArray[np.bool_]:
        return np.asarray(self._sums[0] > 0)

    @property
    def scarce(self) -> NDArray[np.bool_]:
        counted, site_rows = self._totals
        shares, surplus = self._sums / max(counted, 1)
        has_fallen = (shares + surplus > FALL * shares) & (shares * len(shares) < SMALL_SHARE)
        is_scarce: NDArray[np.bool_] = has_fallen | (shares < max(TINY_SHARE, FEW_ROWS / (site_rows * self._sites)))
        return is_scarce

    def encode(self, room_bytes: float, random: np.random.Generator) -> bytes:
        values = np.append(self._totals, self._sums).astype(np.float32)
        return values.tobytes() if self._sums.size and random.random() * values.nbytes < room_bytes else b""

    def merge(self, encoded: bytes, pull: float) -> None:
        if len(encoded) == 4 * (count := 2 + self._sums.size):
            theirs = coding.floats(encoded, count, most=1e30)
            self._totals = (self._totals + np.abs(theirs[:2])) / 2
            self._sums = (self._sums + theirs[2:].reshape(self._sums.shape)) / 2

    def state_dict(self) -> dict[str, Any]:
        return {"sums": self._sums.copy(), "totals": self._totals.copy()}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self._sums, self._totals = np.array(state["sums"]), np.array(state["totals"])
