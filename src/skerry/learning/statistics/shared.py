"""The interface of a shared statistic, and how several travel together."""

from collections.abc import Iterable, Sequence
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


def choose_within(room_bytes: float, sizes_bytes: Sequence[float], random: np.random.Generator) -> list[bool]:
    """Which parts to send now. Small ones go every time, and the others as often as the rest of the room allows."""
    chances = [0.0] * len(sizes_bytes)
    for done, place in enumerate(sorted(range(len(chances)), key=sizes_bytes.__getitem__)):
        chances[place] = min(1.0, room_bytes / (len(chances) - done) / sizes_bytes[place])
        room_bytes -= chances[place] * sizes_bytes[place]
    return [random.random() < chance for chance in chances]
