"""Which of two models the judges' rows favour. The correction meets the average here, and the winner meets the parent.

A clear difference in the headline decides: first on the sites' held-out rows, if they speak for the same sites and
classes, then on their withheld ones. Where neither is clear, a paired test on errors and loss decides.

The loser may then appeal to what those rows lack: a frost among the withheld rows, this month's rows without the kept
ones, or what it alone has learned. The appeal wins if that costs little on any set of rows. If both sides have
much to lose, the ranking is undecided. `docs/seal.md` has the table, and `journal/one-ranking.md` the reasons.
"""

import math
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from skerry.formats.hits import Hits
from skerry.formats.reporting import LEAST_CLASS_ROWS
from skerry.formats.score import Metric
from skerry.formats.setbacks import PARENT_SHARE, is_behind_parent
from skerry.formats.tally import CLEARLY, Floats
from skerry.formats.withheld import OF_RECALLS, Paired, Withheld

TRAILING = -1.001  # standard errors by which the headline may fall, whatever the loss says. One row makes about 1
DOUBT, MOST_DOUBT = 16.0, 3.0  # in standard errors, and the first for one row: see journal/proving-a-gain.md
MIX_DOUBT = 12.0  # likewise for one site, if it is scored on classes that its rows lack
MIX_POINTS = 10.0  # by which a site's own classes are taken to flatter a model's accuracy
NEW_RECALL = 0.5  # a model that finds so much more of a class's rows than its rival has learned something new
UNKNOWN = 0.25  # the recall below which a model does not know a class
LACKING = 0.25  # of a class's share of other rows, under which a few rows do not stand for it
BALANCED = Metric.named("balanced_accuracy")


class Ranking(NamedTuple):
    """Of the final model in some sums, against the one that is in the average's place."""

    is_ahead: bool
    is_clear: bool = False  # its gain is beyond chance, on rows that did not train
    is_undecided: bool = False  # each of the two is far behind on some rows, so `is_ahead` only says how it leans


class _Recalls(NamedTuple):
    """Of each class. Flags have two rows: up, and down."""

    shares: Floats  # of the rows
    changes: Floats  # from the average to the candidate
    variances: Floats


def rank(sums: Withheld, chosen: Metric | None) -> Ranking:
    """`chosen` is the plan's metric."""
    heldout = _heldout_of(sums)
    is_ahead, is_clear = _gains(sums, heldout, chosen)
    side, judges = -1 if is_ahead else 1, [each for each in (sums, heldout) if each and each.final]  # the loser's side
    appeals = [each for each in _appeals(sums, heldout, is_ahead) if _outweighs(each, heldout, chosen, side)]
    has_learned, fitted = _classes_learned(sums, judges, side), _unjudged_rows(sums, side)
    if not (appeals or has_learned or fitted):
        return Ranking(is_ahead, is_clear)
    costs = (each for each in judges if _matters(each, chosen, -side, -TRAILING if appeals else CLEARLY))
    if not any(costs):
        return Ranking(not is_ahead, not is_ahead and _gains(sums, None, chosen) == (True, True))
    has_learned |= bool(fitted and _matters(fitted, None, side))
    if has_learned or any(_matters(each, chosen, side) and not each.wanted for each in appeals):
        return Ranking(is_ahead, is_undecided=True)
    return Ranking(is_ahead, is_clear)


def is_far_behind(sums: Withheld, chosen: Metric | None) -> bool:
    """Whether shipping the final model would clearly cost more than a model may trail by."""
    return any(_matters(each, chosen, -1) for each in (sums, _heldout_of(sums)) if each and each.final)


def gives_up_more(sums: Withheld) -> bool:
    """Whether the final model loses more recall than a whole class has, and more than it gains, on all that judge."""
    recalls = [*filter(None, map(_recall_changes, filter(None, (sums, _heldout_of(sums)))))]
    return bool(recalls) and all(each.changes.clip(max=0).sum() < -1 and each.changes.sum() < 0 for each in recalls)


def witness(sums: Withheld) -> Withheld:
    """The rows that say best how large a gain is."""
    return heldout if (heldout := _heldout_of(sums)) and _is_suspect(sums) else sums


def _heldout_of(sums: Withheld) -> Withheld | None:
    return sums.heldout if sums.heldout and _may_judge(sums.heldout, sums) else None


def _appeals(sums: Withheld, heldout: Withheld | None, is_ahead: bool) -> list[Withheld]:
    """The unseen rows that may have been overruled. Kept rows may be out of date, so this month's speak alone."""
    if not sums.final or sums.stands_in or sums.sampled_rows or 2 * sums.vote.weight > sums.weight:
        return []
    recent = [replace(each, wanted=sums.wanted) for each in sums.months[:1] if 2 * each.weight > sums.weight]
    return [sums] * bool(heldout) + recent * (not is_ahead)


def _outweighs(rows: Withheld, heldout: Withheld | None, chosen: Metric | None, side: int) -> bool:
    """Whether they show a lead for that side, clearly larger than any that the held-out rows show against it."""
    ours, theirs = _lead(rows, chosen), _lead(heldout, chosen) if heldout else Paired()
    is_heard = side > 0 or not rows.wanted  # they lack classes that a gain may be in
    return is_heard and side * ours.total - CLEARLY * ours.error > max(0.0, -side * theirs.total)


def _matters(rows: Withheld, chosen: Metric | None, side: int, least_errors: float = CLEARLY) -> bool:
    """Whether that side leads by more than a model may trail: by the bound to which `verify` holds it."""
    metric, lead = _measure(rows, chosen), _lead(rows, chosen, is_doubted=False)
    behind, ahead = (metric.of(rows.scores(each, chosen)) for each in (rows.average, rows.final)[::side])
    return side * lead.standard_errors > least_errors and is_behind_parent(metric, behind, ahead, math.inf)


def _classes_learned(sums: Withheld, judges: list[Withheld], side: int) -> bool:
    """Whether that side alone knows some class.

    A fault of a few rows may have few that judge, or none. But a model that misses those which trained cannot know it.
    """

    def alone_finds(ours: Hits, theirs: Hits) -> bool:
        counts = zip(ours.rows, ours.found, theirs.found, strict=True)
        return any(one - other > max(1, NEW_RECALL * rows) and other < UNKNOWN * rows for rows, one, other in counts)

    def finds_more(recalls: _Recalls) -> bool:
        """Of more classes than it finds less of, and by more than one row."""
        is_large = (abs(recalls.changes) > NEW_RECALL) & (recalls.changes**2 > TRAILING**2 * recalls.variances)
        return bool(np.sign(recalls.changes[is_large]).sum() > 0)

    is_learned = bool(sums.trained) and alone_finds(*sums.trained[:2])
    if side < 0:
        return bool(sums.trained) and not is_learned and alone_finds(*sums.trained[1::-1])
    return is_learned or any(map(finds_more, filter(None, map(_recall_changes, judges))))


def _unjudged_rows(sums: Withheld, side: int) -> Withheld | None:
    """Rows of quantities that trained, if they hold something which the judges lack and only that side has learned.

    Knowing them by heart lowers a model's own error there. It cannot raise the other's above that on withheld rows.
    """
    if not (fitted := sums.fitted):
        return None
    models = *(fitted.average, fitted.final)[::side], (sums.average, sums.final)[::side][0]
    tallies = [np.array(each.tally.sums) for each in models if each and each.tally and each.tally.kind == "quantities"]
    if len(tallies) < len(models) or len({each.shape for each in tallies}) > 1:
        return None
    theirs, ours, judged = (np.sqrt(each[1] / np.maximum(each[0], 1e-30)) for each in tallies)  # of each target
    is_missed = (theirs > (1 + PARENT_SHARE) * np.maximum(ours, judged)).any()
    return fitted if is_missed and side * _lead(fitted, None).standard_errors > CLEARLY else None


def _measure(sums: Withheld, chosen: Metric | None) -> Metric:
    """Rare faults hardly move the usual headline, so a clearly larger change in them takes its place."""
    if (metric := sums.headline(chosen)).name != "accuracy" or chosen:
        return metric
    usual, rare = (sums.lead_over(sums.average, each) for each in (metric, BALANCED))
    return BALANCED if abs(rare.total) - CLEARLY * rare.error > abs(usual.total) else metric


def _lead(sums: Withheld, chosen: Metric | None, *, is_doubted: bool = True) -> Paired:
    """The final model's, in points or for each unit of weight, so that two sets of rows can be compared."""
    metric, lead, weight, doubt = _measure(sums, chosen), sums.lead, sums.weight or 1.0, 0.0
    tally = sums.final and sums.final.tally
    is_of_guesses = tally and (tally.kind != "quantities" or metric.name != "loss")
    if (sums.own_weight or is_of_guesses) and not lacks_headline(sums, chosen):
        lead = sums.lead_over(sums.average, metric, is_own=bool(sums.own_weight))
        is_in_points = metric.name in OF_RECALLS or (metric.name == "r2" and sums.average and sums.average.by_target)
        weight = sums.own_weight or (1 if is_in_points else weight)
        doubt = MIX_POINTS * bool(sums.wanted and not sums.own_weight and is_doubted)
    return Paired((lead.total - doubt) / weight, lead.squares / weight**2)


def _gains(sums: Withheld, heldout: Withheld | None, chosen: Metric | None) -> tuple[bool, bool]:
    """Whether the judges gain, and whether clearly."""
    if heldout and not TRAILING <= (lead := _lead(heldout, chosen).standard_errors) <= CLEARLY:
        return lead > 0, lead > 0 and not lacks_headline(heldout, chosen)
    if heldout and _is_suspect(sums):
        return _passes(heldout.lead, heldout.effective_rows, sums.saving), False
    vote, counts = sums.vote, bool(sums.final and not (sums.stands_in and sums.vote.rows))
    is_fair = not (counts and (sums.sampled_rows or lacks_headline(sums, chosen)))
    has_headline = counts and sums.final and (sums.final.tally or sums.own_weight) and 2 * vote.weight <= sums.weight
    lead = _lead(sums, chosen).standard_errors if has_headline else 0
    if lead > CLEARLY or (lead < TRAILING and not sums.wanted):
        return lead > 0, lead > 0 and is_fair
    paired = (_forgiving_a_row(sums) if counts else Paired()) + vote.lead
    effective = sums.weight**2 / ((counts * sums.squared_weights + vote.squared_weights) or 1)
    rows = min(effective, counts * sums.rows + vote.rows)
    doubt = MIX_DOUBT / math.sqrt(sums.sites) if sums.wanted else 0
    return _passes(paired, rows, sums.saving, doubt), is_fair and paired.standard_errors > CLEARLY


def _forgiving_a_row(sums: Withheld) -> Paired:
    """The lead. Where no other row differs, one wrong class is a whole standard error, among any number of rows."""
    lead, average = sums.lead, sums.average
    if lead.total < 0 and average and average.tally and average.tally.kind == "classes" and lead == average.excess:
        return replace(lead, total=min(0.0, lead.total + sums.squared_weights / sums.weight))
    return lead


def _passes(lead: Paired, rows: float, saving: float, least_doubt: float = 0.0) -> bool:
    """The evidence is the lead in standard errors, with one more for a lower loss or one less for a higher.

    The fewer the rows, the larger the loss that they can overlook. So few rows must show a clear gain, and many only
    that nothing is lost.
    """
    doubt = max(least_doubt, DOUBT / math.sqrt(rows)) if rows else math.inf
    return bool(lead.standard_errors + np.sign(saving) > min(MOST_DOUBT, doubt))


def lacks_headline(sums: Withheld, chosen: Metric | None) -> bool:
    """The loss then decides. The user asked for that to be lowered, and chose against the usual score."""
    return chosen is not None and sums.headline(chosen) != chosen


def _may_judge(heldout: Withheld, sums: Withheld) -> bool:
    """Held-out rows overrule withheld ones, so they must speak for the same sites, classes and headline."""
    if not _sees_the_model(heldout) or _overlook(heldout, sums):
        return False
    are_partial = 2 * heldout.weight <= sums.weight or bool(sums.own_weight and not heldout.own_weight)
    return not are_partial or _is_suspect(sums) or _overlook(sums, heldout)


def _overlook(rows: Withheld, others: Withheld) -> bool:
    """Whether the larger change is in classes that only the `others` show, as when a quiet week lacks faults."""
    ours, theirs = _recall_changes(rows), _recall_changes(others)
    if ours is None or theirs is None or ours.shares.shape != theirs.shares.shape:
        return False
    lacks = (ours.shares < LACKING * theirs.shares) & (ours.shares * rows.rows < LEAST_CLASS_ROWS)
    unseen, error = abs(theirs.changes[lacks].sum()), math.sqrt(theirs.variances[lacks].sum())
    return bool(unseen > max(CLEARLY * error, abs(ours.changes[~lacks].sum())))


def _recall_changes(sums: Withheld) -> _Recalls | None:
    if not (sums.final and sums.final.tally and sums.average and sums.average.tally and sums.average.changes):
        return None
    final, average = np.array(sums.final.tally.sums), np.array(sums.average.tally.sums)
    rows = np.where(average[1::2] > 0, average[1::2], np.inf)
    variances = np.array(sums.average.changes.sums) / rows**2
    return _Recalls(average[1::2] / sums.weight, (final - average)[::2] / rows, variances)


def _sees_the_model(heldout: Withheld) -> bool:
    """Rows on which neither model beats a constant are not as the model takes them, as when a loop scales its own."""
    tallies = [each.tally for each in (heldout.final, heldout.average) if each and each.tally]
    return bool(
        heldout.own_weight or not tallies or any(each.beats_constant(heldout.rows) is not False for each in tallies)
    )


def _is_suspect(sums: Withheld) -> bool:
    """Whether the withheld rows may flatter a model: they have trained, or lack the classes that it is wanted for."""
    return bool(sums.wanted or not sums.final or (sums.sampled_rows and not sums.vote.rows))
