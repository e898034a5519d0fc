"""The ranges of a sample's columns, rounded so that they show no reading, and the line that states them."""

import math
from collections import Counter
from collections.abc import Sequence
from typing import Any

import numpy as np
import torch

from skerry.data.devices import tolerated
from skerry.formats.layout import Layout
from skerry.formats.ranges import Columns, SiteRanges
from skerry.tasks.objective import Objective
from skerry.tasks.ranges.measuring import as_rows, moments
from skerry.tasks.scaling.far import Range, are_near
from skerry.tasks.scaling.standardized import MARGIN, SPREADS

OUTERMOST = 0.001  # of a column's readings at each end, or else a large sample would give a wide range
WIDER = 4.0  # or narrower than a target's range, at most, for a feature's to stand in
DEAD_SPREADS = 3.0  # of its parent's, to each side
MOST_COLUMNS = 256  # of more, all get one range
STEPS = 8  # of the grid that a range is rounded out to, at least and within a factor of 2.5


def ranges_in(
    objective: Objective, batches: Sequence[Any], least_rows: int = 1, *, covers_far: bool = False
) -> SiteRanges:
    """Of the first input and of the targets. An end goes by the mean of the `least_rows` outermost readings."""
    features = targets = None
    with tolerated():
        parts = [objective.parts(batch) for batch in batches]
        features = _columns([each.features for each in parts], least_rows, are_clamped=True, covers_far=covers_far)
        if objective.kind not in ("classes", "flags"):
            wanted = [each.targets[:, None] if each.targets.ndim == 1 else each.targets for each in parts]
            targets = _columns(wanted, least_rows, are_clamped=False)
    return SiteRanges(features, targets)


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
    rows = np.concatenate([as_rows(each, axis, size) for each in tensors])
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
    marked = (tuple(np.flatnonzero(each).tolist()) for each in (far.any(0), moments(usual)[1] == 0))
    return Columns(axis, tuple(pairs), *marked)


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
        parts.append(Columns(near[0].axis, tuple(pairs), far, constant) if near else None)
    return SiteRanges(parts[0], parts[1]), sorted(left_out)


def has_plain_parent(layout: Layout | None) -> bool:
    """Whose file would not fit a `Standardized`."""
    return bool(layout and layout.inherited and all(each.modules != ("features",) for each in layout.scalings))


def line_for(found: SiteRanges, layout: Layout | None = None, covering: SiteRanges | None = None) -> str:
    """The advice that ends a refusal in a run with this layout."""
    has_new_targets = layout and layout.inheritance.outputs and found.targets and found.targets.axis == -1
    features, targets = found.features, found.targets if has_new_targets or not has_plain_parent(layout) else None
    for scaling in layout.scalings if layout and layout.inherited else ():
        if features and scaling.given and not (scaling.outputs or scaling.size % len(features.ranges)):
            features = _with_dead_sensors(features, scaling.given)
    targets = _like_features(targets, features) if targets and features else targets
    arguments = [_argument("features", "axis", features) if features else "features=[(low, high), ...]"]
    arguments += [_argument("targets", "target_axis", targets)] if targets else []
    far = features.far[:8] if features else ()
    wider = (
        covering
        and covering.features
        and ", ".join(f"({x[0]:.12g}, {x[1]:.12g})" for x in map(covering.features.ranges.__getitem__, far))
    )
    note = f"The far values of feature {', '.join(map(str, far))} will be clamped. If they are real, widen the range"
    note += f" to {wider}. " if wider else ". "
    wrapper = "clamped" if has_plain_parent(layout) else "Standardized"
    return f"{note * bool(far)}End build_model with: return skerry.{wrapper}(model, {', '.join(arguments)})"


def _with_dead_sensors(features: Columns, given: Sequence[Sequence[float]]) -> Columns:
    """A constant that the parent would misread keeps the range that it knew, so the sensor is read once it is back."""
    ranges = list(features.ranges)
    for at in features.constant:
        mean, spread = given[0][at], given[1][at]
        if abs(ranges[at][0] - mean) > DEAD_SPREADS * spread:
            ranges[at] = _rounded_out(mean - DEAD_SPREADS * spread, mean + DEAD_SPREADS * spread)
    return Columns(features.axis, tuple(ranges), features.far)


def _like_features(targets: Columns, features: Columns) -> Columns:
    """A model that forecasts its own signals may add or share them, and then needs one scale for each."""
    pairs = list(zip(targets.ranges, features.ranges, strict=False))
    are_alike = (
        low < (start + end) / 2 < high and 1 / WIDER < (high - low) / (end - start) < WIDER
        for (start, end), (low, high) in pairs
    )
    is_same = len(targets.ranges) == len(features.ranges) and all(are_alike)
    return Columns(targets.axis, features.ranges) if is_same else targets


def _argument(name: str, axis_name: str, columns: Columns) -> str:
    pairs = ", ".join(f"({low:.12g}, {high:.12g})" for low, high in columns.ranges)
    return f"{name}=[{pairs}]" + f", {axis_name}={columns.axis}" * (columns.axis != -1)
