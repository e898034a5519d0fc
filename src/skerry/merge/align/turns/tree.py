"""The tree along which one slice of one round is added up. No I/O.

Each of the turn's cells adds up its own members first, and the cells' heads then add across. The heads share a seat, so
they are neighbours. The slices of a round start at different seats, so a site relays about one slice of each round.
Seats and cells rotate from round to round, which evens out the bytes.

A site that cannot reach its parent turns to its next ancestor, and then to the members of the root's cell and the other
heads by turns. Each of those ranks above the site, so no choice of parents makes a cycle. A site that reaches none of
them is the root.

Finding that out takes a timeout, and the new parent does not expect the site. So where the log lists the link to a
parent as broken, the tree itself gives the site another that ranks above it, and that one waits for it.
"""

from collections.abc import Callable, Collection, Container, Iterator
from itertools import chain, takewhile, zip_longest

from skerry.fleet.cells import Topology, rotated
from skerry.formats.align_messages import Link

SUBSTITUTES = 4
MOST_EXTRA, SITES_AN_EXTRA = 3, 10  # children of a root, which it serves while its relays are busy with theirs


class Tree:
    """`guests` send to the head of their cell, which does not wait for them. `slow` sites are leaves."""

    def __init__(
        self,
        topology: Topology,
        guests: Container[int],
        slow: Container[int],
        round: int,
        slice: int,
        slices: int,
        fan_in: int,
        broken: Collection[Link] = (),
    ) -> None:
        self._topology, self._guests, self._slow, self._fan_in = topology, guests, slow, fan_in
        self._seat = (round + slice * topology.columns // slices) % topology.columns
        self._round, self._slice, self._slices = round, slice, slices
        self._orders: dict[int, list[int]] = {}
        self._apart: dict[int, set[int]] = {}
        for site, other in (*broken, *map(reversed, broken)):
            if site not in guests and other not in guests:
                self._apart.setdefault(site, set()).add(other)
        cells = [topology.cells[cell] for cell in rotated(range(len(topology.cells)), round + slice)]
        seated = [cell[self._seat] for cell in cells]
        self._heads = [site for site in seated if site not in guests and site not in slow] if len(cells) > 1 else []
        self._heads += [head for site in seated if site not in self._heads for head in self._order(site)[:1]]
        self._adopters = {site: new for site in sorted(self._apart) if (new := self._adopter(site)) is not None}

    @property
    def root(self) -> int:
        return self._heads[0]

    def ancestors(self, site: int) -> Iterator[int]:
        """From the site's parent up to the root."""
        for planned in self._planned_ancestors(site):
            if site in self._adopters:
                yield self._adopters[site]
                yield from self.ancestors(self._adopters[site])
                return
            yield (site := planned)

    def parent(self, site: int, is_usable: Callable[[int], bool]) -> int | None:
        return next(filter(is_usable, self.candidates(site)), None)

    def candidates(self, site: int) -> Iterator[int]:
        """The sites to which this one may send, best first. One may come twice."""
        yield from self.ancestors(site)
        yield from self._ranking_above(site)

    def below(self, site: int, is_usable: Callable[[int], bool]) -> Iterator[int]:
        """The sites that send to this one, and those that it passes over to reach their children."""
        if site in self._guests:
            return
        tops = self._children(site)
        if site != self._heads[0] and self.parent(site, is_usable) is None:
            tops.append(self._heads[0])
        while tops:
            if (other := tops.pop()) != site:
                yield other
                if not is_usable(other):
                    tops += self._children(other)

    def guests(self) -> Iterator[int]:
        """Each slice begins with another."""
        sites = [site for cell in self._topology.cells for site in cell if site in self._guests]
        return iter(rotated(sites, self._slice))

    def _children(self, site: int) -> list[int]:
        order = self._order(site)
        children = self._under(order, order.index(site))
        children += self._under(self._heads, self._heads.index(site)) if site == order[0] else []
        adopted = [child for child, adopter in self._adopters.items() if adopter == site]
        return [child for child in children if child not in self._adopters] + adopted

    def _planned_ancestors(self, site: int) -> Iterator[int]:
        order = self._order(site)
        if site in self._guests:
            yield from order[:1]
        else:
            yield from self._above(order, order.index(site))
        yield from self._above(self._heads, self._heads.index(order[0])) if order else self._heads[:1]

    def _ranking_above(self, site: int) -> Iterator[int]:
        first = chain.from_iterable(zip_longest(self._order(self._heads[0]), self._heads))
        rest = (member for head in self._heads[1:] for member in self._order(head))
        yield from (other for other in takewhile(lambda other: other != site, chain(first, rest)) if other is not None)

    def _adopter(self, site: int) -> int | None:
        """Neighbours take the site in by turns. Those with broken links come first, as they relay less than others."""
        apart, order = self._apart[site], self._order(site)
        if next(self._planned_ancestors(site), None) not in apart:
            return None
        heap = self._heads if site == order[0] else order
        near = [other for other in heap[: heap.index(site)] if other not in apart and other not in self._slow]
        near = [other for other in near if other in self._apart] or near
        others = (other for other in self._ranking_above(site) if other not in apart)
        return near[(self._round + self._slice) % len(near)] if near else next(others, None)

    def _above(self, heap: list[int], place: int) -> Iterator[int]:
        while place:
            place = max(0, place - 1 - _extra(heap)) // self._fan_in
            yield heap[place]

    def _under(self, heap: list[int], place: int) -> list[int]:
        first = place * self._fan_in + 1 + _extra(heap)
        return heap[first if place else 1 : first + self._fan_in]

    def _order(self, site: int) -> list[int]:
        """The members of the site's cell that are no guests, from its head on."""
        cell = self._topology.cell_of(site)
        if cell not in self._orders:
            members = [member for member in self._topology.cells[cell] if member not in self._guests]
            slow = [member for member in members if member in self._slow]
            relays = self._arranged(cell, [member for member in members if member not in slow])
            if relays and relays[0] in self._apart:  # those that cannot reach the head need others above them
                relays.sort(key=self._apart[relays[0]].__contains__)
            self._orders[cell] = relays + slow
        return self._orders[cell]

    def _arranged(self, cell: int, relays: list[int]) -> list[int]:
        """An absent site's work is spread over its cell. Few members take its seat, as each must dial other cells."""
        order, members = rotated(relays, self._round + self._slice * len(relays) // self._slices), self._topology.cells
        if len(order) <= self._fan_in + 1 + _extra(order):
            # A star: should its head die, each of its slices gets another substitute.
            order[1:] = rotated(order[1:], self._slice)
        if len(members) == 1 or not relays:
            return order
        heirs = [member for member in rotated(members[cell], self._seat) if member in relays][:SUBSTITUTES]
        head = heirs[0] if heirs[0] == members[cell][self._seat] else heirs[self._slice % len(heirs)]
        return [head, *(site for site in order if site != head)]


def _extra(heap: list[int]) -> int:
    return min(MOST_EXTRA, len(heap) // SITES_AN_EXTRA)
