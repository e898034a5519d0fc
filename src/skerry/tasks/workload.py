"""What the built-in workloads have in common."""

import importlib.util
import math
from collections.abc import Sequence
from pathlib import Path
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray
from torch import Tensor, nn

from skerry.errors import BadInput

Labels = NDArray[np.int64]
Arrays = tuple[NDArray[Any], NDArray[Any]]  # features and labels


class Source(Protocol):
    """One site's generator of rows."""

    size: int  # its number of training rows

    def heldout_rows(self, count: int) -> Arrays: ...


class Residual(nn.Sequential):
    def forward(self, states: Tensor) -> Tensor:
        change: Tensor = super().forward(states)  # type: ignore[no-untyped-call]
        return states + change


def pool_heldout(sources: Sequence[Source], rows: int) -> Arrays:
    """About `rows` held-out rows, from each site in proportion to its size."""
    total = sum(source.size for source in sources)
    parts = [source.heldout_rows(math.ceil(rows * source.size / total)) for source in sources]
    return np.concatenate([features for features, _ in parts]), np.concatenate([labels for _, labels in parts])


def giant_count(sites: int) -> int:
    """How many sites, from index 0, together hold a third of all rows in the workloads that have giants."""
    return min(5, max(1, sites // 32))


def package_file(package: str, path: str) -> Path:
    """A data file of an optional package, found without importing the package's code."""
    spec = importlib.util.find_spec(package)
    if spec is None or spec.origin is None:
        raise BadInput(f"This workload's data is in the package {package}. Run: pip install {package}")
    return Path(spec.origin).parent / path
