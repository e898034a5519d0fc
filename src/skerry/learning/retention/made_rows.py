"""Stand-ins for rows of a scarce class: real rows, each moved until the parent is as sure of it as was drawn for it.

Half of them move only in the ways in which real rows differ, and so look like real ones. The others take the shortest
way, which also finds a fault that breaks those patterns. If many get nowhere, they go the way that all rows agree on,
in growing steps, which finds a fault far out in a few sensors. They never leave the site, and are never stored.

Spikes push a class down on the way to them, where those ways may never lead. So some rows head for a spike instead.
"""

from collections import deque
from collections.abc import Callable
from dataclasses import replace
from typing import NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor
from torch.nn.functional import normalize

from skerry.learning.retention.odds import Reading
from skerry.learning.retention.twin import Inputs, Moves, Twin

LEAST_ROWS, KEPT_ROWS = 8, 256  # real ones, to make rows from
SET_ROWS, KEPT_SETS = 64, 4
DRAWN_ROWS, USES = 32, 4  # for one step; and how often a made row is drawn, on average
FUTILE_TRIES = 128
STEPS = 6
MOST_ASTRAY = 0.25  # of the rows
GROWTH = 2.0  # of the longest step in the agreed way, from each to the next
OWN_RISE = 0.25  # of a far row's rise in odds, that must be in its class's own logit
FEW_VALUES, FEW_SHARE = 16, 0.25  # of a row may go far, whichever is more
ARRIVED = -1.0  # in log odds
FAR = 2.0  # times as sure as the parent is of a typical real row
LONGEST_STEP = 0.3  # in spreads, of a typical reading
MOST_SURE = 12.0  # in log odds
KEPT_SPIKES, SPIKES_SHARE = 32, 0.2  # and the share of the made rows that may head for one
BEYOND = 1.3  # times as sure as the parent is of a typical real row, for a row to count as a spike
EARLY = 0.25  # of its goal, at which such a row stops. Nearer to the spikes, their fight slows all other learning
TAILS = 0.05  # of the real values at each end, which may be codes or spikes, and so set no spread


class MadeRows(NamedTuple):
    rows: Inputs
    odds: Tensor  # the parent's


class Stock:
    """Recent real rows that the parent gets right, and a few sets of rows that were made from them."""

    def __init__(self, twin: Twin, reading: Reading, seed: int) -> None:
        self._twin, self._reading, self._random = twin, reading, torch.Generator().manual_seed(seed)
        self._real: Inputs | None = None
        self._spikes: Inputs | None = None
        self._sets, self._draws_left = deque[MadeRows](maxlen=KEPT_SETS), 0
        self._tries, self._arrivals = np.zeros((2, reading.classes))

    @property
    def may_be_known(self) -> NDArray[np.bool_]:
        """A class that no row can be moved to is one that the parent never learned."""
        is_known: NDArray[np.bool_] = (self._arrivals > 0) | (self._tries < FUTILE_TRIES)
        return is_known

    def take(self, rows: Inputs, is_right: Tensor, is_spike: Tensor) -> None:
        """Only shortly before it makes more."""
        if self._draws_left * rows.count <= KEPT_ROWS:
            self._real = _newest(self._real, rows, is_right, KEPT_ROWS)
            self._spikes = _newest(self._spikes, rows, is_spike, KEPT_SPIKES)

    def draw(self, is_wanted: NDArray[np.bool_]) -> MadeRows | None:
        self._draws_left -= 1
        if self._draws_left < 0 and self._real and self._real.count >= LEAST_ROWS:
            self._make(self._real, torch.from_numpy(np.flatnonzero(is_wanted)))
        if not self._sets:
            return None
        made = self._sets[int(torch.randint(len(self._sets), (), generator=self._random))]
        some = torch.randperm(SET_ROWS, generator=self._random)[:DRAWN_ROWS]
        return MadeRows(made.rows[some], made.odds[some])

    def _make(self, real: Inputs, wanted: Tensor) -> None:
        self._draws_left = SET_ROWS * USES // DRAWN_ROWS
        classes = wanted[torch.randint(len(wanted), (SET_ROWS,), generator=self._random)]
        if made := make_rows(self._twin, self._reading, real, classes, self._random, self._spikes):
            self._sets.append(made)
            np.add.at(self._tries, classes.numpy(), 1)
            np.add.at(self._arrivals, classes.numpy(), _has_arrived(made.odds, classes).cpu().numpy())


def _newest(old: Inputs | None, rows: Inputs, is_taken: Tensor, most: int) -> Inputs | None:
    if not is_taken.any():
        return old
    new = rows[is_taken.nonzero()[:, 0].cpu()]
    both = new + old if old and old.shape == new.shape else new
    return both[torch.arange(min(both.count, most))]


def make_rows(
    twin: Twin, reading: Reading, real: Inputs, classes: Tensor, random: torch.Generator, spikes: Inputs | None = None
) -> MadeRows | None:
    """One for each of `classes`. None for a model that has neither readings nor embeddings."""
    rows = real + spikes if spikes and spikes.shape == real.shape else real
    if not (values := twin.movable(rows)):
        return None
    count, sizes = len(classes), [each[0].numel() for each in values.values()]
    points = torch.cat([each.reshape(rows.count, -1).float() for each in values.values()], 1)
    ways, spreads = _ways(points[: real.count])
    seeds, each_row = real[starts := torch.randint(real.count, (count,), generator=random)], torch.arange(count)

    def moved(moves: Tensor) -> Inputs:
        parts = zip(values.items(), torch.split(moves * spreads, sizes, 1), strict=True)
        shaped: Moves = {key: part.reshape(count, *like.shape[1:]) for (key, like), part in parts}
        return replace(seeds, moves=shaped)

    is_along = (torch.rand(count, 1, generator=random) < 0.5).to(ways.device)
    with torch.no_grad():
        odds = reading.odds(logits := reading.logits(twin.parent(seeds)))
    sure = (odds.abs() if reading.has_flags else odds.amax(-1).abs()).nanmedian().clamp(max=MOST_SURE)
    goals, places = (
        FAR * sure * torch.rand(count, generator=random).to(sure),
        torch.randint(odds.shape[1], (count,), generator=random),
    )

    to_spikes = ways.new_zeros(count, 1)
    if rows is not real:
        ends = torch.randint(real.count, rows.count, (count,), generator=random)
        with torch.no_grad():
            heights = reading.odds(reading.logits(twin.parent(rows[ends])))[each_row, places, classes]
        is_drawn = torch.rand(count, generator=random).to(sure) < SPIKES_SHARE
        to_spikes = ((points[ends] - points[starts]) / spreads).nan_to_num(0, 0, 0)
        to_spikes *= (is_drawn & (heights > BEYOND * sure))[:, None]
    is_heading = to_spikes.any(1, keepdim=True)
    goals = goals.where(~is_heading[:, 0], EARLY * goals)

    def logits_at(moves: Tensor) -> Tensor:
        return reading.logits(twin.parent(moved(moves)))

    def walk(way_for: Callable[[Tensor], Tensor], growth: float) -> Tensor:
        moves, longest = ways.new_zeros(count, sum(sizes)), LONGEST_STEP * sum(sizes) ** 0.5
        for step in range(STEPS):
            found = reading.odds(logits_at(moves.requires_grad_()))[each_row, places, classes]
            slope = torch.autograd.grad(found.sum(), moves)[0].nan_to_num(0, 0, 0)
            way = normalize(way_for(slope), dim=1)
            length = (goals - found.detach()).clamp(min=0) / ((way * slope).sum(1) + 1e-12)
            moves = moves.detach() + way * length.nan_to_num().clamp(0, longest * growth**step)[:, None]
        return moves

    moves = walk(lambda slope: to_spikes.where(is_heading, torch.where(is_along, slope @ ways.T @ ways, slope)), 1)
    odds = reading.odds(logits_at(moves))
    if (is_astray := ~_has_arrived(odds, classes)).sum() > MOST_ASTRAY * count:
        far_odds = reading.odds(far_logits := logits_at(far := walk(lambda slope: _agreed_way(slope, classes), GROWTH)))
        # Even a spare output wins far out in many values, or where all others have sunk.
        is_few = (far.abs() > STEPS * LONGEST_STEP).sum(1) <= max(FEW_VALUES, FEW_SHARE * sum(sizes))
        has_risen = (far_logits - logits > OWN_RISE * (far_odds - reading.odds(logits)))[each_row, places, classes]
        is_far = is_astray & is_few & has_risen & _has_arrived(far_odds, classes)
        moves[is_far], odds[is_far] = far[is_far], far_odds[is_far]
    return MadeRows(moved(moves), odds.detach())


def _has_arrived(odds: Tensor, classes: Tensor) -> Tensor:
    return odds[torch.arange(len(classes)), :, classes].amax(1) > ARRIVED


def _agreed_way(slopes: Tensor, classes: Tensor) -> Tensor:
    """A row's own slope mostly fights its own class, which hides a weaker one that all rows have in common."""
    are_alike = (classes[:, None] == classes).to(slopes)
    total = are_alike @ slopes
    return total * (total / (are_alike @ slopes.abs() + 1e-30)).square()


def _ways(values: Tensor) -> tuple[Tensor, Tensor]:
    """How far each row is from the middle, in spreads, and those spreads. A reading that never varies still moves."""
    values = values.where(values.isfinite(), values.nan_to_num(torch.nan, torch.nan, torch.nan).nanmedian(0).values)
    ordered, tail = (values := values.nan_to_num()).sort(0).values, int(TAILS * len(values))
    centred = values.clamp(ordered[tail], ordered[-1 - tail])
    centred = centred - centred.mean(0)
    spreads = centred.square().mean(0).sqrt()
    spreads = spreads.where(ordered[tail] < ordered[-1 - tail], 1.0)
    return centred / spreads, spreads
