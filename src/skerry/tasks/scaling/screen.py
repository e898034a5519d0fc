"""Keeps wild readings, such as a logger's 999999, out of a site's batches. It knows nothing of the model.

A reading is wild if it lies many times the width of its column's range outside that range. The range holds nine tenths
of the *distinct* values in a sample of the site's own rows. So an error code counts once however often it occurs, and
so do the zeros of a column that is mostly zero. No width counts as less than the fleet's spread, once that is known.

A wild feature is pulled in to just outside the range, since it may be just what marks a rare fault. A row with a wild
target has nothing to teach, and gives its place to another row of the batch. But where most rows have one, and the loss
is the user's own, it marks a gap that the loss masks, and the rows stay. See `Tamed` for how such a mask still works.

The final model meets readings as they are. So a column whose wild readings go with unusual targets, as the shocks of a
trip do, has shown that they are real, and they pass. So does a *code*, one wild value that a feature has in many rows
while the scales can still make room for it, or in most rows, unless that sets the site apart from another.
See `far_codes` for one that they cannot make room for.

A user's own code may take any batch, and only in a pair is the last tensor surely the targets. In other batches, each
tensor can show that another's readings are real. And the last counts as the targets only until its wild readings have
shown another use (see `Tamed`). One that a layer reads, and no loss compares, holds features. One that no layer reads
holds targets, wherever it stands, once a loss has learned from a pulled-in value of it. A third tensor that is only
ever a factor holds the rows' weights, which rightly differ by any factor. It loses only what no weight can be.
"""

import itertools
import math
from collections.abc import Container, Iterable, Sequence
from functools import reduce
from typing import Any

import numpy as np
import torch
from torch import Tensor

from skerry.data import nested
from skerry.tasks.scaling.labels import MOST_SURPRISE, Labels
from skerry.tasks.scaling.moments import Moments
from skerry.tasks.scaling.tamed import Tamed, Uses
from skerry.tensors.scales import Floats

Readings = np.typing.NDArray[np.float32]
Flags = np.typing.NDArray[np.bool_]

WILD_WIDTHS = 16.0  # of a normal distribution, some 54 deviations from its mean
ERROR_CODES = (999, 9999, 32767, 32768, 65535, 99999, 999999)  # these are wild from one width on
HEAVIEST = 2.0**24  # in widths: float32 drops all other rows from a sum with such a weight
CODE_SHARE, CODE_ROWS = 0.02, 8  # a value is a code if that share of the sample has it, and so many rows besides
FAR_SPREADS = 400.0  # of a code from its column's real readings
MOST_WIDENING, MOST_NEAR_WIDENING = 32.0, 48.0  # of a column's spread, to make room for a far code or a nearer one
MOST_CODES = 8  # that one batch may bring
TRIMMED = 0.05  # of the distinct values, at each end
FEW_VALUES = 8  # so few distinct values say little of a column's range, which then counts as at least 1 wide
USUAL_ZEROS, LEAST_ZEROS = 0.01, 3  # of the rows, and in number: so many zeros are a machine at rest, and in range
REAL_WIDTHS = 512.0  # no reading is real beyond this
MOST_EVIDENCE = 64  # wild values of a column
PROOF = 5.0  # in standard errors
FIRST_BATCHES = 32  # in which all ranges are measured anew whenever the sample has doubled
MOST_COLUMNS, MOST_VALUES, LEAST_ROWS, MOST_ROWS = 4096, 2**18, 128, 2048


class Columns:
    """Of one tensor of the batches: the last axes that have had the same size in all of them."""

    def __init__(self, shape: torch.Size) -> None:
        self.shape = next(shape[axis:] for axis in range(1, len(shape) + 1) if shape[axis:].numel() <= MOST_COLUMNS)
        self.size = self.shape.numel()
        self.moments = Moments.none(self.size)
        self._sample, self._random = np.zeros((0, self.size), np.float32), np.random.default_rng(0)
        self._room = min(MOST_ROWS, max(LEAST_ROWS, MOST_VALUES // self.size))
        self._fleets: Floats = np.zeros(1)
        self._batches, self._range = 0, np.zeros((3, self.size))  # its low end, its high end, and its width
        self._widths, self._evidence = np.full(self.size, WILD_WIDTHS), dict[tuple[int, ...], dict[float, Floats]]()
        self._rows, self._wild_rows = 0, np.zeros(self.size)
        self._uses: Uses = {}
        self.codes: dict[float, Flags] = {}  # the columns in which each passes

    @property
    def are_features(self) -> bool:
        return "read" in self._uses and "compared" not in self._uses

    @property
    def are_factors(self) -> bool:
        return [*self._uses] == ["factor"]

    @property
    def are_unmasked_targets(self) -> bool:
        return "unmasked" in self._uses and "read" not in self._uses

    @property
    def may_be_read(self) -> bool:
        """Wild readings have been seen, and the user's code has not used them as targets or weights."""
        return bool(self._wild_rows.any()) and (self.are_features or not self._uses)

    @property
    def had_wild(self) -> Flags:
        return np.asarray(self._wild_rows > 0)

    def state_dict(self) -> dict[str, Any]:
        return vars(self) | {"moments": vars(self.moments), "_random": self._random.bit_generator.state}

    @staticmethod
    def of_state(state: dict[str, Any]) -> "Columns":
        columns = Columns(torch.Size([0, *state["shape"]]))
        columns._random.bit_generator.state = state["_random"]
        vars(columns).update(state, shape=columns.shape, moments=Moments(**state["moments"]), _random=columns._random)
        return columns

    def fitted(self, shape: torch.Size) -> "Columns":
        tails = (self.shape[axis:] for axis in range(len(self.shape) + 1))
        shared = next(tail for tail in tails if shape[1:][len(shape) - 1 - len(tail) :] == tail)
        return self if shared == self.shape else Columns(torch.Size([0, *shared]))

    def see(self, values: Tensor, measuring: bool, fleets: Floats | None = None) -> Flags:
        """Which values are wild. Those that seem so get a second look, beside their batch."""
        rows = self._rows_of(values)
        self._batches += 1
        self._fleets = fleets if fleets is not None and fleets.size in (1, self.size) else np.zeros(1)
        is_due = self._batches.bit_count() == 1 and self._batches <= FIRST_BATCHES
        doubted = self.wild(np.stack([np.fmin.reduce(rows), np.fmax.reduce(rows)])).any(0)
        if measuring or is_due or doubted.any():
            older = self._sample[self._random.permutation(len(self._sample))]
            self._sample = np.concatenate([rows[:: math.ceil(len(rows) / self._room)], older])[: self._room]
            self._range[:, doubted | is_due] = _range(self._sample[:, doubted | is_due])
        wild: Flags = self.wild(rows) if doubted.any() or is_due else np.zeros((1, 1), bool)
        if measuring:
            self.moments = self.moments.pooled(self._tame_moments(rows, wild))
        if measuring and is_due and (sampled := self.wild(self._sample)).any():  # which may have passed at first
            self.moments = self._tame_moments(self._sample, sampled).where(sampled.any(0), self.moments)
        if fleets is None:  # later, the scales would have no room for a code
            self._rows, self._wild_rows = self._rows + len(rows), self._wild_rows + wild.sum(0)
        return wild

    def _tame_moments(self, rows: Readings, wild: Flags) -> Moments:
        tame = torch.from_numpy(np.where(wild, np.nan, rows)[:: rows.size // MOST_VALUES | 1])
        return Moments.of(tame, torch.arange(self.size), self.size)

    def without_codes(self, values: Tensor, wild: Flags, *, has_room: bool) -> Flags:
        """What is left of the wild values of features. A code goes on passing, since the scales rest on it."""
        rows = self._rows_of(values)
        for code, columns in self.codes.items():
            wild = wild & ~(columns & (rows == code))
        may_pass = self._wild_rows > (0 if has_room else self._rows / 2)
        found, counts = np.unique(rows[wild & may_pass], return_counts=True)
        for code in found[np.argsort(-counts)[:MOST_CODES]].tolist():
            is_many = (self._sample == code).sum(0) >= CODE_SHARE * len(self._sample) + CODE_ROWS
            if (columns := may_pass & is_many & (wild & (rows == code)).any(0)).any():
                self.codes[code] = columns | self.codes.get(code, False)
                wild = wild & ~(columns & (rows == code))
        return wild

    def tamed(self, values: Tensor, wild: Flags, *, are_weights: bool) -> tuple[Tensor, Tensor | None]:
        """Also says which values were pulled in, if any were."""
        rows = self._rows_of(values)
        if not (wild := wild & self._unreal(rows, are_weights=are_weights)).any():
            return values, None
        low, high, width = self._range
        is_wild = torch.from_numpy(wild).view(values.shape).to(values.device)
        pulled_in = torch.from_numpy(rows.clip(low - width, high + width)).view(values.shape).to(values)
        return Tamed.of(torch.where(is_wild, pulled_in, values), values, self._uses), is_wild

    def _unreal(self, rows: Readings, *, are_weights: bool) -> Any:
        """999 is just what a class with one row in 1,000 weighs."""
        if not are_weights:
            return self.wild(rows, self._widths)
        return (rows < 0) | (self.wild(rows, HEAVIEST) & (rows != ERROR_CODES[0]))

    @property
    def coded(self) -> Flags:
        return reduce(np.logical_or, self.codes.values(), np.zeros(self.size, bool))

    @property
    def blinded(self) -> Flags:
        """Whether room for each column's wild readings would leave its other ones too close to tell apart."""
        real, most = self._real_moments(), np.where(self.reach_far, MOST_WIDENING, MOST_NEAR_WIDENING)
        room = self._tame_moments(self._sample, np.zeros((1, 1), bool)).around(real)
        return np.asarray((real.spread > 0) & (room.spread > most * real.spread))

    @property
    def reach_far(self) -> Flags:
        real = self._real_moments()
        return np.asarray(np.fmax.reduce(np.abs(self._sample - real.mean)) > FAR_SPREADS * real.spread)

    def _real_moments(self) -> Moments:
        return self._tame_moments(self._sample, self.wild(self._sample))

    @property
    def mostly_wild(self) -> Flags:
        return np.asarray(2 * self.wild(self._sample).sum(0) > len(self._sample))

    @property
    def are_graded(self) -> Flags:
        """Whether the wild readings have several values and no error code, as on a machine's way to its rated cap."""
        wild = np.sort(np.where(self.wild(self._sample), self._sample, np.nan), 0)
        has_several = (np.diff(wild, axis=0) > 0).sum(0) > 1
        return np.asarray(has_several & ~np.isin(np.abs(wild), ERROR_CODES).any(0))

    @property
    def doubted(self) -> Flags:
        return np.asarray(self._wild_rows < 0)

    def doubt_codes(self, columns: Flags) -> None:
        """Those of these columns are wild from now on."""
        self.codes = {code: rest for code, each in self.codes.items() if (rest := each & ~columns).any()}
        self._wild_rows = np.where(columns, -np.inf, self._wild_rows)

    def weigh(self, values: Tensor, wild: Tensor, targets: "Columns | Labels", wanted: Tensor, place: int) -> None:
        """Whether wild readings are real, by their rows' targets, which have this `place`. Each value counts once."""
        rows = self._rows_of(values)
        cells = np.argwhere(wild.reshape(rows.shape).cpu().numpy() & ~self.wild(rows, REAL_WIDTHS))
        surprises = targets.surprises(wanted) if len(cells) else np.zeros(0)
        for row, column in cells[:MOST_EVIDENCE].tolist():
            if len(evidence := self._evidence.setdefault((column, place, targets.size), {})) < MOST_EVIDENCE:
                evidence[rows[row, column]] = surprises[row * len(surprises) // len(rows)]
                if abs(np.sum([*evidence.values()], 0)).max() > max(len(evidence), PROOF * math.sqrt(len(evidence))):
                    self._widths[column] = REAL_WIDTHS

    def surprises(self, targets: Tensor) -> Floats:
        """Of each row and column, in deviations from the site's mean. A gap or a wild target says nothing."""
        rows, usual = self._rows_of(targets), np.ma.masked_invalid(self._sample.clip(*self._range[:2]))
        deviations = (np.ma.masked_invalid(rows) - usual.mean(0)) / usual.std(0)
        known = np.where(self.wild(rows), 0, deviations.filled(0)).clip(-MOST_SURPRISE, MOST_SURPRISE)
        return np.asarray(known.reshape(len(targets), -1, self.size).mean(1))

    def _rows_of(self, values: Tensor) -> Readings:
        return values.detach().reshape(-1, self.size).float().cpu().numpy()

    def wild(self, rows: Readings, widths: Floats | float = WILD_WIDTHS) -> Any:
        """NaN and infinity are gaps, which a model may take, and which otherwise get their row skipped."""
        low, high, width = self._range
        margin = np.where(np.isin(np.abs(rows), ERROR_CODES), 1, widths) * np.maximum(width, self._fleets)
        return ((rows < low - margin) | (rows > high + margin)) & np.isfinite(rows)


class Screen:
    """`columns` has the tensors of floats, by their places from a batch's end. Moments grow while `measuring`."""

    def __init__(self) -> None:
        self.columns: dict[int, Columns] = {}
        self._labels: dict[int, Labels] = {}  # the tensors of integers that may be the targets
        self.fleet_spreads: dict[int, Floats] = {}
        self.measuring, self.wild_rows = False, 0
        self.has_room = False  # the scales will make room for a code that passes now
        self.came_late = False  # a release without a screen has trained the weights, and so on every code
        self.passes_codes = True
        self.has_own_loss = False  # the user's code, which may mask targets by their value
        self._has_targets = True  # as a batch's last tensor
        self._target_rows = self._marked_rows = 0
        self.first_wild: tuple[int, int] | None = None  # its tensor and its column

    @property
    def has_codes(self) -> bool:
        return any(each.codes for each in self.columns.values())

    def state_dict(self) -> dict[str, Any]:
        counts = self.wild_rows, self._target_rows, self._marked_rows, self.first_wild
        columns = {place: each.state_dict() for place, each in self.columns.items()}
        return {"columns": columns, "counts": counts, "labels": {at: each.counts for at, each in self._labels.items()}}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self.columns = {place: Columns.of_state(each) for place, each in state["columns"].items()}
        self._labels = {place: Labels(counts) for place, counts in state.get("labels", {}).items()}
        self.wild_rows, self._target_rows, self._marked_rows, self.first_wild = state["counts"]

    def __call__(self, batch: Any) -> Any:
        leaves = list(nested.leaves(batch))
        tensors = [place for place, leaf in enumerate(leaves) if isinstance(leaf, Tensor)]
        is_known = not self.has_own_loss or (len(tensors) == 2 and isinstance(batch, tuple | list))
        may_weigh = not is_known and len(tensors) > 2
        weights = {number for number, each in self.columns.items() if may_weigh and each.are_factors}
        ends_in_features = len(tensors) == 1 or (-1 in self.columns and self.columns[-1].are_features)
        self._has_targets = is_known or not (ends_in_features or -1 in weights)
        wanted = {number for number, each in self.columns.items() if each.are_unmasked_targets}
        wanted |= {-1} if self._has_targets else set()
        wild, doubted, targets = {}, dict[int, tuple[Tensor, Tensor]](), dict[int, tuple[Columns | Labels, Tensor]]()
        for number, place in enumerate(tensors, -len(tensors)):
            leaf, may_be_targets = leaves[place], number == -1 or not is_known
            if not (leaf.ndim and leaf.numel()) or leaf.layout != torch.strided or leaf.is_complex():
                continue
            if not leaf.is_floating_point() and may_be_targets:
                targets[number] = self._labels.setdefault(number, Labels()).counted(leaf), leaf
            elif leaf.is_floating_point():
                columns = self.columns[number] = (self.columns.get(number) or Columns(leaf.shape)).fitted(leaf.shape)
                has_room = (self.has_room or self.came_late) and (is_known or columns.may_be_read)
                cells, found = columns.see(leaf, self.measuring, self.fleet_spreads.get(number)), None
                if cells.any() and self.passes_codes and number not in wanted:
                    cells = columns.without_codes(leaf, cells, has_room=has_room)
                if cells.any():
                    leaves[place], found = columns.tamed(leaf, cells, are_weights=number in weights)
                marks_gaps = number == -1 and len(tensors) > 1 and self._marks_gaps(found, len(leaf))
                doubted |= {} if found is None else {number: (leaf, found)}
                targets |= {number: (columns, leaf)} if may_be_targets else {}
                if found is not None and not marks_gaps:
                    wild[number] = found.reshape(len(leaf), -1).any(1)
                    column = int(found.reshape(-1, columns.size).any(0).nonzero()[0])
                    self.first_wild = self.first_wild or (number, column)
        for number, other in itertools.product(doubted, targets):
            if number != other:
                self.columns[number].weigh(*doubted[number], *targets[other], other)
        if not any(isinstance(leaf, Tamed) for leaf in leaves):
            return batch
        self.wild_rows += max((int(rows.sum()) for rows in wild.values()), default=0)
        spoiled = [rows for number, rows in wild.items() if number in wanted]
        lengths = {getattr(leaf, "shape", ())[:1] for leaf in leaves if leaf is not None}
        if spoiled and len(lengths) == 1 and not (bad := reduce(torch.logical_or, spoiled)).all():
            order, good = torch.arange(len(bad), device=bad.device), (~bad).nonzero()[:, 0]
            order[bad] = good[order[: int(bad.sum())] % len(good)]
            leaves = [leaf if leaf is None else leaf[order.to(leaf.device)] for leaf in leaves]
        return nested.with_leaves(batch, iter(leaves))

    def _marks_gaps(self, wild: Tensor | None, rows: int) -> bool:
        self._target_rows += rows
        self._marked_rows += 0 if wild is None else int(wild.reshape(rows, -1).any(1).sum())
        return self.has_own_loss and 2 * self._marked_rows > self._target_rows

    def name(self, place: int, column: int, known: Iterable[Sequence[str]], read: Container[int] = ()) -> str:
        """`known` are the names of the features of each table that was read. First layers `read` so many features."""
        shape = self.columns[place].shape if place in self.columns else torch.Size()
        width = shape[-1] if shape else 1
        if self.has_own_loss and width == 1 and place in self.columns and self.columns[place].are_factors:
            return "a factor of the loss"
        is_last = place == -1 and len(self.columns) > 1 and self._has_targets
        if is_last or (place in self.columns and self.columns[place].are_unmasked_targets):
            return "the target" if width == 1 else f"target {column % width}"
        if (axis := features_axis(shape, read)) is not None:
            width, column = shape[axis], column // shape[axis + 1 :].numel()
        names = next((names for names in known if len(names) == width), None)
        return f"the feature {names[column % width]}" if names else f"feature {column % width}"


def features_axis(shape: torch.Size, read: Container[int]) -> int | None:
    """The last one that is as long as what a first layer reads. A convolution's steps come after it."""
    return max((axis for axis, length in enumerate(shape) if length in read), default=None)


def _range(sample: Readings) -> Floats:
    ordered = np.sort(np.where(np.isfinite(sample), sample, np.nan), 0).astype(np.float64)
    ranks = np.cumsum(np.diff(ordered, axis=0, prepend=-np.inf) > 0, 0)  # among the distinct values, from 1
    distinct, each = ranks[-1], np.arange(sample.shape[1])
    trimmed = np.where(distinct > 2, np.ceil(TRIMMED * distinct), 0)
    low, high = (ordered[(ranks >= rank).argmax(0), each] for rank in (trimmed + 1, distinct - trimmed))
    least = (distinct < FEW_VALUES) * np.maximum(1, np.abs(low) * (low == high))
    rests = np.count_nonzero(sample == 0, axis=0) >= max(LEAST_ZEROS, USUAL_ZEROS * len(sample))
    low, high = np.where(rests, np.minimum(low, 0), low), np.where(rests, np.maximum(high, 0), high)
    return np.stack([low, high, np.maximum(high - low, least)])
