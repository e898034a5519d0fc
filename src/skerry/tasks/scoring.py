"""How good a model is on some rows."""

import copy
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from functools import reduce
from numbers import Real
from operator import add
from typing import Any, NamedTuple

import torch
from msgspec import to_builtins
from torch import Tensor, nn

from skerry.data.batches import IGNORED, Data, for_model, in_order, row_count, unguarded
from skerry.data.usable import counted
from skerry.errors import BadInput
from skerry.formats.plan import Kind
from skerry.formats.score import TALLY, TALLY_ASIDE, Metric, headline, numbers
from skerry.formats.tally import Tally
from skerry.tasks.loading import Task
from skerry.tasks.objective import Objective, class_axis, split
from skerry.tasks.own_losses import aims_at_targets, ignored_targets, is_quiet, takes_a_side
from skerry.tasks.undo import modes_kept

BATCH_ROWS = 256
MOST_POOLED = 64  # classes, flags or targets whose sums a site sends, so that the fleet's scores can be pooled

Scores = dict[str, Any]


class Prediction(NamedTuple):
    """One column for each value of a row. A guess is a class, a flag or a quantity."""

    guesses: Tensor
    targets: Tensor
    classes: int = 0


def score(task: Task, model: nn.Module, data: Data) -> Scores:
    """`rows`, the usual scores for the kind of task, and the task's own metrics, which replace those of the same name.

    A task that has neither gets `loss`, the mean of its own.
    """
    with evaluating(model), task.blamed("scoring the model"):
        objective = task.objective(model, data)
        scores: Scores = {}
        rows: list[int] = []  # that each batch had left

        def batches() -> Iterator[Any]:
            for count, batch in counted(data, BATCH_ROWS):
                rows.append(count)
                yield batch

        if objective.kind is not None and aims_at_targets(objective, model, first := _telling_batch(data)):
            tally = reduce(add, (tally_of(objective.kind, *each) for each in predictions(objective, model, batches())))
            scores = tally.scores()
            if len(tally.sums[0]) <= MOST_POOLED:
                scores[TALLY if predicts_targets(objective, model, first) else TALLY_ASIDE] = to_builtins(tally)
        if task.metrics is not None:
            scores |= _numbers(task.metrics(_on_cpu(model), unguarded(data)), task)
        return {"rows": sum(rows) or row_count(data), **(scores or _own_loss(task, model, data))}


def checked_headline(scores: Scores, chosen: Metric | None, task_name: str) -> Metric | None:
    if chosen is not None and not isinstance(scores.get(chosen.name), int | float):
        raise BadInput(
            f'training.metric: {task_name} gives no number named "{chosen.name}". '
            f"Name one of these, or have metrics(model, data) return it: {', '.join(numbers(scores))}."
        )
    return headline(scores, chosen)


@contextmanager
def evaluating(model: nn.Module) -> Iterator[None]:
    with modes_kept(model), torch.no_grad():
        model.eval()
        yield


def predicts_targets(objective: Objective, model: nn.Module, batch: Any) -> bool:
    """Not if the task's own loss likes the targets less than the outputs, as when it takes their logarithm."""
    if objective.kind != "quantities" or objective.own_loss is None:
        return True
    if not aims_at_targets(objective, model, batch) or takes_a_side(objective.own_loss, model, batch):
        return False
    with suppress(Exception):
        batch = for_model(batch, model)
        plain, parts = objective.loss(model, batch), split(batch)
        assert parts is not None
        with model.register_forward_hook(lambda _, __, outputs: parts[1].to(outputs.dtype).reshape(outputs.shape)):
            return not objective.loss(model, batch) > plain
    return True


def predictions(objective: Objective, model: nn.Module, batches: Iterable[Any]) -> Iterator[Prediction]:
    for batch in batches:
        parts = split(batch := for_model(batch, model))
        assert parts is not None
        outputs = model(*parts[0])
        yield prediction(objective, outputs, parts[1], ignored_targets(objective, model, batch, outputs))


def prediction(objective: Objective, outputs: Tensor, targets: Tensor, ignored: Tensor | None = None) -> Prediction:
    outputs, targets, rows = outputs.detach().float().cpu(), targets.cpu(), len(targets)
    gaps = torch.tensor(False) if ignored is None else ignored.cpu().reshape(rows, -1)
    if (axis := class_axis(outputs, targets, objective.classes_first)) is not None:
        labels = targets.reshape(rows, -1).long().masked_fill(gaps, IGNORED)
        return Prediction(outputs.argmax(axis).reshape(rows, -1), labels, outputs.shape[axis])
    guesses = objective.logits(outputs) > 0 if objective.kind == "flags" else outputs
    wanted = targets.reshape(rows, -1).double().masked_fill(gaps, torch.nan)
    return Prediction(guesses.reshape(rows, -1).double(), wanted)


def tally_of(kind: Kind, guesses: Tensor, targets: Tensor, classes: int = 0) -> Tally:
    if kind == "classes":
        labels = targets[targets != IGNORED].bincount(minlength=classes)
        return Tally(kind, [targets[guesses == targets].bincount(minlength=len(labels)).tolist(), labels.tolist()])
    if kind == "flags":
        up, down = targets == 1, targets == 0
        terms = [(guesses == 1) & up, up, (guesses == 0) & down, down]
    else:
        known = targets.isfinite()
        errors, targets = torch.where(known, guesses - targets, 0), torch.where(known, targets, 0)
        terms = [known.double(), errors.square(), errors.abs(), targets, targets.square()]
    return Tally(kind, torch.stack(terms).sum(1).tolist())


def _telling_batch(data: Data) -> Any:
    """The first that is not quiet, or else the last."""
    for batch in in_order(data, BATCH_ROWS):
        if not is_quiet(batch):
            break
    return batch


def _own_loss(task: Task, model: nn.Module, data: Data) -> Scores:
    """Empty if the loss exists only in training mode, or for rows of the training data's form."""
    total, rows = 0.0, 0
    try:
        with torch.enable_grad():  # it may take gradients itself
            for count, batch in counted(data, BATCH_ROWS):
                total += count * float(Objective(None, task.loss).loss(model, for_model(batch, model)).detach())
                rows += count
    except Exception:
        return {}
    return {"rows": rows, "loss": total / rows}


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


def _on_cpu(model: nn.Module) -> nn.Module:
    """A task's metrics are written for rows on the CPU, and may never have met a GPU in a rehearsal."""
    return copy.deepcopy(model).cpu() if next(model.parameters()).is_cuda else model
