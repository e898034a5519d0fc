"""`skerry.Contract`: what a task's rows and outputs mean. No other file takes a batch apart. See docs/contract.md."""

import copy
from collections import UserDict
from collections.abc import Callable, Mapping, Sequence
from dataclasses import KW_ONLY, dataclass, field
from numbers import Real
from typing import Any, ClassVar, NamedTuple

from torch import Tensor, nn

from skerry.data.nested import leaves
from skerry.errors import BadInput
from skerry.formats.lineage import MAY_MISS, Predicts
from skerry.formats.roles import Weights


@dataclass(frozen=True)
class _Predictions:
    """`names` has one name for each output. A target that equals `missing` is unknown, as NaN and -100 labels are."""

    kind: ClassVar[Predicts]
    names: Sequence[str] = ()
    _: KW_ONLY
    missing: float | None = None

    def __post_init__(self) -> None:
        if not isinstance(self.names, list | tuple) or not all(isinstance(name, str) for name in self.names):
            raise TypeError('give the names as a list, such as ["ok", "gear", "ice"], or give none')
        if not isinstance(self.missing, Real | None):
            raise TypeError("missing must be one number, such as -1")


@dataclass(frozen=True)
class _Faults(_Predictions):
    """`retired` has the names or numbers of outputs that the model may forget, or that it never learned."""

    _: KW_ONLY
    retired: Sequence[str | int] = ()

    def __post_init__(self) -> None:
        super().__post_init__()
        if not isinstance(self.retired, list | tuple) or any(
            each not in self.names and not (type(each) is int and each >= 0) for each in self.retired
        ):
            raise TypeError('retired must list numbers of outputs, or some of the names: Classes(["ok", "ice"], ...)')


class Classes(_Faults):
    """A target is the number of a class. The outputs have one logit for each class, on their last axis."""

    kind = "classes"


class Flags(_Faults):
    """A target is 1 for a fault, 0 for none, and NaN or negative if unknown. The outputs have a logit for each."""

    kind = "flags"


class Quantities(_Predictions):
    """The outputs are meant to equal the targets."""

    kind = "quantities"


class Other(_Predictions):
    """Only the task's `loss` and `metrics` know what the outputs mean."""

    kind = "other"


class Parts(NamedTuple):
    """What the model is called with for a batch, and the batch's targets."""

    args: tuple[Any, ...]
    kwargs: dict[str, Any]
    targets: Tensor

    @property
    def features(self) -> Any:
        """The first input."""
        return next(leaves((self.args, self.kwargs)))

    def run(self, model: nn.Module) -> Any:
        return model(*self.args, **self.kwargs)


def targets_last(batch: Any) -> tuple[Any, Tensor] | None:
    """The default split. Features alone are their own targets, as for an autoencoder."""
    parts = (batch,) if isinstance(batch, Tensor) else batch
    if not (isinstance(parts, tuple | list) and parts and isinstance(parts[-1], Tensor)):
        return None
    return tuple(parts[:-1] or parts), parts[-1]


def only_pairs(batch: Any) -> tuple[Any, Tensor] | None:
    """The default beside a loss that is given the whole batch. A third tensor could be anything, such as weights."""
    return None if isinstance(batch, tuple | list) and len(batch) > 2 else targets_last(batch)


def likeliest_class(batch: Any) -> tuple[Any, Tensor] | None:
    """The default beside torch's cross-entropy, which takes floats for the chances of the classes."""
    if (found := targets_last(batch)) and found[1].is_floating_point() and found[1].shape[1:2] > (1,):
        return found[0], found[1].argmax(1)
    return found


@dataclass(frozen=True)
class Contract:
    """A task states it as `CONTRACT = skerry.Contract(...)`. A task of plain `(x, y)` rows needs none.

    Args:
        predicts: `Classes()`, `Flags()`, `Quantities()` or `Other()`.
        split: from a batch to `(inputs, targets)`. The inputs are a tensor, a tuple of arguments or a dict of keywords.
        outputs: from what the model returns to the logits or quantities.
        weights: from patterns of parameters' names, in which * stands for any text, to their `Weights`.
        may_miss: the share of the fleet's rows whose sites may miss the end of the run before `verify` fails it.
        earlier_rows: False drops the rows that sites have kept, once the same readings call for other outputs.
    """

    predicts: Classes | Flags | Quantities | Other | None = None
    _: KW_ONLY
    split: Callable[[Any], tuple[Any, Tensor] | None] = targets_last
    outputs: Callable[[Any], Tensor] | None = None
    weights: Mapping[str, Weights] = field(default_factory=dict, hash=False)
    may_miss: float = MAY_MISS
    earlier_rows: bool = True

    def __post_init__(self) -> None:
        if not isinstance(self.predicts, _Predictions | None):
            raise TypeError("predicts must be skerry.Classes(), Flags(), Quantities() or Other(), with the parentheses")
        if not (callable(self.split) and (self.outputs is None or callable(self.outputs))):
            raise TypeError("split and outputs must be functions, such as split=lambda batch: (batch[0], batch[1])")
        if not (isinstance(self.may_miss, int | float) and 0 <= self.may_miss <= 0.5):
            raise TypeError("may_miss must be a share from 0 to 0.5, such as 0.25")
        pairs = self.weights.items() if isinstance(self.weights, Mapping) else [(None, None)]
        if not all(isinstance(pattern, str) and isinstance(each, Weights) for pattern, each in pairs):
            raise TypeError('weights must be a dict, such as weights={"*.frequency": skerry.Weights(rate=0.3)}')

    @property
    def has_split(self) -> bool:
        return self.split not in (targets_last, only_pairs, likeliest_class)

    @property
    def missing(self) -> float | None:
        return self.predicts.missing if self.predicts else None

    @property
    def names(self) -> tuple[str, ...]:
        return tuple(self.predicts.names) if self.predicts else ()

    @property
    def retired(self) -> tuple[int, ...]:
        retired = self.predicts.retired if isinstance(self.predicts, _Faults) else ()
        return tuple(sorted({self.names.index(each) if isinstance(each, str) else each for each in retired}))

    def parts(self, batch: Any) -> Parts | None:
        """With the targets as they are written. None for a batch that needs a `split`, and has none."""
        batch = copy.copy(batch) if isinstance(batch, dict | UserDict | list) else batch  # `split` may pop from it
        if (found := self.split(batch)) is None and not self.has_split:
            return None
        if not (isinstance(found, tuple | list) and len(found) == 2 and isinstance(found[1], Tensor)):
            raise BadInput("The contract's split must return (inputs, targets), with the targets in one tensor.")
        inputs, targets = found
        if isinstance(inputs, Mapping):
            return Parts((), dict(inputs), targets)
        return Parts(tuple(inputs) if type(inputs) in (tuple, list) else (inputs,), {}, targets)

    def place_of_targets(self, batch: Any) -> int | None:
        """Among the batch's tensors, of which the last has the place -1. None if they are not one of those."""
        tensors, parts = [each for each in leaves(batch) if isinstance(each, Tensor)], self.parts(batch)
        places = (place for place in range(-1, -1 - len(tensors), -1) if parts and tensors[place] is parts.targets)
        return next(places, None)

    def scores(self, result: Any) -> Any:
        """The outputs in what the model has returned."""
        return result if self.outputs is None else self.outputs(result)


PLAIN = Contract()
