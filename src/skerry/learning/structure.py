"""A model's layers by kind, and the norm that follows each."""

from collections.abc import Iterable
from itertools import pairwise
from typing import Any

from torch import nn

from skerry.tasks.model import layout_of

Layer = nn.Linear | nn.Conv1d | nn.Conv2d | nn.Conv3d  # its weight has a row for each output
Weighted = nn.Linear | nn.modules.conv._ConvNd  # transposed convolutions too
Table = nn.Embedding | nn.EmbeddingBag


def tables_of(model: nn.Module) -> list[Table]:
    return [module for module in model.modules() if isinstance(module, Table)]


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
