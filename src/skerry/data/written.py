"""Whether a list of names comes from the program, which all sites share, and so not from one site's files."""

import inspect
from collections import defaultdict
from collections.abc import Sequence
from itertools import pairwise

DEPTH = 4  # of collections within each other
MOST_NAMES = 100_000  # a longer collection in a program is data


class CallersWords:
    """What the calling code spells out, and what its modules, and the modules and classes that it names, hold."""

    def __init__(self) -> None:
        self._places: dict[str, dict[int, int]] = defaultdict(dict)  # of each word, by the list that holds it
        self._seen: dict[int, object] = {}
        self._lists: list[list[str]] = []
        self._spelt: set[str] = set()  # by the very function that calls
        frame = inspect.currentframe()
        while frame := frame and frame.f_back:
            if not frame.f_globals.get("__name__", "").startswith("skerry."):
                self._spelt = self._spelt or {str(each) for each in frame.f_code.co_consts}
                holders = map(frame.f_globals.get, frame.f_code.co_names)
                spaces = [frame.f_globals, *(getattr(holder, "__dict__", {}) for holder in holders)]
                for value in [*frame.f_code.co_consts, *(value for space in spaces for value in list(space.values()))]:
                    self._collect([value], DEPTH)

    def hold(self, names: Sequence[str]) -> bool:
        """Each name is written, and none follows another against the order of every list that has both."""
        if not all(name in self._places for name in names):
            return False
        neighbours = pairwise(self._places[name] for name in names)
        orders = ([one[each] < other[each] for each in one.keys() & other.keys()] for one, other in neighbours)
        return list(names) == sorted(names) or all(any(order) or not order for order in orders)

    def hold_whole(self, names: Sequence[str]) -> bool:
        """A site that has met only some of the words would number them otherwise, so no part of a list will do."""
        is_short_literal = len(names) < 3 and self._spelt.issuperset(names)  # Python keeps no tuple for those
        orders = (order for each in self._lists for order in (each, sorted(each)))
        return (is_short_literal and self.hold(names)) or list(names) in orders

    def _collect(self, value: object, depth: int) -> None:
        if (
            depth
            and isinstance(value, dict | list | tuple | range)
            and len(value) < MOST_NAMES
            and id(value) not in self._seen
        ):
            self._seen[id(value)] = value
            for parts in (value, value.values()) if isinstance(value, dict) else (value,):
                if depth < DEPTH and all(isinstance(part, str | int | float) for part in parts):
                    self._lists.append(list(map(str, parts)))
            for place, part in enumerate([*value, *value.values()] if isinstance(value, dict) else value):
                if isinstance(part, str | int | float):
                    self._places[str(part)].setdefault(id(value), place)
                self._collect(part, depth - 1)
