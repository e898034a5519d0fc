"""What the protocols need of a disk. SQLite provides it, and so does the simulator."""

from collections.abc import Mapping, Sequence
from typing import Protocol


class Disk(Protocol):
    """Durable values by key. Operations take effect in the order in which they were called."""

    async def put(self, entries: Mapping[str, bytes]) -> None:
        """Write all of the entries or none, and return once they are synced. Raises `OSError` on a full disk."""

    async def drop(self, keys: Sequence[str]) -> None:
        """Free their room for later entries. Raises `OSError` on a full disk."""

    async def get(self, keys: Sequence[str]) -> list[bytes | None]:
        """None stands for a value that is absent, or that failed its checksum."""

    async def keys(self, prefix: str = "") -> list[str]: ...
