"""What a task gives its models to carry, so that every copy of one has it too."""

from typing import Self

from torch import nn


class Attached:
    @classmethod
    def on(cls, model: nn.Module) -> Self | None:
        return vars(model).get(f"_skerry_{cls.__name__}")

    @classmethod
    def detach(cls, model: nn.Module) -> None:
        vars(model).pop(f"_skerry_{cls.__name__}", None)

    def attach(self, model: nn.Module) -> None:
        vars(model)[f"_skerry_{type(self).__name__}"] = self

    def __deepcopy__(self, _: object) -> Self:
        return self

    def __reduce__(self) -> tuple[type[None], tuple[()]]:
        """A model that is pickled takes nothing of its task along."""
        return type(None), ()
