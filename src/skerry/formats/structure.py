"""What a traced forward pass showed of a model. Tensors and modules go by their names in the model."""

import math
from collections.abc import Sequence

from msgspec import Struct

PROBE_TOLERANCE = 1e-3  # as a share of the typical result


class Feed(Struct, frozen=True):
    """Unit u of an earlier layer fills `stride` columns of a later one, from column `offset + u * stride`."""

    offset: int
    stride: int
    units: int


class Cut(Struct, frozen=True):
    """How a core may narrow one weight."""

    weight: str
    rows: bool = False  # its outputs are hidden units, which only other layers read
    feeds: tuple[Feed, ...] = ()  # the hidden units that its columns read; with none, it keeps every column
    table: bool = False  # an embedding, which keeps every row and may lose columns


class Structure(Struct, frozen=True):
    cuts: tuple[Cut, ...] = ()
    norms: tuple[tuple[str, str], ...] = ()  # a layer, and the norm that reads it alone
    copies: tuple[tuple[str, str], ...] = ()  # a frozen weight, and the trained one that it starts as a copy of


class Example(Struct, frozen=True, omit_defaults=True):
    """The form of a batch, without its values: a tensor if it has a `dtype`, and otherwise a list or a dict."""

    dtype: str = ""
    shape: tuple[int, ...] = ()
    items: tuple["Example", ...] = ()
    keys: tuple[str, ...] | None = None


class Probe(Struct, frozen=True):
    """A made-up batch, and some of what the planned model computes from it."""

    example: Example
    integers: tuple[int, ...]  # the values that its integer tensors are filled with
    results: dict[str, tuple[float, ...]]  # for each way of calling the model

    def gap(self, call: str, values: Sequence[float]) -> float:
        """How far off three quarters of the values are at most. Rounding can tip an `argmax` in a few rows."""
        planned = self.results[call]
        if len(values) != len(planned) or not all(map(math.isfinite, values)):
            return math.inf
        gaps = sorted(abs(value - expected) for value, expected in zip(values, planned, strict=True))
        return gaps[len(gaps) * 3 // 4] / (math.hypot(*planned) / math.sqrt(len(planned)) or 1)
