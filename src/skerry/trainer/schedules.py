"""Keeps a loop's rate schedulers in step with the run, where the number of batches depends on the site and its machine.

Left alone, a schedule that is stepped with each batch would end sooner on a faster machine. So the steps that the loop
takes are undone, those of all its schedulers together. After each update, a schedule that has an end is moved to the
run's progress, and any other is stepped once if the loop stepped it at all.
"""

import copy
from collections.abc import Collection, Iterable, Iterator, Mapping
from contextlib import contextmanager
from functools import lru_cache
from typing import Any

from torch.optim import lr_scheduler
from torch.optim.lr_scheduler import LRScheduler

from skerry.data.nested import leaves
from skerry.trainer.factors import Span, span_of
from skerry.trainer.own_schedulers import only_rises, own_end

LENGTHS = "total_steps", "T_max", "total_iters"

Group = dict[str, Any]


class Schedules:
    def __init__(self, schedulers: Iterable[LRScheduler], driven: Mapping[LRScheduler, int] | None = None) -> None:
        """One that follows a metric has no pace to keep.

        Those that are `driven` have the given lengths, and follow the run's progress however seldom they are stepped.
        """
        self._driven = dict(driven or {})
        found = dict.fromkeys(each for outer in (*schedulers, *self._driven) for each in (outer, *children(outer)))
        self._all = [each for each in found if not isinstance(each, lr_scheduler.ReduceLROnPlateau)]
        nested = {child for each in self._all for child in children(each)}
        self._lengths = {each: self._driven.get(each) or length_of(each) for each in self._all if each not in nested}
        self._optimizers = dict.fromkeys(each.optimizer for each in self._all)
        self._added: list[Group] = []  # in this update. The loop has left them as they are to be after it
        self._owed: set[LRScheduler] = set()
        self.before_batch()

    def before_batch(self) -> None:
        self._positions = {each: _position(each) for each in self._lengths}
        self._states = [dict(vars(each)) for each in self._all]
        self._groups, self._settings = list[Group](), list[Group]()
        self._note_new_groups()

    def after_batch(self, ends_update: bool, progress: float) -> None:
        """A loop that says where a scheduler is to be, or steps it several times a batch, has its way."""
        steps = {each: step for each, before in self._positions.items() if (step := _position(each) - before)}
        self._added += (new := self._note_new_groups())
        if set(steps.values()) == {1}:
            self._owed.update(steps)
            with _kept(new):
                self._undo_only(steps)
        if ends_update:
            with _kept(self._added):
                self._move_to(progress)
            self._added = []

    def _move_to(self, progress: float) -> None:
        for scheduler, length in self._lengths.items():
            if scheduler in self._owed or scheduler in self._driven:
                self._owed.discard(scheduler)
                due = 1 if length is None else step_at(scheduler, length, progress) - _position(scheduler)
                _advance(scheduler, int(due))

    @contextmanager
    def still(self) -> Iterator[None]:
        """Whatever the loop does to its rates meanwhile is undone."""
        self.before_batch()
        for scheduler in self._all:
            if isinstance(scheduler, lr_scheduler.OneCycleLR):
                scheduler.last_epoch = 0  # it raises past its end
        try:
            yield
        finally:
            self._undo()

    def _note_new_groups(self) -> list[Group]:
        known = set(map(id, self._groups))
        groups = [group for each in self._optimizers for group in each.param_groups if id(group) not in known]
        self._groups += groups
        self._settings += map(_settings, groups)
        return groups

    def _undo_only(self, stepped: Collection[LRScheduler]) -> None:
        """Keeps what else has changed the rates, which shows when the same steps are taken again."""
        rates = [float(group["lr"]) for group in self._groups]
        for at, (rate, plain) in enumerate(zip(rates, self._retaken(stepped), strict=True)):
            settings = self._settings[at]
            if not settings["lr"] and rate > plain:  # no factor leads from 0, so see what the steps make of a rate
                settings["lr"] = settings["lr"] + rate
                gain = self._retaken(stepped)[at] - plain
                settings["lr"] = settings["lr"] * ((rate - plain) / gain if gain > 0 else 0)
            elif plain and abs(rate / plain - 1) > 1e-9:
                settings["lr"] = settings["lr"] * (rate / plain)
        self._undo()

    def _retaken(self, stepped: Iterable[LRScheduler]) -> list[float]:
        self._undo()
        for scheduler in stepped:
            scheduler.step()
        return [float(group["lr"]) for group in self._groups]

    def _undo(self) -> None:
        for scheduler, state in zip(self._all, self._states, strict=True):
            vars(scheduler).update(state)
        for group, settings in zip(self._groups, self._settings, strict=True):
            group.update(copy.deepcopy(settings))


def _settings(group: Group) -> Group:
    return {key: copy.deepcopy(group[key]) for key in ("lr", "momentum", "betas") if key in group}


@contextmanager
def _kept(groups: list[Group]) -> Iterator[None]:
    before = list(map(_settings, groups))
    yield
    for group, settings in zip(groups, before, strict=True):
        group.update(settings)


def children(scheduler: LRScheduler) -> list[LRScheduler]:
    return [each for each in leaves(vars(scheduler)) if isinstance(each, LRScheduler)]


def _position(scheduler: LRScheduler) -> float:
    return getattr(scheduler, "last_epoch", None) or max(map(_position, children(scheduler)), default=0)


def _advance(scheduler: LRScheduler, steps: int) -> None:
    if steps > 1 and (type(scheduler) is lr_scheduler.LambdaLR or own_end(scheduler)):  # its position gives its rate
        scheduler._step_count += steps - 1
        scheduler.last_epoch, steps = scheduler.last_epoch + steps - 1, 1
    for _ in range(steps):
        scheduler.step()


@lru_cache(64)
def length_of(scheduler: Any) -> int | None:
    """The step at which it ends, unless that is only the end of a warm-up."""
    match scheduler:
        case lr_scheduler.SequentialLR():
            last = length_of(children(scheduler)[-1])
            return last and scheduler.state_dict()["_milestones"][-1] + last
        case lr_scheduler.ChainedScheduler():
            return max(filter(None, map(length_of, children(scheduler))), default=None)
        case lr_scheduler.LambdaLR():
            return span.length if (span := _span_of(scheduler)) else None
        case lr_scheduler.LinearLR() if scheduler.end_factor >= scheduler.start_factor:
            return None
        case lr_scheduler.ConstantLR():
            return None
    named = next((getattr(scheduler, name) for name in LENGTHS if hasattr(scheduler, name)), None)
    return named if named and not only_rises(scheduler, named) else own_end(scheduler)


def step_at(scheduler: LRScheduler, length: int, progress: float) -> int:
    has_several = isinstance(scheduler, lr_scheduler.LambdaLR) and len(set(map(id, scheduler.lr_lambdas))) > 1
    span = _span_of(scheduler) if has_several else None
    return Span(length, span.first_stop if span else None).step_at(progress)


@lru_cache(64)
def _span_of(scheduler: lr_scheduler.LambdaLR) -> Span | None:
    return span_of(scheduler.lr_lambdas)
