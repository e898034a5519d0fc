"""Adding within a group of keepers before slices move, in place of the shipped `Sum`. See journal/merge-window.md.

python -m experiments.merge.group_sums window --sites 66 --seed 1

It takes the arguments of `benchmarks.fleet`, for rounded contributions. Each member of a closed group of four holds all
four contributions. It adds them for a quarter of the pieces, and the cell's workers pull those sums in place of four
slices. Whoever is in no such group, or had a keeper replaced, is added as usual.
"""

from collections.abc import Iterator, Sequence
from functools import partial
from unittest import mock

from benchmarks import fleet
from skerry.budget.meter import Purpose
from skerry.fleet.cells import KEEPERS, rotated
from skerry.formats.manifest import Decision, Record
from skerry.formats.series import cell_sum_series
from skerry.merge.merge import Merge
from skerry.merge.pieces.fetcher import PieceFetcher
from skerry.merge.sum import Sum

GROUP_SUM_OVER_CONTRIBUTION = 1.25
SHIPPED_LOOK_UP = Merge._supply


class GroupSum(Sum):
    def __init__(self, *arguments) -> None:
        super().__init__(*arguments)
        self._decided: dict[int, Record] = {}
        self.on_open = lambda: None
        self.by_group: dict[tuple[int, ...], PieceFetcher] = {}

    def prefetch(self, record: Record, pieces: Sequence[int]) -> None:
        """A group's sum has a name only once all four are decided, so nothing of it can be pulled ahead."""
        group = self._group_of(record.site)
        if not group:
            return super().prefetch(record, pieces)
        if not record.keepers:
            return
        self._decided[record.site] = record
        records = [self._decided.get(site) for site in group]
        if all(record and {record.site, *record.keepers} == set(group) for record in records):
            self._open_group(group, records).want(pieces)

    def _group_of(self, site: int) -> tuple[int, ...] | None:
        def holders(site: int) -> tuple[int, ...]:
            return tuple(sorted([site, *self._context.topology.keepers(site)[:KEEPERS]]))

        group = holders(site)
        return group if all(holders(mate) == group for mate in group) else None

    def _open_group(self, group: tuple[int, ...], records: list[Record]) -> PieceFetcher:
        context, merge = self._context, self._context.plan.merge
        series, weights = f"group/{cell_sum_series(self._cell, records)}", [record.weight for record in records]
        copies = [self._copies.of(record).sum_fetcher for record in records]

        def route(piece: int, owed: bool) -> Iterator[int]:
            row, seat = divmod(piece, context.topology.columns)
            return iter([context.me] if context.me in group else rotated(group, row + seat))

        def add(piece: int, parts: list[bytes]) -> bytes:
            return self._codec.add_parts(piece, parts, weights)

        if group not in self.by_group:
            self.by_group[group] = PieceFetcher(
                context,
                self._shelf,
                series,
                purpose=Purpose.SUM,
                piece_bytes=GROUP_SUM_OVER_CONTRIBUTION * merge.contribution_bytes / merge.pieces,
                route=route,
                make=partial(self._add, series, copies, add=add),
            )
            self.on_open()
        return self.by_group[group]

    def open_cell(self, cell: int, decisions: Sequence[Decision]) -> None:
        if cell == self._cell:
            for decision in decisions:
                if isinstance(decision, Record):
                    self.prefetch(decision, self.own_pieces())
        super().open_cell(cell, decisions)

    async def _add_contributions(self, records: list[Record], pieces: list[int]) -> None:
        grouped = {site for group in self.by_group for site in group}
        alone = [self._copies.of(record).sum_fetcher for record in records if record.site not in grouped]
        addends = [*self.by_group.values(), *alone]

        def add(piece: int, sums: list[bytes]) -> bytes:
            return self._codec.add_parts(piece, sums, [1] * len(sums))  # rounding has folded the weights in

        await self._add(self.by_cell[self._cell].series, addends, pieces, add)


def look_up(merge: Merge, series: str) -> PieceFetcher | None:
    merge.sum.on_open = merge.server.opened.fire  # a peer may ask for a group's sum before we know its name
    groups = (supply for supply in merge.sum.by_group.values() if supply.series == series)
    return next(groups, None) or SHIPPED_LOOK_UP(merge, series)


if __name__ == "__main__":
    with mock.patch("skerry.merge.merge.Sum", GroupSum), mock.patch.object(Merge, "_supply", look_up):
        fleet.main()
