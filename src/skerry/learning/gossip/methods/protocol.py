"""What the mixer asks of a gossip method."""

from collections.abc import Callable, Generator, Sequence
from typing import Any, Protocol

from skerry.learning.gossip.blocks import Difference

Turns = Generator[bytes, bytes, None]
Mix = Callable[[Sequence[Difference]], None]


class Method(Protocol):
    """Each side of an exchange yields at most two turns, and is sent the peer's. Either may be dropped at any turn.

    A side calls `mix` once, with the peer's weights minus its own. The two must find exactly opposite differences,
    or their moves would shift the fleet's mean. Both get the same `seed`. A senseless turn raises `BadTurn`.
    """

    statistics_bytes: float  # the room that each shared statistic gets in a round

    def lead(self, seed: int, room_bytes: float, mix: Mix) -> Turns: ...

    def follow(self, seed: int, opening: bytes, mix: Mix) -> Turns: ...

    def state_dict(self) -> dict[str, Any]: ...

    def load_state_dict(self, state: dict[str, Any]) -> None: ...
