"""From what each model made of a site's rows to the sums that leave the site."""

import dataclasses
import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import reduce
from operator import add
from typing import NamedTuple

import torch
from msgspec.structs import replace
from torch import Tensor

from skerry.data.batches import IGNORED
from skerry.formats.hits import MOST_LINES, Counts, Hits, flag_step
from skerry.formats.plan import Kind
from skerry.formats.score import Metric
from skerry.formats.tally import MOST_CLASSES, MOST_POOLED, Tally
from skerry.formats.withheld import Paired, Scored, SiteError, Vote, Withheld
from skerry.tasks.scoring import Prediction, tally_of

WILD = 2500.0  # times the median squared error: a row that every model misses by more would drown a comparison
MOST_WILD = 0.02  # of the rows, or one row
OF_ERRORS = ("accuracy", "r2", "rmse", "mae")  # the scores that rise and fall with the sum of the rows' errors
SAVING_STEPS = 20  # to which a vote rounds the share of the loss that is saved


class Trial(NamedTuple):
    """What one model made of the rows."""

    loss: float
    parts: list[float]  # the loss of each few rows
    guesses: list[Prediction]
    own: Sequence[float] = ()  # the task's own headline: on all of the rows, and then on each part of them


@dataclass(frozen=True)
class Summing:
    """For one set of a site's rows."""

    site: int
    weight: int  # the site's rows, for which these stand
    rows: int
    kind: Kind | None
    chosen: Metric | None
    shares: Tensor | None = None  # each row's weight, with a mean of 1. Rare classes may have been drawn more often
    goes_by_loss: bool = False  # a sum of errors would not rise and fall with the headline
    outputs: tuple[int, int] | None = None  # how many the parent and the others have, if some are new

    def sums(self, tried: Mapping[str, Trial]) -> Withheld:
        """`tried` has the "average", and may have a "final" and a "parent"."""
        if self.outputs and "parent" in tried and self.kind != "classes":
            return self._with_new_outputs(tried, *self.outputs)
        weight, tried = self.weight, {"final": tried["average"], **tried}
        has_loss = math.isfinite(tried["average"].loss)
        has_own = all(tried[name].own and math.isfinite(tried[name].own[0]) for name in ("average", "final"))
        are_paired = tried["average"].parts and len({len(each.parts) for each in tried.values()}) == 1
        parts = _Errors({name: _column(each.parts if are_paired else [each.loss]) for name, each in tried.items()})
        guessed = _Guessed.of(self, tried)
        if not (guessed or has_loss or has_own):
            return Withheld(weight, 1)
        errors = guessed.compared if guessed else parts

        def scored(name: str, other: str) -> Scored:
            own = tried[name].own or [math.nan] * len(tried["average"].own)  # it may have failed for the parent
            return Scored(
                weight * tried[name].loss if has_loss else 0.0,
                guessed.tally(name) if guessed else None,
                errors.excess(name, other, weight),
                guessed.changes(name, other) if guessed and name != other else None,
                weight * own[0] if has_own else 0.0,
                self._own_excess(own, tried[other].own) if has_own else Paired(),
                guessed.by_target(name, other) if guessed and name != other else None,
                guessed.hits(name, other) if guessed else None,
            )

        models = {name: scored(name, "final") for name in tried}
        sums = Withheld(
            weight=weight,
            sites=1,
            rows=self.rows,
            loss_weight=weight * has_loss,
            squared_weights=weight**2 / self.rows * (float(guessed.shares.square().mean()) if guessed else 1),
            final=models["final"],
            average=models["average"],
            parent=models.get("parent"),
            class_rows=guessed.class_rows() if guessed else None,
            own_weight=weight * has_own,
            parent_to_average=replace(scored("parent", "average"), tally=None) if "parent" in tried else None,
            widths=guessed.widths() if guessed else (),
        )
        by_loss = has_loss and (self.goes_by_loss or (self.chosen or sums.headline(None)).name not in OF_ERRORS)
        lead = (parts if by_loss else errors).excess("average", "final", weight)
        if by_loss and sums.parent and sums.parent_to_average:
            parent = replace(sums.parent, loss_excess=parts.excess("parent", "final", weight))
            to_average = replace(sums.parent_to_average, loss_excess=parts.excess("parent", "average", weight))
            sums = replace(sums, parent=parent, parent_to_average=to_average)
        return replace(sums, lead=lead, by_site=(self._site_error(sums, guessed.errors if guessed else parts),))

    def _with_new_outputs(self, tried: Mapping[str, Trial], old: int, width: int) -> Withheld:
        """The parent is compared only on the targets or flags that it has. No loss or own metric can be split so."""

        def of_old(batch: Prediction) -> Prediction:
            is_new = torch.arange(batch.targets.shape[1]) % width >= old
            return batch._replace(targets=batch.targets.masked_fill(is_new, math.nan))

        summing = dataclasses.replace(self, outputs=None)
        sums = summing.sums({name: each for name, each in tried.items() if name != "parent"})
        some = summing.sums({name: Trial(math.nan, [], [*map(of_old, each.guesses)]) for name, each in tried.items()})
        return replace(sums, with_parent=some.beside_parent)

    def _own_excess(self, theirs: Sequence[float], ours: Sequence[float]) -> Paired:
        """The parts show how sure the difference is."""
        assert self.chosen
        leads = self.weight * self.chosen.merit(1) * (_column(ours) - _column(theirs))
        if not leads[0].isfinite():
            return Paired()
        parts = leads[1:][leads[1:].isfinite()]
        total, count = float(leads[0]), max(1, len(parts))
        return Paired(total, max(total**2 / count, float(parts @ parts) / count**2))

    def _site_error(self, sums: Withheld, errors: "_Errors") -> SiteError:
        metric, models = sums.headline(self.chosen), (sums.final, sums.average, sums.parent)
        is_plain = metric.name in (*OF_ERRORS, "loss") and not sums.own_weight
        tally = sums.final.tally if sums.final else None
        views = (sums, sums.without_candidate()) if sums.parent else ()
        return SiteError(
            self.site,
            self.rows,
            errors.mean("final"),
            errors.mean("average"),
            errors.mean("parent") if sums.parent else None,
            tally.constant().scores()["rmse"] ** 2 if tally and tally.kind == "quantities" else None,
            () if is_plain else tuple(metric.of(sums.scores(each, self.chosen)) for each in models),
            tuple(-each.lead_over(each.parent, metric, is_own=bool(sums.own_weight)).standard_errors for each in views),
        )


def vote_of(sums: Withheld) -> Vote:
    """Its lead to half a standard error, and that error to a factor of two."""
    if not (sums.final and sums.average):
        return Vote()
    lead, ours, theirs = sums.lead, sums.final.loss, sums.average.loss
    error = 2.0 ** round(math.log2(lead.error)) if lead.squares else 0.0
    saved = (theirs - ours) / (max(abs(ours), abs(theirs)) or 1) if math.isfinite(ours) else -1.0
    saving = sums.weight * round(SAVING_STEPS * saved) / SAVING_STEPS
    coarse = Paired(error * round(2 * lead.standard_errors) / 2, error**2)
    return Vote(sums.weight, sums.rows, sums.weight**2 / sums.rows, coarse, saving)


class _Errors(NamedTuple):
    """Each model's, on the same rows or parts."""

    by_model: Mapping[str, Tensor]
    shares: Tensor | float = 1.0

    def mean(self, name: str) -> float:
        return float((self.shares * self.by_model[name]).mean().nan_to_num(math.inf, math.inf))

    def excess(self, name: str, other: str, weight: int) -> Paired:
        more = (self.by_model[name] - self.by_model[other]).nan_to_num(0, 1e100, -1e100)
        more = weight / len(more) * self.shares * more
        return Paired(float(more.sum()), float(more @ more))


class _Guessed:
    """The models' guesses, for the rows that have a target and for which some model's guess is a number."""

    def __init__(self, summing: Summing, kind: Kind, guesses: Mapping[str, list[Prediction]]) -> None:
        self._kind, self._guesses = kind, guesses
        errors = {name: torch.cat([row_errors(kind, *each[:2]) for each in some]) for name, some in guesses.items()}
        least = torch.stack(list(errors.values())).nan_to_num(math.inf, math.inf).amin(0)
        self._kept = kept = least.isfinite()
        given = summing.shares if summing.shares is not None and len(summing.shares) == len(kept) else None
        shares = kept * (torch.ones_like(least) if given is None else given)
        self._weights = summing.weight * shares / shares.sum()
        self.shares = shares[kept] / shares[kept].mean()
        self.errors = _Errors({name: each[kept] for name, each in errors.items()}, self.shares)
        tame = _is_tame(least[kept]) if kind == "quantities" and kept.any() else kept[kept]
        self._tame = kept.nonzero()[:, 0][tame]
        power = 0.5 if summing.chosen and summing.chosen.name == "mae" else 1
        compared = {name: each[tame] ** power for name, each in self.errors.by_model.items()}
        self.compared = _Errors(compared, self.shares[tame])

    @classmethod
    def of(cls, summing: Summing, tried: Mapping[str, Trial]) -> "_Guessed | None":
        sizes = {tuple(len(batch.targets) for batch in each.guesses) for each in tried.values()}
        if not (summing.kind and len(sizes) == 1 and sizes != {()}):
            return None
        guessed = cls(summing, summing.kind, {name: each.guesses for name, each in tried.items()})
        return guessed if len(guessed.shares) else None

    def tally(self, name: str) -> Tally:
        return self._tally(self._guesses[name], self._weights)

    def class_rows(self) -> Tally | None:
        if self._kind == "quantities":
            return None
        return Tally("classes", [self._tally(self._guesses["average"], self._kept).sums[1]])

    def hits(self, name: str, other: str) -> Hits | None:
        if len(widths := self.widths()) != 1:
            return None
        kept = torch.split(self._kept, [len(each.targets) for each in self._guesses[name]])
        lines = torch.zeros(4, widths[0], dtype=torch.int64)
        for (guesses, targets, *_), theirs, is_kept in zip(
            self._guesses[name], self._guesses[other], kept, strict=True
        ):
            counts = is_kept[:, None] & (targets == 1 if self._kind == "flags" else targets >= 0)
            is_right = guesses == targets
            marks = counts, is_right, ~is_right, is_right != (theirs.guesses == targets)
            for line, mark, classes in zip(lines, marks, (targets, targets, guesses, targets), strict=True):
                if self._kind == "flags":
                    line += (counts & mark).sum(0)
                else:
                    line += classes[counts & mark].bincount(minlength=len(line))[: len(line)]

        def sent(line: list[float]) -> Counts:
            if self._kind == "flags":
                return tuple(map(round, line[:: flag_step(len(line))]))
            return tuple(map(round, folded(Tally("classes", [line]), MOST_LINES).sums[0]))

        rows, found, alarms, changes = map(sent, lines.tolist())
        return Hits(rows, found, alarms * (self._kind == "classes"), changes * (name == "parent"))

    def widths(self) -> tuple[int, ...]:
        found = [each.classes or each.targets.shape[1] for each in self._guesses["average"]]
        return () if self._kind == "quantities" else tuple(sorted({min(found), max(found)}))

    def by_target(self, name: str, other: str) -> Tally | None:
        """R² counts each target in its own variance, so the errors of the largest must not drown the others'."""
        widths = {each.targets.shape[1] for each in self._guesses[name]}
        if self._kind != "quantities" or len(widths) > 1 or widths == {1}:
            return None
        step = math.ceil(widths.pop() / MOST_POOLED)
        theirs, ours = (
            torch.cat([(batch.guesses - batch.targets)[:, ::step].square() for batch in self._guesses[each]])
            for each in (name, other)
        )
        more = (self._weights[:, None] * (theirs - ours).nan_to_num(0, 1e100, -1e100))[self._tame]
        return Tally("classes", [more.sum(0).tolist(), more.square().sum(0).tolist()])

    def changes(self, name: str, other: str) -> Tally | None:
        """A tally of made-up guesses, which are right just where only one of the two models is."""
        if self._kind == "quantities":
            return None
        made_up = []
        for ours, theirs in zip(self._guesses[name], self._guesses[other], strict=True):
            differ = (ours.guesses == ours.targets) != (theirs.guesses == ours.targets)
            made_up.append(ours._replace(guesses=torch.where(differ, ours.targets, -1)))
        return Tally("classes", self._tally(made_up, self._weights.square()).sums[::2])

    def _tally(self, batches: list[Prediction], weights: Tensor) -> Tally:
        """Of a wide output, only some columns are sent."""
        parts = []
        for (guesses, targets, classes, _), some in zip(
            batches, torch.split(weights, [len(each[1]) for each in batches]), strict=True
        ):
            columns = slice(None, None, 1 if classes else math.ceil(targets.shape[1] / MOST_POOLED))
            for weight in sorted({*some[some > 0].tolist()}):
                rows = some == weight
                parts.append(
                    tally_of(self._kind, guesses[rows, columns], targets[rows, columns], classes).times(weight)
                )
        return folded(reduce(add, parts))


def folded(tally: Tally, most: int = MOST_CLASSES) -> Tally:
    columns = range(min(len(tally.sums[0]), most))
    return Tally(tally.kind, [[sum(row[column::most]) for column in columns] for row in tally.sums])


def _column(values: Sequence[float]) -> Tensor:
    return torch.tensor(values, dtype=torch.float64)


def row_errors(kind: Kind, guesses: Tensor, targets: Tensor) -> Tensor:
    known = targets != IGNORED if kind == "classes" else targets.isfinite()
    errors = (guesses - targets).square() if kind == "quantities" else (guesses != targets).double()
    return torch.where(known, errors, 0).sum(1) / known.sum(1)


def _is_tame(squares: Tensor) -> Tensor:
    most_wild = min(len(squares) - 1, math.ceil(MOST_WILD * len(squares)))
    return squares <= torch.maximum(WILD * squares.median(), squares.topk(most_wild + 1).values[-1])
