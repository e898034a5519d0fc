"""How much of its own judging rows a site's own model gets right, for a seal from which the site may be missing.

A private copy of the model is scored, so the user's model, its hooks and whatever it notes of a pass stay as they are.
"""

import math
import time
from contextlib import suppress
from functools import cached_property
from typing import Any

import numpy as np
import torch
from torch import nn

from skerry.data.batches import Data
from skerry.fleet.bundle import Bundle
from skerry.formats.traces import OwnScores
from skerry.learning.align.task_gradients import TaskGradients
from skerry.learning.own_points import own_batches, own_points
from skerry.tasks.loading import Task
from skerry.tasks.model import load_tensors, tensors_of
from skerry.tasks.scoring import evaluating
from skerry.tasks.undo import random_state_kept
from skerry.trainer.initial import site_task
from skerry.trainer.private_model import private_model
from skerry.trainer.scoring import SPOTCHECK_SHARE, SPOTCHECKS, site_info


class OwnScore:
    def __init__(self, bundle: Bundle, model: nn.Module) -> None:
        self._withheld: Data | None = None
        self._bundle, self._model = bundle, model
        self._next_progress, self._not_before_s = 0.0 if bundle.plan.align else math.inf, 0.0
        self._best, self._last = np.zeros((2, 2))
        self._steps, self._age = 0, 0.0  # at the last look

    def take_task(self, gradients: TaskGradients | None) -> None:
        if gradients:
            self._task, self._withheld = gradients.task, gradients.judging_rows

    def look(self, progress: float, steps: int, age: float) -> None:
        """Between steps. It does nothing unless a look is due."""
        if progress < self._next_progress or time.monotonic() < self._not_before_s:
            return
        began_cpu_s, self._last = time.thread_time(), np.full(2, 100.0)
        with suppress(Exception), random_state_kept(), torch.compiler.set_stance("force_eager"):
            if any(self._batches) and (copy := private_model(self._bundle, self._task, self._model)) is not None:
                load_tensors(copy, tensors_of(self._model))
                self._last = np.array([self._points(copy, batches) for batches in self._batches])
        self._best, self._steps, self._age = np.maximum(self._best, self._last), steps, age
        self._next_progress = progress + 1 / SPOTCHECKS if self._best.min() < 100 else math.inf
        self._not_before_s = time.monotonic() + (time.thread_time() - began_cpu_s) / SPOTCHECK_SHARE

    def at(self, steps: int, age: float) -> OwnScores | None:
        """The best so far. Since the last look, the score may have grown as fast as the training has."""
        if not (self._steps and self._age):
            return None
        points = np.maximum(self._best, self._last * max(steps / self._steps, age / self._age))
        return OwnScores(*(min(100, math.ceil(each)) for each in points)) if points.min() <= 99 else None

    @cached_property
    def _task(self) -> Task:
        return site_task(self._bundle)

    @cached_property
    def _rows(self) -> list[Data | None]:
        """The fleet's `heldout()` changes no decision."""
        task = self._task
        return [self._withheld, task.site_heldout(site_info(self._bundle)) if task.has_site_heldout else None]

    @cached_property
    def _batches(self) -> list[list[Any]]:
        return [own_batches(data, self._bundle.plan.training) for data in self._rows]

    def _points(self, model: nn.Module, batches: list[Any]) -> float:
        with evaluating(model), torch.autocast("cpu", enabled=False):
            objective = self._task.objective(model, next(each for each in reversed(self._rows) if each is not None))
            return own_points(objective, model, batches, self._bundle.plan.training)
