"""Tensors that share memory without being one tensor, as `nn.Parameter(other.weight.t())` does.

Each would be rounded, scaled and given a gradient by itself, and loading the final model would keep only the last.
"""

from collections.abc import Mapping
from types import SimpleNamespace
from typing import Any

import numpy as np
from numpy.lib.array_utils import byte_bounds
from numpy.typing import NDArray
from torch import Tensor, nn

from skerry.errors import BadInput
from skerry.formats.layout import Layout


def check_no_overlaps(tensors: Mapping[str, Tensor]) -> None:
    """Parts of one block of memory that lie apart are fine, and so is a tensor with several names."""
    names = {tensor: name for name, tensor in tensors.items() if tensor.numel()}
    places = sorted(((_places(tensor), tensor) for tensor in names), key=lambda pair: byte_bounds(pair[0]))
    for index, (ours, tensor) in enumerate(places):
        end = byte_bounds(ours)[1]
        for theirs, other in places[index + 1 :]:
            if byte_bounds(theirs)[0] >= end:
                break
            if (tensor.requires_grad or other.requires_grad) and np.shares_memory(ours, theirs):
                first, second = sorted((names[tensor], names[other]))
                raise BadInput(
                    f"The model's {first} and {second} are different tensors in the same memory, so they cannot be "
                    "averaged. Keep one parameter and use it twice, as in F.linear(x, self.encoder.weight.t()), "
                    "or give each its own memory with .clone()."
                )


def check_no_new_ties(model: nn.Module, planned: Layout) -> None:
    """A forward pass or a loop may tie trained weights that the plan holds apart."""
    tensors = model.state_dict()
    trained = (spec.name for spec in planned.own_tensors if spec.trainable and spec.name in tensors)
    check_no_overlaps({name: tensors[name].detach().requires_grad_() for name in trained})


def _places(tensor: Tensor) -> NDArray[Any]:
    """An array at the tensor's addresses, which may be a GPU's. It must never be read."""
    width = tensor.element_size()
    interface = {
        "version": 3,
        "data": (tensor.data_ptr(), True),
        "shape": tuple(tensor.shape),
        "strides": tuple(width * stride for stride in tensor.stride()),
        "typestr": f"|V{width}",
    }
    return np.asarray(SimpleNamespace(__array_interface__=interface))
