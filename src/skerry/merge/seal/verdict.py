"""Whether a candidate ships in place of the average. It is one pure function, which the learning simulator calls too.

It asks two things. `docs/seal.md` says the same for users, and `journal/one-verdict.md` has the measurements.

**Did the judges gain?** A clear difference in the headline decides: first on the sites' held-out rows, if they
speak for the same sites and classes, then on their withheld ones. Where neither is clear, little can be lost either
way, and a paired test on errors and loss decides.

**Could the sites that nobody heard lose more than that?** Passes unlearn what only an absent site knows, and no sum of
the others can show it. So the gain has to cover a bound, both for the absent sites' readings and for their classes:

- Readings. Such a site may lose all that it has taught the fleet, but only if no judge is like it. If a few sites go
  missing at random, the chance of that is about LONE_SITES / judges. The more are away, the less random that is, so it
  is at least their share of the weight. For a whole region it is 1. It has taught no more than its own model got right.
  If it has recorded where its rows lie, `likeness` says how far the judges are like it.
- Classes. Its rows of a class lose what the judges' rows of that class lose. One more row is counted as lost as far as
  the absent hold more of that class than the judges, so a class that they alone have is lost in full.
  As at the judges, a larger loss in balanced accuracy outweighs a small gain in accuracy.

It must also cover the parent's classes that no judge has, whether their sites are down or retired or they did not
occur. Each counts as one class among all, and loses what made rows of it lose.

Rows that only the candidate cannot score are in no sum. They count as wholly lost, so no site has a veto.

A plain worst case would refuse every gain under 5 points with 5% of the sites dead. This bound asks nothing then, and
33 points where one site of four is missing.
"""

import math
from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from skerry.formats.class_means import decode_halves, decode_means
from skerry.formats.class_shares import MOST_EXACT, UNNAMED, decode_shares
from skerry.formats.reporting import LEAST_CLASS_ROWS
from skerry.formats.score import IN_POINTS, Metric
from skerry.formats.setbacks import CLASS_POINTS
from skerry.formats.tally import CLEARLY, Floats
from skerry.formats.traces import OwnScores
from skerry.formats.withheld import LEARNED, Paired, Withheld
from skerry.merge.seal.likeness import Judges, JudgesOfQuantities

UNSCORED = "sites with half of the weight or more did not score its last model"
UNCOVERED = "sites missed its last passes and did not score it, and they could lose more than the others gain"
FORGETS = "its last model may have lost a class that its parent knew, and that no site could judge"
BREAKS = "its last model gives NaN or infinity on rows that the average can score, and gains too little on the others"
UNHEARD = "its last model showed no gain, but sites that might have shown one did not score it"

TRAILING = -1.001  # standard errors by which the headline may fall, whatever the loss says. One row makes about 1
DOUBT, MOST_DOUBT = 16.0, 3.0  # in standard errors, and the first for one row: see journal/proving-a-gain.md
MIX_DOUBT = 12.0  # likewise for one site, if it is scored on classes that its rows lack
MIX_POINTS = 10.0  # by which a site's own classes are taken to flatter a model's accuracy
LACKING = 0.25  # of a class's share of other rows, under which a few rows do not stand for it

LONE_SITES = 4  # among no more, each may be alone in what it knows
USUALLY_AWAY = 0.1  # of the weight. If more is, most of the rare faults may be there
ROUNDED_AWAY = 0.25  # of its rows may have a flag down, where a site says that all have it up
TAUGHT_ROWS = 100  # of a class. Of fewer, too few would judge to show its loss clearly
PROMISED_POINTS = 2.0  # a smaller gain in accuracy is not worth a class
FORGOTTEN_LOSS = 2.0  # times the average's: what forgetting adds to a site's loss, where no score says more
FORGOTTEN_NATS = 3.0  # what a row of a lost class adds to a loss like cross-entropy, however low that was
SLIGHT_POINTS, SLIGHT_SHARE = 0.3, 0.03  # a risk of no account: in points, or else of the loss
_BALANCED = Metric.named("balanced_accuracy")


class Standing(NamedTuple):
    """What is known of one site."""

    weight: int  # in the average
    has_scored: bool
    has_finished: bool  # it was in the last passes, so they have not unlearned it
    classes: bytes = b""  # see `formats.class_shares`
    region: str = ""
    rows: int = 0  # these two are of a site outside the average,
    traced: int = 0  # and this is the weight with which its gossip or the parent has shaped that
    own_scores: OwnScores = OwnScores()
    has_gossiped: bool = True  # so its own model knew what the others taught
    is_unread: bool = False  # it could not read some of the rows that judge, and may yet
    has_gap: bool = False  # or it could not check something else
    class_means: bytes = b""  # see `formats.class_means`
    is_gone: bool = False  # a salvage goes without it, so it was never to score


class Verdict(NamedTuple):
    ships: bool
    trouble: str | None = None  # why it does not ship, if that is not for lack of a gain
    is_clear: bool = False  # its gain is beyond chance, on rows that did not train
    is_open: bool = False  # the sites that have not scored, or could not read all of their rows, could turn it round
    is_unjudged: bool = False  # it is refused for what nobody could check, and not for what the judges found


class _Recalls(NamedTuple):
    """Of each class. Flags have two rows: up, and down."""

    shares: Floats  # of the rows
    changes: Floats  # from the average to the candidate
    variances: Floats


def verdict(sums: Withheld, chosen: Metric | None, sites: Sequence[Standing], retired: int = 0) -> Verdict:
    """`sums` are those of the sites that have scored, `chosen` is the plan's metric, and `retired` a weight."""
    if 2 * sum(each.weight for each in sites if each.has_scored) <= sum(each.weight for each in sites):
        return Verdict(False, UNSCORED, is_open=True, is_unjudged=True)
    heldout = sums.heldout if sums.heldout and _may_judge(sums.heldout, sums) else None
    gains, is_clear = _gains(sums, heldout, chosen)
    witness = heldout if heldout and _is_suspect(sums) else sums
    unseen = [not (each.has_scored or each.has_finished) for each in sites]
    stakes = _stakes(witness, chosen, sites, are_heldout=witness is heldout)
    margins = _readings_margin(witness, chosen, sites, unseen, stakes), _classes_margin(witness, chosen, sites, unseen)
    is_covered, is_kept = min(margins) >= 0, _parents_margin(sums, witness, chosen, sites, retired) >= 0

    def could_turn(away: Sequence[bool]) -> bool:
        return any(away) and _readings_margin(witness, chosen, sites, away, either_way=True) < 0

    is_open = could_turn([not (each.has_scored or each.is_gone) or each.is_unread for each in sites])
    is_open |= gains and not is_covered
    troubles = {BREAKS: _lost_margin(sums, witness, chosen) < 0, UNCOVERED: not is_covered, FORGETS: not is_kept}
    trouble = next(filter(troubles.get, troubles), None) if gains or troubles[BREAKS] else None
    if gains and not trouble:
        return Verdict(True, None, is_clear and not could_turn([each.has_gap for each in sites]), is_open)
    is_unjudged = could_turn([each.has_gap or (each.has_finished and not each.has_scored) for each in sites])
    is_unjudged = trouble == UNCOVERED or (not trouble and is_unjudged)
    return Verdict(False, trouble or (UNHEARD if is_open or is_unjudged else None), False, is_open, is_unjudged)


def _gains(sums: Withheld, heldout: Withheld | None, chosen: Metric | None) -> tuple[bool, bool]:
    """Whether the judges gain, and whether clearly."""
    if heldout and not TRAILING <= (lead := _headline_lead(heldout, chosen)) <= CLEARLY:
        return lead > 0, lead > 0 and not _lacks_headline(heldout, chosen)
    if heldout and _is_suspect(sums):
        return _passes(heldout.lead, heldout.effective_rows, sums.saving), False
    vote, counts = sums.vote, bool(sums.final and not (sums.stands_in and sums.vote.rows))
    is_fair = not (counts and (sums.sampled_rows or _lacks_headline(sums, chosen)))
    lead = _headline_lead(sums, chosen) if counts and sums.final and (sums.final.tally or sums.own_weight) else 0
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


def _lost_margin(sums: Withheld, witness: Withheld, chosen: Metric | None) -> float:
    """By how much the gain on the other rows exceeds the loss of those that only the candidate cannot score."""
    share, (gain, most, slight) = sums.lost / (sums.weight or 1), _gain(witness, chosen, counts_rare=True)
    return (1 - share) * max(0.0, gain) + slight - most * share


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


def _stakes(sums: Withheld, chosen: Metric | None, sites: Sequence[Standing], *, are_heldout: bool) -> Floats | float:
    """The share of a perfect score that each site can lose. The average may serve it better than its own model did,
    through what others have taught. So it stakes no less than the average gives the judges. Without gossip its
    model knew none of that, so the average may get as large a share of its other rows right too.
    """
    name = sums.headline(chosen).name
    if name not in ("accuracy", _BALANCED.name) or sums.own_weight:
        return 1.0
    own = [each.own_scores.heldout if are_heldout else each.own_scores.withheld for each in sites]
    alone, taught = np.minimum(own, 100) / 100, sums.scores(sums.average)[name] / 100
    have_gossiped = [each.has_gossiped for each in sites]
    stakes: Floats = np.where(have_gossiped, np.maximum(alone, taught), alone + (1 - alone) * taught)
    return stakes


def _readings_margin(
    sums: Withheld,
    chosen: Metric | None,
    sites: Sequence[Standing],
    away: Sequence[bool],
    stakes: Floats | float = 1.0,
    *,
    either_way: bool = False,
) -> float:
    """By how much the judges' gain, or `either_way` their loss, exceeds what the sites that are away may lose."""
    weights = np.array([each.weight or each.traced for each in sites], np.float64)
    shares = weights / weights.sum() * np.array(away)
    sizes, seen = (
        Counter(each.region for each in sites),
        {s.region for s, gone in zip(sites, away, strict=True) if not gone},
    )
    is_apart = [each.region not in seen and sizes[each.region] > LONE_SITES for each in sites]
    gain, most, slight = _gain(sums, chosen, counts_rare=shares.sum() <= USUALLY_AWAY)
    gain = abs(gain) if either_way else max(0.0, gain)
    risks = np.where(is_apart, 1, _lone_chance(sites, shares.sum()))
    risks = risks if either_way else _by_likeness(sums, sites, away, risks)
    return float((1 - shares.sum()) * gain + slight - most * (stakes * shares) @ risks)


def _by_likeness(sums: Withheld, sites: Sequence[Standing], away: Sequence[bool], chances: Floats) -> Floats:
    """Where a site has recorded its means, they take the place of the chance that no judge is like it."""
    known = [at for at, each in enumerate(sites) if away[at] and each.class_means]
    if not ((tally := sums.tally) and known):
        return chances
    risks = chances.copy()
    if tally.kind == "quantities":
        scorers = (each for each in sites if each.has_scored and each.weight)
        if halved := [(each.weight, halves) for each in scorers if (halves := decode_halves(each.class_means))]:
            line = JudgesOfQuantities(halved)
            risks[known] = [line.at_risk(decode_halves(sites[at].class_means), chances[at]) for at in known]
        return risks
    if not sums.class_rows:
        return chances
    mixes = np.array([decode_shares(each.classes, len(tally.sums[0])) for each in sites])
    if tally.kind == "flags":
        mixes = np.stack([(1 - mixes[:, 0]).clip(ROUNDED_AWAY), mixes[:, 0]], 1)
    rows, means = mixes * [[each.weight] for each in sites], [decode_means(each.class_means) for each in sites]
    judges = Judges((rows[at], means[at]) for at, each in enumerate(sites) if each.has_scored)
    risks[known] = [judges.at_risk(means[at], rows[at], rows.sum(0), chances[at]) for at in known]
    return risks


def _classes_margin(sums: Withheld, chosen: Metric | None, sites: Sequence[Standing], away: Sequence[bool]) -> float:
    """The change in the score of all sites' rows together, with what is of no account added."""
    final, average = (each.tally if each else None for each in (sums.final, sums.average))
    if not (final and average and sums.class_rows and any(away)):
        return _own_loss_margin(sums, sites, away) if any(away) and not average else 0.0
    judged, rows = np.array(average.sums[1]), np.array(sums.class_rows.sums[0])
    change = (np.array(final.sums[0]) - average.sums[0]) / np.where(judged > 0, judged, np.inf)
    there, gone = np.zeros((2, len(judged)))
    for site, is_away in zip(sites, away, strict=True):
        whole = decode_shares(site.classes, len(judged)).sum() if average.kind == "classes" else 1  # shares are rounded
        held = (site.weight or site.rows) * decode_shares(site.classes, len(judged), surely=not is_away) / (whole or 1)
        there, gone = (there, gone + held) if is_away else (there + held, gone)
    there = np.maximum(there, judged)
    if not (used := there + gone > 0).any():
        return 0.0
    at_gone = gone * (rows * change - _beyond(there, gone)) / (rows + 1)
    evenly, name = 100 / np.where(used, there + gone, np.inf) / used.sum(), sums.headline(chosen).name
    counts = evenly if name in (_BALANCED.name, "f1") else 100 * used / (there + gone).sum()
    judges, absent = (float(counts @ each) for each in (there * change, at_gone))
    if average.kind == "flags":  # fewer false alarms are a gain too
        judges = max(judges, 2 * sums.lead_over(sums.average, _BALANCED).total * there.sum() / (there + gone).sum())
    total, are_theirs = max(0.0, judges) + absent, gone > there.clip(TAUGHT_ROWS)
    if not chosen and name == "accuracy" and total < PROMISED_POINTS:
        rare = max(0.0, float(evenly @ (there * change))) + float(evenly @ (at_gone * are_theirs))
        total = rare if rare < -abs(total) else total
    return total + SLIGHT_POINTS


def _own_loss_margin(sums: Withheld, sites: Sequence[Standing], away: Sequence[bool]) -> float:
    """The same where the judges can tell only the task's own loss. The records still have the sites' classes."""
    if (loss := sums.scores(sums.average).get("loss")) is None:
        return 0.0
    rows, is_away = np.array([each.weight or each.rows for each in sites], np.float64), np.array(away)
    named = np.array(
        [decode_shares(each.classes, MOST_EXACT, surely=gone) for each, gone in zip(sites, away, strict=True)]
    )
    there, gone = rows * ~is_away @ named, rows * is_away @ named
    unnamed = rows * is_away @ [each.classes == UNNAMED for each in sites]
    lost = gone @ _beyond(there, gone) + unnamed * _lone_chance(sites, rows @ is_away / rows.sum())
    saved = rows @ ~is_away * max(0.0, sums.saving) + rows.sum() * SLIGHT_SHARE
    return float(abs(loss) * saved - FORGOTTEN_NATS * lost)


def _lone_chance(sites: Sequence[Standing], share_away: float) -> float:
    """That no judge is like an absent site."""
    return max(share_away, LONE_SITES / max(LONE_SITES, sum(each.has_scored for each in sites)))


def _beyond(there: Floats, gone: Floats) -> Floats:
    """The share of each class's absent rows that is lost, since the others have too few."""
    return np.asarray(((gone - there) / np.where(there + gone > 0, there + gone, 1)).clip(0) ** 2)


def _parents_margin(
    sums: Withheld, witness: Withheld, chosen: Metric | None, sites: Sequence[Standing], retired: int
) -> float:
    """By how much the judges' gain exceeds what is lost of the parent's classes that they lack.

    If one of them cannot be checked so, the sites that only the parent knows are taken to lose everything.
    """
    if not (counted := (replace(sums, heldout=None) + (sums.heldout or Withheld())).line_rows):
        return 0.0
    is_known = np.array(counted) > 0
    for site in (each for each in sites if each.has_scored or each.has_finished):
        is_known |= decode_shares(site.classes, len(is_known), surely=bool(sums.made)) > 0
    share, is_unchecked = 0.0, ~is_known
    if sums.made:
        more, made, tried, taught = np.pad(sums.made.sums[:4], [(0, 0), (0, len(is_known))])[
            :, np.flatnonzero(~is_known)
        ]
        is_learned = made > LEARNED * tried
        lost = (-more[is_learned] / made[is_learned]).clip(0)
        falls = (lost - CLEARLY * np.sqrt(lost * (1 - lost) / made[is_learned]) - CLASS_POINTS / 100).clip(0)
        share = falls.sum() / max(1, is_known.sum() + is_learned.sum())
        is_unchecked = (taught > 0) & ~is_learned
    if is_unchecked.any():
        untold = retired + sum(each.traced for each in sites if not (each.rows or each.has_scored or each.has_finished))
        share = max(share, untold / (retired + sum(each.weight or each.traced for each in sites)))
    gain, most, slight = _gain(witness, chosen, counts_rare=True)
    return float((1 - share) * max(0.0, gain) + slight - most * share)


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
