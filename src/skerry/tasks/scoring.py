"""How good a model is on some rows."""

from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from functools import reduce
from numbers import Real
from operator import add
from typing import Any, NamedTuple

import numpy as np
import torch
from msgspec import to_builtins
from torch import Tensor, nn

from skerry.data.batches import IGNORED, Data, for_model, row_count, unguarded
from skerry.data.devices import host_copy, ranges_checked, tolerated
from skerry.data.types import widened
from skerry.data.usable import counted
from skerry.errors import BadInput
from skerry.formats.plan import Kind
from skerry.formats.score import BREACH, TALLY, Metric, headline, numbers
from skerry.formats.tally import MOST_POOLED, Tally
from skerry.tasks.comparisons import Compared
from skerry.tasks.counting import are_known, hiding_rows, sparse_columns
from skerry.tasks.loading import Task
from skerry.tasks.objective import Objective, class_axis, compared, evaluated, split
from skerry.tasks.projection import breach
from skerry.tasks.ranks import class_ranks, flag_ranks
from skerry.tasks.scaling.standardized import Standardized
from skerry.tasks.undo import modes_kept

BATCH_ROWS = 256

Scores = dict[str, Any]


class Prediction(NamedTuple):
    """One column for each value of a row. A guess is a class, a flag or a quantity."""

    guesses: Tensor
    targets: Tensor
    classes: int = 0
    ranks: Tensor | None = None  # see `tasks.ranks`


def score(task: Task, model: nn.Module, data: Data, least_rows: int = 1) -> Scores:
    """`rows`, the usual scores for the kind of task, and the task's own metrics, which replace those of the same name.

    A task that has neither gets `loss`, the mean of its own. `rows` are those that have a target. A quantity that
    fewer than `least_rows` of them have is left out, or else `rows` are only those.
    """
    with evaluating(model), task.blamed("scoring the model"):
        tally, rows = _tally(task.objective(model, data), model, data)
        if tally and tally.kind == "quantities":
            sparse, fewest = sparse_columns(tally.sums[0], least_rows)
            tally = Tally(tally.kind, np.where(sparse, 0, tally.sums).tolist())
            rows = rows if fewest >= least_rows else min(rows, round(fewest))
        scores = tally.scores() if tally else {}
        if tally and len(tally.sums[0]) <= MOST_POOLED:
            scores[TALLY] = to_builtins(tally)
        if task.metrics is not None:  # they are written for rows on the CPU, and may never have met a GPU
            scores |= _numbers(task.metrics(host_copy(model), unguarded(data)), task)
        scores = (scores or _own_loss(task, model, data)) | ({BREACH: share} if (share := breach(model)) else {})
        if not tally:
            rows = scores.get("rows", row_count(data))
            with tolerated():  # a task's own metrics may take rows that make no batch
                rows = hiding_rows(rows, data, model, task.loss, least_rows) if least_rows > 1 else rows
        return {"rows": rows} | scores | {"rows": rows}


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
    return _predicted(objective, model, batch) is not None


def predictions(
    objective: Objective, model: nn.Module, batches: Iterable[Any], *, ranked: bool = False
) -> list[Prediction]:
    """Empty unless it is known for every batch what the outputs mean."""
    found = [_predicted(objective, model, batch, ranked=ranked) for batch in batches]
    return [*filter(None, found)] if all(found) else []


def prediction(
    objective: Objective, outputs: Tensor, targets: Tensor, seen: Compared, *, ranked: bool = True
) -> Prediction:
    outputs, targets, rows = widened(outputs.detach().cpu()), targets.cpu(), len(targets)
    gaps = torch.tensor(False) if seen.ignored is None else seen.ignored.reshape(rows, -1)
    if (axis := seen.axis or class_axis(outputs, targets, objective.classes_first)) is not None:
        labels = targets.reshape(rows, -1).long().masked_fill(gaps, IGNORED)
        ranks = class_ranks(outputs, axis) if ranked else None
        return Prediction(outputs.argmax(axis).reshape(rows, -1), labels, outputs.shape[axis], ranks)
    ranks = flag_ranks(outputs, are_logits=seen.are_logits) if ranked and objective.kind == "flags" else None
    if objective.kind == "flags":
        outputs = outputs > (0 if seen.are_logits else 0.5)
    elif seen.are_logits:
        outputs = outputs.sigmoid()
    wanted = targets.reshape(rows, -1).double().masked_fill(gaps, torch.nan)
    return Prediction(outputs.reshape(rows, -1).double(), wanted, ranks=ranks)


def _predicted(objective: Objective, model: nn.Module, batch: Any, *, ranked: bool = False) -> Prediction | None:
    arguments, targets = split(batch := for_model(batch, model))  # type: ignore[misc]
    usual = Compared(are_logits=objective.kind == "flags" and not objective.gives_chances)
    if objective.own_loss is None:
        with ranges_checked(model):
            return prediction(objective, model(*arguments), targets, usual, ranked=ranked)
    outputs, seen = compared(objective.own_loss, model, batch)
    if seen or not objective.is_declared:
        return seen and prediction(objective, outputs, targets, seen, ranked=ranked)
    guessed = prediction(objective, outputs, targets, usual, ranked=ranked)
    return None if _overlooks_errors(objective, model, batch, guessed) else guessed


def _overlooks_errors(objective: Objective, model: nn.Module, batch: Any, guessed: Prediction) -> bool:
    """Whether some wrong guess gets no gradient, as where the loss masks or shifts its targets."""
    calls: list[Tensor] = []

    def tapped(_: nn.Module, __: object, outputs: Tensor) -> Tensor:
        calls.append(outputs.detach().requires_grad_())
        return calls[-1].clone()

    inner = model.model if isinstance(model, Standardized) else model
    with tolerated(), torch.enable_grad(), inner.register_forward_hook(tapped):
        is_used = torch.autograd.grad(objective.loss(model, batch), calls)[0].cpu() != 0
        is_used = is_used.any(1 if objective.classes_first else -1) if guessed.classes else is_used
        is_known = guessed.targets != IGNORED if guessed.classes else guessed.targets.isfinite()
        return bool((is_known & (guessed.guesses != guessed.targets) & ~is_used.reshape(is_known.shape)).any())
    return True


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


def _tally(objective: Objective, model: nn.Module, data: Data) -> tuple[Tally | None, int]:
    """With the number of rows that have a target."""
    tallies, rows = [], 0
    for count, batch in counted(data, BATCH_ROWS):
        if not (objective.kind and (guessed := _predicted(objective, model, batch))):
            return None, 0
        tallies.append(tally_of(objective.kind, *guessed[:3]))
        rows += round(count * float(are_known(guessed.targets).any(1).double().mean()))
    return reduce(add, tallies), rows


def _own_loss(task: Task, model: nn.Module, data: Data) -> Scores:
    """Empty if the loss exists only for rows of the training data's form."""
    total, rows = 0.0, 0
    with tolerated():
        for count, batch in counted(data, BATCH_ROWS):
            total += count * evaluated(Objective(None, task.loss).loss, model, for_model(batch, model))
            rows += count
        return {"rows": rows, "loss": total / rows}
    return {}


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
