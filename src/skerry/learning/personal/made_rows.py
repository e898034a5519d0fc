"""Stand-ins for rows of a class that a site lacks: real rows, each moved until a model is fairly sure of that class.

Half of them move only in the ways in which real rows differ, and so look like real ones. The others take the shortest
way, which also finds a fault that breaks those patterns. If many get nowhere, they go the way that all rows agree on,
in growing steps, which finds a fault far out in a few sensors. They never leave the site, and are never stored.
"""

from collections.abc import Callable
from dataclasses import replace

import torch
from torch import Tensor
from torch.nn.functional import normalize

from skerry.learning.personal.odds import Reading
from skerry.learning.personal.twin import Inputs, Moves, Twin

SET_ROWS = 64
STEPS = 6
MOST_ASTRAY = 0.25  # of the rows
GROWTH = 2.0  # of the longest step in the agreed way, from each to the next
OWN_RISE = 0.25  # of a far row's rise in odds, that must be in its class's own logit
FEW_VALUES, FEW_SHARE = 16, 0.25  # of a row may go far, whichever is more
ARRIVED = -1.0  # in log odds
FAR = 2.0  # times as sure as the parent is of a typical real row
LONGEST_STEP = 0.3  # in spreads, of a typical reading
MOST_SURE = 12.0  # in log odds
TAILS = 0.05  # of the real values at each end, which may be codes or spikes, and so set no spread


def make_rows(twin: Twin, reading: Reading, real: Inputs, classes: Tensor, random: torch.Generator) -> Inputs | None:
    """One for each of `classes`. None for a model that has neither readings nor embeddings."""
    if not (values := twin.movable(real)):
        return None
    count, sizes = len(classes), [each[0].numel() for each in values.values()]
    points = torch.cat([each.reshape(real.count, -1).float() for each in values.values()], 1)
    ways, spreads = _ways(points)
    seeds, each_row = real[torch.randint(real.count, (count,), generator=random)], torch.arange(count)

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

    moves = walk(lambda slope: torch.where(is_along, slope @ ways.T @ ways, slope), 1)
    odds = reading.odds(logits_at(moves))
    if (is_astray := ~_has_arrived(odds, classes)).sum() > MOST_ASTRAY * count:
        far_odds = reading.odds(far_logits := logits_at(far := walk(lambda slope: _agreed_way(slope, classes), GROWTH)))
        # Even a spare output wins far out in many values, or where all others have sunk.
        is_few = (far.abs() > STEPS * LONGEST_STEP).sum(1) <= max(FEW_VALUES, FEW_SHARE * sum(sizes))
        has_risen = (far_logits - logits > OWN_RISE * (far_odds - reading.odds(logits)))[each_row, places, classes]
        is_far = is_astray & is_few & has_risen & _has_arrived(far_odds, classes)
        moves[is_far] = far[is_far]
    return moved(moves)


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
