"""What a traced forward pass showed of a model. Tensors and modules go by their names in the model."""

import math
from collections.abc import Sequence

from msgspec import UNSET, Struct, UnsetType

SCALES_PREFIX = "skerry.scales:"  # of the names of tensors that are no part of the user's model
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


class Scaling(Struct, frozen=True, omit_defaults=True):
    """A mean and a spread for each feature that a first layer reads, or that a last layer writes.

    They are the two rows of the layout's tensor called `name`.
    """

    name: str
    modules: tuple[str, ...]  # the layer, and its frozen copies
    weights: tuple[tuple[str, str | None], ...]  # into which the scales are folded, each with its bias
    size: int
    outputs: bool = False
    shifts: bool = True  # False for a layer that has no bias, or pads its inputs with zeros
    inner_taps: tuple[int, ...] = ()  # of a padded convolution with a bias: those that never meet the padding
    into_norm: bool = False  # the running mean of the BatchNorm that follows stands in for a bias
    groups: int = 1  # of a convolution's channels
    transposed: bool = False  # the weight has a column for each output
    learned: tuple[tuple[int, int], ...] = ()  # spans of features that other layers write, which stay as they are
    fixed: bool = False  # in a plan of version 2: the scales are the parent run's, and never move
    given: tuple[tuple[float, ...], ...] = ()  # the means and spreads of a parent's weights, or of stated ranges
    new: tuple[int, ...] = ()  # in plans up to 0.13.0: the columns that the parent never read
    planned: tuple[tuple[float, ...], ...] = ()  # those that the run trains on, if they are others
    is_measured: bool = False  # on rows that `plan` could read. No plan up to 0.13.0 says so
    gain: float = 0.0  # by which the targets' units enlarge the gradient of a loss that is not one of torch's
    raw_loss: bool = False  # a task's loss is taken on raw rows, as written. No plan up to 0.14.0 says so


class Structure(Struct, frozen=True):
    cuts: tuple[Cut, ...] = ()
    norms: tuple[tuple[str, str], ...] = ()  # a layer, and the norm that reads it alone
    copies: tuple[tuple[str, str], ...] = ()  # a frozen weight, and the trained one that it starts as a copy of
    held: tuple[str, ...] = ()  # untrained tensors that training changes, and on whose values sites must agree
    scalings: tuple[Scaling, ...] = ()
    has_quantizers: bool | UnsetType = UNSET  # whose ranges the passes move. Plans up to 0.10.0 do not say so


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
