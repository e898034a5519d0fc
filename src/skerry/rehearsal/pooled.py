"""One attempt at training the user's own model on every site's rows at once."""

import copy
import threading
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, Literal

import torch
from torch import Tensor, nn
from torch.nn.functional import cross_entropy
from torch.utils.data import ConcatDataset, IterableDataset

from skerry.data.batches import Data, Rows, for_model, label_counts, row_count, shuffled, take
from skerry.tasks.loading import Task
from skerry.tasks.objective import class_axis

WARM_UP_STEPS = 30
CLIP = 1.0
AVERAGE_EVERY = 4


class Pool:
    """Every site's rows, which remember their site's label mix."""

    def __init__(self, sites: Sequence[Data]) -> None:
        sizes = torch.tensor([row_count(data) for data in sites])
        self.places = Rows(torch.arange(int(sizes.sum())), torch.arange(len(sites)).repeat_interleave(sizes))
        counts = [found for data in sites if (found := label_counts(data)) is not None]
        self.label_counts = nn.utils.rnn.pad_sequence(counts, batch_first=True) if len(counts) == len(sites) else None
        self._reading = threading.Lock()  # a user's Dataset need not be thread-safe
        self._data: Data
        if len(tables := [data for data in sites if isinstance(data, Rows)]) == len(sites):
            self._data = Rows(
                torch.cat([rows.features for rows in tables]), torch.cat([rows.labels for rows in tables])
            )
        else:
            parts: list[Any] = [list(data) if isinstance(data, IterableDataset) else data for data in sites]
            self._data = ConcatDataset(parts)

    def take(self, indexes: Tensor) -> Any:
        with self._reading:
            return take(self._data, indexes)


@dataclass(frozen=True)
class Setting:
    optimizer: Literal["adamw", "sgd", "own"]
    rate: float  # the task's own optimizer keeps its own rate and decay
    decay: float  # the share of each weight that a step at the full rate removes
    adjusted: bool  # whether each row's logits are shifted by its site's label mix, as the sites' own loss does

    def __str__(self) -> str:
        name = (
            "the task's optimizer" if self.optimizer == "own" else f"{self.optimizer} {self.rate}, decay {self.decay}"
        )
        return f"{name}, adjusted" if self.adjusted else name


class PooledTrainer:
    """Trains at a steady rate, and keeps an average of its recent weights, which scores like an annealed run."""

    def __init__(self, task: Task, model: nn.Module, pool: Pool, setting: Setting, batch_size: int, seed: int) -> None:
        self.setting, self.steps = setting, 0
        self._task, self._pool = task, pool
        self.model, self.average = copy.deepcopy(model), copy.deepcopy(model)
        self._places = shuffled(pool.places, batch_size, [seed])
        self._parameters = [parameter for parameter in self.model.parameters() if parameter.requires_grad]
        self._optimizer = self._build_optimizer()
        self._rates = [group["lr"] for group in self._optimizer.param_groups]

    def step(self, fade: float = 1.0) -> None:
        self.steps += 1
        for group, rate in zip(self._optimizer.param_groups, self._rates, strict=True):
            group["lr"] = rate * min(fade, self.steps / WARM_UP_STEPS)
        indexes, sites = next(self._places)
        torch.autograd.backward(self._loss(for_model(self._pool.take(indexes), self.model), sites))
        if nn.utils.clip_grad_norm_(self._parameters, CLIP).isfinite():
            self._optimizer.step()
        self._optimizer.zero_grad()
        if self.steps % AVERAGE_EVERY == 0:
            self._update_average(min(1.0, 6 * AVERAGE_EVERY / self.steps))

    @torch.no_grad()
    def _update_average(self, share: float) -> None:
        for average, now in zip(_tensors(self.average), _tensors(self.model), strict=True):
            if now.is_floating_point():
                average.lerp_(now, share)
            else:
                average.copy_(now)

    def _loss(self, batch: Any, sites: Tensor) -> Tensor:
        if self._task.loss is not None:
            return self._task.loss(self.model, batch)
        *features, labels = batch
        with torch.autocast("cpu", enabled=_has_fast_bfloat16()):
            output = self.model(*features)
        if (axis := class_axis(output, labels)) is None:
            return nn.functional.mse_loss(output.float(), labels.float().view_as(output))
        logits = output.float().movedim(axis, 1)
        if self.setting.adjusted and (counts := self._pool.label_counts) is not None:
            shift = nn.functional.pad(counts[sites], (0, logits.shape[1] - counts.shape[1])).log1p()
            logits = logits + shift.view(*shift.shape, *[1] * (logits.ndim - 2)).to(logits.device)
        return cross_entropy(logits, labels.long())

    def _build_optimizer(self) -> torch.optim.Optimizer:
        rate, decay = self.setting.rate, self.setting.decay
        if self.setting.optimizer == "adamw":
            return torch.optim.AdamW(self._parameters, rate, (0.9, 0.99), weight_decay=decay / rate, fused=True)
        if self.setting.optimizer == "sgd":
            return torch.optim.SGD(self._parameters, rate, 0.9, weight_decay=0.1 * decay / rate, nesterov=True)
        assert self._task.build_optimizer is not None
        return self._task.build_optimizer(self._parameters)


def _tensors(model: nn.Module) -> list[Tensor]:
    return [*model.parameters(), *model.buffers()]


def _has_fast_bfloat16() -> bool:
    return bool(torch.cpu._is_avx512_bf16_supported())
