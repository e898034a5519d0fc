"""A task's targets, outputs and loss, as its contract gives them.

| Kind       | Targets                      | Outputs                   | Default loss         |
| ---------- | ---------------------------- | ------------------------- | -------------------- |
| classes    | integers, or -100 if unknown | logits on the last axis   | cross-entropy        |
| flags      | 0 to 1, or NaN if unknown    | one logit for each target | binary cross-entropy |
| quantities | floats, or NaN if unknown    | one value for each target | squared error        |
"""

from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from typing import Any

import torch
from torch import Tensor, nn
from torch.nn import functional

from skerry.data.batches import IGNORED, Data, Table, label_counts
from skerry.data.devices import ranges_checked, tolerated
from skerry.data.types import widened
from skerry.formats.plan import Kind
from skerry.tasks.contract import PLAIN, Contract, Parts
from skerry.tasks.scaling.loss_scale import LossScale
from skerry.tasks.undo import buffers_kept, modes_kept

Loss = Callable[[nn.Module, Any], Tensor]
Adjust = Callable[[Tensor, Tensor], Tensor]  # changes the scores of classes or flags, given the labels

_SHIFTS = "_skerry_shifts"  # an attribute of the model


@dataclass(frozen=True)
class Objective:
    """`kind` is None where only the task's own loss knows what the model's outputs mean."""

    kind: Kind | None
    own_loss: Loss | None = None
    contract: Contract = PLAIN

    @property
    def recipe_loss(self) -> Loss | None:
        """None leaves classes to the recipe, which adjusts cross-entropy for a site's own mix of them."""
        return None if self.kind == "classes" and self.own_loss is None else self.loss

    def split(self, batch: Any) -> Parts | None:
        """With the targets written as in the table above. None for a batch that needs a `split`, and has none."""
        parts = self.contract.parts(batch)
        return parts and parts._replace(targets=self._as_usual(parts.targets))

    def parts(self, batch: Any) -> Parts:
        """For a batch that must have targets."""
        if (parts := self.split(batch)) is None:
            raise TypeError("a row is not (features, label), and the task's contract has no split")
        return parts

    def targets(self, batch: Any) -> Tensor:
        return self.parts(batch).targets

    def outputs(self, model: nn.Module, parts: Parts) -> Tensor:
        with ranges_checked(model):
            outputs = widened(self.contract.scores(parts.run(model)))
        for shift in vars(model).get(_SHIFTS, ()):
            outputs = shift(outputs)
        return outputs

    def loss(self, model: nn.Module, batch: Any, adjust: Adjust | None = None) -> Tensor:
        with ranges_checked(model):
            if self.own_loss is not None:
                return LossScale.of(model).divided(self.own_loss(model, batch))
            run = partial(self.outputs, model, parts := self.parts(batch))
            value = counted(model, run, run(), parts.targets, partial(self.of_outputs, adjust=adjust))
            return LossScale.of(model).divided(value)

    def evaluated(self, model: nn.Module, batch: Any) -> float:
        """Some losses take gradients themselves, or exist only in training mode. The model's parts keep their mode."""
        with tolerated():
            return self.loss(model, batch).item()
        with modes_kept(model), buffers_kept(model), torch.enable_grad():
            model.training = True
            return self.loss(model, batch).item()

    def row_losses(self, model: nn.Module, batch: Any) -> Tensor:
        """By the default loss, also for a task that has its own. 0 for a row without a target."""
        outputs, targets = self.outputs(model, parts := self.parts(batch)), parts.targets
        known = are_known(targets)
        if self._has_classes(outputs, targets):
            losses = functional.cross_entropy(outputs.flatten(0, -2), targets.flatten().long(), reduction="none")
        else:
            run, targets = partial(self.outputs, model, parts), targets.nan_to_num().to(outputs).reshape(outputs.shape)
            losses = counted(model, run, outputs, targets, partial(self._of_values, reduction="none"))
        return (losses.reshape(known.shape) * known).sum(1) / known.sum(1).clamp(min=1)

    def of_outputs(self, outputs: Tensor, targets: Tensor, adjust: Adjust | None = None) -> Tensor:
        """The default loss."""
        if self._has_classes(outputs := widened(outputs), targets):
            outputs, labels = outputs.flatten(0, -2), targets.flatten().long()
            return functional.cross_entropy(adjust(outputs, labels) if adjust else outputs, labels)
        targets = targets.to(outputs.dtype).reshape(outputs.shape)
        outputs = adjust(outputs, targets) if adjust and self.kind == "flags" else outputs
        if self.contract.predicts and (gaps := targets.isnan()).any():  # without a contract, such rows are skipped
            outputs, targets = outputs[~gaps], targets[~gaps]
        return self._of_values(outputs, targets)

    def class_counts(self, data: Data) -> Tensor | None:
        """The rows of each class, from 0 to the highest. None unless the targets are the numbers of classes."""
        if self.kind != "classes":
            return None
        is_as_written = isinstance(data, Table) and not self.contract.has_split and self.contract.missing is None
        return label_counts(data, None if is_as_written else self.targets)

    def _has_classes(self, outputs: Tensor, targets: Tensor) -> bool:
        return has_class_axis(outputs, targets) if self.kind is None else self.kind == "classes"

    @property
    def _of_values(self) -> Callable[..., Tensor]:
        return functional.binary_cross_entropy_with_logits if self.kind == "flags" else functional.mse_loss

    def _as_usual(self, targets: Tensor) -> Tensor:
        if self.kind == "classes" and targets.is_floating_point():
            targets = targets.nan_to_num(IGNORED)
            targets = targets if targets.frac().any() else targets.long()
        if not targets.is_floating_point():
            targets = targets.squeeze(1) if targets.shape[1:] == (1,) else targets
            targets = targets.double() if self.kind in ("flags", "quantities") else targets
        if (missing := self.contract.missing) is not None:
            targets, gap = (targets, torch.nan) if targets.is_floating_point() else (targets.long(), IGNORED)
            targets = targets.masked_fill(targets == missing, gap)
        return targets.masked_fill(targets < 0, torch.nan) if self.kind == "flags" else targets


@contextmanager
def shifted_outputs(model: nn.Module, shifts: Sequence[Callable[[Tensor], Tensor]]) -> Iterator[None]:
    """Meanwhile the default loss and the scores get the model's outputs with these changes."""
    before = vars(model).get(_SHIFTS, ())
    vars(model)[_SHIFTS] = (*before, *shifts)
    try:
        yield
    finally:
        vars(model)[_SHIFTS] = before
        if not before:
            del vars(model)[_SHIFTS]


def counted(
    model: nn.Module, run: Callable[[], Tensor], outputs: Tensor, targets: Tensor, loss: Callable[..., Tensor]
) -> Tensor:
    """The loss of the outputs that `run` has given. Quantities of unlike spreads count alike."""
    is_plain = not line_up(outputs, targets)
    return loss(outputs, targets) if is_plain else LossScale.of(model).counted(model, run, outputs, targets, loss)


def are_known(targets: Tensor) -> Tensor:
    """With a line for each row."""
    return (targets.isfinite() if targets.is_floating_point() else targets.long() != IGNORED).reshape(len(targets), -1)


def has_class_axis(outputs: object, labels: Tensor, axis: int = -1) -> bool:
    """Whether the labels are integers, and that axis of the outputs has several scores for each."""
    if not isinstance(outputs, Tensor) or labels.is_floating_point() or outputs.ndim != labels.ndim + 1:
        return False
    return outputs.shape[axis] > 1 and outputs.select(axis, 0).shape == labels.shape


def line_up(outputs: object, targets: Tensor) -> bool:
    """Whether there is an output in the place of each target. Only axes of length 1 may differ."""
    return isinstance(outputs, Tensor) and outputs.squeeze().shape == targets.squeeze().shape
