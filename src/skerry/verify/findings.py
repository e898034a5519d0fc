"""What an engineer must read in a scorecard before signing off: what got worse, and what could not be judged.

Listing something fails no model. `formats.setbacks` has the stricter rules that do.
"""

import math
from collections.abc import Iterable, Iterator
from statistics import NormalDist
from typing import Literal, NamedTuple

from skerry.formats.intervals import Z
from skerry.formats.score import Metric
from skerry.formats.scorecard import FALSE_ALARMS, FEW, PR_AUC, RECALL, ROUGH_POINTS, Figure, Line, Scorecard, rough
from skerry.verify.wording import describe_unjudged, some_names

CHANCE = 0.05  # that any line of one kind is listed, for a model that is no worse in any
LEAST_SHARE = 0.01  # of a score, by which it must have changed
NOT_BESIDE = "beside the parent, which may have trained on all of the rows that judge, or is not quite this model"

Rival = Literal["parent", "average"]


class Column(NamedTuple):
    """One score, of all the classes or all the sites that have it, with their names for people."""

    of: Literal["class", "site"]
    metric: Metric
    scores: list[tuple[str, Line | Figure]]

    @property
    def words(self) -> str:
        return "PR-AUC" if self.metric == PR_AUC else self.metric.words

    def format(self, value: float | None) -> str:
        if value is None or self.of == "site":
            return self.metric.format(value)
        return f"{value:.{min(6, 1 - math.floor(math.log10(value))) if 0 < value < 1 else 1}f}%"

    def shown(self, scores: Line | Figure, model: str) -> str:
        return " to ".join(map(self.format, rough(scores, model) or [getattr(scores, model)]))


class Fall(NamedTuple):
    column: Column
    name: str
    rival: Rival
    scores: Line | Figure
    standard_errors: float

    def __str__(self) -> str:
        ours, theirs = (self.column.shown(self.scores, x) or "no number" for x in _compared(self.scores, self.rival))
        is_partial = self.rival == "parent" and self.scores.paired is not None
        rows = "the rows that scored both" if is_partial else f"{self.scores.rows:,} rows"
        return (
            f"{self.column.of} {self.name}: {self.column.words} {ours} against the {self.rival}'s {theirs}, on {rows}"
        )


def columns_of(card: Scorecard) -> list[Column]:
    classes = [(card.label(each.name), each) for each in card.classes]
    return [
        Column("class", RECALL, [*classes]),
        Column("class", FALSE_ALARMS, [(name, each.false_alarms) for name, each in classes if each.false_alarms]),
        Column("class", PR_AUC, [(name, each.pr_auc) for name, each in classes if each.pr_auc]),
        Column("site", card.site_metric, [(each.name, each) for each in card.sites]),
    ]


def falls(card: Scorecard) -> list[Fall]:
    """Those beyond chance. Falls from the parent come first, and the clearest of each."""
    found, rivals = [], list[Rival](["parent", "average"])
    class_rows = {card.label(each.name): each.rows for each in card.classes}
    for column in columns_of(card):
        doubt = NormalDist().inv_cdf(1 - CHANCE / max(2, len(column.scores)))
        for name, scores in column.scores:
            leads = {rival: _lead(column.metric, scores, rival, class_rows.get(name) or 1) for rival in rivals}
            found += [Fall(column, name, rival, scores, lead) for rival, lead in leads.items() if lead > doubt]
    return sorted(found, key=lambda each: (each.rival != "parent", -each.standard_errors))


def got_worse(card: Scorecard) -> list[str]:
    return [*map(str, falls(card)), *(f"{each} without the suspects" for each in falls(card.of_sound_sites))]


def not_judged(card: Scorecard | None, *, has_parent: bool, most: int | None = FEW) -> Iterator[str]:
    if card is None:
        yield "any class or site, since no site has scored the model on withheld rows or those of site_heldout()"
        return

    def classes(lines: Iterable[Line]) -> str:
        return some_names([card.label(each.name) for each in lines], most)

    yield from describe_unjudged(card.unjudged, card, most)
    few, has_counts = {*card.unjudged.classes}, any(each.low is not None for each in card.classes)
    judged = [each for each in card.classes if each.name not in few]
    if has_parent and (names := classes(each for each in judged if each.parent is None)):
        yield f"class {names} {NOT_BESIDE}"
    if has_parent and (names := some_names([each.name for each in card.sites if each.parent is None], most)):
        yield f"{names} {NOT_BESIDE}"
    if card.uncounted:
        why = "from which `fetch` got no counts: it may have been silent, still scoring, or short of bytes"
        yield f"the classes at {some_names(card.uncounted, most)}, {why}"
    if judged and not has_counts:
        yield "false alarms and PR-AUC, which need the counts that sites send to `fetch`"
    elif names := classes(each for each in judged if not each.pr_auc):
        yield f"the PR-AUC of class {names}, for which not all sites sent histograms"
    if names := classes(each for each in judged if each.pr_auc and rough(each.pr_auc, "final")):
        yield f"the PR-AUC of class {names} to within {ROUGH_POINTS:g} points: the sites' histograms only bound it"
    if card.site_metric.name == "loss" and not card.classes:
        yield "any class, since only the task's own loss knows what the outputs mean"
    if card.left_out:
        yield f"{card.left_out:,} of the better classes and sites, for which the seal had no bytes"


def _compared(scores: Line | Figure, rival: Rival) -> tuple[str, str]:
    return "paired" if rival == "parent" and scores.paired is not None else "final", rival


def _lead(metric: Metric, scores: Line | Figure, rival: Rival, class_rows: int) -> float:
    """The rival's, in standard errors. Only lines are compared row by row, so a figure must fall further."""
    spans = [rough(scores, model) or [getattr(scores, model)] for model in _compared(scores, rival)]
    ours, theirs = list[float | None]([spans[0][-1], spans[1][0]])  # a fall must hold for any scores within bounds
    if ours is None or theirs is None:
        return 0.0 if theirs is None else math.inf
    if (fall := metric.merit(theirs - ours)) <= LEAST_SHARE * abs(theirs):
        return 0.0
    if isinstance(scores, Line):
        return (scores.parent_lead if rival == "parent" else scores.average_lead) or 0.0
    rows = (rival == "parent" and scores.paired_rows) or scores.rows
    if metric == FALSE_ALARMS:
        return fall / math.sqrt(100 * (ours + theirs) / rows)
    mean, error = (ours + theirs) / 2, ((scores.high or 0) - (scores.low or 0)) / (2 * Z)
    error = max(error, math.sqrt(mean * (100 - mean) / class_rows))  # the rival's may be far larger than this model's
    return fall / error / math.sqrt(2 * scores.rows / rows)
