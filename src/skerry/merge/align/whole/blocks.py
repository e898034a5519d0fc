"""Cuts a model's trained weights into blocks, each of which is a matrix with one owner."""

import math
from collections.abc import Collection, Iterator, Mapping
from dataclasses import astuple, dataclass
from itertools import accumulate
from typing import Any, Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from skerry.formats.roles import Weights
from skerry.formats.whole import WholeSettings
from skerry.tensors.addends import Values
from skerry.tensors.cutting import as_matrix, even_parts, places
from skerry.tensors.masks import Flags, masks_in, unmasked

Kind = Literal["matrix", "table", "vectors", "statistics"]
Arrays = Mapping[str, NDArray[Any]]

VECTOR_COLUMNS, VECTOR_ROWS = 32, 2048  # vectors lie end to end in such a block, and each begins a row
FLOOR = 0.55  # over the root of a matrix's inputs. That is just under the spread that PyTorch starts a layer with
LARGE_SHARE = 1 / 6  # a matrix with a spread far over 1 steps by this share of the usual length, as a vector would
# A matrix with under the first share of the weights has few directions to send, and costs little to round finely. The
# first and last layer are, and so are the smallest ones, up to the second share in all.
SMALL_SHARE, FINE_SHARE = 0.02, 0.04
FINENESS, VECTOR_FINENESS = 3, 8
FINE_COST = 6  # how many times the usual bytes a fine gradient takes


class Piece(NamedTuple):
    name: str
    shape: tuple[int, int]  # of the whole tensor, as a matrix
    there: tuple[slice, slice]  # in that matrix
    here: slice  # among the block's values


@dataclass(frozen=True, eq=False)
class Block:
    number: int
    kind: Kind
    pieces: tuple[Piece, ...]
    base: Values  # what every site holds before the turns, with 0 wherever it is fixed
    fixed: Flags | None  # masks and padding, which never move
    units: Values  # a column with each row's usual size, times any stated rate. Steps are measured against it
    fineness: int  # how many times as finely it is rounded as a large matrix
    floor: float = 0.0  # a matrix with a smaller unit steps as if it had this one: see `learning.floors`
    fading: float = 1.0  # its share of the weight decay, which short steps could not make up for
    is_end: bool = False  # it is of a small first or last layer

    @property
    def shape(self) -> tuple[int, int]:
        return self.base.shape[0], self.base.shape[1]

    @property
    def size(self) -> int:
        return self.base.size

    @property
    def load(self) -> int:
        """How many weights of a large matrix would make as long a gradient."""
        return self.size * _cost(self.fineness)

    def unit(self, floor_share: float = 1.0) -> float:
        """Of a matrix or a table."""
        return max(float(self.units[0, 0]), floor_share * self.floor)

    @property
    def is_packed(self) -> bool:
        """Whether its rows come from unlike tensors, so that its columns mean nothing."""
        return self.kind in ("vectors", "statistics")

    def take(self, arrays: Arrays) -> Values:
        """The block's part of some weights or gradients, which may share their memory. A missing tensor counts as 0."""
        name, whole, there, _ = self.pieces[0]
        if not self.is_packed and name in arrays:
            return self.freed(np.ascontiguousarray(arrays[name].reshape(whole)[there], np.float32))
        return self.freed(_taken(self.pieces, self.shape, arrays))

    def put(self, values: Values, arrays: Arrays) -> None:
        """Writes into contiguous arrays, and leaves their masks as they are."""
        for name, shape, there, here in self.pieces:
            part = arrays[name].reshape(shape)[there]
            is_free = True if self.fixed is None else ~self.fixed.ravel()[here].reshape(part.shape)
            np.copyto(part, values.ravel()[here].reshape(part.shape), "unsafe", is_free)

    def freed(self, values: Values) -> Values:
        """With 0 wherever the block is fixed."""
        return values if self.fixed is None else np.where(self.fixed, np.float32(0), values)


def cut(
    base: Arrays,
    settings: WholeSettings,
    tables: Collection[str] = (),
    statistics: Collection[str] = (),
    stated: Mapping[str, Weights] | None = None,
) -> list[Block]:
    """`base` has the tensors that move, in the model's order. `tables` are embeddings, and `statistics` BatchNorm's.

    The cut depends on names, shapes and roles alone.
    """
    facts = {name: (stated or {}).get(name, Weights()) for name, values in base.items() if values.size}
    shapes = {name: as_matrix(base[name].shape, settings, each.role) for name, each in facts.items()}
    masks = {name: mask for name in shapes if (mask := masks_in(base[name])) is not None}
    free = {name: ~masks[name] if name in masks else np.broadcast_to(True, base[name].shape) for name in shapes}
    spreads = {name: spread(unmasked(base[name], masks.get(name)).astype(np.float32, copy=False)) for name in shapes}
    matrices = [name for name, shape in shapes.items() if min(shape) > 1 and name not in statistics]
    weights = sum(map(math.prod, shapes.values()))
    small = {name: base[name].size for name in matrices if base[name].size < SMALL_SHARE * weights}
    ends = small.keys() & {*matrices[:1], *matrices[-1:]}
    fine = ends if settings.side else ends | _smallest(small, FINE_SHARE * weights)
    blocks: list[Block] = []

    def add(kind: Kind, pieces: list[Piece], sizes: list[float], columns: int, fineness: int, **step: Any) -> None:
        shape, column = (len(sizes), columns), np.array(sizes, np.float32)[:, None]
        fixed = _taken(pieces, shape, free) == 0
        values = np.where(fixed, np.float32(0), _taken(pieces, shape, base))
        marked = fixed if fixed.any() else None
        blocks.append(Block(len(blocks), kind, tuple(pieces), values, marked, column, fineness, **step))

    kind: Kind
    for name in matrices:
        (role, rate), shape = astuple(facts[name]), shapes[name]
        kind = "table" if (role == "table" if role and not settings.side else name in tables) else "matrix"
        usual = min(spreads[name], _usual(unmasked(base[name], masks.get(name))))
        size = usual if kind == "table" else min(usual, max(1.0, LARGE_SHARE * usual))
        fading = min(1.0, rate * size / usual if size < usual else rate) ** 2
        fineness = FINENESS if name in fine else 1
        step = {"floor": rate * FLOOR / math.sqrt(shape[1]), "fading": fading, "is_end": name in ends}
        for there in places(shape, settings, 1 if settings.side else _cost(fineness)):
            rows, columns = (each.stop - each.start for each in there)
            add(
                kind,
                [Piece(name, shape, there, slice(0, rows * columns))],
                [rate * size] * rows,
                columns,
                fineness,
                **step,
            )
    for kind in ("vectors", "statistics"):
        names = [name for name in shapes if name not in matrices and (name in statistics) == (kind == "statistics")]
        for pieces in _packed({name: base[name].size for name in names}):
            rows_of = (name for name, *_, at in pieces for _ in range(at.start, at.stop, VECTOR_COLUMNS))
            sizes = [facts[name].rate * max(1.0, spreads[name]) for name in rows_of]
            add(kind, pieces, sizes, VECTOR_COLUMNS, VECTOR_FINENESS)
    return blocks


def _smallest(sizes: Mapping[str, int], room: float) -> set[str]:
    """As many as fit."""
    names = sorted(sizes, key=sizes.__getitem__)
    return {name for name, total in zip(names, accumulate(map(sizes.__getitem__, names)), strict=True) if total <= room}


def _cost(fineness: int) -> int:
    return FINE_COST if fineness > 1 else 1


def spread(values: Values) -> float:
    """The root mean square."""
    flat = values.ravel()
    return math.sqrt(float(flat @ flat) / max(1, flat.size))


def _usual(values: NDArray[Any]) -> float:
    """The spread of a bell with their median size. A few large weights then do not lengthen the steps of all."""
    return 1.5 * float(np.median(np.abs(values, dtype=np.float32), overwrite_input=True)) if values.size else 0.0


def _taken(pieces: Collection[Piece], shape: tuple[int, int], arrays: Arrays) -> Values:
    values = np.zeros(shape, np.float32)
    for name, whole, there, here in pieces:
        if name in arrays:
            part = arrays[name].reshape(whole)[there]
            values.ravel()[here].reshape(part.shape)[...] = part
    return values


def _packed(lengths: Mapping[str, int]) -> Iterator[list[Piece]]:
    pieces, used, room = list[Piece](), 0, VECTOR_ROWS * VECTOR_COLUMNS
    for name, length in lengths.items():
        for part in even_parts(length, math.ceil(length / room)):
            count = part.stop - part.start
            if used + count > room:
                yield pieces
                pieces, used = [], 0
            pieces.append(Piece(name, (1, length), (slice(None), part), slice(used, used + count)))
            used += VECTOR_COLUMNS * math.ceil(count / VECTOR_COLUMNS)
    if pieces:
        yield pieces
