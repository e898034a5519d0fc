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
from typing import Any, Literal

import torch
from torch import Tensor, nn
from torch.nn import functional

from skerry.data.batches import Data, Rows, for_model, labels_of, row_count, shuffled

Loss = Callable[[nn.Module, Any], Tensor]
Kind = Literal["classes", "flags", "quantities"]

SAMPLED_ROWS, SAMPLED_BATCHES = 128, 32  # to tell flags from quantities
_RESHAPINGS = ("View", "Reshape", "Squeeze", "Unsqueeze", "Transpose", "Permute", "Select", "ToCopy")


@dataclass(frozen=True)
class Objective:
    """`kind` is None where only the task's own loss knows what the model's outputs mean."""

    kind: Kind | None
    own_loss: Loss | None = None
    gives_chances: bool = False  # of flags: the model ends in a sigmoid, and does not return logits

    @classmethod
    def of(cls, own_loss: Loss | None, model: nn.Module, data: Data) -> "Objective":
        """Runs the model on a few rows, in eval mode."""
        modes = [(module, module.training) for module in model.modules()]
        try:
            if (parts := split(for_model(next(shuffled(data, 2, [0])), model))) is None:
                return cls(None, own_loss)
            with torch.enable_grad():
                outputs = model.eval()(*parts[0])
        except Exception:
            if own_loss is None:
                raise
            return cls(None, own_loss)
        finally:
            for module, training in modes:
                module.training = training
        if class_axis(outputs, parts[1]) is not None:
            return cls("classes", own_loss)
        if not isinstance(outputs, Tensor) or outputs.numel() != parts[1].numel():
            return cls(None, own_loss)
        return cls("flags", own_loss, _ends_in_sigmoid(outputs)) if has_flags(data) else cls("quantities", own_loss)

    @property
    def recipe_loss(self) -> Loss | None:
        """None leaves classes to the recipe, which adjusts cross-entropy for a site's own mix of them."""
        return None if self.kind == "classes" and self.own_loss is None else self.loss

    def loss(self, model: nn.Module, batch: Any) -> Tensor:
        if self.own_loss is not None:
            return self.own_loss(model, batch)
        parts = split(batch)
        assert parts is not None
        return self.of_outputs(model(*parts[0]), parts[1])

    def of_outputs(self, outputs: Tensor, targets: Tensor) -> Tensor:
        outputs = outputs.float()
        if (axis := class_axis(outputs, targets)) is not None:
            return functional.cross_entropy(outputs.movedim(axis, -1).flatten(0, -2), targets.flatten().long())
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


def has_flags(data: Data) -> bool:
    if isinstance(data, Rows):
        return _are_flags(data.labels)
    batches = shuffled(data, min(SAMPLED_ROWS, row_count(data)), [0])
    return all((parts := split(next(batches))) and _are_flags(parts[1]) for _ in range(SAMPLED_BATCHES))


def _are_flags(labels: Tensor) -> bool:
    return bool(((labels == 0) | (labels == 1) | labels.isnan()).all())


def _ends_in_sigmoid(outputs: Tensor) -> bool:
    step = outputs.grad_fn
    while step is not None and step.name().startswith(_RESHAPINGS):
        step = step.next_functions[0][0]
    return step is not None and step.name().startswith("Sigmoid")
