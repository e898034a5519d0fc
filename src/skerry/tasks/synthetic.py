"""What the generated workloads have in common."""

import math
from collections.abc import Sequence
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

Labels = NDArray[np.int64]
Arrays = tuple[NDArray[Any], Labels]


class Source(Protocol):
    """One site's generator of rows."""

    size: int  # its number of training rows

    def heldout_rows(self, count: int) -> Arrays: ...


def pool_heldout(sources: Sequence[Source], rows: int) -> Arrays:
    """About `rows` held-out rows, from each site in proportion to its size."""
    total = sum(source.size for source in sources)
    parts = [source.heldout_rows(math.ceil(rows * source.size / total)) for source in sources]
    return np.concatenate([features for features, _ in parts]), np.concatenate([labels for _, labels in parts])
