"""Draws the rows that steer and judge: whole groups, blocks with gaps around them, or single rows.

A block is  gap | steer | gap | JUDGE | gap | steer | gap,  so the rows that judge lie farthest from those that train.
Where rows are sorted by class, or a fault is rare or fills one stretch, that class has blocks of its own.
A class that still has no row to judge by gives the end of one of its spells, which needs a gap on only one side.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import product
from typing import NamedTuple

import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray

from skerry.errors import BadInput
from skerry.formats.plan import Withhold
from skerry.validation.reading import Indexes
from skerry.validation.structure import Structure

NEW, GAP, JUDGES, STEERS, TRAINS = range(5)  # what a row is used for. Once it has had one use, it may have no lower

SHARE, LEAST_SHARE = 0.04, 0.02  # of a site's rows, to steer by and to judge by; the second if that is many
LEAST_GAPS, FULL_GAPS_ROWS = 0.015, 12_000  # gaps get that share at a small site, and SHARE from so many rows
FLEET_ROWS, SITE_ROWS = 8192, 32  # steer, since they are scored often: in the whole fleet, or at a site if that is more
FEW_FLEET_ROWS, FEW_SHARE = 256, 0.12  # a fleet with fewer to judge by, or a rare class with fewer, gives up to this
LARGEST_SHARE = 1 / 6  # that a site gives to reach `least_rows`
RARE, RARE_EXTRA = 0.01, 0.01  # of the rows: a rare class has fewer, and all those together give no more on top
MOST_BLOCKS = 16
ENOUGH_GROUPS, FEWEST_GROUPS = 12, 3
SHORT_SERIES = 2048  # windows, which a model can know by heart
MOST_LOST = 0.4  # of any kind of row
ATTEMPTS = 8
SPELL_ROWS = 16  # that judge a class which is missed otherwise, if that is no more than FEW_SHARE of it

Uses = NDArray[np.uint8]


@dataclass(frozen=True)
class Rules:
    sites: int
    seed: tuple[int, ...]
    least_rows: int
    withhold: Withhold | None = None
    usable: float = 1.0  # the share of the rows that are not known to be left out of their batches

    @property
    def most_steering(self) -> int:
        return max(SITE_ROWS, self.least_rows, math.ceil(FLEET_ROWS / self.sites))


class _Sizes(NamedTuple):
    judging: float
    steering: float
    gaps: float


def by_groups(structure: Structure, withhold: Withhold | None) -> bool:
    sizes = np.bincount(structure.groups) if structure.groups is not None else np.zeros(0)
    count = np.count_nonzero(sizes)
    if withhold == "groups" and count < FEWEST_GROUPS:
        raise BadInput(
            f'withhold = "groups" needs {FEWEST_GROUPS} groups or more at each site, and this one has {count}. '
            'Pass group="..." to read_rows, or write withhold = "blocks" under [training].'
        )
    are_short = count >= FEWEST_GROUPS and structure.window > 1 and sizes.max() <= SHORT_SERIES
    are_spare = bool(count >= ENOUGH_GROUPS or are_short) and not structure.is_group_a_feature
    return withhold == "groups" or (withhold is None and are_spare)


def draw(structure: Structure, before: Uses, rules: Rules) -> Uses:
    """Gives each `NEW` row a use, and leaves the others theirs, unless a withheld group has to train after all.

    The first draw holds that lets every kind train and judge, or else the one that comes nearest.
    """
    if not rules.withhold and (before == NEW).any() and by_groups(structure, None):
        before = _released(structure, before)
    kinds, new = structure.kinds, np.flatnonzero(before == NEW)
    counts = np.bincount(kinds)
    should_judge = counts * SHARE >= 1 if structure.has_classes else counts < 0
    best: tuple[tuple[float, ...], Uses] | None = None
    for rank, uses in _draws(structure, before, new, rules):
        shares = _lost(kinds, uses == TRAINS)
        lost = max(0.0, float(shares.max()) - MOST_LOST)
        is_missed = should_judge & (np.bincount(kinds[uses == JUDGES], minlength=len(counts)) == 0)
        flaws = lost, rank, int(is_missed.sum()), float(shares[is_missed].sum())  # those must still spare some
        if best is None or flaws < best[0]:
            best = flaws, uses
        if not (lost or flaws[2]) or (not best[0][0] and best[0][1] < rank):
            break
    assert best is not None
    if best[0][2] and rules.withhold != "groups":
        _judge_by_spells(structure, best[1], before == NEW, should_judge, rules)
    return best[1]


def _in_withheld_groups(structure: Structure, before: Uses) -> NDArray[np.bool_]:
    """The rows of groups of which none has trained or is yet to get a use."""
    assert structure.groups is not None
    return ~np.isin(structure.groups, np.unique(structure.groups[(before == TRAINS) | (before == NEW)]))


def _released(structure: Structure, before: Uses) -> Uses:
    """A fault may strike just the turbine that has been withheld so far. Its latest rows are then drawn anew."""
    assert structure.groups is not None
    is_withheld = _in_withheld_groups(structure, before)
    is_lost = is_withheld & (_lost(structure.kinds, ~is_withheld) > MOST_LOST)[structure.kinds]
    is_late = True if structure.times is None else structure.times >= structure.times[before == NEW].min()
    is_released = is_late & np.isin(structure.groups, np.unique(structure.groups[is_lost & is_late]))
    return np.where(is_released, NEW, before).astype(np.uint8)


def _judge_by_spells(
    structure: Structure, uses: Uses, is_new: NDArray[np.bool_], should_judge: NDArray[np.bool_], rules: Rules
) -> None:
    """Changes `uses`, for the rarest class first. One that is too short to both train and judge only trains."""
    kinds, random, margin = structure.kinds, np.random.default_rng(rules.seed), structure.window - 1
    groups = np.zeros_like(kinds) if structure.groups is None else structure.groups
    order = np.arange(len(kinds)) if margin or structure.times is None else np.argsort(structure.times, kind="stable")
    order = order if margin else order[np.argsort(groups[order], kind="stable")]
    kinds, groups, found, is_free = kinds[order], groups[order], uses[order], is_new[order]
    if by_groups(structure, rules.withhold):  # where a whole series has one label, a model can know it by heart
        is_free &= np.isin(groups, groups[1:][(np.diff(kinds) != 0) & (np.diff(groups) == 0)])
    counts, room = np.bincount(kinds), SHARE * is_new.sum() + 2 * margin
    lost = np.bincount(kinds[found != TRAINS], minlength=len(counts))
    is_missed = should_judge & (np.bincount(kinds[found == JUDGES], minlength=len(counts)) == 0)
    for kind in sorted(np.flatnonzero(is_missed).tolist(), key=counts.__getitem__):
        own = np.flatnonzero((kinds == kind) & is_free & (found == TRAINS))
        ends = 1 + np.flatnonzero(np.diff(own, append=-1) != 1)
        most = min(FEW_SHARE * len(own), max(LEAST_SHARE * len(own), FEW_FLEET_ROWS / rules.sites, SPELL_ROWS))
        sizes = (math.ceil(most / 2**halvings) for halvings in range(ATTEMPTS))
        for size, end in product(sizes, random.permutation(ends)[:ATTEMPTS].tolist()):
            judges, gap = own[max(0, end - size) : end], margin or size // 3
            steps = judges[np.isin(judges - 1, judges, invert=True) | np.isin(judges + 1, judges, invert=True), None]
            near = (steps + np.arange(-gap, gap + 1)).clip(0, len(kinds) - 1)
            near = np.union1d(judges, near[(groups[near] == groups[steps]) & (found[near] > JUDGES)])
            cost = np.bincount(kinds[near[found[near] == TRAINS]], minlength=len(counts))
            shares = (lost + cost)[cost > 0] / counts[cost > 0]  # a gap may take rows of a fault next to it
            is_spare = lost[kind] + cost[kind] <= MOST_LOST * counts[kind] and shares.max() <= 1 / 2
            if is_spare and is_free[near].all() and cost.sum() <= room:
                found[near], found[judges], lost, room = GAP, JUDGES, lost + cost, room - cost.sum()
                break
    uses[order] = found


def _lost(kinds: Indexes, trains: NDArray[np.bool_]) -> NDArray[np.float64]:
    """The share of each kind that does not train."""
    counts = np.bincount(kinds)
    lost = np.bincount(kinds[~trains], minlength=len(counts)) / np.maximum(counts, 1)
    return np.where((lost < 1) & (counts * SHARE < 1), 0, lost)


def _draws(structure: Structure, before: Uses, new: Indexes, rules: Rules) -> Iterator[tuple[int, Uses]]:
    """With their ranks. One of a higher rank is taken only if all before it lose too much of some kind."""
    sizes = _sizes(len(new), structure.rows, int((before == JUDGES).sum()), rules)
    randoms = [np.random.default_rng([*rules.seed, attempt]) for attempt in range(ATTEMPTS)]

    def done(rows: Indexes, drawn: Uses) -> Uses:
        uses = before.copy()
        uses[new], uses[rows] = TRAINS, drawn
        return uses if rules.withhold == "rows" else _apart(uses, structure)

    if by_groups(structure, rules.withhold) and structure.groups is not None:
        fresh = new[~np.isin(structure.groups[new], np.unique(structure.groups[before != NEW]))]
        is_judged = bool((before[_in_withheld_groups(structure, before)] == JUDGES).any())
        if np.count_nonzero(np.bincount(structure.groups[fresh])) >= FEWEST_GROUPS:
            yield from ((0, done(fresh, _groups(structure.groups[fresh], sizes, random))) for random in randoms)
            if rules.withhold:
                return
        elif is_judged or (rules.withhold and (before == JUDGES).any()):
            yield 0, done(new, np.full(len(new), TRAINS, np.uint8))
            return
    if structure.times is not None:  # so that a gap holds for all of the site's turbines
        new = new[np.argsort(structure.times[new], kind="stable")]
    if rules.withhold == "rows":
        new = randoms[0].permutation(new)
        sizes = sizes._replace(gaps=0)
    # In the order of time, the windows of turbines that run side by side are interleaved.
    abreast = _abreast(structure, new) if structure.window > 1 else 1
    margin = 0 if rules.withhold == "rows" else (structure.window - 1) * abreast
    for random in randoms:
        judging, steering, gaps = (_rounded(np.array([float(each)]), random)[0] for each in sizes)
        drawn = _blocks(len(new), judging, steering, gaps, margin, random.random(MOST_BLOCKS))
        if structure.has_classes and len(new):
            mended = done(new, _with_each_class(drawn, structure.kinds[new], sizes, margin, rules, random))
            # Windows whose classes change often would need gaps around too many small blocks.
            if not margin or (mended[new] != TRAINS).sum() <= 1.5 * max(sum(sizes), (drawn != TRAINS).sum()):
                yield 1, mended
        yield 1, done(new, drawn)


def _sizes(new: int, rows: int, judges: int, rules: Rules) -> _Sizes:
    """For the `new` rows of a site that has some `judges` already."""
    usual = min(SHARE * rows, max(LEAST_SHARE * rows, 2 * FLEET_ROWS / rules.sites))
    least = rules.least_rows * (rules.least_rows <= LARGEST_SHARE * rows) * 1.0
    if rules.usable < 1:  # with three standard deviations to spare
        least = (least + 3 * math.sqrt(least * (1 - rules.usable))) / max(rules.usable, LARGEST_SHARE)
    wanted = max(usual, least, min(FEW_SHARE * rows, FEW_FLEET_ROWS / rules.sites))
    judging = max(usual * new / rows, min(wanted - judges, LARGEST_SHARE * new))
    gaps = min(max(LEAST_GAPS, SHARE * rows / FULL_GAPS_ROWS), SHARE) * new
    return _Sizes(judging, min(SHARE * rows, rules.most_steering) * new / rows, min(gaps, judging))


def _with_each_class(
    drawn: Uses, classes: Indexes, sizes: _Sizes, margin: int, rules: Rules, random: Generator
) -> Uses:
    """A class that the site's blocks take too much of, or nearly miss, gets blocks in its own order."""
    counts, spots = np.bincount(classes), random.random(MOST_BLOCKS)
    shares = counts * (counts > 1) / max(1, counts[counts > 1].sum())
    extra = (np.minimum(FEW_SHARE * counts, FEW_FLEET_ROWS / rules.sites) - sizes.judging * shares).clip(0)
    extra *= (FEW_SHARE * counts >= 2) & (shares < RARE)
    by_rarity = np.argsort(counts, kind="stable")
    extra[by_rarity[extra[by_rarity].cumsum() > RARE_EXTRA * len(classes)]] = 0
    judging = _rounded(sizes.judging * shares + extra, random)
    steering, gaps = (_rounded(each * shares, random) for each in sizes[1:])
    lost, judged = (np.bincount(classes[rows], minlength=len(counts)) for rows in (drawn != TRAINS, drawn == JUDGES))
    is_lost = lost > np.minimum(counts // 3, 2 * (drawn != TRAINS).mean() * counts + 1)
    is_missed = judged < np.where(extra > 0, 0.75 * judging, (judging - 1) / 2)
    least = min(math.floor(sizes.judging), max(rules.least_rows, 0.75 * sizes.judging))
    if not margin and np.where(is_lost | is_missed, judging, judged).sum() < least:
        is_lost[:] = True
    uses = drawn.copy()
    members = np.split(np.argsort(classes.astype(np.uint16), kind="stable"), counts.cumsum()[:-1])
    for kind in np.flatnonzero(is_lost | is_missed).tolist():
        # A window's neighbours are left out later, whatever their class. This only keeps the two uses apart.
        own = judging[kind], steering[kind], gaps[kind], min(margin, counts[kind] // 32)
        uses[members[kind]] = _blocks(counts[kind], *own, spots)
    return uses


def _blocks(rows: int, judging: int, steering: int, gaps: int, margin: int, spots: NDArray[np.float64]) -> Uses:
    """At most half of the rows are withheld. Steering gives way first. `spots` place each block within its part."""
    uses, room = np.full(rows, TRAINS, np.uint8), rows // 2
    judging = min(judging, max(0, room - 2 * margin))
    steering = min(steering, max(0, room - judging - 4 * margin))
    gaps = min(gaps, room - judging - steering)
    count = min(max(2, round(math.sqrt(rows) / 128)), MOST_BLOCKS, max(1, judging // 4))
    count = max(1, min(count, gaps // (4 * margin))) if margin else count
    for number in range(count if judging or steering else 0):
        judges = (judging + number) // count
        steers = [(steering + 2 * number + side) // (2 * count) for side in (0, 1)]
        sides = [(gaps + 2 * number + side) // (2 * count) for side in (0, 1)]
        inner = [max(margin, side // 3) * bool(each) for side, each in zip(sides, steers, strict=True)]
        outer = [max(margin, side - each) for side, each in zip(sides, inner, strict=True)]
        lengths = outer[0], steers[0], inner[0], judges, inner[1], steers[1], outer[1]
        block = np.repeat([GAP, STEERS, GAP, JUDGES, GAP, STEERS, GAP], lengths)
        first, end = rows * number // count, rows * (number + 1) // count
        first += int((0.1 + 0.8 * spots[number]) * (max(0, end - first - len(block)) + 1))
        uses[first : first + len(block)] = block[: rows - first]
    return uses


def _groups(groups: Indexes, sizes: _Sizes, random: Generator) -> Uses:
    """A single group is halved, and chance says which half steers, since a series' two ends may differ."""
    counts = np.bincount(groups)
    order = random.permutation(np.flatnonzero(counts))
    totals = counts[order].cumsum()
    chosen = order[: min(len(order) // FEWEST_GROUPS, 1 + int(np.searchsorted(totals, sizes.judging + sizes.steering)))]
    by_group = np.full(len(counts), TRAINS, np.uint8)
    by_group[chosen] = STEERS
    by_group[chosen[: min(len(chosen) - 1, 1 + int(np.searchsorted(totals, sizes.judging)))]] = JUDGES
    uses = by_group[groups]
    if len(chosen) == 1:
        rows = np.flatnonzero(uses == STEERS)[:: random.choice([1, -1])]
        uses[rows[: max(math.ceil(sizes.judging), len(rows) // 2)]] = JUDGES
    return uses


def _apart(uses: Uses, structure: Structure) -> Uses:
    """No window shares a reading with one of another use."""
    margin, groups = structure.window - 1, structure.groups
    for use in (JUDGES, STEERS) if margin else ():
        withheld = np.flatnonzero(uses == use)
        ends = withheld[(np.diff(withheld, prepend=-2) > 1) | (np.diff(withheld, append=-2) != 1)]
        for step in (*range(-margin, 0), *range(1, margin + 1)):
            near = (ends + step).clip(0, len(uses) - 1)
            near = near if groups is None else near[groups[near] == groups[ends]]
            uses[near[uses[near] > use]] = GAP
    return uses


def _abreast(structure: Structure, by_time: Indexes) -> int:
    """How many groups usually have a row at about one time."""
    if structure.groups is None or structure.times is None or not len(by_time):
        return 1
    places = np.empty(structure.rows, np.int64)
    places[by_time] = np.arange(len(by_time))
    steps = np.diff(places[np.sort(by_time)])
    return int(np.median(steps[steps > 0])) if (steps > 0).any() else 1


def _rounded(amounts: NDArray[np.float64], random: Generator) -> Indexes:
    """Up or down by chance, so that their sum is as near as can be."""
    totals: Indexes = np.floor(amounts.cumsum() + random.uniform(1e-6, 1)).astype(np.int64)
    return np.diff(totals, prepend=0)
