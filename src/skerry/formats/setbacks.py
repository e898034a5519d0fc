"""Where a model is clearly worse than its parent, though a pooled score may hide it: journal/beside-the-parent.md."""

import math
from collections.abc import Sequence
from statistics import NormalDist

from msgspec.structs import replace

from skerry.formats.score import IN_POINTS, Metric
from skerry.formats.scorecard import FEW, Line, Scorecard
from skerry.formats.tally import CLEARLY

PARENT_POINTS, PARENT_SHARE = 2.0, 0.1  # by which a model may trail its parent: in points, or else of its score
CLASS_POINTS = 5.0  # likewise, in the recall of one class
MONTH_POINTS = 20.0  # by which a class may simply be harder to find in this month than in earlier ones
LEAST_MADE = 50.0  # percent of the rows that were made for a class. A model that finds fewer has lost it
DEFAULT_ALARMS = (
    50.0  # percent of the other classes' rows. A model that takes more for one class does not tell it apart
)
SITE_POINTS = 0.5  # by which a model may trail its parent in the R² of one site
CHANCE = 0.01  # that a model within those bounds is failed for any of its classes, and likewise for its sites
HINT_CHANCE = 0.2  # in its place, for rows that only confirm what others have shown


def setbacks(card: Scorecard) -> list[str]:
    """In words. A scorecard that has left lines out can only have fewer."""
    classes = [each for each in card.classes if has_fallen(each, len(card.classes) + card.left_out)]
    found = [
        f"the recall of class {card.label(each.name)} is {each.beside_parent:.1f}% against {each.parent:.1f}%, "
        + (f"on {each.rows:,} rows" if each.paired is None else "on the rows that scored both")
        for each in classes[:FEW]
    ]
    found += [f"so is that of {len(classes) - FEW:,} more classes"] * (len(classes) > FEW)
    found += [
        f"it finds class {card.label(each.name)} in {each.final:.0f}% of {each.rows:,} rows made from the parent"
        for each in card.made[:FEW]
        if (each.final or 0) < LEAST_MADE
    ]
    if behind := _sites_behind(card):
        found.append(f"its {card.site_metric.words} is worse at {behind:,} of {card.sites_beside_parent:,} sites")
    if card.without_suspects and not found:
        return [f"{each} without the suspects" for each in setbacks(card.of_sound_sites)]
    return found


def has_fallen(line: Line, among: int) -> bool:
    """Whether the recall of one among so many classes is clearly below the parent's."""
    return _lead_beyond_bound(line) > _doubt(among) and not line.was_default


def is_held_back(recent: Line, earlier: Line, among: int) -> bool:
    """Whether a class is found far less often in this month's rows, and the run has closed under half of that gap."""
    return _gap_beyond(recent, earlier, MONTH_POINTS) > _doubt(among)


def is_borne_out(withheld: Sequence[Line], trained: Sequence[Line], among: int) -> bool:
    """Whether the many rows that trained show either of those. Each pair is of this month, and of the earlier ones.

    A model may know such rows by heart, so the few that were withheld must point the same way.
    """
    hint, old = _doubt(among, HINT_CHANCE), trained[1]
    is_lower = _lead_beyond(replace(old, final=old.parent), old, CLASS_POINTS) > _doubt(among)
    has_fall = is_lower and (withheld[1].parent_lead or 0) > hint and not withheld[1].was_default
    return has_fall or (is_held_back(trained[0], old, among) and _gap_beyond(withheld[0], withheld[1], 0) > hint)


def _gap_beyond(recent: Line, earlier: Line, points: float) -> float:
    if recent.final is None or recent.parent is None or 2 * recent.final - recent.parent >= (earlier.final or 0):
        return 0.0
    return _lead_beyond(earlier, recent, points)


def _lead_beyond(one: Line, other: Line, points: float) -> float:
    """Of two recalls, in standard errors, as if their rows were not the same."""
    if one.final is None or other.final is None:
        return 0.0
    both = (one.rows * one.final + other.rows * other.final) / (one.rows + other.rows)
    error = math.sqrt(max(0, both * (100 - both)) * (1 / one.rows + 1 / other.rows))
    return (one.final - other.final - points) / error if error else 0.0


def with_alarms(line: Line, final: float | None, parent: float | None) -> Line:
    """Of a class, given the two models' false alarms for it.

    A parent that calls nearly every row healthy has a recall which only such a model can match. That recall binds no
    model whose false alarms for the class have fallen by more.
    """
    if final is None or parent is None or line.parent is None or line.beside_parent is None:
        return line
    return replace(line, was_default=parent > DEFAULT_ALARMS and parent - final > line.parent - line.beside_parent > 0)


def is_behind_parent(metric: Metric, final: float | None, parent: float | None, parent_lead: float | None) -> bool:
    """By more than luck, and by enough to matter."""
    if final is None or parent is None:
        return parent is not None
    is_in_points = metric.name in (*IN_POINTS, "f1", "recall")
    allowed = PARENT_POINTS if is_in_points else PARENT_SHARE * abs(parent)
    return metric.merit(parent) - metric.merit(final) > allowed and (parent_lead or 0) > CLEARLY


def is_site_behind(metric: Metric, site: Line, parent_lead: float | None) -> bool:
    """Two models that both explain nearly all of a site's variance may differ by much of what is left."""
    added = (site.final or math.inf) ** 2 - (site.parent or 0) ** 2
    matters = site.constant is None or 100 * added > SITE_POINTS * site.constant**2
    return matters and is_behind_parent(metric, site.final, site.parent, parent_lead)


def _doubt(classes: int, chance: float = CHANCE) -> float:
    return NormalDist().inv_cdf(1 - chance / max(1, classes))


def _lead_beyond_bound(line: Line) -> float:
    """In standard errors."""
    if line.beside_parent is None or line.parent is None or (fall := line.parent - line.beside_parent) <= CLASS_POINTS:
        return 0.0
    return (line.parent_lead or 0) * (1 - CLASS_POINTS / fall)


def _sites_behind(card: Scorecard) -> int:
    """If they are most. Where each has too few rows to be sure, more must be behind than luck would give."""
    count, clearly = card.sites_beside_parent, card.sites_behind_parent
    seemingly = sum(is_site_behind(card.site_metric, each, math.inf) for each in card.sites)
    if sum(math.comb(count, more) for more in range(seemingly, count + 1)) / 2**count < CHANCE:
        return max(seemingly, clearly)
    return clearly if clearly > max(1, count / 2) else 0
