"""The rows and the loss of a user's own loop, which make it a task like any other for the passes and the seal.

Nothing is learned by watching the loop. Its rows are its loader's dataset, and its loss is the task's or the one that
it gave to `skerry.join`. See journal/stated-loops.md.
"""

import warnings
from collections.abc import Iterator, Sized
from functools import cached_property, partial
from itertools import cycle, islice
from typing import Any, Literal, cast

import numpy as np
import torch
from torch import Tensor, nn
from torch.utils.data import (
    BatchSampler,
    DataLoader,
    Dataset,
    IterableDataset,
    RandomSampler,
    SequentialSampler,
    Subset,
    SubsetRandomSampler,
    default_collate,
)

from skerry.data.batches import Data, as_data, for_model, row_count, some_rows
from skerry.data.devices import host_copy, on_host
from skerry.data.joined import rejoined
from skerry.data.types import BatchTypes
from skerry.data.usable import usable_rows
from skerry.errors import BadInput, QuotingError, shareable
from skerry.fleet.bundle import Bundle
from skerry.passes.source.task_gradients import TaskGradients
from skerry.tasks.checks.losses import loss_warning
from skerry.tasks.checks.meaning import meaning_refusal
from skerry.tasks.checks.wording import line_to_add
from skerry.tasks.counting import hiding_rows
from skerry.tasks.failures import UnfitTraining
from skerry.tasks.loading import Task
from skerry.tasks.objective import Loss, Objective
from skerry.tasks.undo import random_state_kept
from skerry.trainer.initial import has_begun, site_task
from skerry.trainer.kept_files import keeping_of
from skerry.trainer.private_model import private_model
from skerry.trainer.scoring import site_info, withholding_of
from skerry.validation.labels import stated_labels
from skerry.validation.split import NO_CUT, Cut

StatedLoss = Loss | Literal["task"] | None

PLACE = "The loader"
_NEEDS = "skerry draws a loop's rows itself, so that it can shuffle them and withhold some."
_UPGRADE = "DataLoader(dataset, batch_size, shuffle=True)"
_SAME_FORM = (
    "Give the loader rows of the form that the task has, and prepare the inputs in its dataset or its collate_fn, or "
    "in the split of the task's contract. If only a loss can call this model, define loss(model, batch) in the task."
)
_KEPT = (
    *("collate_fn", "pin_memory", "pin_memory_device", "timeout", "num_workers", "worker_init_fn"),
    *("multiprocessing_context", "prefetch_factor", "persistent_workers", "in_order"),
)


class OwnLoop:
    def __init__(self, bundle: Bundle, model: nn.Module, loss: StatedLoss, stated_rows: int | None) -> None:
        self._bundle, self._model, self._stated_loss, self.stated_rows = bundle, model, loss, stated_rows
        self.gradients: TaskGradients | None = None  # once it has a loader
        self.warning: str | None = None  # about the stated loss
        self._made_of: tuple[object, ...] = ()
        self._usable_rows = self.batch_rows = 0

    @property
    def states_its_loss(self) -> bool:
        return self._stated_loss is not None

    @property
    def differs_on_purpose(self) -> bool:
        return self._stated_loss == "task"

    @cached_property
    def task(self) -> Task:
        """With the loop's loss in place of its own."""
        with random_state_kept():
            task = site_task(self._bundle)
        if callable(loss := self._stated_loss):
            if task.has_any_class_anywhere and task.loss is None and self._bundle.plan.align:
                raise UnfitTraining(
                    "ANY_CLASS_ANYWHERE adjusts the task's default loss, and cannot adjust one that the loop gives. "
                    'Give loss="task" to skerry.join, or to the adapter.'
                )
            task.loss, task.is_balanced = loss, False
        return task

    @property
    def rows(self) -> int:
        """The site's weight. A dataset may lose rows in mid-run."""
        return max(1, min(self._usable_rows, self.all_rows))

    @property
    def all_rows(self) -> int:
        return row_count(self._dataset)

    def loss(self, model: nn.Module, batch: Any) -> Tensor:
        if callable(self._stated_loss):
            return self._stated_loss(model, batch)
        return self.task.objective_for(batch).loss(model, for_model(batch, model))

    def take(self, loader: object, *, is_exact: bool = False) -> DataLoader[Any]:
        """Returns a loader that differs from the user's only in which rows it draws."""
        given = checked_loader(loader)
        batches = cast(BatchSampler, given.batch_sampler)
        made_of = given.dataset, given.collate_fn, getattr(batches.sampler, "indices", None)
        if list(map(id, made_of)) != list(map(id, self._made_of)):
            self._read(dataset_of(given), given.collate_fn, batches.batch_size)
            self._made_of = made_of
        assert self.gradients
        self.batch_rows = min(batches.batch_size, self.all_rows)
        draws = _Draws(self._dataset, self.gradients.cut.with_lifted(), self.batch_rows, self._own_rows)
        return _rebuilt(given, rejoined(self._dataset, self.gradients.data), draws, is_exact=is_exact)

    def _read(self, dataset: Data, collate: Any, batch_rows: int) -> None:
        bundle, task, plan = self._bundle, self.task, self._bundle.plan
        if self.stated_rows not in (None, row_count(dataset)):
            raise UnfitTraining(
                f"skerry.join got rows={self.stated_rows}, but the loader's dataset has {row_count(dataset)} rows. "
                "Delete rows= from that call: a site weighs as many rows as its dataset has."
            )
        indexed = dataset if isinstance(dataset, Dataset) else Subset(dataset, range(row_count(dataset)))
        takes_gaps = task.takes_gaps if plan.align else lambda _: True  # the loop may fill them itself
        data = as_data(indexed, PLACE, None if collate is default_collate else collate, takes_gaps)
        data, self._dataset, self._own_rows = task.targets.guarded(data, PLACE), dataset, row_count(dataset)
        with random_state_kept():
            objective = self._checked(data) if plan.align else task.meaning
            self._usable_rows = hiding_rows(usable_rows(data), data, objective, plan.training.least_rows)
            cut = withholding_of(bundle).cut(dataset, partial(stated_labels, data, objective)) if plan.align else NO_CUT
            keeping = keeping_of(bundle, writes=True)
            self.gradients = TaskGradients(task, self._model, data, site_info(bundle), batch_rows, None, cut, keeping)

    def _checked(self, data: Data) -> Objective:
        """The scores take the loader's batches apart as they do the task's. A second model is tried on them."""
        task = self.task
        model = host_copy(self._model) if (twin := private_model(self._bundle, task, self._model)) is None else twin
        if not BatchTypes.on(self._model):  # so that batches are cast for it as they are for the loop's model
            BatchTypes.detach(model)
        try:
            with task.blamed("running the model on the loader's batches"), on_host(model):
                objective = task.objective(model, data)
                if refusal := meaning_refusal(objective, model, data, f"{task.name}: the loader"):
                    raise refusal
                if callable(self._stated_loss) and objective.kind:
                    self.warning = loss_warning(objective, model, some_rows(data, model))
                if self.warning and not has_begun(self._bundle):
                    _check_uses_the_model(objective, model, some_rows(data, model))
                    if not task.contract.predicts:
                        raise _unlike_the_task(task, objective)
        except QuotingError as error:
            if isinstance(error.__cause__, OSError):
                raise
            raise UnfitTraining(f"{shareable(error)}. {_SAME_FORM}") from error
        except BadInput as error:
            raise UnfitTraining(str(error)) from None
        if self.warning:
            warnings.warn(f"This loop gave skerry.join a loss, and {self.warning}.", stacklevel=1)
        return objective


def _check_uses_the_model(objective: Objective, model: nn.Module, batch: Any) -> None:
    with torch.enable_grad():
        loss, weights = objective.loss(model, batch), [each for each in model.parameters() if each.requires_grad]
        if loss.requires_grad and all(each is None for each in torch.autograd.grad(loss, weights, allow_unused=True)):
            raise BadInput(
                "The loop's loss does not use the model that it is given, so skerry cannot try it on a copy. "
                'Write it as loss(model, batch), and call that model. Or give loss="task", to align on the task\'s.'
            )


def _unlike_the_task(task: Task, objective: Objective) -> BadInput:
    stated = f"predicts=skerry.{(objective.kind or 'other').title()}()"
    return BadInput(
        f"skerry cannot see that the loop's loss compares the model's outputs with the labels as {objective.kind}. "
        "If it does not, the scores would be wrong, and so might the choice of the final model. To be judged by that "
        f"loss, define it in {task.name} as loss(model, batch), and "
        f"{line_to_add(task.contract, 'predicts=skerry.Other()')}. If it only mixes or noises the rows, or calls the "
        f"model's parts in place of the model, write {stated} instead. If it scales the rows, add a split that does so."
    )


def checked_loader(loader: object) -> DataLoader[Any]:
    """Refuses one whose batches are anything but rows of its dataset, drawn alike."""
    if not (isinstance(loader, DataLoader) and (type(loader).__iter__ is DataLoader.__iter__ or _is_prepared(loader))):
        raise UnfitTraining(f"{_NEEDS} It got a {type(loader).__name__}. Give it {_UPGRADE}.")
    if isinstance(loader.dataset, IterableDataset) or not isinstance(loader.dataset, Sized):
        raise UnfitTraining(
            f"{_NEEDS} A stream has no row numbers. Give it DataLoader(list(dataset), batch_size), or a Dataset with "
            "__len__ and __getitem__, such as skerry.read_rows returns."
        )
    if type(batches := loader.batch_sampler) is not BatchSampler:
        raise UnfitTraining(f"{_NEEDS} It cannot follow a batch_sampler, or batch_size=None. Give it {_UPGRADE}.")
    if not isinstance(batches.sampler, RandomSampler | SequentialSampler | SubsetRandomSampler):
        raise UnfitTraining(
            f"{_NEEDS} It cannot follow a {type(batches.sampler).__name__}. Give it {_UPGRADE}. For only some rows, "
            "use Subset(dataset, indexes). To make rare classes count more, weigh them in the loss."
        )
    if not len(loader.dataset):
        raise BadInput(f"{PLACE} has no rows. Give it data, or take the site off the roster.")
    return loader


def dataset_of(loader: DataLoader[Any]) -> Data:
    """The rows that a checked loader draws from."""
    if isinstance(sampler := getattr(loader.batch_sampler, "sampler", None), SubsetRandomSampler):
        return Subset(loader.dataset, sorted(set(map(int, sampler.indices))))
    return loader.dataset


class _Draws:
    """Each epoch has the rows that train in a new order. A few come twice, so that the last batch is full too."""

    def __init__(self, dataset: Data, cut: Cut, batch_rows: int, own_rows: int) -> None:
        """Rows from `own_rows` on were kept from earlier months."""
        self._dataset, self._batch_rows = dataset, batch_rows
        self._own_rows = own_rows if cut.untrained.max(initial=-1) >= own_rows else row_count(dataset)
        self._rows = np.concatenate([np.arange(self._own_rows), cut.more])
        self._trains = np.ones(len(self._rows), bool)
        self._trains[cut.untrained[cut.untrained < own_rows]] = False

    def __iter__(self) -> Iterator[list[int]]:
        order = np.fromiter(RandomSampler(range(len(self._trains))), np.int64)
        order = self._rows[order[self._trains[order]]]
        for first in range(0, len(order), self._batch_rows):
            rows = order[first : first + self._batch_rows].tolist()
            rows, left = rows + order[: self._batch_rows - len(rows)].tolist(), row_count(self._dataset)
            if rows := [row for row in rows if not left <= row < self._own_rows]:
                yield list(islice(cycle(rows), self._batch_rows))


def _rebuilt(loader: DataLoader[Any], dataset: Data, draws: _Draws, *, is_exact: bool) -> DataLoader[Any]:
    """Where a restart must change nothing, workers start anew with each epoch, and so with its seed."""
    arguments = {name: getattr(loader, name) for name in _KEPT if hasattr(loader, name)}
    arguments |= {"dataset": dataset, "batch_sampler": draws}
    arguments["persistent_workers"] &= not is_exact
    if _is_prepared(loader):
        return type(loader)(**arguments | {"device": vars(loader)["device"]})
    return DataLoader(**arguments)


def _is_prepared(loader: object) -> bool:
    """By Accelerate, so that it only moves a plain loader's batches to a device."""
    is_shard = type(loader).__name__ == "DataLoaderShard" and not vars(loader).get("skip_batches")
    return is_shard and type(vars(loader).get("base_dataloader")) is DataLoader
