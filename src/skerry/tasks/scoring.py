"""How good a model is on some rows, and whether it can take them at all."""

import copy
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import torch
from torch import Tensor, nn

from skerry.data.batches import IGNORED, Data, Rows, add_counts, for_model, in_order, label_counts, labels_of, row_count
from skerry.errors import BadInput
from skerry.tasks.loading import Task

BATCH_ROWS = 256


def score(task: Task, model: nn.Module, data: Data) -> dict[str, Any]:
    """`rows`, the task's own metrics and, for a classifier, `accuracy`, `balanced_accuracy` and `recall`.

    Those three are percentages. `recall` and `class_rows` have an entry for each class; a class without rows has a
    recall of None, and no part in the balanced accuracy. The task's metrics replace ours of the same name.
    """
    with _evaluating(model), task.blamed("scoring the model"):
        try:
            scores = _classification(model, data)
        except Exception:
            if task.loss is None:
                raise
            scores = {}  # only the task's own loss knows how to call this model
        own = task.metrics(_on_cpu(model), data) if task.metrics else {}
        plain = {name: value.tolist() if hasattr(value, "tolist") else value for name, value in own.items()}
    return {"rows": row_count(data), **scores, **plain}


def check_fit(task: Task, model: nn.Module, data: Data, place: str) -> None:
    """Raises BadInput unless the model can learn from these rows. `place` names them, as in "the data of north-1"."""
    with _evaluating(model), task.blamed(f"running the model on {place}"):
        batch = for_model(next(in_order(data, 8)), model)
        labels = labels_of(batch)
        if task.loss is not None:
            output = task.loss(model, batch)
            if not isinstance(output, Tensor) or output.numel() != 1:
                raise BadInput(f"{task.name}: loss() must return a tensor with one value. Take the batch's mean.")
        elif labels is None:
            raise BadInput(f"{task.name}: a row of {place} is not (features, label). Define loss(model, batch).")
        else:
            output = model(*batch[:-1])
            if not isinstance(output, Tensor):
                raise BadInput(f"{task.name}: the model returns {type(output).__name__}. Define loss(model, batch).")
            _check_labels(output, labels, data, f"{task.name}: {place}")
        if not output.isfinite().all():
            raise BadInput(f"{task.name}: the first rows of {place} give NaN or infinity. Drop or fill such values.")


def _check_labels(output: Tensor, labels: Tensor, data: Data, place: str) -> None:
    shapes = f"labels of shape {list(labels.shape[1:])}, and the model returns {list(output.shape[1:])} for a row"
    if labels.is_floating_point():
        if output.numel() != labels.numel():
            raise BadInput(f"{place} has float {shapes}. Make class labels integers, or define loss(model, batch).")
        return
    if (axis := class_axis(output, labels)) is None:
        raise BadInput(f"{place} has {shapes}. Return one score for each class, or define loss(model, batch).")
    classes, counts = output.shape[axis], label_counts(data)
    if counts is None or len(counts) > classes:
        seen = data.labels if isinstance(data, Rows) else labels
        wrong = len(counts) - 1 if counts is not None else "below 0" if seen.min() < 0 else "out of range"
        raise BadInput(
            f"{place} has a label {wrong}, but the model has {classes} classes. Number them from 0 to {classes - 1}."
        )


def class_axis(output: object, labels: Tensor) -> int | None:
    """Which axis of a model's output holds one score for each class, or None if it is no classifier's."""
    if not isinstance(output, Tensor) or labels.is_floating_point() or output.ndim != labels.ndim + 1:
        return None
    fits = (axis for axis in (labels.ndim, 1) if output.shape[:axis] + output.shape[axis + 1 :] == labels.shape)
    return next((axis for axis in fits if output.shape[axis] > 1), None)


def _classification(model: nn.Module, data: Data) -> dict[str, Any]:
    right = rows = torch.zeros(0, dtype=torch.int64)
    for batch in in_order(data, BATCH_ROWS):
        batch = for_model(batch, model)
        if (labels := labels_of(batch)) is None or (axis := class_axis(output := model(*batch[:-1]), labels)) is None:
            return {}
        counted = labels != IGNORED
        guesses, labels = output.argmax(axis)[counted].cpu(), labels[counted].long().cpu()
        rows = add_counts(rows, labels.bincount(minlength=output.shape[axis]))
        right = add_counts(right, labels[guesses == labels].bincount(minlength=len(rows)))
    recall = [100 * hits / count if count else None for hits, count in zip(right.tolist(), rows.tolist(), strict=True)]
    present = [value for value in recall if value is not None]
    return {
        "accuracy": 100 * int(right.sum()) / int(rows.sum()),
        "balanced_accuracy": sum(present) / len(present),
        "recall": recall,
        "class_rows": rows.tolist(),
    }


def _on_cpu(model: nn.Module) -> nn.Module:
    """A task's metrics are written for rows on the CPU, and may never have met a GPU in a rehearsal."""
    return copy.deepcopy(model).cpu() if next(model.parameters()).is_cuda else model


@contextmanager
def _evaluating(model: nn.Module) -> Iterator[None]:
    modes = [(module, module.training) for module in model.modules()]
    model.eval()
    try:
        with torch.no_grad():
            yield
    finally:
        for module, training in modes:
            module.training = training
