"""A site's part in the seal's judgement: it tries a candidate, the average and the parent on the same rows.

Those are its withheld rows and, apart from them, the rows of `site_heldout`. No sum of fewer than `least_rows` leaves
the site. If it has withheld fewer, they give only a coarse vote, and rows that have trained stand in for its scores.
"""

import copy
import math
from collections.abc import Callable, Generator, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import islice
from typing import Any, Protocol

import torch
from msgspec.structs import replace
from torch import Tensor, nn
from torch.utils.data import IterableDataset, Subset, TensorDataset

from skerry.data.batches import Data, Rows, Table, for_model, in_order, row_count, unguarded
from skerry.data.nested import rows_in
from skerry.formats.plan import TrainingPlan
from skerry.formats.tally import Tally
from skerry.formats.withheld import Withheld
from skerry.learning.align.class_shift import ClassShift
from skerry.learning.align.shared import MOST_GROWTH
from skerry.learning.align.task_gradients import TaskGradients
from skerry.learning.masks import Norm
from skerry.tasks.conversion import in_spreads, spreads_of
from skerry.tasks.loading import SiteInfo, Task
from skerry.tasks.model import load_state
from skerry.tasks.objective import Objective
from skerry.tasks.scoring import BATCH_ROWS, Prediction, evaluating, predictions, predicts_targets
from skerry.tasks.undo import random_state_kept, seed_random_state
from skerry.tensors.state import State
from skerry.validation.copies import MISLEADING
from skerry.validation.evidence import Judged
from skerry.validation.sums import Summing, Trial, folded, vote_of

MOST_HELDOUT = 16_384  # rows. Of more, an even spread is taken
ROUNDING = 1.02  # times an error, which another precision or device can explain
HELDOUT_PARTS, OWN_PARTS = 8, 4  # at least, which show how sure a loss is; and a task's own metric

Tried = tuple[float, list[float], list[Prediction]]  # what a loop makes of a model: the first three of `Trial`


class Gradients(Protocol):
    """What a site with a task and one with a loop of its own both have."""

    shift: ClassShift
    doubt: str  # why the withheld rows may not be unseen

    @property
    def repeats(self) -> float:
        """How often a row is in the judging batches, on average."""

    @property
    def judging(self) -> Iterable[Any]: ...
    @property
    def is_sampled(self) -> bool: ...


@dataclass
class _Rows:
    """Some batches, and what each model has made of them."""

    batches: list[Any]
    data: Data | None = None  # the same rows, for the task's own metric
    weights: list[Tensor] = field(default_factory=list)  # of each batch's rows, if they differ
    tried: dict[str, Trial] = field(default_factory=dict)

    def __len__(self) -> int:
        return sum(map(rows_in, self.batches))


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
    parent_may_know_rows: bool = False  # it may have trained on the withheld ones, so only held-out rows score it
    judged: list[Judged] = field(default_factory=list)  # gets the unseen rows whose sums may leave the site

    def by_task(self, gradients: TaskGradients) -> Withheld:
        task, objective = gradients.task, gradients.objective
        weighted = self._readable(lambda: gradients.weighted_judging)
        batches = [batch for batch, _ in weighted] or self._readable(lambda: gradients.judging)
        withheld = _Rows(batches, gradients.judging_rows, [weights for _, weights in weighted])
        heldout, filled = self._heldout(task), _Rows([])
        if not self.training.hides(round(len(withheld) / gradients.repeats)):
            wanted = math.ceil(self.training.least_rows / BATCH_ROWS)
            filled = _Rows(self._readable(lambda: [*withheld.batches, *islice(gradients.batches, wanted)]))
        for name in self._each_model(gradients, withheld, heldout, filled):
            if withheld and not self._may_know(name):
                guesses, own = self._guesses(objective, withheld), self._own(task, withheld)
                with evaluating(self.model):
                    total, terms = gradients.judging_loss()
                    withheld.tried[name] = Trial(
                        total / terms if terms else math.nan, gradients.judging_parts(), guesses, own
                    )
            self._try(name, task, objective, heldout)
            if not self._may_know(name):
                self._try(name, task, objective, filled)
        return self._sums(gradients, objective, withheld, heldout, filled)

    def by_heldout(self, gradients: TaskGradients) -> Withheld:
        """For a loop that has ended, and which alone knew its withheld rows."""
        heldout = self._heldout(gradients.task)
        for name in self._each_model(gradients, heldout):
            self._try(name, gradients.task, gradients.objective, heldout)
        return self._sums(gradients, gradients.objective, _Rows([]), heldout, _Rows([]))

    def by_loop(
        self,
        gradients: Gradients,
        task: Task | None,
        objective: Objective,
        try_model: Callable[[], Generator[Any, None, Tried]],
    ) -> Generator[Any, None, Withheld]:
        """Held-out rows do not pass through the loop, so they judge only if it uses the model as the task would."""
        withheld, heldout = _Rows(self._readable(lambda: gradients.judging)), self._heldout(task)
        for name in self._each_model(gradients, withheld, heldout) if withheld else ():
            if not self._may_know(name):
                withheld.tried[name] = Trial(*(yield from try_model()))
            if name == "average" and heldout and self._needs_the_loop(objective, withheld):
                heldout.batches.clear()
            if task and withheld.tried["average"].guesses:
                self._try(name, task, objective, heldout)
        return self._sums(gradients, objective, withheld, heldout, _Rows([]))

    def _needs_the_loop(self, objective: Objective, rows: _Rows) -> bool:
        """Whether the average does worse on the rows as they are than in the loop, as when that scales them."""
        tried = {"average": rows.tried["average"], "final": Trial(0.0, [], self._guesses(objective, rows))}
        if not all(each.guesses for each in tried.values()):
            return False
        sums = Summing(0, self.rows, len(rows), objective.kind, None).sums(tried)
        if not (sums.average and sums.average.tally):
            return False
        (errors,) = sums.by_site
        return sums.average.excess.standard_errors < -1 and errors.error > ROUNDING * errors.average_error

    def _may_know(self, name: str) -> bool:
        return name == "parent" and self.parent_may_know_rows

    def _readable(self, batches: Callable[[], Iterable[Any]]) -> list[Any]:
        with suppress(Exception):
            return list(batches()) if self.training.hides(self.rows) else []
        return []

    def _heldout(self, task: Task | None) -> _Rows:
        """The fleet's `heldout()` changes no decision."""
        with suppress(Exception), random_state_kept():
            if task and task.has_site_heldout and (data := task.site_heldout(self.site)) is not None:
                if (count := row_count(data)) > MOST_HELDOUT and not isinstance(data, IterableDataset):
                    data = Subset(data, [place * count // MOST_HELDOUT for place in range(MOST_HELDOUT)])
                size = min(BATCH_ROWS, max(2, math.ceil(count / HELDOUT_PARTS)))
                rows = _Rows(self._readable(lambda: islice(in_order(data, size), MOST_HELDOUT // size)), data)
                return rows if self.training.hides(len(rows)) else _Rows([])
        return _Rows([])

    def _each_model(self, gradients: Gradients, *sets: _Rows) -> Iterator[str]:
        """All meet the same noise. What was tried is dropped if the site's own code blows up the weights."""
        gradients.shift.adjust(self.adjusts)
        for name, state in self.states.items():
            load_state(self.model, state)
            norm = Norm([*self.model.parameters()])
            size = norm() + 1
            with random_state_kept():
                seed_random_state((self.site.seed, self.site.index))
                yield name
            if math.isfinite(size) and not norm() <= MOST_GROWTH * size:
                for each in sets:
                    each.tried.clear()
                return

    def _try(self, name: str, task: Task, objective: Objective, rows: _Rows) -> None:
        if not rows:
            return
        model, losses = self.model, list[float]()
        with suppress(Exception), evaluating(model), in_spreads(model):
            losses = [objective.loss(model, for_model(batch, model)).item() for batch in rows.batches]
        loss = sum(each * rows_in(batch) for each, batch in zip(losses, rows.batches, strict=False)) / len(rows)
        rows.tried[name] = Trial(
            loss if losses else math.nan, losses, self._guesses(objective, rows), self._own(task, rows)
        )

    def _guesses(self, objective: Objective, rows: _Rows) -> list[Prediction]:
        with suppress(Exception), evaluating(self.model):
            if objective.kind and predicts_targets(objective, self.model, rows.batches[0]):
                return list(predictions(objective, self.model, rows.batches, ranked=True))
        return []

    def _own(self, task: Task, rows: _Rows) -> list[float]:
        """The headline, if the task computes it: on all of the rows, and then on each part."""
        if not ((metrics := task.metrics) and (chosen := self.training.metric) and (data := rows.data) is not None):
            return []
        model = copy.deepcopy(self.model).cpu() if next(self.model.parameters()).is_cuda else self.model

        def value(places: range | None) -> float:
            with suppress(Exception), evaluating(model):
                return float(metrics(model, _as_given(data, places))[chosen.name])
            return math.nan

        count, whole = row_count(data), value(None)
        parts = (range(part * count // OWN_PARTS, (part + 1) * count // OWN_PARTS) for part in range(OWN_PARTS))
        return [whole, *(value(part) if math.isfinite(whole) else math.nan for part in parts)]

    def _sums(
        self, gradients: Gradients, objective: Objective, withheld: _Rows, heldout: _Rows, filled: _Rows
    ) -> Withheld:
        chosen, wanted, none = self.training.metric, gradients.shift.adjust(self.adjusts), Withheld(self.rows, 1)
        is_uneven = spreads_of(self.model).are_uneven and (
            not chosen or chosen.name == "r2"
        )  # each target counts equally
        site = self.site.index if self.index is None else self.index
        summing = partial(Summing, site, self.rows, kind=objective.kind, chosen=chosen, goes_by_loss=is_uneven)
        sums = none
        if gradients.doubt in MISLEADING:  # they would favour whichever model knows them by heart
            withheld = filled = _Rows([])
        if withheld.tried:
            unseen = summing(
                max(1, round(len(withheld) / gradients.repeats)),
                shares=torch.cat(withheld.weights) if withheld.weights else None,
                repeats=gradients.repeats,
                goes_by_loss=is_uneven
                or wanted is not None,  # errors on a site's own mix favour a model that guesses it
            )
            if (sums := unseen.sums(withheld.tried)).final and self.training.hides(sums.rows):
                self.judged.append(Judged(unseen, withheld.tried))
            sums = replace(sums, sampled_rows=sums.rows * gradients.is_sampled)
        if not self.training.hides(sums.rows):
            count, vote = min(self.rows, len(filled)), vote_of(sums)
            sums = summing(count).sums(filled.tried) if filled.tried and self.training.hides(count) else none
            trained = sums.rows - (0 if gradients.is_sampled else vote.rows)
            sums = replace(sums, vote=vote, stands_in=bool(sums.rows), sampled_rows=max(0, trained), by_site=())
        if wanted is not None:
            sums = replace(sums, wanted=folded(Tally("classes", [(self.rows * wanted / wanted.sum()).tolist()] * 2)))
        held = summing(len(heldout)).sums(heldout.tried) if heldout.tried else none
        if held.final:
            self.judged.append(Judged(summing(len(heldout)), heldout.tried))
        return replace(sums, heldout=held if held.final else None)


def _as_given(data: Data, places: Sequence[int] | None) -> Data:
    """These rows, or all. A task's metrics may reach into its tensors, so those stay tensors."""
    while type(data) is Subset:
        places = data.indices if places is None else [data.indices[place] for place in places]
        data = data.dataset
    if places is None:
        return unguarded(data)
    if isinstance(data, Table) and len(batch := data.take(torch.tensor(list(places)))) == 2:
        return Rows(*batch)
    if type(whole := unguarded(data)) is TensorDataset:
        return TensorDataset(*whole[torch.tensor(list(places))])
    return Subset(whole, list(places))
