"""How good a model is on some rows."""

import copy
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from numbers import Real
from typing import Any

import torch
from torch import Tensor, nn

from skerry.data.batches import IGNORED, Data, add_counts, for_model, in_order, row_count, unguarded
from skerry.errors import BadInput
from skerry.formats.score import Metric, headline, numbers
from skerry.tasks.loading import Task
from skerry.tasks.objective import Objective, class_axis, split

BATCH_ROWS = 256
LEAST_VARIANCE = 1e-12  # of a target's mean square; less is rounding, and the target is constant
MOST_LISTED = 256  # targets or flags whose scores are given one by one

Scores = dict[str, Any]
Predictions = Iterable[tuple[Tensor, Tensor]]  # outputs and targets, batch by batch


def score(task: Task, model: nn.Module, data: Data) -> Scores:
    """`rows`, the usual scores for the kind of task, and the task's own metrics, which replace those of the same name.

    A task that has neither gets `loss`, the mean of its own.
    """
    with evaluating(model), task.blamed("scoring the model"):
        objective = Objective.of(task.loss, model, data)
        scores: Scores = {}
        if objective.kind == "classes":
            scores = _class_scores(_predictions(model, data))
        elif objective.kind == "flags":
            scores = _flag_scores((objective.logits(each), flags) for each, flags in _predictions(model, data))
        elif objective.kind == "quantities":
            scores = _quantity_scores(_predictions(model, data))
        if task.metrics is not None:
            scores |= _numbers(task.metrics(_on_cpu(model), unguarded(data)), task)
        return {"rows": row_count(data), **(scores or _own_loss(task, model, data))}


def checked_headline(scores: Scores, chosen: Metric | None, task_name: str) -> Metric | None:
    if chosen is not None and not isinstance(scores.get(chosen.name), int | float):
        raise BadInput(
            f'training.metric: {task_name} gives no number named "{chosen.name}". '
            f"Name one of these, or have metrics(model, data) return it: {', '.join(numbers(scores))}."
        )
    return headline(scores, chosen)


@contextmanager
def evaluating(model: nn.Module) -> Iterator[None]:
    modes = [(module, module.training) for module in model.modules()]
    model.eval()
    try:
        with torch.no_grad():
            yield
    finally:
        for module, training in modes:
            module.training = training


def _predictions(model: nn.Module, data: Data) -> Predictions:
    for batch in in_order(data, BATCH_ROWS):
        parts = split(for_model(batch, model))
        assert parts is not None
        yield model(*parts[0]).detach().float().cpu(), parts[1].cpu()


def _class_scores(predictions: Predictions) -> Scores:
    """Percentages. A class without rows has a recall of None, and no part in the balanced accuracy."""
    right = rows = torch.zeros(0, dtype=torch.int64)
    for output, labels in predictions:
        axis, counted = class_axis(output, labels), labels != IGNORED
        assert axis is not None
        guesses, labels = output.argmax(axis)[counted], labels[counted].long()
        rows = add_counts(rows, labels.bincount(minlength=output.shape[axis]))
        right = add_counts(right, labels[guesses == labels].bincount(minlength=len(rows)))
    recall = 100 * right.double() / rows
    return {
        "accuracy": 100 * int(right.sum()) / int(rows.sum()),
        "balanced_accuracy": float(recall.nanmean()),
        "recall": _listed(recall),
        "class_rows": rows.tolist(),
    }


def _flag_scores(predictions: Predictions) -> Scores:
    """Percentages. The balanced accuracy and F1 are means over the flags; a flag that is never up has no F1."""
    counts = torch.zeros(())
    for logits, flags in _in_columns(predictions):
        raised, up, down = logits > 0, flags == 1, flags == 0
        counts = _add_columns(counts, torch.stack([raised & up, up, ~raised & down, down]).sum(1).double())
    found, up, spared, down = counts
    f1 = torch.where(up > 0, 2 * found / (found + up + down - spared), torch.nan)
    scores = {
        "accuracy": 100 * float((found + spared).sum() / (up + down).sum()),
        "balanced_accuracy": 100 * float(torch.stack([found / up, spared / down]).nanmean(0).nanmean()),
    }
    return scores | {
        "f1": 100 * float(f1.nanmean().nan_to_num()),
        "flag_recall": _listed(100 * found / up)[:MOST_LISTED],
    }


def _quantity_scores(predictions: Predictions) -> Scores:
    """`r2` is 100 x R², with each target that varies counting equally. `rmse` and `mae` are in the targets' units."""
    sums = torch.zeros(())
    for outputs, targets in _in_columns(predictions):
        known, targets = targets.isfinite(), targets.double()
        errors, targets = torch.where(known, outputs - targets, 0), torch.where(known, targets, 0)
        terms = known.double(), errors.square(), errors.abs(), targets, targets.square()
        sums = _add_columns(sums, torch.stack([term.sum(0) for term in terms]))
    count, squared, absolute, total, total_squares = sums
    spread = total_squares - total.square() / count
    varies = spread > LEAST_VARIANCE * total_squares
    r2 = torch.where(varies, 100 * (1 - squared / spread), torch.nan)
    scores: Scores = {"r2": float(r2[varies].mean())} if varies.any() else {}
    scores |= {"rmse": float((squared.sum() / count.sum()).sqrt()), "mae": float(absolute.sum() / count.sum())}
    return scores | ({"target_r2": _listed(r2)} if 1 < len(r2) <= MOST_LISTED else {})


def _in_columns(predictions: Predictions) -> Predictions:
    """One column for each value of a row."""
    for outputs, targets in predictions:
        yield outputs.reshape(len(targets), -1), targets.reshape(len(targets), -1)


def _add_columns(sums: Tensor, more: Tensor) -> Tensor:
    """Once rows turn out to differ in length, all their values count as one column."""
    fits = sums.ndim == 0 or sums.shape == more.shape
    return sums + more if fits else sums.sum(1, keepdim=True) + more.sum(1, keepdim=True)


def _own_loss(task: Task, model: nn.Module, data: Data) -> Scores:
    """Empty if the loss exists only in training mode, or for rows of the training data's form."""
    total = batches = 0.0
    try:
        with torch.enable_grad():  # it may take gradients itself
            for batch in in_order(data, BATCH_ROWS):
                total += float(Objective(None, task.loss).loss(model, for_model(batch, model)).detach())
                batches += 1
    except Exception:
        return {}
    return {"loss": total / batches}


def _numbers(given: object, task: Task) -> Scores:
    """Scores leave the site, so text, which may come from a row, is dropped."""

    def plain(value: Any) -> Any:
        value = value.tolist() if hasattr(value, "tolist") else value
        if isinstance(value, Mapping):
            return {str(name): plain(each) for name, each in value.items()}
        if isinstance(value, list | tuple):
            return [plain(each) for each in value]
        return value if isinstance(value, Real) else None

    if not isinstance(given, Mapping):
        raise BadInput(f"{task.name}: metrics() returned {type(given).__name__}. Return a dict of names and numbers.")
    return {name: value for name, value in plain(given).items() if value is not None}


def _listed(values: Tensor) -> list[float | None]:
    return [float(value) if value.isfinite() else None for value in values]


def _on_cpu(model: nn.Module) -> nn.Module:
    """A task's metrics are written for rows on the CPU, and may never have met a GPU in a rehearsal."""
    return copy.deepcopy(model).cpu() if next(model.parameters()).is_cuda else model
