"""From what each model made of a site's rows to its evidence for the scorecard."""

import math
from collections.abc import Iterable, Mapping, Sequence
from functools import reduce
from operator import add
from typing import NamedTuple

import numpy as np
import torch
from msgspec.structs import replace
from torch import Tensor

from skerry.data.batches import IGNORED
from skerry.formats import intervals
from skerry.formats.evidence import BINS, MODELS, Counts, Evidence
from skerry.formats.reporting import short, site_line, site_metric
from skerry.formats.score import Metric
from skerry.formats.withheld import OF_RECALLS, Withheld
from skerry.tasks.scoring import Prediction
from skerry.validation.sums import Summing, Trial, row_errors


class Judged(NamedTuple):
    """One set of a site's rows, which are enough to hide each."""

    summing: Summing
    tried: Mapping[str, Trial]

    def weights(self) -> Sequence[Tensor]:
        """Of each batch's rows."""
        sizes, shares = [len(each.targets) for each in self.tried["average"].guesses], self.summing.shares
        shares = shares if shares is not None and len(shares) == sum(sizes) else torch.ones(sum(sizes))
        return torch.split(shares.double(), sizes)


def evidence_of(sets: Sequence[Judged], shipped: str, labels: Sequence[str], most_bytes: int) -> bytes:
    """`shipped` names the model that is final. The site's own line is of the last set, and its counts are of all."""
    sets = [Judged(summing, {**tried, "final": tried[shipped]}) for summing, tried in sets]
    sums = sets[-1].summing.sums(sets[-1].tried)
    metric = site_metric(sums, sets[-1].summing.chosen)
    if (line := site_line("", sums.by_site[0], metric)) and line.final is not None:
        low, high = _interval(sets[-1], sums, metric, line.final) or (None, None)
        lead = -sums.lead_over(sums.average, metric, is_own=bool(sums.own_weight))
        line = replace(line, low=short(low), high=short(high), average_lead=short(round(lead.standard_errors, 1)))
        line = replace(line, **dict(_own_leads(sets[-1].tried, metric))) if sums.own_weight else line
    counts = [*filter(None, map(_counts, sets))]
    widths = {each.sums.shape[1] for each in counts}
    named = tuple(labels) if len(labels) <= min(widths, default=0) else ()
    return Evidence(metric, line, labels=named).encoded(counts * (len(widths) == 1), most_bytes)


def _own_leads(tried: Mapping[str, Trial], metric: Metric) -> Iterable[tuple[str, float]]:
    """The seal's sums are made to be pooled. Those of one site never show more than two standard errors."""
    for rival in tried.keys() & {"average", "parent"}:
        leads = [metric.merit(its - ours) for its, ours in zip(tried[rival].own, tried["final"].own, strict=False)]
        if leads and (lead := intervals.lead_of_quarters(leads[0], leads[1:])) is not None:
            yield f"{rival}_lead", round(lead, 1)


def _interval(rows: Judged, sums: Withheld, metric: Metric, score: float) -> intervals.Interval | None:
    trial, tally = rows.tried["final"], sums.final.tally if sums.final else None
    if sums.own_weight or not tally or metric.name == "loss":
        return intervals.of_parts(score, trial.own[1:] if sums.own_weight else trial.parts)
    if metric.name == "accuracy":
        return intervals.of_share(score, sums.effective_rows)
    if metric.name == "rmse":
        errors = torch.cat([row_errors("quantities", *each[:2]) for each in trial.guesses])
        weights = torch.cat([*rows.weights()])[errors.isfinite()]
        gaps = weights / weights.sum() * (errors[errors.isfinite()] / (score**2 or 1) - 1)
        factor = math.exp(intervals.Z / 2 * min(1, math.sqrt(float(gaps @ gaps))))
        return score / factor, score * factor
    if not (metric.name in OF_RECALLS and sums.class_rows):
        return None
    right, weight, own = np.array(tally.sums[::2]), np.array(tally.sums[1::2]), np.array(sums.class_rows.sums[0])
    counts = np.array([own, sums.rows - own])[: len(weight)].clip(1)
    shares = (counts * right / weight.clip(1e-300) + 1) / (counts + 2)
    half = intervals.Z * math.sqrt(((tally.slopes(metric.name) * weight) ** 2 * shares * (1 - shares) / counts).sum())
    return max(0, score - half), min(100, score + half)


def _counts(rows: Judged) -> Counts | None:
    """None unless every model has guessed the same classes or flags for all of the rows."""
    kind, guesses = rows.summing.kind, [rows.tried[name].guesses for name in MODELS if name in rows.tried]
    sizes = {tuple(len(batch.targets) for batch in each) for each in guesses}
    widths = {batch.classes or batch.targets.shape[1] for each in guesses for batch in each}
    if kind not in ("classes", "flags") or len(sizes) > 1 or len(widths) != 1:
        return None
    total = reduce(add, map(_of_batch, zip(*guesses, strict=True), rows.weights()))
    return Counts(total.sums, total.ranks, total.has_parent)


def _of_batch(models: Sequence[Prediction], weights: Tensor) -> Counts:
    targets, width = models[0].targets, models[0].classes or models[0].targets.shape[1]
    weights = weights[:, None].expand(targets.shape)
    sums = _class_sums(models, weights) if models[0].classes else _flag_sums(models, weights)
    ranks = np.zeros((len(MODELS), 2, width, BINS * all(each.ranks is not None for each in models)))
    if ranks.size:
        known = targets != IGNORED if models[0].classes else (targets == 0) | (targets == 1)
        is_own = targets[..., None] == torch.arange(width) if models[0].classes else targets == 1
        known, weights = (each[..., None] if models[0].classes else each for each in (known, weights))
        firsts, weights = BINS * (width * ~is_own + torch.arange(width)), known * torch.where(is_own, 1, weights)
        for histograms, model in zip(ranks, models, strict=False):
            assert model.ranks is not None
            places = firsts.flatten() + model.ranks.flatten()
            histograms.flat[:] = np.bincount(places.numpy(), weights.flatten().numpy(), histograms.size)
    return Counts(np.array([each.double().numpy() for each in sums]), ranks, len(models) == len(MODELS))


def _class_sums(models: Sequence[Prediction], weights: Tensor) -> list[Tensor]:
    known, width = models[0].targets != IGNORED, models[0].classes
    targets, weights, guesses = models[0].targets[known], weights[known], [each.guesses[known] for each in models]

    def summed(classes: Tensor, amounts: Tensor) -> Tensor:
        return classes.bincount(amounts.double(), width)[:width]

    rows, weight, rights = summed(targets, targets >= 0), summed(targets, weights), [x == targets for x in guesses]
    return [
        *(rows, len(targets) - rows, weight, (weights.sum() - weight) * (rows < len(targets))),
        *_of_each(summed(targets, each) for each in rights),
        *_of_each(summed(targets, each != rights[0]) for each in rights),
        *_of_each(summed(each, weights * (each != targets)) for each in guesses),
    ]


def _flag_sums(models: Sequence[Prediction], weights: Tensor) -> list[Tensor]:
    up, down, raised = models[0].targets == 1, models[0].targets == 0, [each.guesses == 1 for each in models]
    terms = [
        *(up, down, weights * up, weights * down),
        *_of_each(up & each for each in raised),
        *_of_each(up & (each != raised[0]) for each in raised),
        *_of_each(weights * (down & each) for each in raised),
    ]
    return [each.sum(0) for each in terms]


def _of_each(sums: Iterable[Tensor]) -> list[Tensor]:
    """With zeros for a parent that was not tried."""
    found = list(sums)
    return [*found, torch.zeros_like(found[0])][: len(MODELS)]
