"""A model's state as NumPy arrays, one for each tensor of its layout."""

from collections.abc import Mapping
from typing import Any

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from skerry.formats.layout import Layout
from skerry.formats.structure import SCALES_PREFIX

State = Mapping[str, NDArray[Any]]


def state_digest(layout: Layout, state: State) -> str:
    return tensors_digest(
        {name: state[spec.name] for spec in layout.own_tensors for name in (spec.name, *spec.aliases)}
    )


def tensors_digest(tensors: State) -> str:
    """Of every tensor under each of its names, as a model file holds them. So a file can be checked on its own."""
    digest = blake3()
    for name, values in sorted(item for item in tensors.items() if not item[0].startswith(SCALES_PREFIX)):
        digest.update(f"{name} {values.dtype.name} {list(values.shape)}\0".encode())
        digest.update(np.ascontiguousarray(values).reshape(-1).view(np.uint8).data)
    return digest.hexdigest()
