"""Whether a model can learn from some rows at all, found out before training begins."""

from collections.abc import Iterator
from contextlib import contextmanager
from itertools import permutations
from typing import Any

import torch
from torch import Tensor, nn

from skerry.data.batches import Data, Rows, for_model, shuffled, some_rows
from skerry.data.devices import host_copy, on_host, tolerated
from skerry.data.nested import leaves, with_leaves
from skerry.data.skipping import Guarded
from skerry.errors import BadInput, QuotingError
from skerry.tasks.checks.losses import broadcast_refusal
from skerry.tasks.checks.meaning import meaning_refusal, unplanned_flags_refusal
from skerry.tasks.loading import Task
from skerry.tasks.objective import Loss, Objective
from skerry.tasks.projection import breach, unstated_constraint
from skerry.tasks.tracing.rewrites import Projection, rewritten_weights, self_bounding
from skerry.tasks.undo import buffers_kept, modes_kept

TRIED_ROWS, TRIED_BATCHES = 2, 64
SHAPED_ROWS, MOST_RAGGED = 512, 2


def check_fit(task: Task, model: nn.Module, data: Data, place: str) -> Objective:
    """Raises BadInput unless the model can learn from these rows. `place` names them, as in "the data of north-1"."""
    with task.blamed(f"running the model on {place}"), on_host(model), _on_trial(model := host_copy(model)):
        _check_shapes(data, f"{task.name}: {place}")
        with task.blamed("project(model)"):
            breach(model)
        objective, batches = task.objective(model, data), shuffled(data, TRIED_ROWS, [0])
        if refusal := meaning_refusal(objective, model, data, f"{task.name}: {place}"):
            raise refusal
        are_taken_for_flags = objective.kind == "flags" and task.kind_source in ("the plan", "its rows")
        if are_taken_for_flags and (refusal := unplanned_flags_refusal(objective, some_rows(data, model), place)):
            raise refusal
        for tried in range(TRIED_BATCHES):  # training skips rows that give NaN, so any that do not are enough
            batch = for_model(next(batches), model)
            if task.loss is None and not tried:
                _check_labels(objective, model, batch, data, f"{task.name}: {place}")
            elif not tried and (refusal := broadcast_refusal(objective, model, some_rows(data, model), task.name)):
                raise refusal
            if task.loss and not (tried or Projection.on(model)):
                _check_writes(task.loss, model, batch)
            loss = objective.loss(model, batch)
            if not isinstance(loss, Tensor) or loss.numel() != 1:
                raise BadInput(f"{task.name}: loss() must return a tensor with one value. Take the batch's mean.")
            if loss.isfinite() or objective.loss(model, with_leaves(batch, map(_squashed, leaves(batch)))).isfinite():
                return objective
    raise BadInput(f"{task.name}: the rows of {place} give NaN or infinity. Drop or fill such values.")


def _check_writes(loss: Loss, model: nn.Module, batch: Any) -> None:
    written = rewritten_weights(model, [loss], batch)
    if names := [name for name, weight in model.named_parameters() if weight in written]:
        for name in sorted({*names} - self_bounding(model, batch)):
            raise unstated_constraint(name)


def _squashed(values: Any) -> Any:
    """Raw readings may overflow a loss that standardised ones will not."""
    return values / (1 + values.abs()) if isinstance(values, Tensor) and values.is_floating_point() else values


@contextmanager
def _on_trial(model: nn.Module) -> Iterator[None]:
    """As in training, since a loss may take gradients, or exist only then. The model is left as it was."""
    with modes_kept(model), buffers_kept(model), torch.random.fork_rng(devices=[]), torch.enable_grad():
        model.train()
        yield


def _check_shapes(data: Data, place: str) -> None:
    """A rare row of another shape is damaged, and is skipped. Many such rows are meant to be so."""
    if isinstance(data, Guarded) and data.collate is None:
        before = data.ragged_rows
        next(shuffled(data, min(SHAPED_ROWS, len(data)), [0]))
        if data.ragged_rows - before > MOST_RAGGED:
            raise BadInput(f"{place} has rows of different shapes. Define collate(rows), which makes a batch of them.")


def _check_labels(objective: Objective, model: nn.Module, batch: Any, data: Data, place: str) -> None:
    parts = objective.parts(batch)
    if objective.kind == "classes":
        seen = data.labels if isinstance(data, Rows) else parts.targets
        _check_classes(objective.outputs(model, parts).shape[-1], objective.class_counts(data), seen, place)
    elif parts.features is parts.targets and _transposes(model, parts.targets):
        remedy = "Transpose its output back, or define loss(model, batch)."
        raise BadInput(f"{place} has no labels, and the model swaps two axes of its features. {remedy}")


def _transposes(model: nn.Module, features: Tensor) -> bool:
    """Two axes of one length show which is which once one is cut short, if the model takes that."""
    for axis, other in permutations(range(1, features.ndim), 2):
        if features.shape[axis] == features.shape[other] > 1 and not features.equal(features.transpose(axis, other)):
            shorter = features.narrow(axis, 0, features.shape[axis] - 1)
            with tolerated():
                if model(shorter).shape == shorter.transpose(axis, other).shape:
                    return True
    return False


def _check_classes(classes: int, counts: Tensor | None, seen: Tensor, place: str) -> None:
    if counts is None or len(counts) > classes:
        wrong = len(counts) - 1 if counts is not None else "below 0" if seen.min() < 0 else "out of range"
        rest = f"but the model has {classes} classes. Number them from 0 to {classes - 1}."
        raise QuotingError(f"{place} has a label {wrong}, {rest}", f"{place} has a label out of range, {rest}")
