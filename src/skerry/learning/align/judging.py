"""A site's part in the seal's judgement: its withheld rows' sums for a candidate, the average and the parent."""

import math
from collections.abc import Callable, Generator, Iterable, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass
from functools import reduce
from itertools import islice
from operator import add
from typing import Any, Protocol

import torch
from torch import Tensor, nn

from skerry.data.batches import IGNORED
from skerry.data.nested import rows_in
from skerry.formats.plan import Kind, TrainingPlan
from skerry.formats.score import headline
from skerry.formats.tally import Tally
from skerry.formats.withheld import Paired, Scored, SiteError, Withheld
from skerry.learning.align.class_shift import ClassShift
from skerry.learning.align.shared import MOST_GROWTH
from skerry.learning.align.task_gradients import TaskGradients
from skerry.learning.masks import Norm
from skerry.tasks.conversion import spreads_of
from skerry.tasks.loading import SiteInfo
from skerry.tasks.model import load_state
from skerry.tasks.objective import split
from skerry.tasks.scoring import MOST_POOLED, Prediction, evaluating, predictions, predicts_targets, tally_of
from skerry.tasks.undo import random_state_kept, seed_random_state
from skerry.tensors.state import State

WILD = 2500.0  # times the median squared error: a row that every model misses by more holds a bad reading
MOST_WILD = 0.02  # of the rows, or one row
MOST_CLASSES = 4 * MOST_POOLED  # any more share columns
OF_ERRORS = ("accuracy", "r2", "rmse", "mae")  # the scores that rise and fall with the sum of the rows' errors

Tried = tuple[float, list[float], list[Prediction]]  # a model's mean loss, that of each few rows, and its guesses


class Gradients(Protocol):
    """What a site with a task and one with a loop of its own both have."""

    shift: ClassShift

    @property
    def repeats(self) -> float:
        """How often a row is in the judging batches, on average."""

    @property
    def judging(self) -> Iterable[Any]: ...
    @property
    def batches(self) -> Iterator[Any]: ...
    @property
    def is_sampled(self) -> bool: ...


@dataclass(frozen=True)
class Judging:
    """`states` has the "average", and may have a "final" and a "parent". The model is left with other weights."""

    site: SiteInfo
    rows: int
    training: TrainingPlan
    model: nn.Module
    states: Mapping[str, State]
    adjusts: bool = False  # the passes took each site's mix of classes out of the loss, and so does this
    index: int | None = None  # in this run's plan. In a salvage, `site` has the stuck run's

    def by_task(self, gradients: TaskGradients) -> Withheld:
        """Where the site withheld no rows, a batch of the others stands in."""
        model, tried, withheld = self.model, dict[str, Tried](), self._readable(lambda: gradients.judging)
        if not (batches := withheld or self._readable(lambda: islice(gradients.batches, 1))):
            return Withheld(self.rows, 1)
        objective, guesses = gradients.objective, list[Prediction]()
        for name in self._each_model(gradients, tried):
            with suppress(Exception), evaluating(model):
                if objective.kind and predicts_targets(objective, model, batches[0]):
                    guesses = list(predictions(objective, model, batches))
            with evaluating(model):
                total, terms = gradients.judging_loss()
                tried[name], guesses = (total / terms if terms else math.nan, gradients.judging_parts(), guesses), []
        return self._sums(gradients, objective.kind, batches, tried, stands_in=not withheld)

    def by_loop(
        self, gradients: Gradients, kind: Kind | None, try_model: Callable[[], Generator[Any, None, Tried]]
    ) -> Generator[Any, None, Withheld]:
        batches, tried = self._readable(lambda: gradients.judging), dict[str, Tried]()
        for name in self._each_model(gradients, tried) if batches else ():
            tried[name] = yield from try_model()
        return self._sums(gradients, kind, batches, tried)

    def _readable(self, batches: Callable[[], Iterable[Any]]) -> list[Any]:
        with suppress(Exception):
            return list(batches()) if self.training.hides(self.rows) else []
        return []

    def _each_model(self, gradients: Gradients, tried: dict[str, Tried]) -> Iterator[str]:
        """All meet the same noise. What was `tried` is dropped if the site's own code blows up the weights."""
        gradients.shift.adjust(self.adjusts)
        for name, state in self.states.items():
            load_state(self.model, state)
            norm = Norm([*self.model.parameters()])
            size = norm() + 1
            with random_state_kept():
                seed_random_state((self.site.seed, self.site.index))
                yield name
            if math.isfinite(size) and not norm() <= MOST_GROWTH * size:
                return tried.clear()

    def _sums(
        self,
        gradients: Gradients,
        kind: Kind | None,
        batches: list[Any],
        tried: dict[str, Tried],
        *,
        stands_in: bool = False,
    ) -> Withheld:
        if not tried:
            return Withheld(self.rows, 1)
        rows, wanted, tried = self.rows, gradients.shift.adjust(self.adjusts), {"final": tried["average"]} | tried
        losses = {name: each[0] for name, each in tried.items()}
        guesses = {name: each[2] for name, each in tried.items()}
        count, has_loss = round(sum(map(rows_in, batches)) / gradients.repeats), math.isfinite(losses["average"])
        tallies, errors, shown = dict[str, Tally](), dict[str, Tensor](), dict[str, Tensor]()
        if kind and all(guesses.values()):
            tallies, errors, shown = _tallies(kind, guesses, self.training.least_rows, gradients)
        if not (errors or has_loss):
            return Withheld(rows, 1)
        are_paired = tried["average"][1] and len({len(each[1]) for each in tried.values()}) == 1
        parts = {name: _column(each[1] if are_paired else [each[0]]) for name, each in tried.items()}
        errors, scored, repeats = errors or parts, {}, gradients.repeats if errors else 1.0
        for name, loss in losses.items():
            tally = tallies[name].times(rows / len(shown[name])) if tallies else None
            scored[name] = Scored(rows * loss if has_loss else 0.0, tally, _excess(errors, name, rows, repeats))
        # Errors on a site's own mix of classes favour a model that guesses it.
        metric = headline(tallies["final"].scores() if tallies else None, self.training.metric)
        errors_count = wanted is None and metric and metric.name in OF_ERRORS
        if metric and metric.name == "r2" and spreads_of(self.model).are_uneven:  # it counts each target equally
            errors_count = False
        return Withheld(
            weight=rows,
            sites=1,
            rows=count,
            sampled_rows=count * (stands_in or gradients.is_sampled),
            stands_in=stands_in,
            loss_weight=rows * has_loss,
            squared_weights=rows**2 / count,
            worst=(
                SiteError(
                    self.site.index if self.index is None else self.index,
                    count,
                    *(float((shown or errors)[name].mean().nan_to_num(math.inf)) for name in ("final", "average")),
                ),
            ),
            wanted=None if wanted is None else _folded(Tally("classes", [(rows * wanted / wanted.sum()).tolist()] * 2)),
            final=scored["final"],
            average=scored["average"],
            parent=scored.get("parent"),
            lead=_excess(errors, "average", rows, repeats) if errors_count else _excess(parts, "average", rows),
        )


def _column(values: list[float]) -> Tensor:
    return torch.tensor(values, dtype=torch.float64)


def _excess(errors: Mapping[str, Tensor], name: str, rows: int, repeats: float = 1.0) -> Paired:
    """Over the final model's, where these errors stand for so many rows. A row that repeats is no more evidence."""
    excess = rows / len(errors[name]) * (errors[name] - errors["final"]).nan_to_num(0, 1e100, -1e100)
    return Paired(float(excess.sum()), repeats * float(excess @ excess))


def _tallies(
    kind: Kind, guesses: Mapping[str, list[Prediction]], least_rows: int, gradients: Gradients
) -> tuple[dict[str, Tally], dict[str, Tensor], dict[str, Tensor]]:
    """Each model's sums, its error on each row that the seal compares, and that on each row in the sums.

    A row that every model misses by far would drown a comparison. It is scored all the same if real targets lie so far
    apart, as when a turbine stands still in a good wind.
    """
    errors = {name: torch.cat([_errors(kind, *each[:2]) for each in batches]) for name, batches in guesses.items()}
    least = torch.stack(list(errors.values())).nan_to_num(math.inf, math.inf).amin(0)
    kept = _is_tame(least) if kind == "quantities" else least.isfinite()
    if not kept.any():
        return {}, {}, {}
    tallies, shown = {}, kept
    if kind == "quantities" and isinstance(gradients, TaskGradients):  # a loop's loss may mask such rows unseen
        shown = kept | (least.isfinite() & _misses_within_span(guesses["average"], kept))
    for name, batches in guesses.items():
        masks = torch.split(shown, [len(each.targets) for each in batches])
        columns = [slice(None, None, 1 if each.classes else _stride(each.targets)) for each in batches]
        parts = (
            tally_of(kind, each.guesses[mask, some], each.targets[mask, some], each.classes)
            for each, mask, some in zip(batches, masks, columns, strict=True)
        )
        tallies[name] = _folded(reduce(add, parts))
    distinct = {total for each in guesses["final"] for total in each.targets.nansum(1).tolist()}
    if kind == "quantities" and len(distinct) < least_rows:
        tallies = _blurred(tallies, gradients, least_rows)
    compared, scored = ({name: each[rows] for name, each in errors.items()} for rows in (kept, shown))
    return tallies, compared, scored


def _misses_within_span(batches: list[Prediction], rows: Tensor) -> Tensor:
    """Whether each row is missed by no more than the targets of these `rows` span, in every column."""
    if len({each.targets.shape[1] for each in batches}) > 1:
        return rows
    guesses, targets = (torch.cat(part) for part in zip(*(each[:2] for each in batches), strict=True))
    span = targets[rows].nan_to_num(-math.inf).amax(0) - targets[rows].nan_to_num(math.inf).amin(0)
    return ~((guesses - targets).abs() > span).any(1)


def _errors(kind: Kind, guesses: Tensor, targets: Tensor) -> Tensor:
    known = targets != IGNORED if kind == "classes" else targets.isfinite()
    errors = (guesses - targets).square() if kind == "quantities" else (guesses != targets).double()
    return torch.where(known, errors, 0).sum(1) / known.sum(1)


def _is_tame(squares: Tensor) -> Tensor:
    most_wild = min(len(squares) - 1, math.ceil(MOST_WILD * len(squares)))
    bound = torch.maximum(WILD * squares.nanmedian(), squares.nan_to_num(0, 0).topk(most_wild + 1).values[-1])
    return squares.isfinite() & (squares <= bound)


def _blurred(tallies: dict[str, Tally], gradients: Gradients, least_rows: int) -> dict[str, Tally]:
    """The sums of a few targets would give them away, so those of some training rows stand in."""
    with suppress(Exception):
        labels = (split(batch)[1] for batch in islice(gradients.batches, least_rows))  # type: ignore[index]
        targets = torch.cat([each.reshape(len(each), -1).double().cpu() for each in labels])
        targets = targets[:, :: _stride(targets)]
        targets = targets[_is_tame((targets - targets.nanmedian(0).values).square().nanmean(1))]
        means = [targets.nanmean(0).nan_to_num(), targets.square().nanmean(0).nan_to_num()]
        return {
            name: Tally(
                each.kind,
                [
                    *each.sums[:3],
                    *((mean * _column(each.sums[0])).tolist() for mean in means),
                ],
            )
            for name, each in tallies.items()
        }
    return {}


def _stride(targets: Tensor) -> int:
    """Of a wide output, only some columns are sent."""
    return math.ceil(targets.shape[1] / MOST_POOLED)


def _folded(tally: Tally) -> Tally:
    columns = range(min(len(tally.sums[0]), MOST_CLASSES))
    return Tally(tally.kind, [[sum(row[column::MOST_CLASSES]) for column in columns] for row in tally.sums])
