"""A site's part in the seal's judgement: it tries a candidate, the average and the parent on the same rows.

Those are its withheld rows and, apart from them, the rows of `site_heldout`. No sum of fewer than `least_rows` leaves
the site. If it has withheld fewer, they give only a coarse vote, and rows that have trained stand in for its scores.
It counts the rows that it had to skip, and says what it could not check.
"""

import dataclasses
import math
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import partial
from itertools import islice
from typing import Any

import numpy as np
import torch
from msgspec.structs import replace
from torch import nn

from skerry.data.batches import Data, for_model, row_count
from skerry.data.devices import host_copy, is_device_error, tolerated
from skerry.data.nested import rows_in
from skerry.data.sifting import NOT_FINITE, Cause, Drawn, numbered
from skerry.formats.evidence import MODELS
from skerry.formats.hits import MOST_LINES, Hits
from skerry.formats.plan import TrainingPlan
from skerry.formats.tally import Tally
from skerry.formats.withheld import Gap, Lack, Withheld
from skerry.learning.kept import few_of_each_group
from skerry.learning.masks import MOST_GROWTH, Norm
from skerry.passes.judge.judged_rows import JudgedRows, as_given, of_own_class
from skerry.passes.source.task_gradients import TaskGradients
from skerry.tasks.conversion import in_spreads, spreads_of
from skerry.tasks.counting import share_that_counts
from skerry.tasks.loading import SiteInfo, Task
from skerry.tasks.model import layout_of, load_state
from skerry.tasks.objective import Objective
from skerry.tasks.scoring import BATCH_ROWS, Prediction, evaluating, predictions
from skerry.tasks.undo import random_state_kept, seed_random_state
from skerry.tensors.state import State
from skerry.validation.copies import MISLEADING
from skerry.validation.evidence import Judged
from skerry.validation.reading import Indexes
from skerry.validation.sums import Summing, Trial, folded, row_errors, vote_of

OWN_PARTS = 4  # of the rows, which show how sure a task's own metric is
MOST_FITTED = 2048  # training rows that are scored
RIVALS = "average", "final"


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
    lacks: dict[Lack, Cause] = field(default_factory=dict)  # gets what could not be checked, and why

    def by_task(self, gradients: TaskGradients) -> Withheld:
        task, objective = gradients.task, gradients.objective
        withheld, heldout, filled = JudgedRows(), self._heldout(task), JudgedRows()
        with self.noting("withheld"):
            if self.training.hides(self.rows):
                drawn = JudgedRows.of(gradients.judging_draws())
                withheld = drawn.checked(gradients.judging_rows, len(gradients.cut.judging))
        self._sift(gradients, objective, withheld, gradients.fault_in)
        gradients.leave_unjudged(withheld.skipped | withheld.lost)
        withheld.weigh(gradients.weighted_judging)
        if self.training.hides(self.rows) and not self.training.hides(self._count(withheld)):
            with self.noting("withheld"):
                others = islice(gradients.batches, math.ceil(self.training.least_rows / BATCH_ROWS))
                filled = JudgedRows.of(numbered([*withheld.batches, *others]))
        for rows in heldout, filled:
            self._sift(gradients, objective, rows)
        for name in self._each_model(gradients, withheld, heldout, filled):
            if withheld and not self._may_know(name):
                guesses, own = self._guesses(objective, withheld), self._own(task, gradients.judging_rows)
                with evaluating(self.model):
                    total, terms = gradients.judging_loss()
                    withheld.tried[name] = Trial(
                        total / terms if terms else math.nan, gradients.judging_parts(), guesses, own
                    )
            self._try(name, task, objective, heldout)
            if not self._may_know(name):
                self._try(name, task, objective, filled)
        sums = self._sums(gradients, objective, withheld, heldout, filled)
        if "parent" in self.states and self.training.hides(self.rows):
            with tolerated():
                training = np.setdiff1d(np.arange(gradients.own_rows), gradients.cut.untrained)
                sums = replace(sums, trained=self._on_trained(gradients, training))
                sums = replace(sums, fitted=self._fitted(gradients, training))
            with self.noting("months"):
                sums = replace(sums, months=self._by_month(gradients, withheld, sums.trained) if sums.by_site else ())
        is_mixed = "parent" in self.states and row_count(gradients.data) > gradients.own_rows and not sums.months
        return replace(sums, gaps=(*sums.gaps, Gap(self._index, "months"))) if is_mixed else sums

    @property
    def _index(self) -> int:
        return self.site.index if self.index is None else self.index

    def _by_month(self, gradients: TaskGradients, withheld: JudgedRows, own: tuple[Hits, ...]) -> tuple[Withheld, ...]:
        """This month's rows and the kept ones apart, if each are enough to hide one. No kept one has trained."""
        kept = {row for row in withheld.numbers if row >= gradients.own_rows}
        months = [
            JudgedRows.of((each.without(others) for each in withheld.draws), gradients.data)
            for others in (kept, {*withheld.numbers} - kept)
        ]
        if not all(self.training.hides(len(each.numbers)) for each in months):
            return ()
        for each in months:
            each.known_share = withheld.known_share
            each.weigh(gradients.weighted_judging)
        for name in self._each_model(gradients, *months):
            for each in months:
                self._try(name, gradients.task, gradients.objective, each)
        if not all(each.tried and self.training.hides(self._count(each)) for each in months):
            return ()
        summing = self._summing(gradients.objective)
        recent, earlier = (summing(self._count(each), shares=each.shares).sums(each.tried) for each in months)
        trained = self._on_trained(gradients, np.intersect1d(gradients.cut.more, gradients.cut.untrained))
        return replace(recent, by_site=(), trained=own), replace(earlier, by_site=(), trained=trained)

    def _on_trained(self, gradients: TaskGradients, among: Indexes) -> tuple[Hits, ...]:
        """Only whether each model gets a row right, since a fault may have too few to withhold any."""
        if (kind := gradients.objective.kind) not in ("classes", "flags") or not len(among):
            return ()
        with random_state_kept():
            seed_random_state((self.site.seed, self.site.index))
            chosen, groups = few_of_each_group(gradients.data, torch.from_numpy(among), gradients.objective)
        rows, found = JudgedRows.of(Drawn.of(gradients.data, x) for x in torch.split(chosen, BATCH_ROWS)), {}
        groups %= MOST_LINES
        for name in self._each_model(gradients):
            with tolerated(), evaluating(self.model):
                guessed = predictions(gradients.objective, self.model, rows.batches)
                is_right = torch.cat([row_errors(kind, *each[:2]) for each in guessed]) == 0
                counts = groups.bincount(), groups[is_right].bincount(minlength=int(groups.max()) + 1)
                found[name] = Hits(*(tuple(each.tolist()) for each in counts))
        is_whole = found.keys() == self.states.keys()
        return tuple(found.get(name, found["average"]) for name in MODELS) if is_whole else ()

    def _fitted(self, gradients: TaskGradients, among: Indexes) -> Withheld | None:
        """The errors on an even spread of these rows, since a short frost may lie between the withheld blocks."""
        if gradients.objective.kind != "quantities" or not self.training.hides(len(among)):
            return None
        spread = torch.from_numpy(among[:: math.ceil(len(among) / MOST_FITTED)].copy())
        rows = JudgedRows.of(Drawn.of(gradients.data, some) for some in torch.split(spread, BATCH_ROWS))
        for name in self._each_model(gradients, rows):
            with evaluating(self.model):
                rows.tried[name] = Trial(math.nan, [], predictions(gradients.objective, self.model, rows.batches))
        if not (rows.tried and self.training.hides(count := self._count(rows))):
            return None
        return replace(self._summing(gradients.objective)(count).sums(rows.tried), by_site=())

    def by_heldout(self, gradients: TaskGradients) -> Withheld:
        """For a loop that has ended, and which alone knew its withheld rows."""
        self._sift(gradients, gradients.objective, heldout := self._heldout(gradients.task))
        for name in self._each_model(gradients, heldout):
            self._try(name, gradients.task, gradients.objective, heldout)
        return self._sums(gradients, gradients.objective, JudgedRows(), heldout, JudgedRows())

    @contextmanager
    def noting(self, lack: Lack) -> Iterator[None]:
        """An error within means that the site lacks this, and the fleet is told so."""
        try:
            yield
        except Exception as error:
            if is_device_error(error):
                raise
            self.lacks.setdefault(lack, error)

    def _sift(
        self,
        gradients: TaskGradients,
        objective: Objective,
        rows: JudgedRows,
        by_loss: Callable[[Any], Cause | None] | None = None,
    ) -> None:
        """By their losses, or by their guesses where the loss suits none of them."""

        def by_plain_loss(batch: Any) -> Cause | None:
            return None if math.isfinite(self._loss(objective, batch)) else NOT_FINITE

        def by_guesses(batch: Any) -> Cause | None:
            guessed = predictions(objective, self.model, [batch]) if objective.kind else []
            return None if all(each.guesses.isfinite().all() for each in guessed) else NOT_FINITE

        for name in self._each_model(gradients, names=RIVALS) if rows else ():
            with evaluating(self.model):
                rows.sift(name, by_loss or by_plain_loss, by_guesses)
            if name == "average" and rows:
                rows.known_share = sum(rows_in(x) * share_that_counts(x, objective) for x in rows.batches) / len(rows)

    def _count(self, rows: JudgedRows) -> int:
        """Every sum that leaves the site goes by this."""
        return round(rows.counting(self.training.least_rows))

    def _may_know(self, name: str) -> bool:
        return name == "parent" and self.parent_may_know_rows

    def _heldout(self, task: Task | None) -> JudgedRows:
        """The fleet's `heldout()` changes no decision."""
        with self.noting("heldout"), random_state_kept():
            if task and task.has_site_heldout and self.training.hides(self.rows):
                data = task.site_heldout(self.site)
                if data is not None and self.training.hides(len(rows := JudgedRows.held_out(data))):
                    return rows
        return JudgedRows()

    def _each_model(self, gradients: TaskGradients, *sets: JudgedRows, names: Iterable[str] = ()) -> Iterator[str]:
        """All meet the same noise. What was tried is dropped if the site's own code blows up the weights."""
        gradients.shift.adjust(self.adjusts)
        for name in (each for each in names or self.states if each in self.states):
            load_state(self.model, self.states[name])
            norm = Norm([*self.model.parameters()])
            size = norm() + 1
            with random_state_kept():
                seed_random_state((self.site.seed, self.site.index))
                yield name
            if math.isfinite(size) and not norm() <= MOST_GROWTH * size:
                for each in sets:
                    each.tried.clear()
                return

    def _try(self, name: str, task: Task, objective: Objective, rows: JudgedRows) -> None:
        if not self.training.hides(len(rows)) or not rows:
            return
        losses = list[float]()
        with tolerated(), evaluating(self.model):
            losses = [self._loss(objective, batch) for batch in rows.batches]
        loss = sum(each * rows_in(batch) for each, batch in zip(losses, rows.batches, strict=False)) / len(rows)
        rows.tried[name] = Trial(
            loss if losses else math.nan, losses, self._guesses(objective, rows), self._own(task, rows.as_data())
        )

    def _loss(self, objective: Objective, batch: Any) -> float:
        with in_spreads(self.model):
            return objective.loss(self.model, for_model(batch, self.model)).item()

    def _guesses(self, objective: Objective, rows: JudgedRows) -> list[Prediction]:
        with self.noting("guesses"), evaluating(self.model):
            return predictions(objective, self.model, rows.batches, ranked=True)
        return []

    def _own(self, task: Task, data: Data | None) -> list[float]:
        """The headline, if the task computes it: on all of the rows, and then on each part."""
        if not ((metrics := task.metrics) and (chosen := self.training.metric) and data is not None):
            return []
        model, count = host_copy(self.model), row_count(data)

        def computed(places: range | None) -> Mapping[str, Any]:
            with evaluating(model):
                try:
                    return metrics(model, as_given(data, places))
                except AttributeError:
                    with tolerated():
                        return metrics(model, of_own_class(as_given(data, places)))
                    raise

        def of_part(part: int) -> float:
            with tolerated():
                return float(computed(range(part * count // OWN_PARTS, (part + 1) * count // OWN_PARTS))[chosen.name])
            return math.nan

        with self.noting("metric"):
            if count and chosen.name in (found := computed(None)):
                whole = float(found[chosen.name])
                return [whole, *(of_part(part) if math.isfinite(whole) else math.nan for part in range(OWN_PARTS))]
        return []

    def _summing(self, objective: Objective) -> "partial[Summing]":
        chosen, site = self.training.metric, self._index
        is_uneven = spreads_of(self.model).are_uneven and (not chosen or chosen.name == "r2")  # targets count equally
        outputs = layout_of(self.model).inheritance.outputs
        return partial(
            Summing, site, self.rows, kind=objective.kind, chosen=chosen, goes_by_loss=is_uneven, outputs=outputs
        )

    def _sums(
        self,
        gradients: TaskGradients,
        objective: Objective,
        withheld: JudgedRows,
        heldout: JudgedRows,
        filled: JudgedRows,
    ) -> Withheld:
        wanted, none = gradients.shift.adjust(self.adjusts), Withheld(self.rows, 1)
        summing = self._summing(objective)
        sums = none
        named: dict[Lack, JudgedRows] = {"withheld": withheld, "heldout": heldout}
        for lack, rows in named.items():
            if [math.isfinite(rows.tried[name].loss) for name in RIVALS if name in rows.tried] == [True, False]:
                self.lacks[lack] = NOT_FINITE  # both could score them a moment ago
                rows.tried.clear()
        if gradients.doubt in MISLEADING:  # they would favour whichever model knows them by heart
            withheld = filled = JudgedRows()
        if withheld.tried:
            unseen = summing(max(1, self._count(withheld)), shares=withheld.shares)
            if wanted is not None:  # errors on a site's own mix favour a model that guesses it
                unseen = dataclasses.replace(unseen, goes_by_loss=True)
            if (sums := unseen.sums(withheld.tried)).final and self.training.hides(sums.rows):
                self.judged.append(Judged(unseen, withheld.tried))
            sums = replace(sums, sampled_rows=sums.rows * gradients.is_sampled)
        if not self.training.hides(sums.rows):
            count, vote = min(self.rows, self._count(filled)), vote_of(sums)
            sums = summing(count).sums(filled.tried) if filled.tried and self.training.hides(count) else none
            trained = sums.rows - (0 if gradients.is_sampled else vote.rows)
            sums = replace(sums, vote=vote, stands_in=bool(sums.rows), sampled_rows=max(0, trained), by_site=())
        if wanted is not None:
            sums = replace(sums, wanted=folded(Tally("classes", [(self.rows * wanted / wanted.sum()).tolist()] * 2)))
        count = self._count(heldout)
        held = summing(count).sums(heldout.tried) if heldout.tried and self.training.hides(count) else none
        if held.final:
            self.judged.append(Judged(summing(count), heldout.tried))
        sets = withheld, heldout
        return replace(
            sums,
            heldout=held if held.final else None,
            skipped_rows=sum(len(each.skipped) for each in sets),
            lost=self.rows * max(each.lost_share for each in (*sets, filled)),
            gaps=tuple(Gap(self._index, lack) for lack in self._lacking(sums, held, sets)),
        )

    def _lacking(self, sums: Withheld, held: Withheld, sets: Iterable[JudgedRows]) -> list[Lack]:
        lacks, chosen = dict(self.lacks), self.training.metric
        if not any(each.final and each.headline(chosen) != chosen for each in (sums, held)):
            lacks.pop("metric", None)  # it is one of the usual scores
        for rows in sets:
            if rows.lost:
                lacks["finite"] = NOT_FINITE
            own = [each.own[0] for name, each in rows.tried.items() if each.own and name in RIVALS]
            if len({*map(math.isfinite, own)}) > 1:
                lacks["metric"] = NOT_FINITE
        return list(lacks)
