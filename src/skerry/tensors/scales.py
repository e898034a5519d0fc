"""Between the standardised weights that sites train, and weights that take and give raw readings.

A `Scaling` has a mean and a spread for each column that a first layer reads, or each row that a last layer writes.
Folding them into the layer is linear in its weights, so the folded average is the average of the folded contributions.
Every machine gets the same bits: all arithmetic is in float64, one correctly rounded operation at a time.

A layer without a bias cannot subtract a mean, and one that pads with zeros must not: its edges would lie hundreds of
spreads away. Such a layer shrinks its inputs along the one direction of their mean, until that mean is `LONGEST_MEAN`.
That costs it most of one feature, except at the taps that never meet the padding, which read their inputs in full.
"""

import math
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skerry.formats.layout import Layout
from skerry.formats.structure import SCALES_PREFIX, Scaling
from skerry.tensors.state import State

Floats = NDArray[np.float64]
Scales = dict[str, tuple[tuple[float, ...], ...]]  # by the scaling's name: its means, and its spreads

LONGEST_MEAN = 4.0  # in spreads


def is_identity(scales: NDArray[Any]) -> bool:
    return not scales[0].any() and bool((scales[1] == 1).all())


def fold(layout: Layout, state: State) -> tuple[State, Scales]:
    """The state of the user's own model, and the scales that changed it."""
    used = [scaling for scaling in layout.scalings if not is_identity(state[scaling.name])]
    raw = {name: values for name, values in state.items() if not name.startswith(SCALES_PREFIX)}
    biases = _biases(used)
    raw |= {name: raw[name].astype(np.float64) for name in biases}
    for scaling in sorted(used, key=lambda scaling: not scaling.outputs):
        (_scale_outputs if scaling.outputs else _scale_inputs)(raw, scaling, *state[scaling.name].astype(np.float64))
    raw |= {name: raw[name].astype(state[name].dtype) for name in biases}
    return raw, {scaling.name: tuple(map(tuple, state[scaling.name].tolist())) for scaling in used}


def unfold(layout: Layout, raw: State, scales: Mapping[str, Sequence[Sequence[float]]]) -> State:
    """The inverse of `fold`, but for rounding. A scaling that `scales` lacks changes nothing."""
    biases = _biases(layout.scalings)
    state = {**raw, **{name: raw[name].astype(np.float64) for name in biases}}
    for scaling in sorted(layout.scalings, key=lambda scaling: scaling.outputs):
        values = np.array(scales.get(scaling.name, [[0] * scaling.size, [1] * scaling.size]), np.float32)
        state[scaling.name] = values
        if not is_identity(values):
            (_unscale_outputs if scaling.outputs else _unscale_inputs)(state, scaling, *values.astype(np.float64))
    return state | {name: state[name].astype(raw[name].dtype) for name in biases}


def shrinking(means: Floats, spreads: Floats, groups: int) -> tuple[Floats, Floats]:
    """For each group of columns: the direction of its mean, and the share of that direction that the layer keeps."""
    rows = (means / spreads).reshape(groups, -1)
    lengths = np.array([[math.sqrt(math.fsum(row * row))] for row in rows])
    return rows / np.maximum(lengths, LONGEST_MEAN), LONGEST_MEAN / np.maximum(lengths, LONGEST_MEAN)


def _biases(scalings: Sequence[Scaling]) -> set[str]:
    """A layer may be both first and last. Its bias is rounded only once all the same."""
    return {bias for scaling in scalings for _, bias in scaling.weights if bias}


def _scale_inputs(state: dict[str, NDArray[Any]], scaling: Scaling, means: Floats, spreads: Floats) -> None:
    directions, kept = shrinking(means, spreads, scaling.groups)
    for weight, bias in scaling.weights:
        values = _stretched(_by_group(state[weight], scaling), scaling, directions, kept)
        _store(state, weight, values / _columns(spreads, scaling))
        if bias:  # by the rounded weights, whose errors a large mean would magnify
            state[bias] = state[bias] - _response(state[weight], scaling, means, kept)


def _unscale_inputs(state: dict[str, NDArray[Any]], scaling: Scaling, means: Floats, spreads: Floats) -> None:
    directions, kept = shrinking(means, spreads, scaling.groups)
    for weight, bias in scaling.weights:
        if bias:
            state[bias] = state[bias] + _response(state[weight], scaling, means, kept)
        values = _by_group(state[weight], scaling) * _columns(spreads, scaling)
        _store(state, weight, _stretched(values, scaling, directions, 1 / kept))


def _scale_outputs(state: dict[str, NDArray[Any]], scaling: Scaling, means: Floats, spreads: Floats) -> None:
    for weight, bias in scaling.weights:
        _store(state, weight, state[weight] * _rows(spreads, state[weight], scaling))
        if bias:
            _store(state, bias, state[bias] * spreads + means)


def _unscale_outputs(state: dict[str, NDArray[Any]], scaling: Scaling, means: Floats, spreads: Floats) -> None:
    for weight, bias in scaling.weights:
        _store(state, weight, state[weight] / _rows(spreads, state[weight], scaling))
        if bias:
            _store(state, bias, (state[bias] - means) / spreads)


def _store(state: dict[str, NDArray[Any]], name: str, values: NDArray[Any]) -> None:
    state[name] = values.reshape(state[name].shape).astype(state[name].dtype)


def _by_group(weight: NDArray[Any], scaling: Scaling) -> Floats:
    """With the axes group, row, column and tap."""
    return weight.astype(np.float64).reshape(scaling.groups, len(weight) // scaling.groups, weight.shape[1], -1)


def _columns(values: Floats, scaling: Scaling) -> Floats:
    return values.reshape(scaling.groups, 1, -1, 1)


def _rows(values: Floats, weight: NDArray[Any], scaling: Scaling) -> Floats:
    return values.reshape(-1, *[1] * (weight.ndim - 1 - scaling.transposed))


def _stretched(values: Floats, scaling: Scaling, directions: Floats, factors: Floats) -> Floats:
    if scaling.shifts:
        return values
    along, is_outer = directions[:, None, :, None], ~np.isin(np.arange(values.shape[3]), scaling.inner_taps)
    stretch: Floats = _total(values * along, 2)[:, :, None] * along * (factors - 1)[:, :, None, None] * is_outer
    return values + stretch


def _response(weight: NDArray[Any], scaling: Scaling, means: Floats, kept: Floats) -> Floats:
    """What the raw weights make of the part of the means that the layer subtracts."""
    terms = _by_group(weight, scaling) * _columns(means, scaling)
    if not scaling.shifts:
        terms = terms * (1 - kept)[:, :, None, None] * np.isin(np.arange(terms.shape[3]), scaling.inner_taps)
    return _total(_total(terms, 2), 2).ravel() * (-1 if scaling.into_norm else 1)


def _total(values: Floats, axis: int) -> Floats:
    """Adds in order. NumPy's own sum chooses its order by the processor."""
    total: Floats = np.add.accumulate(values, axis).take(-1, axis)
    return total
