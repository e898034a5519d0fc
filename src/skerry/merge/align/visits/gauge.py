"""How fast a site's link has lately been. No I/O.

A download can wait for many things, but those within any span of time are together no quicker than the site's own link.
Only updates are timed, which all members fetch alike. An owner's larger downloads would make the others look slow.
"""

from collections import deque

RATED_VISITS = 4


class Gauge:
    def __init__(self) -> None:
        self._best = deque([0.0], RATED_VISITS)
        self._downloads: list[tuple[float, int]] = []  # of this visit: when each began, and its bytes

    @property
    def best_bytes_s(self) -> int:
        return int(max(self._best))

    def begin_visit(self) -> None:
        self._best.append(0.0)
        self._downloads.clear()

    def note(self, size_bytes: int, began_s: float, ended_s: float) -> None:
        """A download that has just ended."""
        self._downloads.append((began_s, size_bytes))
        since_bytes = 0
        for since_s, each in sorted(self._downloads, reverse=True):
            since_bytes += each
            self._best[-1] = max(self._best[-1], since_bytes / (ended_s - since_s))
