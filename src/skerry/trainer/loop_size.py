"""Whether a user's loop has shown rows enough to hide each of them. The `rows` that it states are only its weight."""

from typing import Any

from skerry.data.nested import leaves


class LoopSize:
    """Counts the rows of the batches that trained in one epoch. A batch without arrays is taken on trust."""

    def __init__(self, least_rows: int) -> None:
        self._least_rows, self._offered = least_rows, 0
        self.rows: int | None = 0  # of this epoch so far; None once there have been enough
        self.problem = (
            f"its loop has trained on fewer than {least_rows} rows in an epoch, so peers could read one from what it "
            "sent (training.least_rows)"
        )

    def offer(self, batch: Any, *, begins_epoch: bool) -> None:
        if self.rows is not None:
            shapes = [tuple(leaf.shape) for leaf in leaves(batch) if getattr(leaf, "ndim", 0)]
            self.rows, self._offered = (
                0 if begins_epoch else self.rows,
                max(map(_rows, shapes), default=self._least_rows),
            )

    def count(self) -> None:
        """The batch that was offered last has trained."""
        if self.rows is not None:
            self.rows = None if self.rows + self._offered >= self._least_rows else self.rows + self._offered


def _rows(shape: tuple[int, ...]) -> int:
    """A batch of one item may hold a whole table."""
    return _rows(shape[1:]) if shape[0] == 1 and len(shape) > 2 else shape[0]
