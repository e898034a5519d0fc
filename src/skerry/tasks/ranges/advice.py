"""The ranges of a sample's columns, rounded so that they show no reading, and the line that states them."""

import math
from collections import Counter
from collections.abc import Sequence
from typing import Any

import numpy as np
import torch
from msgspec.structs import replace
from torch import nn

from skerry.data.batches import for_model
from skerry.data.devices import tolerated
from skerry.data.nested import copied, leaves
from skerry.formats.layout import Layout
from skerry.formats.ranges import Columns, SiteRanges
from skerry.tasks.contract import Parts
from skerry.tasks.conversion import converted_for, scalers_of
from skerry.tasks.objective import Objective
from skerry.tasks.ranges.measuring import as_rows, moments
from skerry.tasks.ranges.slopes import has_floor
from skerry.tasks.scaling.far import Range, are_near
from skerry.tasks.scaling.standardized import MARGIN, SPREADS, Standardized, Units, with_first_input
from skerry.tensors.scales import is_identity

OUTERMOST = 0.001  # of a column's readings at each end, or else a large sample would give a wide range
WIDER = 4.0  # or narrower than a target's range, at most, for a feature's to stand in
DEAD_SPREADS = 3.0  # of its parent's, to each side
MOST_COLUMNS = 256  # of more, all get one range
STEPS = 8  # of the grid that a range is rounded out to, at least and within a factor of 2.5


def ranges_in(
    model: nn.Module, objective: Objective, batches: Sequence[Any], least_rows: int = 1, *, covers_far: bool = False
) -> SiteRanges:
    """Of the first input and of the targets. An end goes by the mean of the `least_rows` outermost readings."""
    features = targets = None
    with tolerated():
        parts = [objective.parts(batch) for batch in batches]
        features = _columns(
            [_first(model, each) for each in parts], least_rows, are_clamped=True, covers_far=covers_far
        )
        if objective.kind not in ("classes", "flags"):
            wanted = [each.targets[:, None] if each.targets.ndim == 1 else each.targets for each in parts]
            targets = _columns(wanted, least_rows, are_clamped=False)
    return SiteRanges(features, targets)


def _first(model: nn.Module, parts: Parts) -> Any:
    found = list[Any]()
    with_first_input(model, parts.args, parts.kwargs, found.append)  # type: ignore[arg-type]
    return next(leaves(found))


def fitted(
    found: SiteRanges, model: nn.Module, objective: Objective, batch: Any, *, is_unscalable: bool, is_unreached: bool
) -> SiteRanges:
    """With the least that the model needs. A clamp changes nothing else, but inside a wrapper it meets other numbers.

    So its features are wrapped only if a layer `is_unscalable`, and its targets only if they are out of its reach, or
    go with those features: a model may add them to its outputs.
    """
    features, targets = found.features, found.targets
    stated = (model.features, model.targets) if isinstance(model, Standardized) else (None, None)
    has_features, has_targets = (isinstance(each, Units) for each in stated)
    features = features and replace(features, wraps=is_unscalable or has_features)
    last = [each for each in scalers_of(model) if each.scaling.outputs]
    is_unplanned = any(not each.scaling.is_measured for each in last)
    is_scaled = not all(is_identity(each.values.numpy()) for each in last)
    is_written = objective.kind == "quantities" and (is_unplanned or is_scaled)
    if not targets or not (is_unreached or has_targets or is_written):
        return SiteRanges(features)
    wraps = is_unreached or has_targets or is_unscalable
    wraps = wraps or (is_unplanned and (has_features or targets.axis != -1))  # `clamped` cannot state those
    with tolerated():
        parts = objective.parts(for_model(copied(batch), model))
        if wraps and has_floor(model.model if isinstance(model, Standardized) else model, objective, parts):
            sizes = (SPREADS / 2 * math.hypot((low + high) / 2, (high - low) / SPREADS) for low, high in targets.ranges)
            targets = replace(targets, ranges=tuple((-(end := _rounded_out(0, x)[1]), end) for x in sizes))
    return SiteRanges(features, replace(targets, wraps=wraps and not has_plain_parent(converted_for(model))))


def _columns(
    tensors: Sequence[torch.Tensor], least_rows: int, *, are_clamped: bool, covers_far: bool = False
) -> Columns | None:
    """The signals lie along the axis on which the readings' sizes differ most."""
    if not tensors[0].is_floating_point() or tensors[0].ndim < 2:
        return None
    sizes = (tensors[0].double().nan_to_num(0, 0, 0).abs().median(0).values + 1e-30).log()
    axes = [axis for axis in range(-1, -tensors[0].ndim, -1) if len({each.shape[axis] for each in tensors}) == 1]
    axis = max(axes, key=lambda axis: float(sizes.var(axis, correction=0).mean()), default=-1)
    size = tensors[0].shape[axis] if axes and tensors[0].shape[axis] <= MOST_COLUMNS else 1
    rows = np.concatenate([as_rows(each, axis, size, has_padding=each.ndim > 2) for each in tensors])
    far = Range.of(rows).far(rows) & (are_clamped and not covers_far)
    if len(rows) < 2 * least_rows:
        return None
    usual, outermost = np.where(far, np.nan, rows), max(least_rows, round(OUTERMOST * len(rows)))
    low, high = (sign * moments(np.sort(sign * usual, 0)[:outermost])[0] for sign in (1, -1))
    room = MARGIN * (high - low) * (least_rows > 1)  # for the readings beyond those means
    if not are_clamped:  # so the range only sets a scale
        low, high, room = (mean := moments(usual)[0]), mean, SPREADS / 2 * moments(usual)[1]
    is_hidden = np.isfinite(usual).sum(0) >= 2 * least_rows
    pairs = [_rounded_out(*pair) for pair in np.where(is_hidden, [low - room, high + room], 0).T]
    low, high = np.array(pairs).T
    far = np.abs(rows - (low + high) / 2) > (0.5 + MARGIN) * (high - low)
    far &= are_clamped
    with_far, constant = (tuple(np.flatnonzero(each).tolist()) for each in (far.any(0), moments(usual)[1] == 0))
    return Columns(axis, tuple(pairs), with_far, constant)


def _rounded_out(low: float, high: float) -> tuple[float, float]:
    width = high - low or max(1.0, abs(low))
    power = 10.0 ** math.floor(math.log10(width / STEPS))
    step = max(each * power for each in (1, 2, 5) if each * power <= width / STEPS or each == 1)
    first, last = math.floor(low / step), math.ceil((high if high > low else low + width) / step)
    return float(f"{first * step:.12g}"), float(f"{last * step:.12g}")


def pooled(sites: Sequence[SiteRanges], *, covers_far: bool = False) -> tuple[SiteRanges, list[int]]:
    """Ranges that cover all sites but those that are far from the rest, and the places of those."""
    left_out, parts = set[int](), list[Columns | None]()
    both = [each.features for each in sites], [each.targets for each in sites]
    forms = [Counter((x.axis, len(x.ranges)) for x in part if x).most_common(1) for part in both]
    alike = [
        {at: x for at, x in enumerate(part) if x and (x.axis, len(x.ranges)) == form[0][0]}
        for part, form in zip(both, forms, strict=True)
    ]
    for part in () if covers_far else filter(None, alike):
        is_near = are_near(np.array([moments(np.array(each.ranges).T) for each in part.values()]))
        left_out |= {at for at, counts in zip(part, is_near, strict=True) if not counts}
    for part in alike:
        near = [each for at, each in part.items() if at not in left_out]
        ends = np.array([each.ranges for each in near])
        pairs = zip(ends[:, :, 0].min(0).tolist(), ends[:, :, 1].max(0).tolist(), strict=True) if near else ()
        far = tuple(sorted({column for each in near for column in each.far}))
        constant = tuple(at for at in (near[0].constant if near else ()) if all(at in each.constant for each in near))
        parts.append(Columns(near[0].axis, tuple(pairs), far, constant, any(x.wraps for x in near)) if near else None)
    return SiteRanges(parts[0], parts[1]), sorted(left_out)


def has_plain_parent(layout: Layout | None) -> bool:
    """Whose file would not fit a `Standardized`."""
    wrapped = ("features",), ("targets",)
    return bool(layout and layout.inherited and all(each.modules not in wrapped for each in layout.scalings))


def line_for(found: SiteRanges, layout: Layout | None = None, covering: SiteRanges | None = None) -> str:
    """The advice that ends a refusal in a run with this layout."""
    is_plain, features, targets = has_plain_parent(layout), found.features, found.targets
    if is_plain and not (layout and layout.inheritance.outputs and targets and targets.axis == -1):
        targets = None
    for scaling in layout.scalings if layout and layout.inherited else ():
        if features and scaling.given and not (scaling.outputs or scaling.size % len(features.ranges)):
            features = _with_dead_sensors(features, scaling.given)
    wraps = not is_plain and bool(features and features.wraps)
    targets = targets if targets and (targets.wraps or (targets.axis == -1 and not wraps)) else None
    targets = _like_features(targets, features) if targets and features and wraps else targets
    first = [_argument("features", "axis", features)] if features else []
    last = [_argument("targets", "target_axis", targets)] if targets else []
    if wraps or not (targets and targets.wraps):
        line = f"skerry.{'Standardized' if wraps else 'clamped'}({', '.join(['model', *first, *last])})"
    else:
        line = f"skerry.Standardized({f'skerry.clamped(model, {first[0]})' if first else 'model'}, {last[0]})"
    if not (first or (targets and targets.wraps)):
        return "Ranges are for a first input of floats, which this model lacks. Scale its readings in the rows."
    far = features.far[:8] if features else ()
    wider = (
        covering
        and covering.features
        and ", ".join(f"({x[0]:.12g}, {x[1]:.12g})" for x in map(covering.features.ranges.__getitem__, far))
    )
    note = f"The far values of feature {', '.join(map(str, far))} will be clamped. If they are real, widen the range"
    note += f" to {wider}. " if wider else ". "
    return f"{note * bool(far)}End build_model with: return {line}"


def _with_dead_sensors(features: Columns, given: Sequence[Sequence[float]]) -> Columns:
    """A constant that the parent would misread keeps the range that it knew, so the sensor is read once it is back."""
    ranges = list(features.ranges)
    for at in features.constant:
        mean, spread = given[0][at], given[1][at]
        if abs(ranges[at][0] - mean) > DEAD_SPREADS * spread:
            ranges[at] = _rounded_out(mean - DEAD_SPREADS * spread, mean + DEAD_SPREADS * spread)
    return replace(features, ranges=tuple(ranges))


def _like_features(targets: Columns, features: Columns) -> Columns:
    """A model that forecasts its own signals may add or share them, and then needs one scale for each."""
    pairs = list(zip(targets.ranges, features.ranges, strict=False))
    are_alike = (
        low < (start + end) / 2 < high and 1 / WIDER < (high - low) / (end - start) < WIDER and start != -end
        for (start, end), (low, high) in pairs
    )
    is_same = len(targets.ranges) == len(features.ranges) and all(are_alike)
    return replace(targets, ranges=features.ranges) if is_same else targets


def _argument(name: str, axis_name: str, columns: Columns) -> str:
    pairs = ", ".join(f"({low:.12g}, {high:.12g})" for low, high in columns.ranges)
    return f"{name}=[{pairs}]" + f", {axis_name}={columns.axis}" * (columns.axis != -1)
