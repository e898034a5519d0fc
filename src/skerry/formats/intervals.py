"""Scores from counts, with the ranges that hold their true values 19 times in 20, if rows are independent."""

import math
import statistics
from collections.abc import Sequence

import numpy as np

from skerry.formats.tally import Floats

Z = 1.96
DRAWS = 200

Interval = tuple[float, float]


def of_share(percent: float, rows: float) -> Interval:
    """Wilson's, which stays wide where a few rows are all right."""
    share, more = min(1, max(0, percent / 100)), Z**2 / rows
    half = math.sqrt(more * share * (1 - share) + more**2 / 4)
    low, high = (round(100 * (share + more / 2 + each) / (1 + more), 9) for each in (-half, half))
    return abs(low), high


def of_parts(value: float, parts: Sequence[float]) -> Interval | None:
    """From the same score on equal parts of the rows, by a close fit to Student's t."""
    parts = [each for each in parts if math.isfinite(each)]
    if (freedom := len(parts) - 1) < 2:
        return None
    half = (Z + 2.3 / freedom + 4.5 / freedom**2) * statistics.stdev(parts) / math.sqrt(len(parts))
    return value - half, value + half


def lead_of_quarters(lead: float, quarters: Sequence[float]) -> float | None:
    """In as many standard errors as are just as unlikely, by Student's t of the lead on each quarter of the rows."""
    if len(quarters) != 4 or not math.isfinite(lead + sum(quarters)):
        return None
    angle = math.atan2(2 * lead, math.sqrt(3) * statistics.stdev(quarters))
    chance = 0.5 + (angle + math.sin(2 * angle) / 2) / math.pi
    return statistics.NormalDist().inv_cdf(min(max(chance, 1e-9), 1 - 1e-9))


def pr_auc(own: Floats, others: Floats, weight: float, ahead: float = 0.5) -> Floats:
    """The mean precision at the rows of a class, in percent. Bins lie along the last axis, the surest last.

    Each of its `own` rows has that `weight`. The share `ahead` of the `others` in a row's bin are ranked before it.
    """
    own, others = own[..., ::-1], others[..., ::-1]
    found = weight * (own.cumsum(-1) - (own - 1).clip(0) / 2)
    alarms = others.cumsum(-1) - (1 - ahead) * others
    area: Floats = 100 * (own * found / (found + alarms).clip(1e-300)).sum(-1) / own.sum(-1)
    return area


def pr_auc_bounds(own: Floats, others: Floats, weight: float) -> Interval:
    """They hold for any order or tie within the bins. In the worst, an integral stands for the sum over a bin's rows.

    A row that a loop has repeated counts as a fraction.
    """
    own, others = own[::-1], others[::-1] / weight
    found, alarms = own.cumsum(), others.cumsum()
    most = 100 * (own * found / (found + alarms - others).clip(1e-300)).sum() / own.sum()
    ahead = (found - own + alarms + own.clip(max=1) / 2).clip(1e-300)
    least = 100 - 100 * (alarms * np.log1p(own / ahead)).sum() / own.sum()
    return max(0, math.floor(10 * least)) / 10, min(1000, math.ceil(10 * most)) / 10


def of_pr_auc(own: Floats, others: Floats, weight: float) -> Interval:
    """By a Bayesian bootstrap, over any order within the bins. The low end adds half a stray row of each kind."""
    least, most = pr_auc_bounds(own, others, weight)
    used, random = own + others > 0, np.random.default_rng(0)
    own, others = (np.pad(each[used], 1) for each in (own, others))
    own[0] = others[-1] = 0.5
    own, others = (random.standard_gamma(each, (DRAWS, len(each))) for each in (own, others))
    worst, best = pr_auc(own, others, weight, 1), pr_auc(own[:, 1:-1], others[:, 1:-1], weight, 0)
    return min(least, float(np.percentile(worst, 2.5))), max(most, float(np.percentile(best, 97.5)))
