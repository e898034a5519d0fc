"""Cells, keepers, and who does which piece of the merge. Every site derives the same answers from the plan."""

import math
from collections.abc import Sequence

FEWEST_SITES = 4
CELL_SIZE = 32  # a cell has at least this many sites, unless the whole fleet is smaller
KEEPERS = 3
CELLS_A_HOME = 3  # fewer pieces cost less processor time, but each home then waits for more bytes

Cells = tuple[tuple[int, ...], ...]


def deal(regions: Sequence[str], cell_size: int = CELL_SIZE) -> Cells:
    """Deal sites round-robin in region order, so that each cell mirrors the fleet and is itself in region order."""
    order = sorted(range(len(regions)), key=lambda site: (regions[site], site))
    count = max(1, len(order) // cell_size)
    return tuple(tuple(order[cell::count]) for cell in range(count))


def majority(members: int) -> int:
    return members // 2 + 1


def lost_disks_survived(members: int) -> int:
    """How many members of one cell may be back with an empty or old disk, and not yet caught up, at one time."""
    return max(1, members // 8)


def failures_survived(members: int) -> int:
    """How many members may stay down, however the others restart: any of those may have come back with an old disk."""
    return max(0, majority(members) - 1 - lost_disks_survived(members))


def rotated(sites: Sequence[int], turn: int) -> list[int]:
    turn %= len(sites) or 1
    return [*sites[turn:], *sites[:turn]]


class Topology:
    """Cells are the rows of a grid. A site's neighbours are its row, and its counterparts in its column.

    An index beyond the cells is an associate's. It stands beside a seat, and is no member's neighbour.
    """

    def __init__(self, cells: Cells) -> None:
        self.cells = cells
        self.columns = min(map(len, cells))
        self._place = {site: (c, seat) for c, cell in enumerate(cells) for seat, site in enumerate(cell)}

    def cell_of(self, site: int) -> int:
        return self._place_of(site)[0]

    def seat_of(self, site: int) -> int:
        return self._place_of(site)[1]

    def _place_of(self, site: int) -> tuple[int, int]:
        if site in self._place or site < len(self._place):
            return self._place[site]
        seat, cell = divmod(site - len(self._place), len(self.cells))
        return cell, seat % len(self.cells[cell])

    def hosts(self, associate: int) -> list[int]:
        """The members that tell it of the average and of the result."""
        return rotated(self.members(associate), self.seat_of(associate))[:KEEPERS]

    def members(self, site: int) -> tuple[int, ...]:
        return self.cells[self.cell_of(site)]

    def neighbours(self, site: int) -> list[int]:
        seat = self.seat_of(site)
        counterparts = [cell[seat] for cell in self.cells if seat < len(cell)]
        return [peer for peer in dict.fromkeys([*self.members(site), *counterparts]) if peer != site]

    def keepers(self, site: int) -> list[int]:
        """The site's whole cell, in the order in which members are asked to keep its contribution.

        The first three are from its group: four members, or a few more, spaced evenly round the cell and so in
        different regions. Closed groups that keep for each other lose data least often. The spares are the next
        group, then the next, so that the members of a group that lost one all turn to different substitutes.
        """
        members, seat = self.members(site), self.seat_of(site)
        groups = len(members) // (KEEPERS + 1)
        place, own = divmod(seat, groups)
        ranked = [peer for step in range(groups) for peer in rotated(members[(own + step) % groups :: groups], place)]
        return ranked[1:]

    def home(self, piece: int, pieces: int) -> int:
        """The cell that adds up all cells' sums of this piece. Homes are dealt round the cells, seat by seat."""
        row, seat = divmod(piece, self.columns)
        return (row + seat * pieces // self.columns) % len(self.cells)

    def workers(self, cell: int, piece: int) -> list[int]:
        """The cell's members, in the order in which they take on this piece.

        A member's pieces all have different first substitutes, so the whole cell shares a dead member's work.
        """
        members = self.cells[cell]
        row, seat = divmod(piece, self.columns)
        first, *others = rotated(members, seat)
        return [first, *rotated(others, row)]

    def piece_count(self, fewest: int) -> int:
        """From `fewest` up. Every seat has as many, and no site is home to two while another in its seat has none."""
        rows, cells = math.ceil(fewest / self.columns), len(self.cells)
        return self.columns * (max(rows, cells // CELLS_A_HOME) if rows < cells else cells * math.ceil(rows / cells))
