"""How the passes' model scores, pooled from what each site has last measured."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import reduce
from itertools import chain
from operator import add, attrgetter
from statistics import fmean

import numpy as np

from skerry.formats.current import Current, Sums, recent_passes
from skerry.formats.plan import Plan
from skerry.formats.reporting import LEAST_CLASS_ROWS
from skerry.formats.score import IN_POINTS, Metric, headline, numbers
from skerry.verify.wording import Row

RISES, CLEARLY_HIGHER = 3, 0.2  # so many losses in a row, each by this share above an earlier one
MOST_RECALLS = 12
SCORE, RECALLS = "Score so far", "Recall so far"
RISING = "the loss of the model so far, on the rows that judge the seal, keeps rising"


@dataclass(frozen=True)
class Recall:
    name: str
    recall: float
    rows: int
    since: int  # the pass of the oldest model in it


@dataclass(frozen=True)
class Score:
    rows: int
    scores: dict[str, float]  # the headline first

    def __str__(self) -> str:
        return ", ".join(f"{(x := Metric.named(name)).words} {x.format(value)}" for name, value in self.scores.items())


@dataclass(frozen=True)
class SoFar:
    since: int  # the passes of the oldest and the newest model in the scores
    passes: int
    sites: list[str]
    heldout: Score | None
    withheld: Score | None
    is_sampled: bool  # most withheld rows may have trained
    recalls: list[Recall]  # on both, and the worst first
    rising: tuple[float, float] | None  # the lowest loss and the last, if it keeps rising

    @property
    def headline(self) -> tuple[Metric, float] | None:
        """Held-out rows come first, as they do in the seal."""
        scores = next((each.scores for each in (self.heldout, self.withheld) if each), {})
        return next(((Metric.named(name), value) for name, value in scores.items()), None)


def so_far(plan: Plan, of_sites: Iterable[tuple[str, Current | None]]) -> SoFar | None:
    """Only recent models count. A class of which their sites have too few rows takes older ones too."""
    known = {site: each for site, each in of_sites if each and (each.losses or each.withheld or each.heldout)}
    if not known:
        return None
    passes = max(each.passes for each in known.values())
    sites = [site for site, each in known.items() if each.passes >= passes - recent_passes(plan)]
    recent = [known[site] for site in sites]
    since = min(each.passes for each in recent)
    ordered = sorted(known.values(), key=lambda each: -each.passes)
    sets = [[(x.passes, sums) for x in ordered if (sums := of(x))] for of in map(attrgetter, ("heldout", "withheld"))]
    heldout, withheld = (_score(plan, each, since) for each in sets)
    is_sampled = 2 * sum(each.is_sampled for each in recent) > len(recent)
    recalls = _recalls(plan, sorted(chain(*sets), key=lambda pair: -pair[0]), since)
    return SoFar(since, passes, sites, heldout, withheld, is_sampled, recalls, _rising(recent))


def so_far_rows(known: SoFar, most: int | None = MOST_RECALLS) -> Iterator[Row]:
    withheld = "rows that may have trained" if known.is_sampled else "withheld rows"
    sets = (known.heldout, "held-out rows"), (known.withheld, withheld)
    if scores := "; ".join(f"{score} on {score.rows:,} {rows}" for score, rows in sets if score):
        passes = " to ".join(dict.fromkeys(f"{each:,}" for each in (known.since, known.passes)))
        yield SCORE, f"{scores} (after {passes} passes, at {len(known.sites):,} site(s))"
    if known.recalls:
        lines = [f"{each.name}: {each.recall:.1f}% ({describe_rows(each, known)})" for each in known.recalls[:most]]
        more = len(known.recalls) - len(lines)
        yield RECALLS, ", ".join(lines) + f", and {more:,} more that are no worse" * bool(more)
    if known.rising:
        lowest, last = known.rising
        yield "Problem", f"{RISING}, from {lowest:.3g} to {last:.3g}. Look at the suspects, the labels and the loss"


def describe_rows(recall: Recall, known: SoFar) -> str:
    rows = f"{'only ' * (recall.rows < LEAST_CLASS_ROWS)}{recall.rows:,} rows"
    return rows + f", as of pass {recall.since:,}" * (recall.since < known.since)


def _score(plan: Plan, newest_first: Sequence[tuple[int, Sums]], since: int) -> Score | None:
    if not (known := [sums for passes, sums in newest_first if passes >= since]):
        return None
    found, chosen = numbers(reduce(add, (each.tally for each in known)).scores()), plan.training.metric
    if known[0].tally.kind == "classes" and (recalls := _recalls(plan, newest_first, since)):
        found["balanced_accuracy"] = fmean(each.recall for each in recalls)  # it would flatter without a rare class
    usual = headline(known[0].tally.scores(), None)
    names = *(each.name for each in (chosen, usual) if each), *IN_POINTS, *[*found][:1]
    return Score(sum(each.rows for each in known), {name: found[name] for name in names if name in found})


def _recalls(plan: Plan, newest_first: Iterable[tuple[int, Sums]], since: int) -> list[Recall]:
    """Each row counts once, as in the scorecard."""
    found, rows, oldest = defaultdict[int, float](float), Counter[int](), dict[int, int]()
    for passes, sums in newest_first:
        for n, (count, right, up) in enumerate(zip(sums.class_rows, *sums.tally.sums[:2], strict=False)):
            if count and up and (passes >= min(since, oldest.get(n, since)) or rows[n] < LEAST_CLASS_ROWS):
                found[n], rows[n], oldest[n] = found[n] + count * right / up, rows[n] + count, passes
    form = plan.layout.form
    names = dict(enumerate((form.outputs or (form.names.outputs if form.names else ())) if form else ()))
    recalls = [Recall(names.get(n, str(n)), 100 * found[n] / rows[n], rows[n], oldest[n]) for n in sorted(found)]
    return sorted(recalls, key=lambda each: each.recall)


def _rising(recent: Sequence[Current]) -> tuple[float, float] | None:
    """Each loss is the mean over the same sites, on the same rows."""
    seasoned = [each for each in recent if len(each.losses) > RISES]
    if 2 * len(seasoned) <= sum(bool(x.losses) for x in recent):
        return None
    count = min(len(each.losses) for each in seasoned)
    losses = np.average([each.losses[-count:] for each in seasoned], 0, [each.weight for each in seasoned])
    lowest, last = float(losses[:-RISES].min()), losses[-RISES:]
    is_rising = last.min() > lowest + CLEARLY_HIGHER * abs(lowest) and last[-1] > last[0]
    return (lowest, float(last[-1])) if is_rising else None
