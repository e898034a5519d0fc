"""How models do on rows that did not train: the sums that sites pool for the seal.

A site judges by only so many rows, however many it has. So each stands for its share of the site's rows, and the pooled
scores are those of the fleet's rows taken together. `formats.reporting` turns them into what a user reads.

A run without a seal stores these sums, so fields are only added, at the end.
"""

import math
from collections.abc import Iterable, Sequence
from functools import reduce
from operator import add
from typing import Any, Literal, TypeVar

import numpy as np
from msgspec import Struct
from msgspec.structs import astuple, replace

from skerry.formats.hits import Hits, flag_step
from skerry.formats.score import Metric, headline
from skerry.formats.tally import MOST_POOLED, Tally

OF_RECALLS = "accuracy", "balanced_accuracy", "f1"

Lack = Literal["withheld", "heldout", "task", "guesses", "metric", "finite", "months"]
UNREAD = "withheld", "heldout", "task"  # another try may mend these
LACKS = {
    "withheld": "could not read its withheld rows",
    "heldout": "could not read site_heldout()",
    "task": "could not read site_data(), which tells what the outputs mean",
    "guesses": "could not compare the model's outputs with its targets",
    "metric": "could not compute training.metric for both models",
    "finite": "left out rows on which only the correction gives NaN or infinity",
    "months": "had too few rows to check whether their kept rows contradict this month's",
}


class Gap(Struct, frozen=True, array_like=True):
    """What one site could not check."""

    site: int
    lack: Lack


class Paired(Struct, frozen=True, array_like=True):
    """The differences between two models on the same rows: their weighted sum, and the sum of their squares."""

    total: float = 0.0
    squares: float = 0.0

    def __add__(self, other: "Paired") -> "Paired":
        return Paired(self.total + other.total, self.squares + other.squares)

    def __neg__(self) -> "Paired":
        return Paired(-self.total, self.squares)

    @property
    def error(self) -> float:
        return math.sqrt(self.squares)

    @property
    def standard_errors(self) -> float:
        """No single row can make it more than 1."""
        return self.total / self.error if self.squares else 0.0


class Scored(Struct, frozen=True, array_like=True):
    """One model's weighted sums. All pairs are with the final model, and are positive where that is better."""

    loss: float
    tally: Tally | None = None  # None where only the task's own loss knows what the outputs mean
    excess: Paired = Paired()  # of its errors
    changes: Tally | None = None  # the squared weights of the rows that only one gets right, as in `Tally.slopes`
    own: float = 0.0  # the headline, where the task computes that
    own_excess: Paired = Paired()
    by_target: Tally | None = None  # of several quantities: the totals and the squares of each one's `excess`
    hits: Hits | None = None  # sums from up to 0.9.0 have none
    loss_excess: Paired | None = None  # only of a parent, and only where `Withheld.lead` is in loss

    def __add__(self, other: "Scored") -> "Scored":
        return Scored(
            self.loss + other.loss,
            _either(self.tally, other.tally),
            self.excess + other.excess,
            _either(self.changes, other.changes),
            self.own + other.own,
            self.own_excess + other.own_excess,
            _either(self.by_target, other.by_target),
            self.hits and other.hits and self.hits + other.hits,
            self.loss_excess and other.loss_excess and self.loss_excess + other.loss_excess,
        )


class SiteError(Struct, frozen=True, array_like=True):
    """One site's mean errors: the share of wrong guesses, the squared error, or else the loss."""

    site: int
    rows: int
    error: float
    average_error: float
    parent_error: float | None = None
    constant_error: float | None = None  # only of quantities
    headline: tuple[float | None, ...] = ()  # of the same three models, if it does not follow from their errors
    parent_leads: tuple[float, ...] = ()  # over the final model and over the average, in standard errors

    def without_candidate(self) -> "SiteError":
        headline, leads = self.headline[1:2] + self.headline[1:], self.parent_leads[1:] * 2
        return replace(self, error=self.average_error, headline=headline, parent_leads=leads)

    def with_parent_final(self) -> "SiteError":
        assert self.parent_error is not None
        headline = self.headline[2:] + self.headline[1:]
        return replace(self, error=self.parent_error, headline=headline, parent_leads=(0, 0))


class Vote(Struct, frozen=True, array_like=True):
    """What sites say whose judging rows are too few to hide one. It is coarse, and shows neither model's score."""

    weight: int = 0
    rows: int = 0
    squared_weights: float = 0.0
    lead: Paired = Paired()
    saving: float = 0.0  # weighted: the share of the loss that the candidate saves

    def __add__(self, other: "Vote") -> "Vote":
        return Vote(*map(add, astuple(self), astuple(other)))


class Withheld(Struct, frozen=True, array_like=True):
    """One site's sums, or those of many. A site without rows to judge by gives only its weight."""

    weight: int = 0  # the training rows of the sites that answered
    sites: int = 0
    rows: int = 0
    sampled_rows: int = 0
    loss_weight: float = 0.0
    squared_weights: float = 0.0  # of the rows
    final: Scored | None = None  # the candidate, which may be the average itself
    average: Scored | None = None
    parent: Scored | None = None
    by_site: tuple[SiteError, ...] = ()
    wanted: Tally | None = None  # the mix of classes to score by, where the passes took each site's own out of the loss
    stands_in: bool = False  # its sites withheld too few rows, so these have trained, and count only if all sites' have
    lead: Paired = Paired()  # of the candidate over the average: in errors, or in loss where errors are not the aim
    class_rows: Tally | None = None  # how many rows of each class were scored, or of each flag that was up
    own_weight: float = 0.0  # of the sites that could compute the task's own headline
    parent_to_average: Scored | None = None  # the parent's pairs with the average, should that ship
    vote: Vote = Vote()
    heldout: "Withheld | None" = None  # the same sums for the rows of `site_heldout`
    with_parent: "Withheld | None" = None  # in place of `parent`: the sums of the sites that have one, if some do not
    made: Tally | None = None  # unused since 0.14.0. It keeps its place in stored sums
    widths: tuple[int, ...] = ()  # how many classes or flags a row has: the fewest and the most, if rows differ
    skipped_rows: int = 0  # that the average cannot score either
    lost: float = 0.0  # the weight of the rows that only the candidate cannot score. They are in no other sum
    gaps: tuple[Gap, ...] = ()
    rivals: "tuple[Withheld, ...]" = ()  # the sums of sites that take the targets for another kind, or might
    months: "tuple[Withheld, ...]" = ()  # where sites have kept rows: the sums of this month's, and of the earlier ones
    trained: tuple[Hits, ...] = ()  # the three models', on a few rows of each class that have trained in this run
    fitted: "Withheld | None" = None  # of quantities, beside a parent: the sums of some of this month's training rows

    def __add__(self, other: "Withheld") -> "Withheld":
        """Each kind of targets is summed apart. The one that counts has targets that vary, and then the most weight."""
        parts = [replace(each, rivals=()) for each in (self, other, *self.rivals, *other.rivals)]
        if len(kinds := sorted({each.tally.kind for each in parts if each.tally})) < 2:
            return parts[0]._plus(parts[1])
        groups = ([each for each in parts if not each.tally or each.tally.kind == kind] for kind in kinds)
        summed = (reduce(Withheld._plus, group) for group in groups)
        best, *rivals = sorted(summed, key=lambda each: (not (each.tally and each.tally.varies), -each.weight))
        return replace(best, rivals=tuple(rivals))

    @property
    def tally(self) -> Tally | None:
        return (self.final and self.final.tally) or (self.heldout.tally if self.heldout else None)

    @property
    def of_another_kind(self) -> set[int]:
        """The sites whose sums are only among the `rivals`."""

        def sites(sums: Withheld) -> set[int]:
            return {each.site for each in (*sums.by_site, *(sums.heldout or sums).by_site)}

        return set[int]().union(*map(sites, self.rivals)) - sites(self)

    def _plus(self, other: "Withheld") -> "Withheld":
        ours, theirs = self, other
        if self.rows and other.rows and self.stands_in != other.stands_in:
            ours, theirs = (each._without_sums() if each.stands_in else each for each in (self, other))
        is_partial = any(each.final and not each.parent for each in (ours, theirs))
        widths = sorted({*ours.widths, *theirs.widths})
        return Withheld(
            ours.weight + theirs.weight,
            ours.sites + theirs.sites,
            ours.rows + theirs.rows,
            ours.sampled_rows + theirs.sampled_rows,
            ours.loss_weight + theirs.loss_weight,
            ours.squared_weights + theirs.squared_weights,
            _either(ours.final, theirs.final),
            _either(ours.average, theirs.average),
            None if is_partial else _either(ours.parent, theirs.parent),
            ours.by_site + theirs.by_site,
            _either(ours.wanted, theirs.wanted),
            ours.stands_in or theirs.stands_in,
            ours.lead + theirs.lead,
            _either(ours.class_rows, theirs.class_rows),
            ours.own_weight + theirs.own_weight,
            None if is_partial else _either(ours.parent_to_average, theirs.parent_to_average),
            ours.vote + theirs.vote,
            _either(ours.heldout, theirs.heldout),
            _either(ours.beside_parent, theirs.beside_parent) if is_partial else None,
            None,
            (*widths[:1], *widths[1:][-1:]),
            self.skipped_rows + other.skipped_rows,
            self.lost + other.lost,
            self.gaps + other.gaps,
            months=tuple(map(add, self.months, other.months)) or self.months or other.months,
            trained=tuple(map(add, self.trained, other.trained)) or self.trained or other.trained,
            fitted=_either(self.fitted, other.fitted),
        )

    @property
    def line_rows(self) -> Sequence[float]:
        """Of each class or flag that has a line in the scorecard."""
        if self.final and self.final.hits:
            return self.final.hits.rows
        return self.class_rows.sums[0] if self.class_rows else ()

    @property
    def column_names(self) -> list[str]:
        """What each of `line_rows` stands for: one class or flag, or several, such as "3+259"."""
        columns = range(len(self.line_rows))
        width = max(self.widths, default=len(columns))
        if not (self.final and self.final.tally and self.final.tally.kind == "flags"):
            shared = (range(column, width, len(columns)) for column in columns)
            return ["+".join(map(str, each if len(each) <= 3 else (*each[:2], "…", each[-1]))) for each in shared]
        if len(self.widths) > 1:
            return [""] * len(columns)  # the sums of rows that differ in length are no one flag's
        step = flag_step(width) if self.final.hits else math.ceil(width / MOST_POOLED)
        return [str(column * step) for column in columns]

    @property
    def beside_parent(self) -> "Withheld | None":
        """The sums of the sites that have scored the parent too."""
        alone = replace(self, by_site=(), heldout=None, gaps=(), months=(), trained=(), fitted=None)
        return alone if self.parent else self.with_parent

    @property
    def has_judged(self) -> bool:
        """By rows that a site has set aside."""
        return bool((self.final and not self.stands_in) or self.vote.rows or self.heldout or self.lost)

    @property
    def unread(self) -> tuple[int, ...]:
        """The sites that could not read rows which judge."""
        return tuple(sorted({each.site for each in self.gaps if each.lack in UNREAD}))

    @property
    def effective_rows(self) -> float:
        """Rows of unequal weight are in effect fewer."""
        return min(self.rows, self.weight**2 / (self.squared_weights or 1))

    @property
    def saving(self) -> float:
        """The share of the average's loss that the candidate saves."""
        vote, weight = self.vote, 0 if self.stands_in and self.vote.rows else self.loss_weight or self.weight
        if not (self.final and self.average and weight):
            return vote.saving / (vote.weight or 1)
        saved = (self.average.loss - self.final.loss) / (abs(self.average.loss) or 1)
        return (weight * saved + vote.saving) / (weight + vote.weight)

    def only_lines(self) -> "Withheld":
        """Those of single sites in the scorecard, which decide nothing."""
        return Withheld(by_site=(self.heldout or self).by_site)

    def without_candidate(self) -> "Withheld":
        """For a seal of no correction, where the average is the final model."""
        heldout, with_parent = (each and each.without_candidate() for each in (self.heldout, self.with_parent))
        average = (old := self.average) and Scored(old.loss, old.tally, own=old.own, hits=old.hits)
        parent = self.parent
        if parent and (pairs := self.parent_to_average):
            parent = replace(pairs, tally=parent.tally)
        sites = tuple(each.without_candidate() for each in self.by_site)
        months, trained = tuple(each.without_candidate() for each in self.months), self.trained[1:2] + self.trained[1:]
        nested = replace(self, heldout=heldout, with_parent=with_parent, vote=Vote(), months=months, trained=trained)
        nested = replace(nested, fitted=self.fitted and self.fitted.without_candidate())
        return replace(nested, final=average, average=average, parent=parent, by_site=sites, lead=Paired())

    def against_parent(self) -> "Withheld":
        """With the parent in the average's place, at the sites that have scored it on rows that did not train."""
        heldout = self.heldout.against_parent() if self.heldout and self.heldout.beside_parent else None
        months, trained = tuple(each.against_parent() for each in self.months), self.trained[:1] + self.trained[2:] * 2
        if self.stands_in or not ((some := self.beside_parent) and some.parent):
            return Withheld(self.weight, self.sites, heldout=heldout, trained=trained)
        lead = some.parent.loss_excess or some.lead_over(some.parent, Metric.named("r2"))  # errors, or points of R²
        some = replace(
            some, average=some.parent, lead=lead, vote=Vote(), fitted=self.fitted and self.fitted.against_parent()
        )
        return replace(some, heldout=heldout, months=months, trained=trained)

    def with_parent_final(self) -> "Withheld":
        """For a seal that keeps the parent. Call it on sums that are `without_candidate`."""
        heldout = self.heldout.with_parent_final() if self.heldout and self.heldout.beside_parent else None
        months = tuple(replace(each.with_parent_final(), trained=each.trained[2:] * 3) for each in self.months)
        if not ((old := (some := self.against_parent()).parent) and (new := some.final)):
            return replace(some, heldout=heldout, gaps=self.gaps, months=months, trained=())
        parent = Scored(old.loss, old.tally, own=old.own, hits=old.hits)
        sites = tuple(each.with_parent_final() for each in self.by_site if each.parent_error is not None)
        some = replace(some, final=parent, average=new, parent=parent, parent_to_average=None, lead=Paired())
        return replace(some, by_site=sites, heldout=heldout, gaps=self.gaps, months=months, trained=())

    def headline(self, chosen: Metric | None) -> Metric:
        """The plan's, or the usual one if these sums do not give that."""
        scores = self.scores(self.final, chosen)
        return headline(scores, chosen if chosen and chosen.name in scores else None) or Metric.named("loss")

    def scores(self, model: Scored | None, chosen: Metric | None = None) -> dict[str, Any]:
        if not model:
            return {}
        scores = tally.scores() if (tally := self.reweighted(model)) else {}
        scores |= {"loss": model.loss / self.loss_weight} if self.loss_weight else {}
        return scores | ({chosen.name: model.own / self.own_weight} if chosen and self.own_weight else {})

    def reweighted(self, model: Scored) -> Tally | None:
        """Its tally, with classes in the mix that is `wanted`."""
        if not (model.tally and self.wanted):
            return model.tally
        return Tally("classes", (np.array((model.tally + self.wanted.times(0)).sums) * self._factors(model)).tolist())

    def lead_over(self, model: Scored | None, metric: Metric, *, is_own: bool = False) -> Paired:
        """The final model's. It is in points where the metric follows from the classes' recalls, or from several R²."""
        if not (model and self.final):
            return Paired()
        if is_own:
            return model.own_excess
        if metric.name == "r2" and model.tally and model.by_target:
            totals, squares = np.array(model.by_target.sums)
            points = model.tally.r2_slopes()[: len(totals)]
            return Paired(float(points @ totals), float(points @ np.sqrt(squares)) ** 2)  # targets may err together
        ours, theirs = self.reweighted(self.final), self.reweighted(model)
        if not (metric.name in OF_RECALLS and ours and theirs and model.changes and metric.name in ours.scores()):
            return model.excess
        slopes = ours.slopes(metric.name) * (self._factors(model) if self.wanted else 1)
        changes = np.array((model.changes + Tally("classes", (0 * slopes).tolist())).sums)
        points = ours.scores()[metric.name] - theirs.scores()[metric.name]
        return Paired(points, float((slopes**2 * changes).sum()))

    def _factors(self, model: Scored) -> Any:
        assert model.tally and self.wanted
        rows = np.array((model.tally + self.wanted.times(0)).sums[1])
        return (self.wanted + model.tally.times(0)).sums[1] / np.where(rows > 0, rows, np.inf)

    def _without_sums(self) -> "Withheld":
        return Withheld(self.weight, self.sites, vote=self.vote, heldout=self.heldout)


def pool(parts: Iterable[Withheld | None]) -> Withheld:
    return reduce(Withheld.__add__, filter(None, parts), Withheld())


_Sum = TypeVar("_Sum", Scored, Tally, Withheld)


def _either(ours: _Sum | None, theirs: _Sum | None) -> _Sum | None:
    return ours + theirs if ours and theirs else ours or theirs
