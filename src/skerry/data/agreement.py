"""Makes sure that the same column feeds the same input at every site, though no site sees another's files.

`provision` learns the fleet's columns by running `site_data` as far as its call of `read_rows`, and writes them into
each bundle. `read_rows` records what it reads in this process, and a site compares the two before it trains.
"""

import re
from collections.abc import Callable, Sequence
from contextvars import ContextVar
from dataclasses import dataclass
from itertools import zip_longest

from skerry.data.options import column_key
from skerry.errors import QuotingError

MOST_NOTES = 10  # a task may read hundreds of sources, and each status carries their notes
ADVICE = 'Pass the same features=[...] at every site, or map each to its column with features={"name": "column"}.'


@dataclass(frozen=True)
class Read:
    source: str
    columns: Sequence[str]
    is_stated: bool  # by `features=`, and not taken from the files
    notes: Sequence[str]


class ColumnsFound(BaseException):
    """Ends `site_data` early. It is no Exception, so that a task's own handlers let it pass."""

    def __init__(self, columns: Sequence[str]) -> None:
        self.columns = list(columns)


reads: dict[str, Read] = {}  # the last read of each source with each set of options
only_columns = ContextVar("only_columns", default=False)


def first_columns(load: Callable[[], object]) -> list[str] | None:
    """The features of the first `read_rows` that `load` calls, without copying rows. None if it calls none."""
    token = only_columns.set(True)
    try:
        load()
    except ColumnsFound as found:
        return found.columns
    finally:
        only_columns.reset(token)
    return None


def notes() -> list[str]:
    """What the reads left out. These sentences may reach the observer."""
    return list(dict.fromkeys(note for read in reads.values() for note in read.notes))[:MOST_NOTES]


def difference(ours: Sequence[str], fleets: Sequence[str]) -> str | None:
    for number, (own, usual) in enumerate(zip_longest(ours, fleets), 1):
        if own is None or usual is None or column_key(own) != column_key(usual):
            own_text, usual_text = (f'"{name}"' if name is not None else "absent" for name in (own, usual))
            return f"feature {number} is {own_text}, where the fleet's is {usual_text}"
    return None


def check_reads(site: str, fleets: Sequence[str] | None) -> None:
    """`fleets` are the bundle's columns: empty if `provision` could not learn them, and None if it had no need to."""
    if fleets is None or not reads:
        return
    taken = [read for read in reads.values() if not read.is_stated]
    if not fleets:
        if named := [read for read in taken if not _are_numbered(read.columns)]:
            raise QuotingError(
                f"{site}: {named[0].source} is read without features=, and no site's files were there to compare with "
                f"when the bundles were written. Pass features={list(named[0].columns)}, and provision again.",
                f"{site}: {named[0].source} is read without features=. Pass it, and provision again.",
            )
        return
    agreeing = [read for read in reads.values() if not difference(read.columns, fleets)]
    # Beside the fleet's table, a task may read another whose columns it states, or that is one array.
    suspects = [read for read in taken if len(read.columns) > 1] if agreeing else list(reads.values())
    for read in suspects:
        if found := difference(read.columns, fleets):
            problem = f"{site} has other feature columns than the fleet: in {read.source}"
            whole = f"{problem}, {found}. {ADVICE}"
            raise QuotingError(whole, whole if read.is_stated else f"{problem}. {ADVICE}")


def _are_numbered(columns: Sequence[str]) -> bool:
    """One array, or x1, x2, x3: such names say nothing that their order does not."""
    found = re.fullmatch(r"(.*?)0*([01])", columns[0])
    return len(columns) == 1 or (
        found is not None
        and all(re.fullmatch(rf"{re.escape(found[1])}0*{n}", name) for n, name in enumerate(columns, int(found[2])))
    )
