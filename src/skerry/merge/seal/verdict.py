"""Whether a candidate ships in place of the average. It is one pure function, which the learning simulator calls too.

It asks two things. `docs/seal.md` says the same for users, and `journal/one-verdict.md` has the measurements.

**Did the judges gain?** `ranking` says that.

**Has too much gone unheard?** Passes unlearn what only an absent site knows, and no sum of the others can show it. The
task's contract allows a share of the weight to go unheard, and no whole class. Beyond that the gain has to cover the
loss of those rows, and `verify` fails whichever model ships. Sites that the passes left out for wrong data are weighed
with those, since they may be sound. But the average has learned their rows, so they are no reason to ship that.

The winner then meets the parent, if there is one, in the same ranking. Any site that has not scored may have taught it
something, so the parent is kept only if those sites could not turn the ranking.

Rows that only the candidate cannot score are in no sum. They count as wholly lost, so no site has a veto.
"""

import math
from collections.abc import Collection
from typing import NamedTuple

import numpy as np

from skerry.formats.class_shares import MOST_EXACT
from skerry.formats.manifest import Unheard
from skerry.formats.reporting import LEAST_CLASS_ROWS
from skerry.formats.score import IN_POINTS, Metric
from skerry.formats.scorecard import FEW
from skerry.formats.setbacks import CLASS_POINTS
from skerry.formats.withheld import Withheld
from skerry.merge.seal.ranking import BALANCED, gives_up_more, is_far_behind, lacks_headline, rank, witness
from skerry.merge.stakes import OWN_SHARE, SOLE_SHARE, Held, Stakes

UNSCORED = "sites with half of the weight or more did not score its last model"
UNCOVERED = "sites missed its last passes and did not score it, and they could lose more than the others gain"
BREAKS = "its last model gives NaN or infinity on rows that the average can score, and gains too little on the others"
UNHEARD = "its last model showed no gain, but sites that might have shown one did not score it"
DISPUTED = "its last model is far better than the average on some of the rows that judge, and far worse on others"
PARENT_DISPUTED = "the run's model is far better than the parent on some rows, and far worse on others"
PARENT_UNHEARD = "the parent is far better at the sites that judged, but the others may have taught what it lacks"

FORGOTTEN_LOSS = 2.0  # times the average's: what forgetting adds to a site's loss, where no score says more
OVERWHELMING = 0.9  # of the loss. If so much is saved, and no score says more, the average is nothing to fall back on
FORGOTTEN_NATS = 3.0  # what a row of a lost class adds to a loss like cross-entropy, however low that was
SLIGHT_POINTS, SLIGHT_SHARE = 0.3, 0.03  # a risk of no account: in points, or else of the loss


class Turnout(NamedTuple):
    """Of the sites that have shaped the average."""

    silent: Collection[int] = ()  # they have not scored
    unheard: Collection[int] = ()  # and were not in the last passes either, so those may have unlearned them
    awaited: Collection[int] = ()  # they may yet score, or read rows that they could not
    with_gaps: Collection[int] = ()  # they could not check something
    barred: Collection[int] = ()  # the passes left them out for wrong data. They are in none of the sets above


class Verdict(NamedTuple):
    ships: bool
    trouble: str | None = None  # why it does not ship, if that is not for lack of a gain
    is_clear: bool = False  # its gain is beyond chance, on rows that did not train
    is_open: bool = False  # the sites that have not scored, or could not read all of their rows, could turn it round
    is_unjudged: bool = False  # it is refused for what nobody could check, and not for what the judges found
    unheard: Unheard | None = None  # if that is more than the task allows
    undecided: str = ""  # why the model that ships may be far worse than the other


class ParentsVerdict(NamedTuple):
    is_kept: bool = False
    is_open: bool = False  # these two are as in a `Verdict`
    undecided: str = ""


def verdict(sums: Withheld, chosen: Metric | None, stakes: Stakes, sites: Turnout) -> Verdict:
    """`sums` are those of the sites that have scored, and `chosen` is the plan's metric."""
    (gains, is_clear, is_undecided), rows = rank(sums, chosen), witness(sums)
    unheard = _too_much(rows, stakes, {*sites.unheard, *sites.barred})
    is_for_absence = bool(_too_much(rows, stakes, sites.unheard))
    may_be_heard = is_for_absence or not _too_much(rows, stakes, sites.barred)

    def could_turn(away: Collection[int]) -> bool:
        """What only they have taught is at stake if the passes are thrown away."""
        is_much = stakes.share(away) > stakes.may_miss or (not gains and _too_much(rows, stakes, away))
        return bool(is_much) and not _covers(rows, chosen, stakes, away, either_way=True)

    is_open = could_turn(sites.awaited) or bool(unheard and may_be_heard and {*sites.unheard} & {*sites.awaited})
    trouble = None
    if _margin(*_gain(rows, chosen, counts_rare=True), sums.lost / (sums.weight or 1)) < 0:
        trouble = BREAKS
    elif gains and is_for_absence and not _covers(rows, chosen, stakes, sites.unheard):
        trouble = UNCOVERED
    if gains and not trouble:
        is_clear = is_clear and not could_turn(sites.with_gaps)
        return Verdict(True, None, is_clear, is_open, unheard=unheard, undecided=DISPUTED * is_undecided)
    is_unjudged = could_turn({*sites.with_gaps, *sites.silent} - {*sites.unheard})
    is_unjudged = trouble == UNCOVERED or (not trouble and is_unjudged)
    undecided = DISPUTED * (is_undecided and not trouble)
    trouble = trouble or undecided or (UNHEARD if is_open or is_unjudged else None)
    return Verdict(False, trouble, False, is_open, is_unjudged, unheard, undecided)


def parents_verdict(sums: Withheld, chosen: Metric | None, stakes: Stakes, sites: Turnout) -> ParentsVerdict:
    """On the final model of these sums. In doubt that one ships, since the user has the parent's file already."""
    weight, sums = sums.weight, sums.against_parent()
    judged = max((each.weight for each in (sums, sums.heldout) if each and each.final), default=0)
    if 2 * judged <= weight:
        return ParentsVerdict()
    if (ranking := rank(sums, chosen)).is_ahead or ranking.is_undecided:
        is_kept = not ranking.is_ahead and gives_up_more(sums)  # as by calling most rows the new class
        return ParentsVerdict(is_kept, undecided=PARENT_DISPUTED * ranking.is_undecided)
    rows, away = witness(sums), {*sites.silent, *sites.with_gaps}
    is_open = bool(_too_much(rows, stakes, sites.awaited))
    if not is_far_behind(sums, chosen):  # so shipping it costs little, whatever the others would have said
        return ParentsVerdict(not (away or judged < weight), is_open)
    if not (unheard := _too_much(rows, stakes, away)):
        return ParentsVerdict(True)
    is_covered = _covers(rows, chosen, stakes, away, either_way=True)
    undecided = PARENT_UNHEARD * bool(unheard.classes or not is_covered)
    return ParentsVerdict(is_covered, is_open and bool(undecided), undecided)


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
    lost = by_classes if name in (BALANCED.name, "f1") else share or held.of_rows
    if _margin(abs(gain) if either_way else gain, most, slight, lost) >= 0:
        return True
    is_of_rare_faults = bool(held.classes) and not chosen and name == "accuracy"  # which hardly move the accuracy
    return is_of_rare_faults and _margin(*_gain(sums, BALANCED, counts_rare=False), by_classes) >= 0


def _margin(gain: float, most: float, slight: float, lost: float) -> float:
    """By how much the gain on the other rows exceeds the loss of this share of them."""
    return (1 - lost) * max(0.0, gain) + slight - most * lost


def _gain(sums: Withheld, chosen: Metric | None, *, counts_rare: bool) -> tuple[float, float, float]:
    """With the most that a site can lose and a risk of no account: all in points, or else as shares of the loss."""
    final, average = (sums.scores(each, chosen) for each in (sums.final, sums.average))
    name = sums.headline(chosen).name
    is_own = sums.own_weight or lacks_headline(sums, chosen)
    if name not in (*IN_POINTS, "f1") or is_own or (sums.stands_in and sums.vote.rows):
        missed = 100 - average.get("r2", average.get(BALANCED.name, -math.inf))
        if 0 <= FORGOTTEN_LOSS * missed < 100:  # so a site can lose far more
            return sums.saving * missed, 100, SLIGHT_POINTS
        return sums.saving, FORGOTTEN_LOSS, SLIGHT_SHARE
    names = {name, BALANCED.name} & final.keys() if counts_rare else {name}
    return max(final[each] - average[each] for each in names), 100 - min(0.0, average[name]), SLIGHT_POINTS
