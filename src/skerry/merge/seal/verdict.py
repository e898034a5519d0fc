"""Whether a candidate ships in place of the average. It is one pure function, which the learning simulator calls too.

It asks two things. `docs/seal.md` says the same for users, and `journal/one-verdict.md` has the measurements.

**Did the judges gain?** A clear difference in the headline decides: first on the sites' held-out rows, if they
speak for the same sites and classes, then on their withheld ones. Where neither is clear, little can be lost either
way, and a paired test on errors and loss decides.

**Has too much gone unheard?** Passes unlearn what only an absent site knows, and no sum of the others can show it. The
task's contract allows a share of the weight to go unheard, and no whole class. Beyond that the gain has to cover the
loss of those rows, and `verify` fails whichever model ships.

The winner then has to beat the parent, if there is one, by the same test.

Rows that only the candidate cannot score are in no sum. They count as wholly lost, so no site has a veto.
"""

import math
from collections.abc import Collection
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from skerry.formats.class_shares import MOST_EXACT
from skerry.formats.evidence import MODELS
from skerry.formats.manifest import Unheard
from skerry.formats.reporting import LEAST_CLASS_ROWS
from skerry.formats.score import IN_POINTS, Metric
from skerry.formats.scorecard import FEW
from skerry.formats.setbacks import CLASS_POINTS
from skerry.formats.tally import CLEARLY, Floats
from skerry.formats.withheld import Paired, Withheld
from skerry.merge.stakes import OWN_SHARE, SOLE_SHARE, Held, Stakes

UNSCORED = "sites with half of the weight or more did not score its last model"
UNCOVERED = "sites missed its last passes and did not score it, and they could lose more than the others gain"
BREAKS = "its last model gives NaN or infinity on rows that the average can score, and gains too little on the others"
UNHEARD = "its last model showed no gain, but sites that might have shown one did not score it"

TRAILING = -1.001  # standard errors by which the headline may fall, whatever the loss says. One row makes about 1
DOUBT, MOST_DOUBT = 16.0, 3.0  # in standard errors, and the first for one row: see journal/proving-a-gain.md
MIX_DOUBT = 12.0  # likewise for one site, if it is scored on classes that its rows lack
MIX_POINTS = 10.0  # by which a site's own classes are taken to flatter a model's accuracy
NEW_RECALL = 0.5  # a model that finds so much more of a class's rows than its parent has learned something new
UNKNOWN = 0.25  # the recall below which a model does not know a class
LACKING = 0.25  # of a class's share of other rows, under which a few rows do not stand for it

FORGOTTEN_LOSS = 2.0  # times the average's: what forgetting adds to a site's loss, where no score says more
OVERWHELMING = 0.9  # of the loss. If so much is saved, and no score says more, the average is nothing to fall back on
FORGOTTEN_NATS = 3.0  # what a row of a lost class adds to a loss like cross-entropy, however low that was
SLIGHT_POINTS, SLIGHT_SHARE = 0.3, 0.03  # a risk of no account: in points, or else of the loss
_BALANCED = Metric.named("balanced_accuracy")


class Turnout(NamedTuple):
    """Of the sites that have shaped the average."""

    silent: Collection[int] = ()  # they have not scored
    unheard: Collection[int] = ()  # and were not in the last passes either, so those may have unlearned them
    awaited: Collection[int] = ()  # they may yet score, or read rows that they could not
    with_gaps: Collection[int] = ()  # they could not check something


class Verdict(NamedTuple):
    ships: bool
    trouble: str | None = None  # why it does not ship, if that is not for lack of a gain
    is_clear: bool = False  # its gain is beyond chance, on rows that did not train
    is_open: bool = False  # the sites that have not scored, or could not read all of their rows, could turn it round
    is_unjudged: bool = False  # it is refused for what nobody could check, and not for what the judges found
    unheard: Unheard | None = None  # if that is more than the task allows


class _Recalls(NamedTuple):
    """Of each class. Flags have two rows: up, and down."""

    shares: Floats  # of the rows
    changes: Floats  # from the average to the candidate
    variances: Floats


def verdict(sums: Withheld, chosen: Metric | None, stakes: Stakes, sites: Turnout) -> Verdict:
    """`sums` are those of the sites that have scored, and `chosen` is the plan's metric."""
    heldout = sums.heldout if sums.heldout and _may_judge(sums.heldout, sums) else None
    gains, is_clear = _gains(sums, heldout, chosen)
    if not gains and (_has_learned_a_class(sums, "average") or _recent_lead(sums, chosen) > CLEARLY):
        gains = all(_headline_lead(each, chosen) >= -CLEARLY for each in (sums, heldout) if each and each.final)
    witness = heldout if heldout and _is_suspect(sums) else sums
    unheard = _too_much(witness, stakes, sites.unheard)

    def could_turn(away: Collection[int]) -> bool:
        return stakes.share(away) > stakes.may_miss and not _covers(witness, chosen, stakes, away, either_way=True)

    is_open = could_turn(sites.awaited) or bool(unheard and {*sites.unheard} & {*sites.awaited})
    trouble = None
    if _margin(*_gain(witness, chosen, counts_rare=True), sums.lost / (sums.weight or 1)) < 0:
        trouble = BREAKS
    elif gains and unheard and not _covers(witness, chosen, stakes, sites.unheard):
        trouble = UNCOVERED
    if gains and not trouble:
        return Verdict(True, None, is_clear and not could_turn(sites.with_gaps), is_open, unheard=unheard)
    is_unjudged = could_turn({*sites.with_gaps, *sites.silent} - {*sites.unheard})
    is_unjudged = trouble == UNCOVERED or (not trouble and is_unjudged)
    trouble = trouble or (UNHEARD if is_open or is_unjudged else None)
    return Verdict(False, trouble, False, is_open, is_unjudged, unheard)


def prefers_parent(sums: Withheld, chosen: Metric | None) -> bool:
    """Whether the final model of these sums fails to beat the parent, by the test that it took against the average.

    Kept rows may be out of date, so they have a say only where this month's show no clear difference.
    Rows of a new fault may be too few to count. So a parent that misses most of some class is never preferred.
    """
    if _has_learned_a_class(sums, "parent"):
        return False
    weight, recent, sums = sums.weight, sums.months and sums.months[0].against_parent(), sums.against_parent()
    if recent and sums.final and 2 * min(recent.weight, sums.weight) > weight:
        recent = replace(recent, wanted=sums.wanted, heldout=sums.heldout, sampled_rows=sums.sampled_rows)
        sums = recent if abs(_headline_lead(recent, chosen)) > CLEARLY else sums
    heldout = sums.heldout if sums.heldout and _may_judge(sums.heldout, sums) else None
    witnesses = [each for each in (sums, heldout) if each and each.final]
    if 2 * max((each.weight for each in witnesses), default=0) <= weight:
        return False
    recalls = filter(None, map(_recall_changes, witnesses))
    return not (any((each.changes > NEW_RECALL).any() for each in recalls) or _gains(sums, heldout, chosen)[0])


def _recent_lead(sums: Withheld, chosen: Metric | None) -> float:
    """On this month's rows alone, where kept rows judge too."""
    is_known = sums.months and 2 * sums.months[0].weight > sums.weight and not _is_suspect(sums)
    return _headline_lead(sums.months[0], chosen) if is_known else 0


def _has_learned_a_class(sums: Withheld, rival: str) -> bool:
    """A fault of a few rows may have none that judges. But a model that misses those which trained cannot know it."""
    if not sums.trained:
        return False
    final, other = sums.trained[0], sums.trained[MODELS.index(rival)]
    counts = zip(final.rows, final.found, other.found, strict=True)
    return any(ours - theirs > max(1, NEW_RECALL * rows) and theirs < UNKNOWN * rows for rows, ours, theirs in counts)


def _too_much(sums: Withheld, stakes: Stakes, away: Collection[int]) -> Unheard | None:
    share, classes = stakes.share(away), _unheard_classes(sums, stakes, away).classes
    return Unheard(round(share, 4), classes[:FEW]) if share > stakes.may_miss or classes else None


def _unheard_classes(sums: Withheld, stakes: Stakes, away: Collection[int]) -> Held:
    """Those that only these sites have. Where the judges have enough rows of a class, those show whether it is kept."""
    least_shares = np.full(stakes.width, SOLE_SHARE)
    final, average = (each.tally if each else None for each in (sums.final, sums.average))
    if final and average and sums.class_rows and max(sums.widths, default=0) <= MOST_EXACT:
        judged = np.flatnonzero(np.array(sums.class_rows.sums[0][:MOST_EXACT]) >= LEAST_CLASS_ROWS)
        ours, theirs, rows = (np.array(each)[judged] for each in (final.sums[0], *average.sums[:2]))
        least_shares[judged] = np.where(100 * (theirs - ours) > CLASS_POINTS * rows, OWN_SHARE, 2)
    return stakes.held(away, least_shares)


def _covers(
    sums: Withheld, chosen: Metric | None, stakes: Stakes, away: Collection[int], *, either_way: bool = False
) -> bool:
    """Whether the judges' gain, or `either_way` their loss, outweighs losing the rows of the sites that are away.

    If those have no more weight than may be missed, only the classes that they alone have are at stake.
    """
    share = stakes.share(away) * (stakes.share(away) > stakes.may_miss)
    theirs, name = _unheard_classes(sums, stakes, away), sums.headline(chosen).name
    held = stakes.held(away, 0) if share else theirs
    gain, most, slight = _gain(sums, chosen, counts_rare=False)
    if most == FORGOTTEN_LOSS and not theirs.classes and gain > OVERWHELMING and share < 1 / 2:
        return True
    if not sums.tally and theirs.classes:
        most = max(most, FORGOTTEN_NATS / (abs(sums.scores(sums.average).get("loss", 0)) or 1))
    by_classes = held.of_classes if held.classes else share
    lost = by_classes if name in (_BALANCED.name, "f1") else share or held.of_rows
    if _margin(abs(gain) if either_way else gain, most, slight, lost) >= 0:
        return True
    is_of_rare_faults = bool(held.classes) and not chosen and name == "accuracy"  # which hardly move the accuracy
    return is_of_rare_faults and _margin(*_gain(sums, _BALANCED, counts_rare=False), by_classes) >= 0


def _margin(gain: float, most: float, slight: float, lost: float) -> float:
    """By how much the gain on the other rows exceeds the loss of this share of them."""
    return (1 - lost) * max(0.0, gain) + slight - most * lost


def _gains(sums: Withheld, heldout: Withheld | None, chosen: Metric | None) -> tuple[bool, bool]:
    """Whether the judges gain, and whether clearly."""
    if heldout and not TRAILING <= (lead := _headline_lead(heldout, chosen)) <= CLEARLY:
        return lead > 0, lead > 0 and not _lacks_headline(heldout, chosen)
    if heldout and _is_suspect(sums):
        return _passes(heldout.lead, heldout.effective_rows, sums.saving), False
    vote, counts = sums.vote, bool(sums.final and not (sums.stands_in and sums.vote.rows))
    is_fair = not (counts and (sums.sampled_rows or _lacks_headline(sums, chosen)))
    has_headline = counts and sums.final and (sums.final.tally or sums.own_weight) and 2 * vote.weight <= sums.weight
    lead = _headline_lead(sums, chosen) if has_headline else 0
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


def _headline_lead(sums: Withheld, chosen: Metric | None) -> float:
    """In standard errors. Rare faults hardly move the usual headline, so a clear change in them can outweigh it."""
    metric = sums.headline(chosen)
    has_recalls = sums.final and sums.final.tally and sums.final.tally.kind != "quantities"
    if _lacks_headline(sums, chosen) or not (sums.own_weight or has_recalls):
        return sums.lead.standard_errors
    lead = sums.lead_over(sums.average, metric, is_own=bool(sums.own_weight))
    if not chosen and metric.name == "accuracy":
        rare = sums.lead_over(sums.average, _BALANCED)
        lead = rare if abs(rare.total) - CLEARLY * rare.error > abs(lead.total) else lead
    is_flattered = sums.wanted and not sums.own_weight
    return Paired(lead.total - MIX_POINTS * bool(is_flattered), lead.squares).standard_errors


def _lacks_headline(sums: Withheld, chosen: Metric | None) -> bool:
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


def _gain(sums: Withheld, chosen: Metric | None, *, counts_rare: bool) -> tuple[float, float, float]:
    """With the most that a site can lose and a risk of no account: all in points, or else as shares of the loss."""
    final, average = (sums.scores(each, chosen) for each in (sums.final, sums.average))
    name = sums.headline(chosen).name
    is_own = sums.own_weight or _lacks_headline(sums, chosen)
    if name not in (*IN_POINTS, "f1") or is_own or (sums.stands_in and sums.vote.rows):
        missed = 100 - average.get("r2", average.get(_BALANCED.name, -math.inf))
        if 0 <= FORGOTTEN_LOSS * missed < 100:  # so a site can lose far more
            return sums.saving * missed, 100, SLIGHT_POINTS
        return sums.saving, FORGOTTEN_LOSS, SLIGHT_SHARE
    names = {name, _BALANCED.name} & final.keys() if counts_rare else {name}
    return max(final[each] - average[each] for each in names), 100 - min(0.0, average[name]), SLIGHT_POINTS
