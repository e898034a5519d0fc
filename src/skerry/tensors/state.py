"""A model's state as NumPy arrays, one for each tensor of its layout."""

from collections.abc import Mapping
from typing import Any

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from skerry.formats.layout import Layout

State = Mapping[str, NDArray[Any]]


def state_digest(layout: Layout, state: State) -> str:
    digest = blake3()
    for tensor in layout.tensors:
        digest.update(np.ascontiguousarray(state[tensor.name]).reshape(-1).view(np.uint8).data)
    return digest.hexdigest()
