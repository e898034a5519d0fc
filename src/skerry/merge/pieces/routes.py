"""Whom to ask for a piece, in which order, and for how many at a time."""

import math
from collections.abc import Iterable, Iterator

from skerry.cell.context import Context
from skerry.fleet.cells import KEEPERS, rotated
from skerry.formats.manifest import Record

FEWEST_SLICE_BATCHES, LEAST_SLICE_BYTES = 3, 8_000
FEWEST_KEEPING_BATCHES = 16
LEAST_BATCH_BYTES = 24_000  # below this, the calls themselves cost over 3%


def workers(context: Context, cell: int, piece: int, owed: bool) -> list[int]:
    """The members of a cell that may make a piece. A site that owes it goes no further than itself."""
    ranked = context.topology.workers(cell, piece)
    if owed and context.me in ranked:
        ranked = ranked[: ranked.index(context.me) + 1]
    return context.health.full_pace_first(ranked)


def home(context: Context, piece: int) -> int:
    return context.topology.home(piece, context.plan.merge.pieces)


def first_worker(context: Context, piece: int) -> int:
    """The member of this site's cell that adds a piece, as far as this site knows."""
    cell = context.topology.cell_of(context.me)
    return next(filter(context.peers.is_up, workers(context, cell, piece, owed=False)), context.me)


def slice_batch(context: Context) -> int:
    """How many pieces a worker pulls and adds at a time. The first can then spread while the last are still to come."""
    merge = context.plan.merge
    most = merge.batch_bytes * merge.pieces // merge.contribution_bytes
    least = LEAST_SLICE_BYTES * merge.pieces // merge.contribution_bytes
    return max(1, min(most, max(least, math.ceil(merge.pieces / context.topology.columns / FEWEST_SLICE_BATCHES))))


def keeping_batch(context: Context) -> int:
    """How many pieces a keeper pulls at a time. It has many batches under way, and a crash loses them all."""
    merge = context.plan.merge
    batch_bytes = min(merge.batch_bytes, max(LEAST_BATCH_BYTES, merge.contribution_bytes // FEWEST_KEEPING_BATCHES))
    return max(1, batch_bytes * merge.pieces // merge.contribution_bytes)


def via_averaged(context: Context, piece: int, route: Iterable[int]) -> Iterator[int]:
    """Ask the piece's usual source, and then any finished peer, before anybody does work over again."""
    rest = iter(route)
    usual = next(rest)
    if usual != context.me:
        yield usual
    yield from context.health.full_pace_first(rotated(context.peers.averaged, piece))
    if usual == context.me:
        yield usual
    yield from rest


def of_associate(context: Context, piece: int) -> list[int]:
    """All members of its cell pay alike. Other cells serve it only if none of those can."""
    column = [site for site in context.topology.neighbours(context.me) if site not in context.members]
    return [*rotated(context.members, context.topology.seat_of(context.me) + piece), *rotated(column, piece)]


def eligible_keepers(context: Context, record: Record) -> list[int]:
    """The peers that may hold a decided contribution: those it names, and a few spares. Nobody looks further."""
    return list(dict.fromkeys([*record.keepers, *context.topology.keepers(record.site)[: 2 * KEEPERS]]))
