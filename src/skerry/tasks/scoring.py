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
from skerry.data.devices import host_copy, tolerated
from skerry.data.types import widened
from skerry.data.usable import counted
from skerry.errors import BadInput
from skerry.formats.plan import Kind
from skerry.formats.score import BREACH, TALLY, Metric, headline, numbers
from skerry.formats.tally import MOST_POOLED, Tally
from skerry.tasks.counting import hiding_rows, sparse_columns
from skerry.tasks.loading import Task
from skerry.tasks.objective import Objective, are_known
from skerry.tasks.projection import breach
from skerry.tasks.ranks import class_ranks, flag_ranks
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
        objective = task.objective(model, data)
        tally, rows = _tally(objective, model, data)
        if tally and tally.kind == "quantities":
            sparse, fewest = sparse_columns(tally.sums[0], least_rows)
            tally = Tally(tally.kind, np.where(sparse, 0, tally.sums).tolist())
            rows = rows if fewest >= least_rows else min(rows, round(fewest))
        scores = tally.scores() if tally else {}
        if tally and len(tally.sums[0]) <= MOST_POOLED:
            scores[TALLY] = to_builtins(tally)
        if task.metrics is not None:  # they are written for rows on the CPU, and may never have met a GPU
            scores |= _numbers(task.metrics(host_copy(model), unguarded(data)), task)
        scores = (scores or _own_loss(objective, model, data)) | ({BREACH: share} if (share := breach(model)) else {})
        if not tally:
            rows = scores.get("rows", row_count(data))
            with tolerated():  # a task's own metrics may take rows that make no batch
                rows = hiding_rows(rows, data, objective, least_rows) if least_rows > 1 else rows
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


def predictions(
    objective: Objective, model: nn.Module, batches: Iterable[Any], *, ranked: bool = False
) -> list[Prediction]:
    """Empty unless the contract says what the outputs mean."""
    parts = (objective.parts(for_model(batch, model)) for batch in (batches if objective.kind else ()))
    return [prediction(objective, objective.outputs(model, each), each.targets, ranked=ranked) for each in parts]


def prediction(objective: Objective, outputs: Tensor, targets: Tensor, *, ranked: bool = True) -> Prediction:
    outputs, targets, rows = widened(outputs.detach().cpu()), targets.cpu().reshape(len(targets), -1), len(targets)
    if objective.kind == "classes":
        ranks = class_ranks(outputs) if ranked else None
        return Prediction(outputs.argmax(-1).reshape(rows, -1), targets.long(), outputs.shape[-1], ranks)
    if objective.kind == "flags":  # which may have been smoothed
        ranks = flag_ranks(outputs) if ranked else None
        return Prediction((outputs > 0).reshape(rows, -1).double(), targets.double().round(), ranks=ranks)
    return Prediction(outputs.reshape(rows, -1).double(), targets.double())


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
    if not objective.kind:
        return None, 0
    tallies, rows = [], 0
    for count, batch in counted(data, BATCH_ROWS):
        (guessed,) = predictions(objective, model, [batch])
        tallies.append(tally_of(objective.kind, *guessed[:3]))
        rows += round(count * float(are_known(guessed.targets).any(1).double().mean()))
    return reduce(add, tallies), rows


def _own_loss(objective: Objective, model: nn.Module, data: Data) -> Scores:
    """Empty if the loss exists only for rows of the training data's form."""
    total, rows = 0.0, 0
    with tolerated():
        for count, batch in counted(data, BATCH_ROWS):
            total += count * objective.evaluated(model, for_model(batch, model))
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
