"""The names of the series of pieces that sites keep in their piece stores and pull from each other.

A name includes a digest of whatever its pieces depend on, so two sites can never mean different bytes by it.
"""

from collections.abc import Sequence

import msgspec
from blake3 import blake3
from msgspec.structs import astuple

from skerry.formats.manifest import Decision, Record

COPY_PREFIX, TOTALS_PREFIX = "copy/", "total/"
DECISIONS = "decisions"  # piece c is cell c's list of decisions in MessagePack, in the order of the cell's members
SEAL = "seal"  # its one piece is the decided `Seal` in MessagePack
DECISION_BYTES = 60  # about what one takes there


def copy_series(site: int, digest: bytes) -> str:
    """One contribution."""
    return f"{COPY_PREFIX}{site}/{digest[:8].hex()}"


def cell_sum_series(cell: int, decisions: Sequence[Decision]) -> str:
    """The sum of one cell's contributions, given that cell's decisions."""
    return f"sum/{cell}/{_fingerprint(decisions)}"


def totals_series(decisions: Sequence[Decision]) -> str:
    """The whole fleet's sum, given all decisions, cell after cell."""
    return f"{TOTALS_PREFIX}{_fingerprint(decisions)}"


def piece_key(series: str, piece: int) -> str:
    return f"{series}#{piece}"


def decode_decisions(piece: bytes) -> list[Decision]:
    return msgspec.msgpack.decode(piece, type=list[Decision])


def _fingerprint(decisions: Sequence[Decision]) -> str:
    """Of only the fields that earlier releases had, since they stored sums by these names."""
    named = [(0, *astuple(each)[:6]) if isinstance(each, Record) else (1, *astuple(each)[:2]) for each in decisions]
    return blake3(msgspec.msgpack.encode(named)).hexdigest(length=8)
