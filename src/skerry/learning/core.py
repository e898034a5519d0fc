"""The part of a wide model that sites train together.

Gossip keeps sites close only if it can carry each weight many times over. With more weights than that, every site
learns its own rows in directions that no sketch reaches, and then has nothing left to teach. So only
the model's *core* trains: the first units of each wide hidden layer with the weights between them, and the first
columns of a large embedding table. The other weights cost no gossip, and stay as they are, except where the default
optimizer lets fresh ones fade.

Layers are matched by their widths and the order in which they were declared. A wrong match costs some accuracy at
worst, since nothing is removed. The first layer's inputs and the last one's outputs are never cut, and neither are
recurrent layers, attention's input projections, or a table that is sparse or tied to a layer.
"""

import bisect
from functools import partial
from typing import Protocol, runtime_checkable

from torch import Tensor, nn

from skerry.learning.structure import Layer, tables_of

Corner = tuple[slice, slice]

LEAST_WIDTH = 128
LEAST_COLUMNS = 32  # of an embedding table


class Core:
    """The cut layers keep as many units as `most_values` weights allow. None keeps the whole model."""

    def __init__(self, model: nn.Module, most_values: int | None = None) -> None:
        self._corners = {} if most_values is None else _corners(model, most_values)
        self._held: dict[Tensor, list[Tensor]] = {}  # the values that each weight is to keep outside the core

    def of(self, weight: Tensor, values: Tensor | None = None) -> Tensor:
        """A view of the weight's core, or of the same place in a tensor of its shape."""
        values = weight.detach() if values is None else values
        return values[self._corners[weight]] if weight in self._corners else values

    def outside(self, weight: Tensor, values: Tensor) -> list[Tensor]:
        """Views of all that `of` leaves out."""
        if weight not in self._corners:
            return []
        rows, columns = self._corners[weight]
        return [values[rows.stop :], values[rows, columns.stop :]]

    def confine(self, optimizer: object) -> None:
        """Of an optimizer that knows nothing of the core, each step outside it is undone.

        Blanking its gradients would not do. Weight decay would go on and erase those weights.
        """
        if isinstance(optimizer, Confinable):
            optimizer.confine(self)
        else:
            self._held = {w: [part.clone() for part in self.outside(w, w.detach())] for w in self._corners}

    def after_step(self) -> None:
        for weight, held in self._held.items():
            for part, values in zip(self.outside(weight, weight.detach()), held, strict=True):
                part.copy_(values)


@runtime_checkable
class Confinable(Protocol):
    def confine(self, core: Core) -> None: ...


def _corners(model: nn.Module, most_values: int) -> dict[Tensor, Corner]:
    layers = [module.weight for module in model.modules() if isinstance(module, Layer)]
    tables = tables_of(model)
    trained = {weight for weight in model.parameters() if weight.requires_grad}
    free_tables = {table.weight for table in tables if not table.sparse} & trained - set(layers)
    corners = _table_corners(free_tables, most_values // 2)
    left_values = max(most_values // 2, most_values - sum(table[corner].numel() for table, corner in corners.items()))
    return corners | _layer_corners(layers, set(layers) & trained - {table.weight for table in tables}, left_values)


def _table_corners(tables: set[Tensor], most_values: int) -> dict[Tensor, Corner]:
    columns = max(LEAST_COLUMNS, most_values // max(1, sum(map(len, tables))))
    return {table: (slice(len(table)), slice(columns)) for table in tables if table.shape[1] > columns}


def _layer_corners(weights: list[Tensor], free: set[Tensor], most_values: int) -> dict[Tensor, Corner]:
    at = partial(_corners_at, weights, free)
    cuttable = at(LEAST_WIDTH)

    def is_too_wide(width: int) -> bool:
        corners = at(width)
        return sum(weight[corners.get(weight, ...)].numel() for weight in cuttable) > most_values

    widths = range(LEAST_WIDTH + 1, max((len(weight) for weight in weights), default=0) + 1)
    return at(LEAST_WIDTH + bisect.bisect_left(widths, True, key=is_too_wide))


def _corners_at(weights: list[Tensor], free: set[Tensor], width: int) -> dict[Tensor, Corner]:
    """For each free weight that loses anything when no hidden layer keeps more than `width` units."""
    rows, columns = [len(w) for w in weights], [w.shape[1] for w in weights]
    for later, reader in enumerate(weights):
        for earlier, writer in enumerate(weights[:later]):
            units = len(writer)
            flattened = earlier == later - 1 and writer.ndim > reader.ndim and reader.shape[1] % units == 0
            if units > width and (reader.shape[1] == units or flattened):
                rows[earlier], columns[later] = width, reader.shape[1] // units * width
    sizes = zip(weights, rows, columns, strict=True)
    return {w: (slice(r), slice(c)) for w, r, c in sizes if w in free and (r, c) != w.shape[:2]}
