"""Tries a site that is left out for labels that depend on nothing, where it can harm nobody: on weights of its own.

Rows that the shared model has not learned look just like rows with random labels. Only learning them tells the two
apart. See journal/telling-unlearned-from-mislabelled.md.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from itertools import islice
from typing import Any

import numpy as np
import torch
from msgspec.structs import replace
from torch import Tensor, nn
from torch.utils.data import Subset

from skerry.data.batches import row_count
from skerry.data.devices import tolerated
from skerry.data.sifting import Drawn
from skerry.merge.align.contradiction import SURE, Finding, Fit
from skerry.passes.source.fit import MOST_ROWS, task_fit
from skerry.passes.source.modes import set_modes
from skerry.passes.source.rows import draws, labels_of
from skerry.passes.source.task_gradients import TaskGradients
from skerry.tasks.undo import buffers_kept, modes_kept, random_state_kept

POOL_ROWS, TESTED_SHARE = 32768, 0.25
BATCH_ROWS, STEPS, LOOKS = 128, 100, 4  # it takes that many steps before each look
RATE, LEAST_SIZE = 0.03, 0.01  # of a tensor's root mean square, and the least that this counts as
LEARNED = SURE + 1  # standard errors, since it looks many times
LATER = 8  # times as many passes left out as at the last trial


class PrivateTrial:
    def __init__(self, gradients: TaskGradients) -> None:
        self._gradients = gradients
        self._left_out, self._due_at = 0, 1
        self._dependence = 0.0  # that a trial has shown

    def clears(self, finding: Finding | None, least_rows: int, chances: Tensor | None = None) -> bool:
        """Whether this pass's finding is refuted. A trial that fails is repeated from a later model, which knows more.

        `chances` are those with which the passes draw the site's rows.
        """
        if not finding or finding.fault != "unrelated":
            return False
        self._left_out += 1
        if not self._dependence and self._left_out >= self._due_at:
            self._due_at *= LATER
            with tolerated(), _undone(self._gradients.model):
                self._dependence = self._learned(least_rows, chances)
        return bool(self._dependence)

    def added_to(self, fit: Fit | None) -> Fit | None:
        """What a trial has shown of the rows stays true, whatever the shared model makes of them."""
        if not (fit and (shown := self._dependence)):
            return fit
        return replace(fit, dependence=max(fit.dependence, shown), of_features=max(fit.of_features, shown))

    def _learned(self, least_rows: int, chances: Tensor | None) -> float:
        """How surely the outputs come to follow the targets of rows that the trial does not train on, or else 0."""
        gradients, seed = self._gradients, (self._gradients.site.index, self._left_out)
        trained, tested = _split(gradients, chances, np.random.default_rng(seed))

        def measured() -> tuple[float, bool]:
            fit = task_fit(gradients, gradients.model, least_rows, seed, chances=tested, enough_rows=MOST_ROWS)
            return (fit.slope / max(fit.error, 1e-30), fit.fails_unseen) if fit else (0.0, True)

        may_be_by_heart = measured()[0] > SURE  # the shared model has trained on the tested rows too
        steps = _steps(gradients, draws(gradients.training_rows, gradients.batching(BATCH_ROWS)[1], seed, trained))
        for _ in range(LOOKS):
            if not sum(islice(steps, STEPS)):
                break
            sureness, fails_unseen = measured()
            if sureness > LEARNED and not (may_be_by_heart and fails_unseen):
                return min(sureness, MOST_ROWS)
        return 0.0


def _split(gradients: TaskGradients, chances: Tensor | None, random: np.random.Generator) -> tuple[Tensor, Tensor]:
    """Each row's chance to train, and to be tested. Classes count alike, or a rare fault would hardly be drawn.

    The first rows of each class are tested. Neighbours may be near copies, so a random split would test what it trains.
    """
    count = row_count(gradients.training_rows)
    shares = None if chances is None else (chances.double() / chances.double().sum()).numpy()
    pool = torch.from_numpy(np.unique(random.choice(count, min(POOL_ROWS, 4 * count), p=shares)))
    labels = torch.ones_like(pool)
    with tolerated():  # a row may have many labels
        if gradients.objective.kind == "classes":
            labels = labels_of(Subset(gradients.training_rows, pool.tolist()), gradients.objective).long() + 1
    trained, tested = torch.zeros(2, count)
    for label in set(labels.tolist()) - {0}:
        rows = pool[labels == label]
        cut = round(TESTED_SHARE * len(rows))
        trained[rows[cut:]] = tested[rows[:cut]] = 1 / len(rows)
    return trained, tested


def _steps(gradients: TaskGradients, batches: Iterator[tuple[Drawn, Any]]) -> Iterator[bool]:
    """Adam's, in proportion to each tensor's size. Through `.data`, since a loop may hold a forward pass open."""
    moments: dict[Tensor, tuple[Tensor, Tensor, float]] = {}
    set_modes(gradients.model, dropout=False)
    for step in range(1, STEPS * LOOKS + 1):
        if gradients.next_gradient(batches)[0] is None:
            return
        for each in gradients.model.parameters():
            if each.grad is None:
                continue
            gradient = each.grad.to_dense().float()
            if each not in moments:
                size = max(LEAST_SIZE, float(each.data.float().square().mean().sqrt()))
                moments[each] = torch.zeros_like(gradient), torch.zeros_like(gradient), size
            mean, square, size = moments[each]
            mean.lerp_(gradient, 0.1)
            square.lerp_(gradient.square(), max(0.01, 1 / step))
            each.data.sub_((mean / square.sqrt().clamp_min(1e-20)).to(each.dtype), alpha=RATE * size)
        torch.clear_autocast_cache()
        yield True


@contextmanager
def _undone(model: nn.Module) -> Iterator[None]:
    before = [(each, each.data.clone()) for each in model.parameters() if each.requires_grad]
    try:
        with random_state_kept(), modes_kept(model), buffers_kept(model):
            yield
    finally:
        for each, values in before:
            each.data.copy_(values)
        model.zero_grad()
        torch.clear_autocast_cache()
