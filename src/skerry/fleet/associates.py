"""Associates are the sites of a run that are in no cell: those without rows, and those admitted after the start.

Each is attached to one cell, which records its bytes and gives it the result. It has no vote, keeps and owns nothing,
and is in no average. So sites need not agree on who the associates are. See journal/admitting.md.
"""

from collections.abc import Iterator
from itertools import count, takewhile

from skerry.fleet.cells import Topology
from skerry.formats.plan import Plan, SitePlan


class Directory(dict[int, SitePlan]):
    """All the sites that one site has heard of, by their indexes."""

    def __init__(self, plan: Plan) -> None:
        super().__init__(enumerate(plan.everyone))
        self._members, self._topology = len(plan.sites), Topology(plan.cells)

    def listed(self) -> list[SitePlan]:
        """As far as it has heard of them all."""
        return [self[index] for index in takewhile(self.__contains__, count())]

    def associates(self, cell: int | None = None) -> Iterator[int]:
        """Of this cell, or of any."""
        for index in range(self._members, max(self) + 1) if len(self) > self._members else ():
            if index in self and cell in (None, self._topology.cell_of(index)):
                yield index

    def hosted_by(self, member: int) -> list[int]:
        return [
            each for each in self.associates(self._topology.cell_of(member)) if member in self._topology.hosts(each)
        ]
