"""The interface of a shared statistic, and how several travel together."""

from collections.abc import Iterable
from typing import Protocol, runtime_checkable

import numpy as np
from msgspec.msgpack import encode

from skerry.learning.coding import decode


@runtime_checkable
class SharedStatistic(Protocol):
    """An estimate that a site merges with its peer's, in a few bytes of each exchange."""

    def encode(self, room_bytes: float, random: np.random.Generator) -> bytes:
        """Use that much room on average. Both sites of an exchange are handed generators in the same state."""

    def merge(self, encoded: bytes, pull: float) -> None:
        """`pull` is how far the site moves towards this peer: less than half, if the site has more rows."""


def encode_all(parts: Iterable[object], room_bytes: float, random: np.random.Generator) -> bytes:
    """Each part that is a shared statistic may use the whole room. The others keep their places, empty."""
    return encode([part.encode(room_bytes, random) if isinstance(part, SharedStatistic) else b"" for part in parts])


def merge_all(parts: Iterable[object], encoded: bytes, pull: float) -> None:
    for part, theirs in zip(parts, decode(encoded, list[bytes]), strict=False):
        if theirs and isinstance(part, SharedStatistic):
            part.merge(theirs, pull)
