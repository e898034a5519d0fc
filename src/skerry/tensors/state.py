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
    return tensors_digest({name: state[spec.name] for spec in layout.tensors for name in (spec.name, *spec.aliases)})


def tensors_digest(tensors: State) -> str:
    """Of every tensor under each of its names, as a model file holds them. So a file can be checked on its own."""
    digest = blake3()
    for name, values in sorted(tensors.items()):
        if (
            name.startswith(SCALES_PREFIX)
            and values.tobytes() == np.arange(2, dtype="f4").repeat(values.size // 2).tobytes()
        ):
            continue  # scales that change nothing, so that a model has one digest whether or not it may be scaled
        digest.update(f"{name} {values.dtype.name} {list(values.shape)}\0".encode())
        digest.update(np.ascontiguousarray(values).reshape(-1).view(np.uint8).data)
    return digest.hexdigest()
