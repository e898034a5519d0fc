"""The names of the series of pieces that sites keep on their shelves and pull from each other."""

TOTALS = "total"  # the whole fleet's sum, piece by piece
DECISIONS = "decisions"  # piece c is cell c's list of decisions


def copy_series(site: int, digest: bytes) -> str:
    """One contribution. Half of its digest is plenty to tell two contributions of one site apart."""
    return f"copy/{site}/{digest[:16].hex()}"


def cell_sum_series(cell: int) -> str:
    return f"sum/{cell}"


def piece_key(series: str, piece: int) -> str:
    return f"{series}#{piece}"
