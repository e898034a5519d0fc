"""Sizes the core: the part of a wide model that gossip can keep in step, and so the only part that trains."""

import bisect

from msgspec.structs import replace

from skerry.formats.gossip import GossipPlan
from skerry.formats.layout import Layout, TensorSpec
from skerry.formats.structure import Cut

LEAST_WIDTH = 128
LEAST_COLUMNS = 32  # of an embedding table


def with_core_of(layout: Layout, gossip: GossipPlan) -> Layout:
    return with_core(layout, gossip.core_values or None, gossip.least_width or None)


def with_core(layout: Layout, most_values: int | None, least_width: int | None = None) -> Layout:
    """The layers that can be cut keep as many units as `most_values` weights allow. None keeps the whole model."""
    layout = replace(layout, tensors=tuple(replace(spec, core=None) for spec in layout.tensors))
    if not most_values or layout.structure is None:
        return layout
    specs = {name: spec for spec in layout.tensors for name in (spec.name, *spec.aliases)}
    tables = [specs[cut.weight] for cut in layout.structure.cuts if cut.table]
    columns = max(LEAST_COLUMNS, most_values // 2 // max(1, sum(table.shape[0] for table in tables)))
    cores = [replace(table, core=(table.shape[0], columns)) for table in tables if table.shape[1] > columns]
    left_values = max(most_values // 2, most_values - sum(table.moving for table in cores))

    least_width = least_width or LEAST_WIDTH
    cuts = [(specs[cut.weight], cut) for cut in layout.structure.cuts if not cut.table]
    cuts = [(spec, cut) for spec, cut in cuts if _narrowed(spec, cut, least_width).core]

    def is_too_wide(width: int) -> bool:
        return sum(_narrowed(spec, cut, width).moving for spec, cut in cuts) > left_values

    wider = range(least_width + 1, max((spec.shape[0] for spec, _ in cuts), default=0) + 1)
    width = least_width + bisect.bisect_left(wider, True, key=is_too_wide)
    corners = {spec.name: spec.core for spec in (*cores, *(_narrowed(spec, cut, width) for spec, cut in cuts))}
    corners |= {specs[copy].name: corners.get(specs[original].name) for copy, original in layout.structure.copies}
    return replace(layout, tensors=tuple(replace(spec, core=corners.get(spec.name)) for spec in layout.tensors))


def _narrowed(spec: TensorSpec, cut: Cut, width: int) -> TensorSpec:
    rows = min(width, spec.shape[0]) if cut.rows else spec.shape[0]
    columns = max((feed.offset + feed.stride * min(width, feed.units) for feed in cut.feeds), default=spec.shape[1])
    return spec if (rows, columns) == spec.shape[:2] else replace(spec, core=(rows, columns))
