"""The usual scores of a model, from sums that sites can add up. A mean of the sites' own R² would say nothing.

| Kind       | One column for each | The rows of its sums                                                   |
| ---------- | ------------------- | ---------------------------------------------------------------------- |
| classes    | class               | right guesses, labels                                                  |
| flags      | flag                | raised and up, up, not raised and down, down                           |
| quantities | target              | values, squared errors, absolute errors, targets, squares of targets   |
"""

import math
from typing import Any, Literal

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

LEAST_VARIANCE = 1e-12  # of a target's mean square; less is rounding, and the target is constant
MOST_LISTED = 256  # targets or flags whose scores are given one by one
MOST_POOLED = 64  # classes, flags or targets whose sums a site sends, so that the fleet's scores can be pooled
MOST_CLASSES = 4 * MOST_POOLED  # in the seal's sums. Any more share columns
CLEARLY = 2.0  # standard errors
LEAST_ROWS = 32  # fewer cannot show that a model is of no use
LEAST_FAULTS = 16  # nor can rows of which fewer differ from the usual
LEAST_R2, MOST_LUCK = 1.0, 10.0  # in points

Floats = NDArray[np.float64]


class Tally(Struct, frozen=True, array_like=True):
    kind: Literal["classes", "flags", "quantities"]
    sums: list[list[float]]

    def __add__(self, other: "Tally") -> "Tally":
        """Once rows turn out to differ in length, all their values count as one column."""
        if self.kind != other.kind:
            return self
        ours, theirs = np.array(self.sums), np.array(other.sums)
        if self.kind == "classes":
            width = max(ours.shape[1], theirs.shape[1])
            ours, theirs = (np.pad(each, [(0, 0), (0, width - each.shape[1])]) for each in (ours, theirs))
        elif ours.shape != theirs.shape:
            ours, theirs = ours.sum(1, keepdims=True), theirs.sum(1, keepdims=True)
        return Tally(self.kind, (ours + theirs).tolist())

    def times(self, factor: float) -> "Tally":
        return Tally(self.kind, (factor * np.array(self.sums)).tolist())

    def scores(self) -> dict[str, Any]:
        scorer = {"classes": _class_scores, "flags": _flag_scores, "quantities": _quantity_scores}[self.kind]
        with np.errstate(all="ignore"):
            return scorer(np.array(self.sums))

    def slopes(self, name: str) -> Floats:
        """What one more right guess adds to this score, for each class. Flags have two rows: up, and down."""
        sums = np.array(self.sums)
        counts = sums[1::2]
        each = 1 / np.where(counts > 0, counts, np.inf)
        if name == "accuracy":
            return np.full(counts.shape, 100 / counts.sum())
        if name == "f1":
            found, up, spared, down = sums
            below = np.where(up > 0, found + up + down - spared, np.inf)
            return np.array([1 - found / below, found / below] / below * 200 / max(1, np.count_nonzero(up)))
        classes = np.count_nonzero(counts, axis=1, keepdims=True)
        slopes: Floats = 100 * each / np.maximum(classes, 1) / max(1, np.count_nonzero(classes))
        return slopes

    @property
    def varies(self) -> bool:
        """Targets that never do could be of any kind."""
        sums = np.array(self.sums)
        if self.kind == "quantities":
            return bool((_spread(sums) > LEAST_VARIANCE * sums[4]).any())
        return bool(sums[1].any() and sums[3].any() if self.kind == "flags" else np.count_nonzero(sums[1]) > 1)

    def r2_slopes(self) -> Floats:
        """The points of R² that a unit of each target's squared errors costs."""
        sums = np.array(self.sums)
        varies = (spread := _spread(sums)) > LEAST_VARIANCE * sums[4]
        slopes: Floats = 100 / np.where(varies, spread, np.inf) / max(1, varies.sum())
        return slopes

    def constant(self) -> "Tally":
        """Of the best prediction that is the same for all of these rows. Its absolute error is unknown."""
        sums = np.array(self.sums)
        if self.kind == "classes":
            sums[0] = sums[1] * (np.arange(sums.shape[1]) == sums[1].argmax())
        elif self.kind == "flags":
            raised = sums[1] > sums[3]
            sums[0], sums[2] = sums[1] * raised, sums[3] * ~raised
        else:
            sums[1], sums[2] = _spread(sums).clip(0), np.nan
        return Tally(self.kind, sums.tolist())

    def beats_constant(self, rows: int, effective_rows: float = math.inf, counts: "Tally | None" = None) -> bool | None:
        """By more than luck, or None if these rows cannot tell. Rows of unequal weight are in effect fewer.

        A model may give up accuracy for rare classes, so the balanced accuracy counts too. If these sums are weighted,
        `counts` has the rows of each class, or of each flag that is up.
        """
        ours, constant, sums = self.scores(), self.constant().scores(), np.array(self.sums)
        if rows < LEAST_ROWS or constant.get("accuracy", 0) > 100 - 1e-9:
            return None
        if self.kind == "quantities":
            return ours["r2"] > LEAST_R2 if "r2" in ours else None
        up = np.array(counts.sums[0]) if counts else sums[1]
        unusual = up.sum() - up.max() * (self.kind == "classes")
        sizes, values = (sums[1], 1) if self.kind == "classes" else (sums[1::2].ravel(), sums.shape[1])
        shares, tries = sizes[sizes > 0] / sizes.sum(), values * min(rows, effective_rows)
        tries_of = {"accuracy": tries, "balanced_accuracy": tries * len(shares) ** 2 / (1 / shares).sum()}
        luck = {name: math.sqrt(constant[name] * (100 - constant[name]) / count) for name, count in tries_of.items()}
        beats = any(ours[name] - constant[name] > min(MOST_LUCK, CLEARLY * luck[name]) for name in luck)
        return None if not beats and unusual < LEAST_FAULTS else beats


def _class_scores(sums: Floats) -> dict[str, Any]:
    """Percentages. A class without rows has a recall of None, and no part in the balanced accuracy."""
    right, rows = sums
    return {
        "accuracy": float(100 * right.sum() / rows.sum()),
        "balanced_accuracy": _mean(100 * right / rows),
        "recall": _listed(100 * right / rows),
        "class_rows": [round(count) for count in rows.tolist()],
    }


def _flag_scores(sums: Floats) -> dict[str, Any]:
    """Percentages. The balanced accuracy and F1 are means over the flags. One that is never up has no recall or F1."""
    found, up, spared, down = sums
    balanced = np.array([_mean(found / up), _mean(spared / down)])
    return {
        "accuracy": float(100 * (found + spared).sum() / (up + down).sum()),
        "balanced_accuracy": 100 * _mean(balanced),
        "f1": 100 * _mean((2 * found / (found + up + down - spared))[up > 0]) if up.any() else 0.0,
        "flag_recall": _listed(100 * found / up)[:MOST_LISTED],
    }


def _quantity_scores(sums: Floats) -> dict[str, Any]:
    """`r2` is 100 x R², with each target that varies counting equally. `rmse` and `mae` are in the targets' units."""
    count, squared, absolute, _, total_squares = sums
    varies = (spread := _spread(sums)) > LEAST_VARIANCE * total_squares
    r2 = np.where(varies, 100 * (1 - squared / spread), np.nan)
    scores: dict[str, Any] = {"r2": float(r2[varies].mean())} if varies.any() else {}
    scores |= {"rmse": float(np.sqrt(squared.sum() / count.sum())), "mae": float(absolute.sum() / count.sum())}
    return scores | ({"target_r2": _listed(r2)} if 1 < len(r2) <= MOST_LISTED else {})


def _spread(sums: Floats) -> Floats:
    spread: Floats = sums[4] - sums[3] ** 2 / np.where(sums[0] > 0, sums[0], 1)
    return spread


def _mean(values: Floats) -> float:
    known = ~np.isnan(values)
    return float(values[known].sum() / known.sum())


def _listed(values: Floats) -> list[float | None]:
    return [float(value) if np.isfinite(value) else None for value in values]
