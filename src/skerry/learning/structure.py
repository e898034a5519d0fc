"""A model's layers by kind, the norm that follows each, and the tensors that follow others."""

from collections.abc import Iterable
from itertools import pairwise
from typing import Any

import numpy as np
from torch import nn

from skerry.formats.layout import Layout
from skerry.tasks.model import layout_of
from skerry.tensors.state import State

Layer = nn.Linear | nn.Conv1d | nn.Conv2d | nn.Conv3d  # its weight has a row for each output
Weighted = nn.Linear | nn.modules.conv._ConvNd  # transposed convolutions too
Table = nn.Embedding | nn.EmbeddingBag


def tables_of(model: nn.Module) -> list[Table]:
    return [module for module in model.modules() if isinstance(module, Table)]


def teachers_of(layout: Layout, average: State, initial: State) -> dict[str, str]:
    """Moving averages of trained tensors, which follow those in the passes."""
    trained = {tensor.name for tensor in layout.tensors if tensor.trainable and tensor.size}
    copies = layout.structure.copies if layout.structure else ()
    return {copy: of for copy, of in copies if of in trained and not np.array_equal(average[copy], initial[copy])}


def followed_by(model: nn.Module, kind: Any) -> list[tuple[Weighted, Any]]:
    """Each layer, with a norm of that kind that reads it alone.

    Where the plan holds no trace, the order of declaration stands in. `FleetNorm` checks each pair as it runs.
    """
    pairs: Iterable[tuple[nn.Module | None, nn.Module | None]]
    if (structure := layout_of(model).structure) is None:
        pairs = pairwise(m for m in model.modules() if isinstance(m, kind) or list(m.parameters(recurse=False)))
    else:
        modules = dict(model.named_modules())
        pairs = ((modules.get(layer), modules.get(norm)) for layer, norm in structure.norms)
    return [(layer, norm) for layer, norm in pairs if isinstance(layer, Weighted) and isinstance(norm, kind)]
