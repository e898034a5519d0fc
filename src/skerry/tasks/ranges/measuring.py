"""What a model's first and last layers meet in some batches, and the scales that suit it. Nothing here trains."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager
from functools import partial
from itertools import islice
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from skerry.data import nested
from skerry.data.batches import Data, for_model, row_count, shuffled
from skerry.data.devices import tolerated
from skerry.tasks.conversion import scalers_of
from skerry.tasks.objective import Objective
from skerry.tasks.scaling.far import Flags, Range
from skerry.tasks.scaling.last_layers import writers
from skerry.tasks.scaling.scaler import InputScaler, OutputScaler, Scaler, channel_axis
from skerry.tasks.scaling.standardized import Clamp, Units, clamps_in
from skerry.tasks.tracing.passes import floats_in, trial_pass
from skerry.tensors.scales import Floats

BATCHES, BATCH_ROWS, MOST_BYTES = 32, 32, 64 << 20
MOST_VALUES = 2**14  # that are kept of one call of a layer, unless that leaves it under `BATCH_ROWS` rows
WIDEST, NARROWEST = 6.0, 1 / 24  # a layer whose columns all lie within these is about standard, and is left alone
FINEST = 2.0**-14  # of the mean: float32 keeps too few digits of a smaller spread
ROUNDING = 2.0**-23  # of the mean: a column that varies less is constant
SPARSE_SHARE, SPARSE_SPREAD = 0.8, 1 / 8  # a column with more zeros counts as at least that wide

Met = dict[Scaler | Clamp, Floats]  # for each layer, rows of its columns in raw units


class _AllMet(Exception):
    """The rest of the forward pass is not needed."""


def sampled(data: Data) -> list[Any]:
    """Some batches, in which no row comes twice unless the data has less than one batch."""
    batches = shuffled(data, BATCH_ROWS, [0])
    first = next(batches)
    count = min(BATCHES, row_count(data) // BATCH_ROWS, MOST_BYTES // max(1, nested.size_bytes(first)))
    return [first, *islice(batches, max(0, count - 1))]


@contextmanager
def watching(layers: Iterable[nn.Module], see: Callable[[nn.Module, Tensor], object]) -> Iterator[None]:
    """Meanwhile `see` gets what each of these layers is given, before any scaler does."""

    def hook(layer: nn.Module, args: Any, kwargs: Any) -> None:
        for values in floats_in((args, kwargs))[:1]:
            see(layer, values)

    with ExitStack() as hooks:
        for layer in layers:
            hooks.enter_context(layer.register_forward_pre_hook(hook, prepend=True, with_kwargs=True))
        yield


def as_rows(values: Tensor, axis: int, size: int, *, has_padding: bool = True) -> Floats:
    """Where rows may be steps of a sequence, one of several zeros and nothing else is padding. Infinity becomes NaN."""
    rows = values.detach().movedim(axis if values.ndim >= -axis else -1, -1).reshape(-1, size)
    rows = rows[rows.any(1)] if has_padding and size > 1 and rows.any() else rows
    if len(rows) > (room := max(BATCH_ROWS, MOST_VALUES // size)):
        rows = rows[np.random.default_rng(0).choice(len(rows), room, replace=False)]
    return np.asarray(rows.cpu().double().nan_to_num(math.nan, math.nan, math.nan).numpy())


def met_in(model: nn.Module, objective: Objective, batches: Sequence[Any]) -> Met:
    """What a converted model's first layers and its clamp read, and what its last layers would have to write."""
    batches, found = [for_model(nested.copied(batch), model) for batch in batches], Inputs(model)
    with trial_pass(model, training=True, is_made_up=False), torch.enable_grad():
        with tolerated():
            for scaler, rows in _wanted(model, objective, batches):
                found.rows[scaler].append(rows)
        for batch in batches if found.places else ():
            with tolerated(), found.recording(batch, ends_the_pass=True):
                objective.loss(model, batch)
    return found.met


class Inputs:
    """Records what the first layers and the clamp of a converted model read."""

    def __init__(self, model: nn.Module) -> None:
        self.places: dict[nn.Module, InputScaler | Clamp] = {each: each for each in clamps_in(model)}
        self.places |= {each.layer: each for each in scalers_of(model) if isinstance(each, InputScaler)}
        self.rows = defaultdict[Scaler | Clamp, list[Floats]](list)

    @property
    def met(self) -> Met:
        return {place: np.concatenate(rows) for place, rows in self.rows.items()}

    def recording(self, batch: Any, *, ends_the_pass: bool = False) -> AbstractContextManager[None]:
        waiting, batch_rows = set(self.places), nested.rows_in(batch)
        has_windows = any(each.ndim > 2 for each in floats_in(batch))

        def see(layer: nn.Module, values: Tensor) -> None:
            if (place := self.places.get(layer)) is None:  # a loop has copied the model with its hooks
                return
            size, learned = (
                (place.limits.shape[1], ()) if isinstance(place, Clamp) else (place.scaling.size, place.scaling.learned)
            )
            is_table = values.shape[:-1] == (batch_rows,) and not has_windows
            if isinstance(place, InputScaler):
                place.reads_steps |= has_windows
                is_table &= not place.reads_steps
            self.rows[place].append(rows := as_rows(values, channel_axis(layer), size, has_padding=not is_table))
            for start, end in learned:
                rows[:, start:end] = np.nan
            waiting.discard(layer)
            if ends_the_pass and not waiting:
                raise _AllMet

        return watching(self.places, see)


def _wanted(model: nn.Module, objective: Objective, batches: Sequence[Any]) -> Iterator[tuple[OutputScaler, Floats]]:
    """Only quantities are known to be in the outputs' units, unless a `Standardized` says that its targets are."""
    last = [each for each in scalers_of(model) if isinstance(each, OutputScaler)]
    is_wrapped = any(isinstance(each.layer, Units) for each in last)
    units, added = dict[OutputScaler, Tensor](), torch.zeros(())
    for parts in map(objective.parts, batches if is_wrapped or (last and objective.kind == "quantities") else ()):
        if is_wrapped:
            yield last[0], as_rows(parts.targets, channel_axis(last[0].layer), last[0].scaling.size, has_padding=False)
            continue
        if added.numel() != parts.targets.numel() or not units or added.any():
            units, added = writers(model, last, partial(objective.outputs, model, parts))
        wanted = (parts.targets.reshape(added.shape) - added).nan_to_num(math.nan, math.nan, math.nan)
        for scaler, each in units.items():
            places, order = each[each >= 0].sort(stable=True)
            if len(ranks := torch.arange(len(places)) - torch.searchsorted(places, places)):
                rows = wanted.new_full((int(ranks.max()) + 1, scaler.scaling.size), math.nan)
                rows[ranks, places] = wanted[each >= 0][order]
                yield scaler, as_rows(rows, -1, scaler.scaling.size, has_padding=False)


def moments(rows: Floats) -> Floats:
    """The mean and the spread of each column, without its gaps. A constant has a spread of 0."""
    counts = np.isfinite(rows).sum(0).clip(1)
    mean = np.nansum(rows, 0) / counts
    spread = np.sqrt(np.nansum((rows - mean) ** 2, 0) / counts)
    return np.stack([mean, np.where(spread > ROUNDING * np.abs(mean), spread, 0)])


def without_far(rows: Floats) -> Floats:
    return np.where(Range.of(rows).far(rows), np.nan, rows)


def scales_of(rows: Floats, *, leaves_out_far: bool) -> Floats:
    """The means and spreads to scale by, which change nothing if all columns are about standard."""
    scales = column_scales(without_far(rows) if leaves_out_far else rows)
    return np.stack([0 * scales[1], scales[1] ** 0]) if are_standard(scales).all() else scales


def are_standard(scales: Floats) -> Flags:
    mean, spread = scales
    return np.asarray((np.hypot(mean, spread) < WIDEST) & (spread > NARROWEST) & (np.abs(mean) < WIDEST * spread))


def column_scales(rows: Floats) -> Floats:
    """Means and spreads, of which none is 0.

    Dividing a flag that is rarely set by its deviation would give huge values. So a spread below 1 counts as what the
    fourth moment suggests, which is the same for a normal distribution.
    """
    mean, spread = moments(rows)
    counts = np.isfinite(rows).sum(0).clip(1)
    suggested = np.sqrt(np.nansum((rows - mean) ** 4, 0) / counts / np.maximum(3 * spread**2, 1e-300))
    least = np.maximum(suggested.clip(0, 1), SPARSE_SPREAD * ((rows == 0).sum(0) > SPARSE_SHARE * counts))
    spread = np.maximum(np.where(spread > 0, np.maximum(spread, least), 1), FINEST * np.abs(mean)).clip(1e-20)
    return np.stack([mean + 0.0, spread])
