"""One attempt at training the user's own model on every site's rows at once."""

import copy
import threading
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import Any, Literal

import torch
from torch import Tensor, nn
from torch.utils._pytree import tree_leaves, tree_map
from torch.utils.data import ConcatDataset

from skerry.data.batches import Data, Rows, for_model, row_count, shuffled, take
from skerry.data.skipping import Guarded
from skerry.formats.class_shares import FleetMix
from skerry.lab.rehearsal.muon import Muon
from skerry.learning.statistics.balance import balancing, pooled_mix
from skerry.learning.structure import tables_of
from skerry.tasks.loading import Task
from skerry.tasks.objective import Objective
from skerry.tasks.projection import constrain

WARM_UP_STEPS = 30
CLIP = 1.0
AVERAGE_EVERY = 4


class Pool:
    """Every site's rows, which remember their site's label mix."""

    def __init__(self, sites: Sequence[Data], objective: Objective) -> None:
        self.objective = objective
        sizes = torch.tensor([row_count(data) for data in sites])
        self.places = Rows(torch.arange(int(sizes.sum())), torch.arange(len(sites)).repeat_interleave(sizes))
        self.label_counts = _label_counts(sites, objective) if objective.recipe_loss is None else None
        self._firsts = sizes.cumsum(0) - sizes
        self._reading = threading.Lock()  # a user's Dataset need not be thread-safe
        self._sites = list(sites)
        self._whole: Data | None = None  # otherwise each site's part of a batch is taken by itself, which is quicker
        if len(tables := [data for data in sites if isinstance(data, Rows)]) == len(sites):
            self._whole = Rows(*map(torch.cat, ([t.features for t in tables], [t.labels for t in tables])))
        elif isinstance(first := sites[0], Guarded) and (
            first.collate or objective.own_loss or objective.contract.has_split
        ):
            self._whole = Guarded(ConcatDataset(self._sites), first.place, first.collate, first.takes_gaps)

    def take(self, indexes: Tensor, sites: Tensor) -> tuple[Any, Tensor]:
        """A batch of the usable ones among these rows, or None, and their sites."""
        with self._reading:
            if self._whole is not None:
                return take(self._whole, indexes), sites
            parts = {s: take(self._sites[s], indexes[sites == s] - self._firsts[s]) for s in set(sites.tolist())}
        if not (parts := {site: part for site, part in parts.items() if part is not None}):
            return None, sites
        rows = torch.tensor([len(tree_leaves(part)[0]) for part in parts.values()])
        batch = tree_map(lambda *columns: torch.cat(columns), *parts.values())
        return batch, torch.tensor(list(parts)).repeat_interleave(rows)

    def balanced(self, logits: Tensor, _: Tensor) -> Tensor:
        with self._reading:
            shares = self._mix.shares
        return balancing(logits, shares, are_flags=self.objective.kind == "flags")

    @cached_property
    def _mix(self) -> FleetMix:
        return pooled_mix(self._sites, self.objective)


def _label_counts(sites: Sequence[Data], objective: Objective) -> Tensor | None:
    counts = [found for data in sites if (found := objective.class_counts(data)) is not None]
    return nn.utils.rnn.pad_sequence(counts, batch_first=True) if len(counts) == len(sites) else None


@dataclass(frozen=True)
class Setting:
    optimizer: Literal["adamw", "muon", "sgd", "own"]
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
        self._optimizers = self._build_optimizers()
        self._rates = [(group, group["lr"]) for each in self._optimizers for group in each.param_groups]

    def step(self, fade: float = 1.0) -> None:
        self.steps += 1
        for group, rate in self._rates:
            group["lr"] = rate * min(fade, self.steps / WARM_UP_STEPS)
        batch, sites = self._pool.take(*next(self._places))
        if batch is None:
            return
        torch.autograd.backward(self._loss(for_model(batch, self.model), sites))
        if nn.utils.clip_grad_norm_(self._parameters, CLIP).isfinite():
            for optimizer in self._optimizers:
                optimizer.step()
            constrain(self.model)
        self.model.zero_grad()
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
        objective = self._pool.objective
        balanced = self._pool.balanced if self._task.is_balanced else None
        if objective.recipe_loss is not None:
            return objective.loss(self.model, batch, balanced)
        labels = (parts := objective.parts(batch)).targets
        with torch.autocast("cpu", enabled=_has_fast_bfloat16()):
            output = objective.outputs(self.model, parts).float()
        if self.setting.adjusted and (counts := self._pool.label_counts) is not None and len(sites) == len(labels):
            shift = nn.functional.pad(counts[sites], (0, output.shape[-1] - counts.shape[1])).log1p()
            output = output + shift.view(len(shift), *[1] * (output.ndim - 2), -1).to(output.device)
            balanced = None  # that has taken out the fleet's mix too
        return objective.of_outputs(output, labels, balanced)

    def _build_optimizers(self) -> list[torch.optim.Optimizer]:
        """Beside Muon, AdamW takes the vectors and the embeddings."""
        kind, rate, decay = self.setting.optimizer, self.setting.rate, self.setting.decay
        if kind == "own":
            assert self._task.build_optimizer is not None
            return [self._task.build_optimizer(self._parameters)]
        if kind == "sgd":
            return [torch.optim.SGD(self._parameters, rate, 0.9, weight_decay=0.1 * decay / rate, nesterov=True)]
        matrices, optimizers = matrices_of(self.model) if kind == "muon" else [], list[torch.optim.Optimizer]()
        if matrices:
            is_quick = matrices[0].is_cuda or _has_fast_bfloat16()
            optimizers.append(Muon(matrices, rate, decay / rate, torch.bfloat16 if is_quick else torch.float32))
        if others := [each for each in self._parameters if not any(each is matrix for matrix in matrices)]:
            optimizers.append(torch.optim.AdamW(others, rate, (0.9, 0.99), weight_decay=decay / rate, fused=True))
        return optimizers


def matrices_of(model: nn.Module) -> list[Tensor]:
    """The trained weights that Muon takes."""
    tables = {id(table.weight) for table in tables_of(model)}
    trained = (each for each in model.parameters() if each.requires_grad and id(each) not in tables)
    return [each for each in trained if each.is_floating_point() and each.squeeze().ndim > 1]


def _tensors(model: nn.Module) -> list[Tensor]:
    return [*model.parameters(), *model.buffers()]


def _has_fast_bfloat16() -> bool:
    return bool(torch.cpu._is_avx512_bf16_supported())
