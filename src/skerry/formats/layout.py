"""The shapes of a model's state, without its values."""

import math
from collections.abc import Iterable

from msgspec import UNSET, Struct, UnsetType
from msgspec.structs import replace

from skerry.formats.lineage import Form, Inheritance
from skerry.formats.roles import Role, Weights
from skerry.formats.structure import SCALES_PREFIX, Probe, Scaling, Structure


class TensorSpec(Struct, frozen=True):
    name: str
    shape: tuple[int, ...]
    dtype: str  # NumPy's name for it: "float32", "bfloat16", "int64", "bool"
    trainable: bool = True  # False for buffers and frozen parameters
    aliases: tuple[str, ...] = ()  # other names of the same tied tensor, which is sent once
    core: tuple[int, int] | None = None  # only this many of its first rows and columns move; None stands for all
    changes: bool = False  # it is not trainable, and yet training is known to change it
    stated: Weights | UnsetType = UNSET  # by the task's contract

    @property
    def size(self) -> int:
        return math.prod(self.shape)

    @property
    def moving(self) -> int:
        """How many of its values training is expected to change."""
        if not (self.trainable or self.changes):
            return 0
        return self.size if self.core is None else math.prod((*self.core, *self.shape[2:]))

    @property
    def role(self) -> Role | None:
        return self.stated.role if self.stated else None

    @property
    def is_float(self) -> bool:
        return "float" in self.dtype


class Layout(Struct, frozen=True):
    tensors: tuple[TensorSpec, ...]
    structure: Structure | None = None  # None in a version 1 plan, and where tracing failed
    untraced: str = ""  # why tracing failed
    probe: Probe | None = None
    form: Form | UnsetType = UNSET  # which the manifest records for the next run. Plans up to 0.8.0 have neither
    inherited: Inheritance | UnsetType = UNSET
    zero_points: tuple[str, ...] | UnsetType = UNSET  # of quantised activations. Plans up to 0.14.0 list none
    has_clamp: bool | UnsetType = UNSET  # which its state dict does not show. Nor do plans up to 0.14.0

    @property
    def own_tensors(self) -> tuple[TensorSpec, ...]:
        """Those of the user's model. The others hold scales, which are averaged too, and then folded into these."""
        return tuple(tensor for tensor in self.tensors if not tensor.name.startswith(SCALES_PREFIX))

    @property
    def inheritance(self) -> Inheritance:
        return self.inherited or Inheritance()

    @property
    def scalings(self) -> tuple[Scaling, ...]:
        return self.structure.scalings if self.structure else ()

    @property
    def size(self) -> int:
        return sum(tensor.size for tensor in self.own_tensors)

    @property
    def plain(self) -> "Layout":
        """Only what the model's state dict shows."""
        return Layout(tuple(TensorSpec(t.name, t.shape, t.dtype, t.trainable, t.aliases) for t in self.own_tensors))

    @property
    def unscaled(self) -> "Layout":
        """A parent's weights keep the scales that they are expressed in."""
        return self.with_scalings(scaling for scaling in self.scalings if scaling.given or scaling.fixed)

    def with_scalings(self, scalings: Iterable[Scaling]) -> "Layout":
        kept = tuple(scalings)
        scales = (TensorSpec(each.name, (2, each.size), "float32", False, changes=True) for each in kept)
        structure = self.structure and replace(self.structure, scalings=kept)
        return replace(self, tensors=(*self.own_tensors, *scales), structure=structure)

    @property
    def trained(self) -> int:
        """How many weights train: the core, if the plan has one."""
        return sum(tensor.moving for tensor in self.tensors if tensor.trainable)

    @property
    def model_bytes(self) -> int:
        """M, the unit of budgets: the model's size in float32."""
        return 4 * self.size
