"""What a model is asked to predict, and the loss for it when the task gives none.

| A row                                            | Kind       | Loss                 |
| ------------------------------------------------ | ---------- | -------------------- |
| an integer label, and one output for each class  | classes    | cross-entropy        |
| labels that are all 0 or 1, one output for each  | flags      | binary cross-entropy |
| any other labels, one output for each            | quantities | squared error        |
| no label, and an output shaped like the features | quantities | squared error        |
"""

from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from itertools import islice
from typing import Any

import torch
from torch import Tensor, nn
from torch.nn import functional

from skerry.data.batches import Data, Rows, for_model, labels_of, row_count, shuffled
from skerry.formats.plan import Kind
from skerry.tasks.outputs import are_chances, class_axes, line_up
from skerry.tasks.undo import modes_kept, random_state_kept

Loss = Callable[[nn.Module, Any], Tensor]
Adjust = Callable[[Tensor, Tensor], Tensor]  # changes the scores of classes, given the labels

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

    @classmethod
    def of(cls, own_loss: Loss | None, model: nn.Module, data: Data, kind: Kind | None = None) -> "Objective":
        """Runs the model on a few rows, in eval mode. Unless it is told their `kind`, it goes by these rows."""
        try:
            if (parts := split(for_model(next(shuffled(data, 2, [0])), model))) is None:
                return cls(None, own_loss)
            outputs = _outputs(model, parts[0])
        except Exception:
            if own_loss is None:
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
        if chances is None and may_be_flags and (chances := _takes_chances(own_loss, model, data, outputs)) is None:
            return cls(None, own_loss, doubt=_UNCLEAR_CHANCES)
        kind = kind if kind in ("flags", "quantities") else "quantities" if vote < 0 else "flags"
        return cls(kind, own_loss, bool(chances), vote)

    @property
    def recipe_loss(self) -> Loss | None:
        """None leaves classes to the recipe, which adjusts cross-entropy for a site's own mix of them."""
        return None if self.kind == "classes" and self.own_loss is None else self.loss

    def loss(self, model: nn.Module, batch: Any, adjust: Adjust | None = None) -> Tensor:
        if self.own_loss is not None:
            return self.own_loss(model, batch)
        parts = split(batch)
        assert parts is not None
        return self.of_outputs(model(*parts[0]), parts[1], adjust)

    def of_outputs(self, outputs: Tensor, targets: Tensor, adjust: Adjust | None = None) -> Tensor:
        outputs = outputs.float()
        if (axis := class_axis(outputs, targets, self.classes_first)) is not None:
            outputs, labels = outputs.movedim(axis, -1).flatten(0, -2), targets.flatten().long()
            return functional.cross_entropy(adjust(outputs, labels) if adjust else outputs, labels)
        targets = targets.float().reshape(outputs.shape)
        if self.kind != "flags":
            return functional.mse_loss(outputs, targets)
        return functional.binary_cross_entropy_with_logits(self.logits(outputs), targets)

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
    with modes_kept(model), torch.enable_grad():
        outputs = model.eval()(*arguments)
        if (last := getattr(outputs, "grad_fn", None)) is not None and last.name().startswith("Compiled"):
            with torch.compiler.set_stance("force_eager"):
                return model(*arguments)
    return outputs


def _proven_axes(own_loss: Loss | None, model: nn.Module, data: Data) -> list[int]:
    """The axis of the classes, if other rows show it, or if the task's loss likes right answers best along it."""

    def loss_along(axis: int) -> float:
        assert own_loss is not None
        right = functional.one_hot(labels.clamp(0), outputs.shape[axis]).movedim(-1, axis).to(outputs.dtype)
        return loss_if(right, own_loss, model, batch).item()

    with suppress(Exception):
        for rows in islice(shuffled(data, 2, [0]), SHAPED_BATCHES):
            arguments, labels = split(batch := for_model(rows, model))  # type: ignore[misc]
            if len(axes := class_axes(outputs := _outputs(model, arguments), labels)) < 2:
                return axes
            if own_loss is not None and (losses := list(map(loss_along, axes)))[0] != losses[1]:
                return [axes[losses[1] < losses[0]]]
    return []


def _takes_chances(own_loss: Loss | None, model: nn.Module, data: Data, outputs: Tensor) -> bool | None:
    """Outputs that equal the flags are perfect as chances, and hardly better than the opposite as logits."""
    if own_loss is not None:
        with suppress(Exception):
            batch = for_model(next(shuffled(data, 2, [0])), model)
            flags = batch[-1].reshape(outputs.shape).to(outputs.dtype)
            right, unsure, wrong = (
                loss_if(each, own_loss, model, batch).item() for each in (flags, 0 * flags + 0.5, 1 - flags)
            )
            return True if 0 <= right < unsure / 10 else False if right < unsure < wrong < 4 * unsure else None
    return None


def loss_if(outputs: Tensor, own_loss: Loss, model: nn.Module, batch: Any) -> Tensor:
    with modes_kept(model), random_state_kept(), model.eval().register_forward_hook(lambda *_: outputs):
        return own_loss(model, batch)


def _flags_vote(data: Data) -> int:
    batches = islice(shuffled(data, min(SAMPLED_ROWS, row_count(data)), [0]), SAMPLED_BATCHES)
    parts = [data.labels] if isinstance(data, Rows) else [part[1] for part in map(split, batches) if part]
    labels = torch.cat([part.flatten() for part in parts]).float().nan_to_num()
    return int(labels.min() < labels.max()) if ((labels == 0) | (labels == 1)).all() else -1
