"""The tree along which one slice of one round is added up. No I/O.

Each cell adds up its own members first, and the cells' heads then add across the fleet. The heads share a seat, so they
are neighbours. The slices of a round start at different seats, so a site relays about one slice of each round. Seats
and cells rotate from round to round, which evens out the bytes.

A site that cannot reach its parent turns to its next ancestor, and then to the members of the root's cell in order.
Each of those ranks above the site, so no choice of parents makes a cycle. A site that reaches none of them is the root.
"""

from collections.abc import Callable, Container, Iterator

from skerry.fleet.cells import Topology, rotated

SUBSTITUTES = 4
LEAST_FAN_IN = 6  # a narrower tree would spend more time on hops than it saves on bytes


def fan_in(slices: int) -> int:
    """With as many children as there are slices, a relay receives as much as it sends."""
    return max(slices, LEAST_FAN_IN)


class Tree:
    """Sites that are `absent` relay nothing, and nobody waits for them. They send to the head of their cell."""

    def __init__(self, topology: Topology, absent: Container[int], round: int, slice: int, slices: int) -> None:
        self._topology, self._absent, self._fan_in = topology, absent, fan_in(slices)
        self._seat = (round + slice * topology.columns // slices) % topology.columns
        self._round, self._slice, self._slices = round, slice, slices
        self._orders: dict[int, list[int]] = {}
        cells = [topology.cells[cell] for cell in rotated(range(len(topology.cells)), round + slice)]
        seated = [cell[self._seat] for cell in cells]
        self._heads = [site for site in seated if site not in absent] if len(cells) > 1 else []
        self._heads += [head for site in seated if site not in self._heads for head in self._order(site)[:1]]

    def ancestors(self, site: int) -> Iterator[int]:
        """From the site's parent up to the root."""
        order = self._order(site)
        if site in self._absent:
            yield from order[:1]
        else:
            yield from self._above(order, order.index(site))
        yield from self._above(self._heads, self._heads.index(order[0])) if order else self._heads[:1]

    def parent(self, site: int, is_usable: Callable[[int], bool]) -> int | None:
        return next(filter(is_usable, self.candidates(site)), None)

    def candidates(self, site: int) -> Iterator[int]:
        """The sites to which this one may send, best first. One may come twice."""
        yield from self.ancestors(site)
        for member in self._order(self._heads[0]):
            if member == site:
                return
            yield member

    def below(self, site: int, is_usable: Callable[[int], bool]) -> Iterator[int]:
        """The sites that send to this one, and those that it passes over to reach their children."""
        if site in self._absent:
            return
        tops = self._children(site)
        if site != self._heads[0] and self.parent(site, is_usable) is None:
            tops.append(self._heads[0])
        while tops:
            if (other := tops.pop()) != site:
                yield other
                if not is_usable(other):
                    tops += self._children(other)

    def _children(self, site: int) -> list[int]:
        order = self._order(site)
        children = self._under(order, order.index(site))
        return children + self._under(self._heads, self._heads.index(site)) if site == order[0] else children

    def _above(self, heap: list[int], place: int) -> Iterator[int]:
        while place:
            place = (place - 1) // self._fan_in
            yield heap[place]

    def _under(self, heap: list[int], place: int) -> list[int]:
        return heap[place * self._fan_in + 1 : (place + 1) * self._fan_in + 1]

    def _order(self, site: int) -> list[int]:
        """The present members of the site's cell, from its head on."""
        cell = self._topology.cell_of(site)
        if cell not in self._orders:
            self._orders[cell] = self._arranged(self._topology.cells[cell])
        return self._orders[cell]

    def _arranged(self, members: tuple[int, ...]) -> list[int]:
        """An absent site's work is spread over its cell. Few members take its seat, as each must dial other cells."""
        present = [member for member in members if member not in self._absent]
        order = rotated(present, self._round + self._slice * len(present) // self._slices)
        if len(order) <= self._fan_in + 1:  # a star: should its head die, each of its slices gets another substitute
            order[1:] = rotated(order[1:], self._slice)
        if len(self._topology.cells) == 1 or not present:
            return order
        heirs = [member for member in rotated(members, self._seat) if member not in self._absent][:SUBSTITUTES]
        head = heirs[0] if heirs[0] == members[self._seat] else heirs[self._slice % len(heirs)]
        return [head, *(site for site in order if site != head)]
