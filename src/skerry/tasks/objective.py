"""What a model is asked to predict, and the loss for it when the task gives none.

| A row                                            | Kind       | Loss                 |
| ------------------------------------------------ | ---------- | -------------------- |
| an integer label, and one output for each class  | classes    | cross-entropy        |
| labels that are all 0 or 1, one output for each  | flags      | binary cross-entropy |
| any other labels, one output for each            | quantities | squared error        |
| no label, and an output shaped like the features | quantities | squared error        |
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from itertools import islice
from typing import Any

import torch
from torch import Tensor, nn
from torch.nn import functional

from skerry.data.batches import Data, Rows, for_model, labels_of, row_count, shuffled
from skerry.formats.plan import Kind
from skerry.tasks.undo import modes_kept

Loss = Callable[[nn.Module, Any], Tensor]
Adjust = Callable[[Tensor, Tensor], Tensor]  # changes the scores of classes, given the labels

SAMPLED_ROWS, SAMPLED_BATCHES = 128, 32  # to tell flags from quantities
_RESHAPINGS = ("View", "Reshape", "Squeeze", "Unsqueeze", "Transpose", "Permute", "Select", "ToCopy")


@dataclass
class Objective:
    """`kind` is None where only the task's own loss knows what the model's outputs mean."""

    kind: Kind | None
    own_loss: Loss | None = None
    gives_chances: bool = False  # of flags: the model ends in a sigmoid, and does not return logits
    flags_vote: int = 0  # what these rows say: 1 for flags, -1 for quantities, and 0 if their labels never vary

    @classmethod
    def of(cls, own_loss: Loss | None, model: nn.Module, data: Data, kind: Kind | None = None) -> "Objective":
        """Runs the model on a few rows, in eval mode. Unless it is told their `kind`, it goes by these rows."""
        try:
            if (parts := split(for_model(next(shuffled(data, 2, [0])), model))) is None:
                return cls(None, own_loss)
            with modes_kept(model), torch.enable_grad():
                outputs = model.eval()(*parts[0])
        except Exception:
            if own_loss is None:
                raise
            return cls(None, own_loss)
        if class_axis(outputs, parts[1]) is not None:
            return cls("classes", own_loss)
        if not isinstance(outputs, Tensor) or outputs.numel() != parts[1].numel():
            return cls(None, own_loss)
        vote = _flags_vote(data)
        kind = kind if kind in ("flags", "quantities") else "quantities" if vote < 0 else "flags"
        return cls(kind, own_loss, _ends_in_sigmoid(outputs), vote)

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
        if (axis := class_axis(outputs, targets)) is not None:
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


def class_axis(output: object, labels: Tensor) -> int | None:
    """Which axis of a model's output holds one score for each class, or None if it is no classifier's."""
    if not isinstance(output, Tensor) or labels.is_floating_point() or output.ndim != labels.ndim + 1:
        return None
    fits = (axis for axis in (labels.ndim, 1) if output.shape[:axis] + output.shape[axis + 1 :] == labels.shape)
    return next((axis for axis in fits if output.shape[axis] > 1), None)


def _flags_vote(data: Data) -> int:
    batches = islice(shuffled(data, min(SAMPLED_ROWS, row_count(data)), [0]), SAMPLED_BATCHES)
    parts = [data.labels] if isinstance(data, Rows) else [part[1] for part in map(split, batches) if part]
    labels = torch.cat([part.flatten() for part in parts]).float().nan_to_num()
    return int(labels.min() < labels.max()) if ((labels == 0) | (labels == 1)).all() else -1


def _ends_in_sigmoid(outputs: Tensor) -> bool:
    step = outputs.grad_fn
    while step is not None and step.name().startswith(_RESHAPINGS):
        step = step.next_functions[0][0]
    return step is not None and step.name().startswith("Sigmoid")
