"""The centralized baseline that a fleet's accuracy is held against: the one that a sceptic would train.

The user's model learns from all rows pooled, standardised if they are in raw units.
Several optimizer settings race, with and without the sites' logit adjustment, and the slower ones drop out. The best
of each kind, and the best with and without Muon, train until two spans in a row gain nothing, and are then annealed.
Every choice is made on the held-out rows themselves, and each figure is the best that any model reached, so any bias
favours the baseline.

Trainers run in threads: torch releases the interpreter's lock while it computes, and they share one copy of the rows.
"""

import copy
import math
import os
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import CancelledError, ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial

import torch
from msgspec import Struct
from torch import nn

from skerry.data.batches import Data
from skerry.data.sampling import sample_of
from skerry.errors import BadInput
from skerry.fleet.config import Fleet
from skerry.formats.score import IN_POINTS, Metric, Scores, numbers
from skerry.lab.rehearsal.pooled import Pool, PooledTrainer, Setting, matrices_of
from skerry.ops.feature_columns import require_same_columns
from skerry.tasks.fit import check_fit
from skerry.tasks.loading import FleetInfo, Task, fleets_site, fleets_task
from skerry.tasks.model import fleets_model
from skerry.tasks.scoring import checked_headline, score
from skerry.trainer.trial_run import training_device

LARGEST_BATCH = 256
LEAST_HEAT_STEPS = 256
SURVIVORS = {1: 2, 4: 1}  # after this many times the first heat's steps, this many settings of each kind go on
LEAST_GAIN, LEAST_RELATIVE_GAIN = 0.1, 0.01  # in points, and of a score that is not in points
FLAT_SPANS = 2  # one alone may be noise
MOST_STEPS_WITHOUT_POINTS = 16_384


class Attempt(Struct):
    setting: Setting
    steps: int = 0
    accuracy: float | None = None
    balanced_accuracy: float | None = None
    score: dict[str, float] = {}  # the best that each score has been
    halfway: dict[str, float] = {}  # the same after half of its steps, if it was trained to the end


class Baseline(Struct, frozen=True):
    accuracy: float | None
    balanced_accuracy: float | None
    score: dict[str, float]
    metric: Metric  # the headline
    sites: int
    seed: int
    rows: int
    batch_size: int
    attempts: tuple[Attempt, ...]  # best first
    last_doubling: float | None = None  # what the best finished attempt's headline gained in its second half


@dataclass(frozen=True)
class _Judge:
    """A classifier that has no metric chosen for it is judged by the mean of its two accuracies."""

    headline: Metric
    by_both_accuracies: bool

    def merit(self, attempt: Attempt) -> float:
        if self.by_both_accuracies and attempt.accuracy is not None and attempt.balanced_accuracy is not None:
            return (attempt.accuracy + attempt.balanced_accuracy) / 2
        value = self.headline.of(attempt.score)
        return -math.inf if value is None else self.headline.merit(value)

    def has_gained(self, now: Attempt, before: Attempt) -> bool:
        """In points if there are any, since an error can go on falling by a share of itself for ever."""
        if names := [name for name in IN_POINTS if name in now.score and name in before.score]:
            return sum(now.score[name] - before.score[name] for name in names) / len(names) >= LEAST_GAIN
        gain = self.merit(now) - self.merit(before)
        return gain > LEAST_RELATIVE_GAIN * abs(self.merit(now)) and now.steps < MOST_STEPS_WITHOUT_POINTS

    def best_of(self, scores: Sequence[Scores]) -> dict[str, float]:
        best: dict[str, float] = {}
        for name, value in (item for each in scores for item in numbers(each).items()):
            metric = self.headline if name == self.headline.name else Metric.named(name)
            best[name] = max(value, best.get(name, value), key=metric.merit)
        return best


def train_baseline(
    fleet: Fleet,
    threads: int | None = None,
    on_score: Callable[[Attempt, Metric], None] = lambda *_: None,
    device: str | None = None,
    row_share: float = 1.0,
    *,
    tries_muon: bool = True,
) -> Baseline:
    """Uses at most `threads` cores, and by default all that it can. `on_score` is called from several threads."""
    torch.set_num_threads(1)  # a core for each trainer is quicker than many cores for each operation
    require_same_columns(fleet)
    task, count, seed = fleets_task(fleet), len(fleet.sites), fleet.run.seed
    if (heldout := task.heldout(FleetInfo(count, seed))) is None:
        raise BadInput(f"{task.name} has no rows to score a baseline on. Give it a function heldout().")
    model = fleets_model(fleet, task)
    chosen = fleet.training.headline
    if (metric := checked_headline(score(task, model, heldout), chosen, task.name)) is None:
        raise BadInput(f"{task.name} gives no score to train a baseline for. Give it a function metrics(model, data).")
    judge = _Judge(metric, by_both_accuracies=chosen is None)
    sites = [sample_of(task.site_data(fleets_site(fleet, index)), row_share) for index in range(count)]
    for site, data in zip(fleet.sites, sites, strict=True):
        objective = check_fit(task, model, data, f"the data of {site.name}")

    pool = Pool(sites, objective)
    rows = len(pool.places)
    batch_size = max(fleet.training.batch_size, min(LARGEST_BATCH, rows // 64))
    model.to(device or training_device())
    entrants = [
        _Entrant(PooledTrainer(task, model, pool, setting, batch_size, seed), Attempt(setting))
        for setting in _settings(task, pool, model)
        if tries_muon or setting.optimizer != "muon"
    ]
    race = _Race(task, heldout, judge, rows // batch_size, threads or len(os.sched_getaffinity(0)), on_score)
    race.run(entrants)
    attempts = tuple(sorted((entrant.best for entrant in entrants), key=judge.merit, reverse=True))
    best = judge.best_of([attempt.score for attempt in attempts])
    finished = next((each for each in attempts if each.halfway), attempts[0])
    end, halfway = metric.of(finished.score), metric.of(finished.halfway)
    gain = None if end is None or halfway is None else abs(end - halfway)
    return Baseline(*_accuracies(best), best, metric, count, seed, rows, batch_size, attempts, gain)


def _accuracies(scores: dict[str, float]) -> tuple[float | None, float | None]:
    return scores.get("accuracy"), scores.get("balanced_accuracy", scores.get("accuracy"))


def _settings(task: Task, pool: Pool, model: nn.Module) -> list[Setting]:
    settings = []
    for adjusted in (True, False) if pool.label_counts is not None else (False,):
        settings += [Setting("adamw", rate, 1e-4, adjusted) for rate in (0.0005, 0.002, 0.005)]
        settings += [Setting("adamw", 0.002, 1e-3, adjusted), Setting("sgd", 0.2, 2e-4, adjusted)]
        if matrices_of(model):
            settings += [Setting("muon", *each, adjusted) for each in ((0.001, 1e-4), (0.004, 1e-4), (0.004, 1e-3))]
        if task.build_optimizer is not None:
            settings.append(Setting("own", 1.0, 0.0, adjusted))
    return settings


@dataclass(eq=False)
class _Entrant:
    trainer: PooledTrainer
    best: Attempt

    @property
    def is_muon(self) -> bool:
        return self.best.setting.optimizer == "muon"


@dataclass
class _Race:
    task: Task
    heldout: Data
    judge: _Judge
    epoch_steps: int
    threads: int
    on_score: Callable[[Attempt, Metric], None]
    _abandoned: threading.Event = field(default_factory=threading.Event)

    def run(self, entrants: Sequence[_Entrant]) -> None:
        heat_steps = max(LEAST_HEAT_STEPS, self.epoch_steps // 8)
        for multiple, survivors in SURVIVORS.items():
            self._each(entrants, partial(self._train_until, steps=multiple * heat_steps))
            ranked = sorted(entrants, key=lambda entrant: -self.judge.merit(entrant.best))
            kinds = ([each for each in ranked if each.best.setting.adjusted == adjusted] for adjusted in (True, False))
            # Muon starts more quickly than the others, which says little about where each ends.
            families = ([each for each in ranked if each.is_muon == is_muon] for is_muon in (True, False))
            chosen = {each for kind in kinds for each in kind[:survivors]}.union(*(each[:1] for each in families))
            entrants = [each for each in ranked if each in chosen]
        self._each(entrants, self._finish)

    def _each(self, entrants: Sequence[_Entrant], job: Callable[[_Entrant], None]) -> None:
        def work(entrant: _Entrant) -> None:
            torch.set_flush_denormal(True)
            with self.task.blamed("training the baseline"):
                job(entrant)

        with ThreadPoolExecutor(self.threads, initializer=torch.set_num_threads, initargs=(1,)) as workers:
            try:
                list(workers.map(work, entrants))
            except BaseException:
                self._abandoned.set()
                raise

    def _finish(self, entrant: _Entrant) -> None:
        trainer, flat_spans = entrant.trainer, 0
        while flat_spans < FLAT_SPANS or trainer.steps < self.epoch_steps:
            before = copy.copy(entrant.best)
            self._train_until(entrant, trainer.steps * 3 // 2)
            flat_spans = 0 if self.judge.has_gained(entrant.best, before) else flat_spans + 1
        self._train_until(entrant, 2 * before.steps, anneal=True)
        entrant.best.halfway = before.score
        self._score(entrant, trainer.model)

    def _train_until(self, entrant: _Entrant, steps: int, anneal: bool = False) -> None:
        trainer = entrant.trainer
        span = steps - trainer.steps
        while trainer.steps < steps:
            if self._abandoned.is_set():
                raise CancelledError
            trainer.step((steps - trainer.steps) / span if anneal else 1.0)
        self._score(entrant, trainer.average)

    def _score(self, entrant: _Entrant, model: nn.Module) -> None:
        scores, best = score(self.task, model, self.heldout), entrant.best
        best.steps = entrant.trainer.steps
        best.score = self.judge.best_of([best.score, scores])
        best.accuracy, best.balanced_accuracy = _accuracies(best.score)
        self.on_score(best, self.judge.headline)
