"""Keeps a loop's rate schedulers in step with the run, where the number of batches depends on the site and its machine.

Left alone, a schedule that is stepped with each batch would end sooner on a faster machine. So the steps that the loop
takes are undone. After each update, a schedule that states its length is moved to the run's progress, and any other is
stepped once if the loop stepped it at all.
"""

import copy
from collections.abc import Iterable
from typing import Any

from torch.optim.lr_scheduler import LRScheduler, ReduceLROnPlateau


class HeldSchedule:
    def __init__(self, scheduler: LRScheduler) -> None:
        self._scheduler, self._length = scheduler, _length(scheduler)
        self._was_stepped = False
        self._hold()

    def after_batch(self, ends_update: bool, progress: float) -> None:
        scheduler = self._scheduler
        if scheduler.last_epoch != self._position:
            self._was_stepped = True
            scheduler.load_state_dict(copy.deepcopy(self._state))
            for group, settings in zip(scheduler.optimizer.param_groups, self._settings, strict=True):
                group.update(settings)
        if ends_update and self._was_stepped:
            due = self._position + 1 if self._length is None else min(self._length - 1, int(progress * self._length))
            for _ in range(due - self._position):
                scheduler.step()
            self._was_stepped = False
            self._hold()

    def _hold(self) -> None:
        self._position, self._state = self._scheduler.last_epoch, copy.deepcopy(self._scheduler.state_dict())
        self._settings: list[dict[str, Any]] = [
            {key: copy.copy(group[key]) for key in ("lr", "momentum", "betas") if key in group}
            for group in self._scheduler.optimizer.param_groups
        ]


def hold_schedules(schedulers: Iterable[LRScheduler]) -> list[HeldSchedule]:
    """One that follows a metric has no pace to keep."""
    counted = (each for each in schedulers if hasattr(each, "last_epoch") and not isinstance(each, ReduceLROnPlateau))
    return list(map(HeldSchedule, counted))


def _length(scheduler: Any) -> int | None:
    if milestones := getattr(scheduler, "_milestones", None):  # a warm-up and then the rest, in a SequentialLR
        last = _length(scheduler._schedulers[-1])
        return last and milestones[-1] + last
    return getattr(scheduler, "total_steps", None) or getattr(scheduler, "T_max", None)
