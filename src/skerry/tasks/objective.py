"""What a model is asked to predict, and the loss for it when the task gives none.

| A row                                            | Kind       | Loss                 |
| ------------------------------------------------ | ---------- | -------------------- |
| an integer label, and one output for each class  | classes    | cross-entropy        |
| labels that are all 0 or 1, one output for each  | flags      | binary cross-entropy |
| any other labels, one output for each            | quantities | squared error        |
| no label, and an output shaped like the features | quantities | squared error        |
"""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from itertools import islice
from typing import Any

import torch
from torch import Tensor, nn
from torch.nn import functional

from skerry.data.batches import Data, Rows, for_model, labels_of, row_count, shuffled
from skerry.data.devices import is_device_error, ranges_checked, tolerated
from skerry.data.types import widened
from skerry.formats.plan import Kind
from skerry.tasks.comparisons import Compared, Comparisons
from skerry.tasks.outputs import are_chances, class_axes, line_up
from skerry.tasks.scaling.standardized import Standardized
from skerry.tasks.undo import buffers_kept, modes_kept, random_state_kept

Loss = Callable[[nn.Module, Any], Tensor]
Adjust = Callable[[Tensor, Tensor], Tensor]  # changes the scores of classes or flags, given the labels

SAMPLED_ROWS, SAMPLED_BATCHES = 128, 32  # to tell flags from quantities
SHAPED_BATCHES = 8  # in which rows of varying length may show which axis holds the classes
_UNCLEAR_AXIS = (
    "the model returns {} for a row, so the classes could be on the first or the last axis. If they are first, add "
    "loss = nn.CrossEntropyLoss(). If they are last, define loss(model, batch)."
)
_UNCLEAR_CHANCES = (
    "a sigmoid comes after the model's last layer, so its outputs could be chances or logits. Add loss = nn.BCELoss() "
    "for chances, or loss = nn.BCEWithLogitsLoss() for logits."
)


@dataclass
class Objective:
    """`kind` is None where only the task's own loss knows what the model's outputs mean."""

    kind: Kind | None
    own_loss: Loss | None = None
    gives_chances: bool = False  # of flags: the model ends in a sigmoid, and does not return logits
    flags_vote: int = 0  # what these rows say: 1 for flags, -1 for quantities, and 0 if their labels never vary
    classes_first: bool = False  # their axis follows the rows', and is not the last
    doubt: str | None = None  # why the default loss cannot be used
    is_declared: bool = False  # the fleet file names a metric, and so says that outputs are meant as usual
    is_unsure: bool = False  # of a guess: then the default loss asks only what flags and quantities both would

    @classmethod
    def of(cls, own_loss: Loss | None, model: nn.Module, data: Data, kind: Kind | None = None) -> "Objective":
        """Runs the model on a few rows, in eval mode. Unless it is told their `kind`, it goes by these rows."""
        try:
            if (parts := split(batch := for_model(next(shuffled(data, 2, [0])), model))) is None:
                return cls(None, own_loss)
            outputs = _outputs(model, parts[0])
        except Exception as error:
            if own_loss is None or is_device_error(error):
                raise
            return cls(None, own_loss)
        if axes := class_axes(outputs, parts[1]):
            if len(axes) > 1 and (axes := _proven_axes(own_loss, model, data)) == []:
                return cls(None, own_loss, doubt=_UNCLEAR_AXIS.format(list(outputs.shape[1:])))
            return cls("classes", own_loss, classes_first=axes == [1])
        if not line_up(outputs, parts[1]):
            return cls(None, own_loss)
        vote, chances = _flags_vote(data), are_chances(outputs)
        may_be_flags = kind == "flags" or (kind != "quantities" and vote >= (0 if own_loss else 1))
        if chances is None and may_be_flags:
            if not (own_loss and (seen := compared(own_loss, model, batch)[1])):
                return cls(None, own_loss, doubt=_UNCLEAR_CHANCES)
            chances = not seen.are_logits
        kind = kind if kind in ("flags", "quantities") else "quantities" if vote < 0 else "flags"
        return cls(kind, own_loss, bool(chances), vote)

    @property
    def is_guess(self) -> bool:
        """Labels that never vary are taken for flags, and could be quantities."""
        return self.kind == "flags" and not (self.flags_vote or self.own_loss)

    @property
    def recipe_loss(self) -> Loss | None:
        """None leaves classes to the recipe, which adjusts cross-entropy for a site's own mix of them."""
        return None if self.kind == "classes" and self.own_loss is None else self.loss

    def loss(self, model: nn.Module, batch: Any, adjust: Adjust | None = None) -> Tensor:
        with ranges_checked(model):
            if self.own_loss is not None:
                return self.own_loss(model, batch)
            parts = split(batch)
            assert parts is not None
            return self.of_outputs(model(*parts[0]), parts[1], adjust)

    def of_outputs(self, outputs: Tensor, targets: Tensor, adjust: Adjust | None = None) -> Tensor:
        outputs = widened(outputs)
        if (axis := class_axis(outputs, targets, self.classes_first)) is not None:
            outputs, labels = outputs.movedim(axis, -1).flatten(0, -2), targets.flatten().long()
            return functional.cross_entropy(adjust(outputs, labels) if adjust else outputs, labels)
        targets = targets.to(outputs.dtype).reshape(outputs.shape)
        if self.kind != "flags":
            return functional.mse_loss(outputs, targets)
        logits = self.logits(outputs)
        is_short = (outputs.detach() > targets) != (targets == 1)  # above a 0, or below a 1
        weights = is_short.to(outputs.dtype) if self.is_unsure else None
        logits = adjust(logits, targets) if adjust else logits
        return functional.binary_cross_entropy_with_logits(logits, targets, weights)

    def logits(self, outputs: Tensor) -> Tensor:
        """Of flags. A flag is raised where its logit is above 0."""
        return (outputs * (1 - 2e-7) + 1e-7).logit() if self.gives_chances else outputs


def split(batch: Any) -> tuple[Sequence[Any], Tensor] | None:
    """The model's arguments and its targets. A batch of features alone is its own target, as for an autoencoder."""
    if (labels := labels_of(batch)) is not None:
        return batch[:-1], labels
    alone = batch[0] if isinstance(batch, tuple | list) and len(batch) == 1 else batch
    return ((alone,), alone) if isinstance(alone, Tensor) else None


def class_axis(output: object, labels: Tensor, first: bool = False) -> int | None:
    """Which axis of a model's output holds one score for each class, or None if it is no classifier's.

    `first` decides where two would fit.
    """
    return (min if first else max)(class_axes(output, labels), default=None)


def _outputs(model: nn.Module, arguments: Sequence[Any]) -> Any:
    """With a graph that shows each step, as that of a compiled model does not."""
    with modes_kept(model), torch.enable_grad(), ranges_checked(model):
        outputs = model.eval()(*arguments)
        if (last := getattr(outputs, "grad_fn", None)) is not None and last.name().startswith("Compiled"):
            with torch.compiler.set_stance("force_eager"):
                return model(*arguments)
    return outputs


def _proven_axes(own_loss: Loss | None, model: nn.Module, data: Data) -> list[int]:
    """The axis of the classes, if other rows show it, or the task's loss."""
    with tolerated():
        for rows in islice(shuffled(data, 2, [0]), SHAPED_BATCHES):
            arguments, labels = split(batch := for_model(rows, model))  # type: ignore[misc]
            if len(axes := class_axes(_outputs(model, arguments), labels)) < 2:
                return axes
            if own_loss and (seen := compared(own_loss, model, batch)[1]) and seen.axis:
                return [seen.axis]
    return []


def compared(own_loss: Loss, model: nn.Module, batch: Any) -> tuple[Tensor, Compared | None]:
    """The model's outputs in eval mode, and how the loss compares them with the batch's targets, if it does."""
    arguments, targets = split(batch)  # type: ignore[misc]
    with modes_kept(model), torch.no_grad():
        with random_state_kept(), ranges_checked(model):
            outputs = inner = model.eval()(*arguments)
        slack = 0.0
        if isinstance(model, Standardized) and (units := model.targets):  # whose loss gets standardised rows
            offset, gain = (units(torch.full(units.shape, at, device=targets.device).double()) for at in (0, 1))
            inner, targets, slack = (outputs - offset) / (gain - offset), (targets - offset) / (gain - offset), 0.01
        with tolerated():
            with random_state_kept(), (watch := Comparisons()):
                value = evaluated(own_loss, model, batch)
            if (seen := watch.of(inner, targets, slack)) or not line_up(inner, targets):
                return outputs, seen
            errors = inner.double() - targets.reshape(inner.shape)
            if any(math.isclose(value, each.mean(), rel_tol=1e-5) for each in (errors.square(), errors.abs())):
                return outputs, Compared()  # written by hand
    return outputs, None


def evaluated(own_loss: Loss, model: nn.Module, batch: Any) -> float:
    """Some losses take gradients themselves, or exist only in training mode. The model's parts stay in eval mode."""
    with ranges_checked(model):
        with tolerated():
            return own_loss(model, batch).item()
        with modes_kept(model), buffers_kept(model), torch.enable_grad():
            model.training = True
            return own_loss(model, batch).item()


def _flags_vote(data: Data) -> int:
    batches = islice(shuffled(data, min(SAMPLED_ROWS, row_count(data)), [0]), SAMPLED_BATCHES)
    parts = [data.labels] if isinstance(data, Rows) else [part[1] for part in map(split, batches) if part]
    labels = torch.cat([part.flatten() for part in parts]).float().nan_to_num()
    return int(labels.min() < labels.max()) if ((labels == 0) | (labels == 1)).all() else -1
