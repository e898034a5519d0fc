"""One gradient on the pooled rows of a whole cell, in place of one for each of its sites."""

from collections.abc import Container, Mapping
from functools import cached_property

import numpy as np
import torch
from torch import Tensor, nn
from torch.utils.data import Subset

from skerry.data.batches import Data, for_model, in_order, row_count
from skerry.learning.statistics.balance import balancing
from skerry.passes.sketched.aligner import Aligner
from skerry.passes.source.class_mix import ClassMix
from skerry.passes.source.class_shift import ClassShift
from skerry.tasks.loading import SiteInfo, Task
from skerry.validation.split import Withholding

BATCH_ROWS, JUDGED_ROWS = 512, 1024


class CellGradients:
    """For rows that are features and a label. They are drawn in proportion to their sites' weights."""

    def __init__(self, task: Task, model: nn.Module, rows: Mapping[SiteInfo, Data]) -> None:
        self._task, self._model, self._rows, self._adjusts = task, model, rows, False
        self._objective = task.objective(model, next(iter(rows.values())))
        cuts = [(Withholding(site).cut(data), data) for site, data in rows.items()]
        self._training = _Pool([cut.training(data) for cut, data in cuts])
        self._withheld = _Pool([Subset(data, cut.steering.tolist()) for cut, data in cuts])
        self._weights = torch.zeros(0)

    def leave_out(self, dead: Container[int]) -> None:
        self._weights = torch.tensor([row_count(data) * (site.index not in dead) for site, data in self._rows.items()])

    def add_to(self, aligner: Aligner) -> None:
        self._adjusts = aligner.adjusts
        aligner.asks_to_adjust = not aligner.turn.number and all(self._mixes)
        for chosen in torch.split(
            self._training.draw(self._weights, aligner.wanted_rows, float(torch.rand(()))), BATCH_ROWS
        ):
            torch.autograd.backward(loss := self._loss(self._training, chosen))
            aligner.add_gradient(len(chosen), loss.item())

    @torch.no_grad()
    def withheld_loss(self) -> tuple[float, int]:
        chosen = self._withheld.draw(self._weights, min(JUDGED_ROWS, 2 * len(self._withheld.owners)), 0.5)
        return self._loss(self._withheld, chosen).item() * len(chosen), len(chosen)

    @cached_property
    def _mixes(self) -> list[ClassMix | None]:
        return [ClassShift(self._task, self._model, data).vote for data in self._rows.values()]

    def _loss(self, pool: "_Pool", chosen: Tensor) -> Tensor:
        batch = for_model((pool.features[chosen], pool.labels[chosen]), self._model)
        if not (self._adjusts or self._task.is_balanced):
            return self._objective.loss(self._model, batch)
        outputs = self._objective.outputs(self._model, parts := self._objective.parts(batch))
        if self._adjusts:
            shifts = np.stack([mix.shift(outputs.shape[-1]) for mix in self._mixes if mix])[pool.owners[chosen]]
            outputs = outputs + torch.from_numpy(shifts).to(outputs)
        return self._objective.of_outputs(outputs, parts.targets, self._balanced if self._task.is_balanced else None)

    def _balanced(self, logits: Tensor, _: Tensor) -> Tensor:
        return balancing(logits, self._task.fleet_mix().shares, are_flags=self._objective.kind == "flags")


class _Pool:
    def __init__(self, sites: list[Data]) -> None:
        batches = [batch for data in sites for batch in in_order(data, 1 << 16)]
        self.features, self.labels = (torch.cat(part) for part in zip(*batches, strict=True))
        self._counts = torch.tensor([row_count(data) for data in sites])
        self.owners = torch.arange(len(sites)).repeat_interleave(self._counts)

    def draw(self, weights: Tensor, count: int, offset: float) -> Tensor:
        """Evenly spaced among the sites, and at random within each but for an offset of a half."""
        shares = (weights * (self._counts > 0)).double().cumsum(0)
        points = (torch.arange(count) + offset) * shares[-1] / count
        owners = torch.searchsorted(shares, points, right=True).clamp_max(len(shares) - 1)
        within = (shares[owners] - points) / weights[owners] if offset == 0.5 else torch.rand(count)
        firsts = self._counts.cumsum(0) - self._counts
        return firsts[owners] + (within * self._counts[owners]).long().clamp_max(self._counts[owners] - 1)
