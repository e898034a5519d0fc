"""How the protocols report what happens at a site. The daemon writes it to `events.jsonl`."""

from typing import Protocol


class Emit(Protocol):
    def __call__(self, event: str, /, **fields: object) -> None:
        """Fields are JSON values, and sites are given by name."""


def unheard(event: str, /, **fields: object) -> None:
    """The `Emit` of a visitor, which must not write to a site's history."""
