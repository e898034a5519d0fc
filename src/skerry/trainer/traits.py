"""Sums up a site's rows for `daemon.traits`."""

from itertools import chain, islice

import torch
from msgspec.structs import replace
from torch import Tensor, nn

from skerry.daemon.traits import Traits
from skerry.data.batches import Data, row_count, shuffled
from skerry.data.devices import tolerated
from skerry.merge.align.contradiction import columns_of
from skerry.passes.source.class_shift import ClassShift
from skerry.passes.source.fit import MOST_ROWS, fit_of
from skerry.tasks.loading import SiteInfo, Task
from skerry.tasks.scoring import BATCH_ROWS, evaluating, predictions


def traits_of(task: Task, model: nn.Module, data: Data, site: SiteInfo, least_rows: int, *, adjusts: bool) -> Traits:
    """`adjusts` is whether the passes took each site's mix of classes out of the loss."""
    found = Traits()
    with tolerated(), evaluating(model):
        if (rows := min(MOST_ROWS, row_count(data))) < least_rows:
            return found
        objective, shift = task.objective(model, data), ClassShift(task, model, data)
        shift.adjust(adjusts)
        count = -(-rows // BATCH_ROWS)
        drawn = islice(shuffled(data, rows // count, [site.seed]), row_count(data) // (rows // count))
        batches = list(islice(drawn, count))
        with shift.applied():
            fit = fit_of(objective, model, chain(batches, drawn), least_rows, MOST_ROWS)
        found = Traits(fit and replace(fit, features=b""))  # readings are for peers, and not for the observer
        parts = [(each.features, each.targets) for each in filter(None, map(objective.split, batches))]
        features, targets = map(torch.cat, zip(*parts, strict=True))
        if features.is_floating_point() and len(features) >= least_rows:
            found = replace(found, shape=tuple(features.shape[1:]), columns=_columns(features))
        if objective.kind == "classes" or (objective.kind == "flags" and (targets == 0).any()):
            counts = objective.class_counts(data)
            counts = targets[targets >= 0].long().bincount() if counts is None else counts
            total, most = int(counts.sum()), int(counts.max())
            found = replace(found, labels=total, others=total - most)
            guesses = torch.cat([each.guesses.flatten() for each in predictions(objective, model, batches)])
            found = replace(found, guessed=float((guesses != counts.argmax()).float().mean()))
    return found


def _columns(features: Tensor) -> bytes:
    values = features.flatten(1)[:, columns_of(tuple(features.shape[1:]))].double().cpu()
    values = torch.where(values.isfinite(), values, torch.nan)
    low, high = values.nanquantile(torch.tensor([0.02, 0.98], dtype=torch.float64), 0)
    values = values.clamp(low, high)  # a few spikes are no other unit
    mean = values.nanmean(0)
    spread = torch.where(high > low, (values - mean).square().nanmean(0).sqrt(), 0)
    level = torch.where(spread > 0, mean / spread, 0).clamp(-6e4, 6e4)
    return torch.stack([spread.log(), level]).numpy().astype("<f2").tobytes()
