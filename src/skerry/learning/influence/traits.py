"""Sums up a site's rows for `daemon.traits`."""

import torch
from msgspec.structs import replace
from torch import Tensor, nn

from skerry.daemon.traits import Traits, columns_of
from skerry.data.batches import Data, label_counts, row_count, shuffled
from skerry.data.devices import tolerated
from skerry.learning.align.class_shift import ClassShift
from skerry.learning.influence.fit import MOST_ROWS, fit_of
from skerry.tasks.loading import SiteInfo, Task
from skerry.tasks.objective import split
from skerry.tasks.scoring import BATCH_ROWS, evaluating


def traits_of(task: Task, model: nn.Module, data: Data, site: SiteInfo, least_rows: int, *, adjusts: bool) -> Traits:
    """`adjusts` is whether the passes took each site's mix of classes out of the loss."""
    found = Traits()
    with tolerated(), evaluating(model):
        if (rows := min(MOST_ROWS, row_count(data))) < least_rows:
            return found
        objective, shift = task.objective(model, data), ClassShift(lambda: task, model, site, data)
        shift.adjust(adjusts)
        count = -(-rows // BATCH_ROWS)
        batches = [batch for _, batch in zip(range(count), shuffled(data, rows // count, [site.seed]), strict=False)]
        with shift.applied():
            found = Traits(fit_of(objective, model, batches, least_rows, MOST_ROWS))
        parts = [(arguments[0], targets) for arguments, targets in filter(None, map(split, batches))]
        features, targets = map(torch.cat, zip(*parts, strict=True))
        if features.is_floating_point() and len(features) >= least_rows:
            found = replace(found, shape=tuple(features.shape[1:]), columns=_columns(features))
        if objective.kind == "classes" or (objective.kind == "flags" and targets.min() == 0):
            counts = label_counts(data) if objective.kind == "classes" else None
            counts = targets[targets >= 0].long().bincount() if counts is None else counts
            total, most = int(counts.sum()), int(counts.max())
            found = replace(found, labels=total, commonest=int(counts.argmax()), others=total - most)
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
