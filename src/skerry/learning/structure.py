"""What can be told of a model from its modules' kinds and the order in which they were declared."""

from collections.abc import Iterator
from itertools import pairwise
from typing import Any

from torch import nn

Layer = nn.Linear | nn.Conv1d | nn.Conv2d | nn.Conv3d  # its weight has a row for each output
Weighted = nn.Linear | nn.modules.conv._ConvNd  # transposed convolutions too
Table = nn.Embedding | nn.EmbeddingBag


def tables_of(model: nn.Module) -> list[Table]:
    return [module for module in model.modules() if isinstance(module, Table)]


def followed_by(model: nn.Module, kind: Any) -> Iterator[tuple[Weighted, Any]]:
    """Each layer that a module of that kind directly follows."""
    modules = [m for m in model.modules() if isinstance(m, kind) or next(m.parameters(recurse=False), None) is not None]
    return (
        (layer, after) for layer, after in pairwise(modules) if isinstance(layer, Weighted) and isinstance(after, kind)
    )
