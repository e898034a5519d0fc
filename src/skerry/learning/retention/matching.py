"""The loss that holds a model's odds for scarce classes to its parent's, on real rows and made ones."""

from collections.abc import Callable
from dataclasses import replace
from typing import NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor
from torch.nn import functional

from skerry.formats.lineage import Inheritance
from skerry.learning.retention.census import Census
from skerry.learning.retention.made_rows import ARRIVED, Stock
from skerry.learning.retention.mistakes import FAR, LEAST_RECALL, Mistakes
from skerry.learning.retention.odds import Reading
from skerry.learning.retention.twin import Inputs, Twin

PULL = 4.0  # times the parent's chance for a class in a real row, which is how hard cross-entropy pushes it down
SLACK = 0.5  # in log odds: the shortfall at which that pull is whole. It never pulls down
LIFT = 1.0  # in log odds: the model fits made rows better than the real ones that they stand in for
FLOOR = 0.5  # of the parent's log odds in a made row, below which it resists a push
RESISTANCE = 16.0  # times the usual weight, at a push of 1 or more
MOST_ROWS = 32  # of a batch


class Losses(NamedTuple):
    keeping: Tensor
    plain: Callable[[], Tensor]  # cross-entropy on the real rows
    errors: Tensor  # in the model's chances on them: those that it defends, and all


class Matching:
    def __init__(self, twin: Twin, reading: Reading, census: Census, seed: int, inherited: Inheritance) -> None:
        self.reading, self._twin, self._census = reading, twin, census
        self._stock, self._has_classes = Stock(twin, reading, seed), inherited.has_classes
        self._is_old = np.arange(reading.classes) < (inherited.outputs or [reading.classes])[0]
        self._mistakes = Mistakes(census, reading.classes, reading.device)
        self._leads = torch.zeros(reading.classes, device=reading.device)  # in rows, over LEAST_RECALL
        self._mirror: Matching | None = None  # for flags that are hardly ever down
        if reading.has_flags and not reading.is_mirrored:
            self._mirror = Matching(twin, replace(reading, is_mirrored=True), census.downs, seed, inherited)

    def losses(self, rows: Inputs, truths: Tensor, weight: float) -> Losses | None:
        """Also counts these rows. None while no class that the parent knows is scarce."""
        downs = _summed(1 - truths) if self._mirror else None
        self._census.count(_summed(truths), truths.shape[0] * truths.shape[1], downs)
        up = self._scarce_losses(rows, truths, weight)
        down = self._mirror._scarce_losses(rows, 1 - truths, weight) if self._mirror else None
        if not (up and down):
            return up or down
        return Losses(up.keeping + down.keeping, up.plain, torch.stack([up.errors[0] + down.errors[0], up.errors[1]]))

    def _scarce_losses(self, rows: Inputs, truths: Tensor, weight: float) -> Losses | None:
        twin, reading, census = self._twin, self.reading, self._census
        may_be_known = self._stock.may_be_known | census.was_learned
        may_be_known &= self._is_old & ~self._mistakes.is_unknown.cpu().numpy()
        if not (is_kept := census.scarce & may_be_known).any():
            return None
        real, truths = rows[torch.arange(min(MOST_ROWS, rows.count))], truths[:MOST_ROWS]
        twin.follow_scales()
        with torch.no_grad():
            logits = reading.logits(twin.parent(real))
        if not (self._has_classes or reading.is_decided(logits)):
            return None
        return self._losses(real, truths, reading.odds(logits), is_kept, weight / is_kept.sum() ** 0.5)

    def _losses(self, real: Inputs, truths: Tensor, known: Tensor, is_kept: NDArray[np.bool_], weight: float) -> Losses:
        twin, reading, kept = self._twin, self.reading, torch.from_numpy(is_kept).to(known.device)
        is_other = (truths == 0) & kept
        if not reading.has_flags:
            is_other &= self._is_of_an_old_class(truths, known.masked_fill(kept, -torch.inf))
        is_spike = is_other & (known > FAR)
        self._stock.take(real, reading.is_right(known, truths), is_spike.flatten(1).any(1))
        made = self._stock.draw(is_kept)
        joint = made.rows + real if made and made.rows.shape == real.shape else real
        logits = reading.logits(twin.child(joint, real.count))
        odds = reading.odds(logits)
        self._mistakes.see(known, truths == 1, is_other)
        is_fit = is_other & (known < self._mistakes.held_below)
        may_rise = torch.from_numpy(self._census.has_rows).to(known.device)
        shortfalls = (known - odds[-real.count :]).nan_to_num(0, 0, 0).relu()
        pulls = functional.smooth_l1_loss(shortfalls, torch.zeros_like(known), reduction="none", beta=SLACK)
        loss = (pulls * PULL * known.sigmoid().where(is_fit, 0)).sum(-1).mean()
        loss = loss + _miss(odds[-real.count :], known, weight * is_fit, may_rise)
        misses = (odds[-real.count :].detach().sigmoid() - truths).nan_to_num().abs()
        errors = torch.stack([misses[is_fit | is_spike].sum(), misses.sum()])
        if made:
            if joint is real:
                count = made.rows.count
                odds = reading.odds(reading.logits(twin.child(made.rows + Inputs(made.rows.call, count), count)))
            aims = made.odds + LIFT * (made.odds > ARRIVED)
            loss = loss + _miss(odds[: made.rows.count], aims, weight * kept, may_rise)
            floors, is_found = (FLOOR * made.odds).clamp(max=FAR), kept & (made.odds > 0)
            resistance = RESISTANCE * self._mistakes.push.clamp(max=1) * weight * is_found
            loss = loss + _miss(odds[: made.rows.count], floors, resistance, kept)
        return Losses(loss, lambda: reading.loss(logits[-real.count :], truths), errors)

    def _is_of_an_old_class(self, truths: Tensor, known: Tensor) -> Tensor:
        """Rows of a class that the parent gets wrong even without the scarce ones must be free to push those away."""
        is_right = truths.gather(-1, known.argmax(-1, keepdim=True)) == 1
        self._leads += (truths * (is_right.float() - LEAST_RECALL)).nansum((0, 1))
        return is_right | ((truths == 1) & (self._leads > 0)).any(-1, keepdim=True)


def _miss(odds: Tensor, aims: Tensor, weights: Tensor, may_rise: Tensor) -> Tensor:
    """Where a class still has some rows, the model may learn more of it than the parent knew."""
    misses = (aims - odds).where(odds.isfinite() & aims.isfinite() & ~(may_rise & (odds > aims)), 0)
    losses = functional.huber_loss(misses, torch.zeros_like(misses), reduction="none")
    return (losses * weights.nan_to_num()).sum(-1).mean()


def _summed(values: Tensor) -> NDArray[np.float64]:
    return values.nansum((0, 1)).cpu().numpy().astype(np.float64)
