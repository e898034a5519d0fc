"""How models do on the rows that sites withheld from training: what sites pool for the seal, and what it comes to.

A site withholds only so many rows, however many it has. So each stands for its share of the site's rows, and the pooled
scores are those of the fleet's rows taken together.
"""

import heapq
import math
from collections.abc import Iterable, Sequence
from functools import reduce
from typing import TypeVar

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from skerry.formats.class_shares import Recalls
from skerry.formats.score import Metric, headline
from skerry.formats.tally import CLEARLY, Tally

WORST_SITES = 5
PARENT_POINTS, PARENT_SHARE = 2.0, 0.1  # by which a model may trail its parent: in points, or else of the loss
DOUBT, MOST_DOUBT = 16.0, 3.0  # in standard errors, and the first for one row: see journal/proving-a-gain.md
MIX_DOUBT = 12.0  # likewise for one site, if it is scored on classes that its rows lack
MIX_POINTS = 10.0  # by which a site's own classes are taken to flatter a model's accuracy
LONE_SITES = 4  # among no more, each may be alone in what it knows: see journal/bug-absent-site-is-unlearned.md
USUALLY_AWAY = 0.1  # of the weight: if more is, a class that no judge has is taken to be theirs
FORGOTTEN_LOSS = 2.0  # times the average's: what forgetting adds to a site's loss, where no score says more
SLIGHT_POINTS, SLIGHT_SHARE = 0.3, 0.03  # a risk of no account: in points, or else of the loss
_IN_POINTS = "accuracy", "balanced_accuracy", "r2"
_FEW_ROWS = 8  # a site with so few counts half in the ranking of the worst


class Paired(Struct, frozen=True, array_like=True):
    """The differences between two models on the same rows: their weighted sum, and the sum of their squares."""

    total: float = 0.0
    squares: float = 0.0

    def __add__(self, other: "Paired") -> "Paired":
        return Paired(self.total + other.total, self.squares + other.squares)

    @property
    def standard_errors(self) -> float:
        """No single row can make it more than 1."""
        return self.total / math.sqrt(self.squares) if self.squares else 0.0


class Scored(Struct, frozen=True, array_like=True):
    """One model's weighted sums."""

    loss: float
    tally: Tally | None = None  # None where only the task's own loss knows what the outputs mean
    excess: Paired = Paired()  # of its errors over the final model's

    def __add__(self, other: "Scored") -> "Scored":
        return Scored(self.loss + other.loss, _either(self.tally, other.tally), self.excess + other.excess)


class SiteError(Struct, frozen=True, array_like=True):
    site: int
    rows: int
    error: float  # the final model's mean: the share of wrong guesses, the squared error, or else the loss
    average_error: float


class SiteScore(Struct, frozen=True):
    site: str
    rows: int
    metric: str
    score: float | None


class WithheldScores(Struct, frozen=True, kw_only=True):
    """For the manifest and the summary. `metric` is the headline, or the usual score if that cannot be pooled."""

    metric: str
    final: float | None
    average: float | None
    constant: float | None  # the best prediction that is the same for every row of the fleet
    parent: float | None = None
    final_loss: float | None
    average_loss: float | None
    rows: int
    sampled_rows: int  # of those, the rows that sites also trained on, because they could withhold none
    sites: int
    beats_constant: bool | None  # None if these rows cannot tell
    trails_parent: bool | None = None
    worst: tuple[SiteScore, ...] = ()
    reweighted: bool = False  # classes count as they do in the sites' held-out rows

    @property
    def is_of_use(self) -> bool:
        return self.beats_constant is not False and not self.trails_parent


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
    worst: tuple[SiteError, ...] = ()
    wanted: Tally | None = None  # the mix of classes to score by, where the passes took each site's own out of the loss
    stands_in: bool = False  # its sites withheld no rows, so these are training rows, which count only if nobody did
    lead: Paired = Paired()  # of the candidate over the average: in errors, or in loss where errors are not the aim

    def __add__(self, other: "Withheld") -> "Withheld":
        if self.rows and other.rows and self.stands_in != other.stands_in:
            better = other if self.stands_in else self
            return replace(better, weight=self.weight + other.weight, sites=self.sites + other.sites)
        worst = self.worst + other.worst
        return Withheld(
            self.weight + other.weight,
            self.sites + other.sites,
            self.rows + other.rows,
            self.sampled_rows + other.sampled_rows,
            self.loss_weight + other.loss_weight,
            self.squared_weights + other.squared_weights,
            _either(self.final, other.final),
            _either(self.average, other.average),
            _either(self.parent, other.parent),
            tuple(heapq.nlargest(WORST_SITES, worst, lambda each: each.error * each.rows / (each.rows + _FEW_ROWS))),
            _either(self.wanted, other.wanted),
            self.stands_in or other.stands_in,
            self.lead + other.lead,
        )

    @property
    def improves(self) -> bool:
        """Whether the candidate should ship in place of the average. With nothing to judge by, it should not.

        The evidence is its lead in standard errors, with one more for a lower loss or one less for a higher. The fewer
        the rows, the larger the loss that they can overlook. So few rows must show a clear gain, and many only that
        nothing is lost.
        """
        if not (self.final and self.average):
            return False
        evidence = self.lead.standard_errors + np.sign(self.gain)
        doubt = DOUBT / math.sqrt(min(self._effective_rows, self.rows))
        doubt = max(doubt, MIX_DOUBT / math.sqrt(self.sites)) if self.wanted else doubt
        return math.isfinite(self.final.loss) and (
            bool(evidence > min(MOST_DOUBT, doubt)) or self._is_far_more_accurate
        )

    def covers(self, unseen: float, apart: float = 0.0, forgettable: float = 0.0) -> bool:
        """Whether the gain outweighs what may be lost at sites with this share of the weight, which nobody has seen.

        The judges' scores say nothing of theirs, so they could fall from perfect to the worst. A small share of a large
        fleet is likely to be like the rest, but not the part of it that is known to be `apart`, nor the share that is
        `forgettable` since few others have its classes.
        """
        tally = self.tally
        lacks_class = bool(tally and tally.kind == "classes" and not all(tally.sums[1]))
        lone = 1.0 if lacks_class and unseen > USUALLY_AWAY else max(unseen, LONE_SITES / max(LONE_SITES, self.sites))
        risk = min(unseen, apart + (unseen - apart) * lone)
        risk = max(risk, forgettable) if tally and tally.kind != "quantities" else risk
        gain, stake, slight = self.gain, FORGOTTEN_LOSS, SLIGHT_SHARE
        if tally and (lacks_class or not self.wanted):
            final, average = self._scores(self.final), self._scores(self.average)
            names = [name for name in _IN_POINTS if None not in (final.get(name), average.get(name))]
            # Rare faults hardly move the accuracy. But where much is away, most of them may be there.
            if names := names if unseen <= USUALLY_AWAY else names[:1]:
                worst = min(average[names[0]], 50.0 if tally.kind == "flags" else 0.0)
                gain, stake, slight = max(final[name] - average[name] for name in names), 100 - worst, SLIGHT_POINTS
        return risk * stake <= (1 - unseen) * max(0.0, gain) + slight

    @property
    def tally(self) -> Tally | None:
        """The average's, on the judges' own mix of classes."""
        return self.average.tally if self.average else None

    @property
    def recalls(self) -> Recalls:
        ours, theirs = self.final.tally if self.final else None, self.tally
        if not (ours and theirs and theirs.kind != "quantities"):
            return Recalls(np.zeros(0), np.zeros(0))
        sums, change = np.array((theirs + ours.times(0)).sums), np.array((theirs + ours.times(-1)).sums)
        labels = sums[1].sum() if theirs.kind == "classes" else (sums[1] + sums[3]).max()
        scale = min(self._effective_rows, self.rows) / (labels or 1)
        return Recalls(scale * sums[1], scale * change[0])

    def is_balanced(self, chosen: Metric | None) -> bool:
        """Whether a rare class counts as much in the headline as a common one."""
        metric = headline(self._scores(self.average), chosen)
        return bool(self.wanted or (metric and metric.name in ("balanced_accuracy", "f1")))

    @property
    def gain(self) -> float:
        """Ranks two candidates that both improve: the share of the average's loss that this one saves."""
        return (
            (self.average.loss - self.final.loss) / (abs(self.average.loss) or 1)
            if self.final and self.average
            else 0.0
        )

    def without_candidate(self) -> "Withheld":
        """For a seal of no correction, where the average is the final model."""
        if not (self.average and self.final):
            return self
        less = Paired(-self.average.excess.total, self.average.excess.squares)
        parent = self.parent and replace(self.parent, excess=self.parent.excess + less)
        average = replace(self.average, excess=Paired())
        worst = (replace(each, error=each.average_error) for each in self.worst)
        return replace(self, final=average, average=average, parent=parent, worst=tuple(worst), lead=Paired())

    def scores(self, chosen: Metric | None, names: Sequence[str], least_rows: int = 1) -> WithheldScores | None:
        """`chosen` is the plan's metric, and `names` are its sites'. None if no site had rows to judge by.

        A site that judged by fewer than `least_rows` has its place among the worst, but no score.
        """
        if not (self.final and self.average):
            return None
        final, average, parent = (self._scores(each) for each in (self.final, self.average, self.parent))
        metric = headline(final, chosen if chosen and chosen.name in final else None) or Metric.named("loss")
        tally = self._tally(self.final)
        beats = self.final.tally.beats_constant(self.rows, self._effective_rows) if self.final.tally else None
        trails = self._trails_parent(final, parent)
        if chosen and chosen.name not in final:  # the outputs may mean something else to a task with its own metric
            beats, trails = beats or None, None if trails else trails
        return WithheldScores(
            metric=metric.name,
            final=metric.of(final),
            average=metric.of(average),
            constant=metric.of(tally.constant().scores()) if tally else None,
            parent=metric.of(parent),
            final_loss=Metric.named("loss").of(final),
            average_loss=Metric.named("loss").of(average),
            rows=self.rows,
            sampled_rows=self.sampled_rows,
            sites=self.sites,
            reweighted=self.wanted is not None,
            beats_constant=beats,
            trails_parent=trails,
            worst=tuple(_site_score(names[each.site], each, tally, least_rows) for each in self.worst),
        )

    @property
    def _is_far_more_accurate(self) -> bool:
        """An adjusted loss has no bound, so a few rows of one forgotten class can outweigh any gain on the others."""
        final, average = (self._tally(each) if each and self.wanted else None for each in (self.final, self.average))
        if not (final and average and self.final and self.final.tally and any(final.sums[1])):
            return False
        wanted, own = np.array(final.sums[1]), np.array((self.final.tally + final.times(0)).sums[1])
        rows = min(self._effective_rows, self.rows) * own[own > 0] / own.sum()
        error = 100 * math.sqrt(((wanted[own > 0] / wanted.sum()) ** 2 / (2 * rows)).sum())  # at most
        return bool(final.scores()["accuracy"] - average.scores()["accuracy"] > MIX_POINTS + MOST_DOUBT * error)

    @property
    def _effective_rows(self) -> float:
        """Rows of unequal weight are in effect fewer."""
        return self.weight**2 / (self.squared_weights or 1)

    def _scores(self, model: Scored | None) -> dict[str, float]:
        loss = {"loss": model.loss / self.loss_weight} if model and self.loss_weight else {}
        return (tally.scores() if model and (tally := self._tally(model)) else {}) | loss

    def _tally(self, model: Scored) -> Tally | None:
        if not (model.tally and self.wanted):
            return model.tally
        sums, wanted = np.array((model.tally + self.wanted.times(0)).sums), (self.wanted + model.tally.times(0)).sums[1]
        return Tally("classes", (sums * wanted / np.where(sums[1] > 0, sums[1], 1)).tolist())

    def _trails_parent(self, final: dict[str, float], parent: dict[str, float]) -> bool | None:
        if not (self.parent and (metric := headline(final, None))):
            return None
        ours, theirs = metric.of(final), metric.of(parent)
        if ours is None or theirs is None:
            return None if theirs is None else True
        allowed = PARENT_POINTS if metric.better == "higher" else PARENT_SHARE * abs(theirs)
        is_far = metric.merit(theirs) - metric.merit(ours) > allowed
        return is_far and self.parent.excess.standard_errors < -CLEARLY


def pool(parts: Iterable[Withheld | None]) -> Withheld:
    return reduce(Withheld.__add__, filter(None, parts), Withheld())


def _site_score(name: str, site: SiteError, tally: Tally | None, least_rows: int) -> SiteScore:
    if tally is None:
        metric, score = "loss", site.error
    elif tally.kind == "quantities":
        metric, score = "rmse", math.sqrt(site.error)
    else:
        metric, score = "accuracy", 100 * (1 - site.error)
    return SiteScore(name, site.rows, metric, score if math.isfinite(score) and site.rows >= least_rows else None)


_Sum = TypeVar("_Sum", Scored, Tally)


def _either(ours: _Sum | None, theirs: _Sum | None) -> _Sum | None:
    return ours + theirs if ours and theirs else ours or theirs
