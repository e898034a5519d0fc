"""How many of a site's rows `target_range` has left out, and how many had far targets where none is set."""

from typing import Any

from skerry.formats.target_range import LINE_TO_ADD


class LeftOut:
    def __init__(self) -> None:
        self.rows = self.far_rows = 0
        self._outside = self._read = 0  # by a loop, over all of its epochs

    def count(self, outside: int, read: int, site_rows: int) -> None:
        """A loop's rows have no numbers. Once it has read more than the site has, their share gives the count."""
        self._outside, self._read = self._outside + outside, self._read + read
        self.rows = -(-self._outside * min(self._read, site_rows) // max(1, self._read))

    def notes(self) -> list[str]:
        outside = f"{self.rows:,} row(s) were left out, since a target is outside training.target_range"
        far = f"{self.far_rows:,} row(s) with a target far from the others have trained. {LINE_TO_ADD}"
        return [note for note, count in ((outside, self.rows), (far, self.far_rows)) if count]

    def state_dict(self) -> dict[str, Any]:
        return {"left_out": [self.rows, self._outside, self._read]}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        """Up to 0.7.0, its place in a checkpoint held something else."""
        self.rows, self._outside, self._read = state.get("left_out", (0, 0, 0))
