"""The shapes of a model's state, without its values."""

import math

from msgspec import Struct


class TensorSpec(Struct, frozen=True):
    name: str
    shape: tuple[int, ...]
    dtype: str  # NumPy's name for it: "float32", "bfloat16", "int64", "bool"
    trainable: bool = True  # False for buffers and frozen parameters
    aliases: tuple[str, ...] = ()  # other names of the same tied tensor, which is sent once

    @property
    def size(self) -> int:
        return math.prod(self.shape)

    @property
    def is_float(self) -> bool:
        return "float" in self.dtype


class Layout(Struct, frozen=True):
    tensors: tuple[TensorSpec, ...]

    @property
    def size(self) -> int:
        return sum(tensor.size for tensor in self.tensors)

    @property
    def model_bytes(self) -> int:
        """M, the unit of budgets: the model's size in float32."""
        return 4 * self.size
