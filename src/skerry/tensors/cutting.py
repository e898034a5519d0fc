"""Where a tensor is cut into blocks. It depends on shapes alone, so the planner can ask too.

A gradient is sent as its strongest directions, and each block of a matrix must send those again. So a matrix stays
whole if one owner can take it, and is otherwise cut into the fewest pieces that are about square.
See journal/whole-matrices.md.
"""

import itertools
import math
import operator
from collections.abc import Iterable

from skerry.formats.roles import Role
from skerry.formats.whole import WholeSettings

# Shaping a change takes the cube of a block's width in time. A long and thin block gains little from its length.
LONGEST_SIDE, SHORT_SIDE, MOST_ASPECT = 4096, 512, 4


def as_matrix(shape: tuple[int, ...], settings: WholeSettings, role: Role | None = None) -> tuple[int, int]:
    """The first axes make its rows, and the others its columns. Without a role, it is as square as it can be."""
    size, sides = math.prod(shape), [side for side in shape if side > 1] or [1]
    splits = [(rows, size // rows) for rows in itertools.accumulate(sides[:-1] or sides, operator.mul)]
    if settings.side or role in ("matrix", "table"):
        return splits[0]
    return (size, 1) if role == "values" else splits[-1] if role == "stack" else max(splits, key=min)


def places(matrix: tuple[int, int], settings: WholeSettings, cost: int = 1) -> list[tuple[slice, slice]]:
    """The rows and columns of each block. A weight's gradient takes `cost` times the usual bytes."""
    longest = settings.side or min(LONGEST_SIDE, max(SHORT_SIDE, MOST_ASPECT * min(matrix)))
    counts = [math.ceil(length / longest) for length in matrix]
    while math.prod(sides := _sides(matrix, counts)) > max(1, settings.block_values // cost):
        counts[sides.index(max(sides))] += 1
    return list(itertools.product(even_parts(matrix[0], counts[0]), even_parts(matrix[1], counts[1])))


def block_shapes(shape: tuple[int, ...], settings: WholeSettings, role: Role | None = None) -> list[tuple[int, int]]:
    """None for a vector, since those are packed together."""
    found = places(matrix, settings) if min(matrix := as_matrix(shape, settings, role)) > 1 else []
    return [(rows.stop - rows.start, columns.stop - columns.start) for rows, columns in found]


def runs(sizes: Iterable[int], settings: WholeSettings) -> list[list[int]]:
    """Blocks of these loads, grouped in their order into the parts that have one owner each."""
    found: list[list[int]] = []
    for size in sizes:
        if not found or sum(found[-1]) + size > settings.block_values:
            found.append([])
        found[-1].append(size)
    return found


def even_parts(length: int, count: int) -> list[slice]:
    return [slice(length * part // count, length * (part + 1) // count) for part in range(count)]


def _sides(matrix: tuple[int, int], counts: list[int]) -> list[int]:
    return [math.ceil(length / count) for length, count in zip(matrix, counts, strict=True)]
