"""One simulated site: its rows, its training, its gossip and its faults."""

import copy
import random
from collections.abc import Iterable
from functools import partial
from typing import Any

import torch
from msgspec.structs import replace
from torch import nn

from skerry.data.batches import Data, for_model, row_count, shuffled
from skerry.formats.class_shares import encode_shares
from skerry.formats.manifest import Record
from skerry.lab.simulate.trial import Setup
from skerry.learning.gossip.mixer import BadTurn, Mixer, Turns
from skerry.learning.gradient_mean import GradientMean
from skerry.learning.optimizer import FleetSGD
from skerry.learning.recipe import Recipe
from skerry.learning.resting import Unmoved
from skerry.learning.shocks import Shocks
from skerry.tasks.loading import SiteInfo
from skerry.tasks.objective import Loss, Objective
from skerry.tasks.projection import constrain
from skerry.validation.labels import stated_labels
from skerry.validation.split import NO_CUT, Cut

AWAY_FROM, AWAY_UNTIL, WIPED_AT = 0.3, 0.7, 0.6  # of the run


def classes_of(data: Data, objective: Objective) -> bytes:
    return (
        b""
        if (counts := objective.class_counts(data)) is None
        else encode_shares((counts / counts.sum()).double().numpy())
    )


def with_kept(setup: Setup, site: SiteInfo, data: Data) -> tuple[Data, Cut]:
    """Also keeps rows for the next month."""
    labels = partial(stated_labels, data, setup.task.objective(setup.initial, data))
    cut = NO_CUT if setup.trial.own_loop else setup.withholding(site).cut(data, labels)
    data, cut, _, store = setup.keeping(site, writes=True).added_to(data, cut, setup.task)
    if store:
        store()
    return data, cut


class Site:
    def __init__(self, setup: Setup, index: int) -> None:
        self.setup, self.index, trial = setup, index, setup.trial
        self.info = setup.info(index * trial.sites // setup.trained)
        data = setup.data(self.info)
        self.rows, self.sent_bytes = row_count(data), 0
        self.refusal = setup.refusal(self.info, data)
        self.takes_part = setup.training.hides(self.rows) and not self.refusal
        self.away = not self.takes_part
        self.objective = setup.task.objective(setup.initial, data)
        data, cut = with_kept(setup, self.info, data)
        self.data, self._counted = (cut.with_lifted() if trial.own_loop else cut).training(data), cut.counted(data)
        self.random = random.Random(f"{trial.seed} {index}")
        self._batches = shuffled(self.data, setup.training.batch_size, (trial.seed, index))
        steps, self._update_batches = setup.real.effort(self.rows) if setup.real else (trial.steps, 1)
        self._steps, self._step = round(steps * trial.slowest ** self.random.random()), 0
        shares = trial.faults.down, trial.faults.cut_off, trial.faults.wiped
        self._goes_down, self._is_cut_off, self._gets_wiped = (self.random.random() < share for share in shares)
        self._start(0.0)

    def train_until(self, progress: float) -> None:
        torch.manual_seed(self.random.getrandbits(63))  # so that dropout does not depend on the other sites of a worker
        if not self.takes_part:
            return
        self.away = (self._goes_down or self._is_cut_off) and AWAY_FROM < progress < AWAY_UNTIL
        if self._gets_wiped and progress > WIPED_AT:
            self._gets_wiped = False
            self._start(progress)
        first, self._step = self._step, int(progress * self._steps)
        if not (self.away and self._goes_down) and not self.mixer.behind:
            for step in range(first, self._step):
                self._update(step / self._steps)
                self._unmoved.end_update()
                self.mixer.after_step(step / self._steps)
                constrain(self.model)
        done = first + (self._step - first) * (self.index + 1) / self.setup.trained
        self.setup.tell("training", done / max(1, self._steps))

    @property
    def weight(self) -> int:
        """In the average."""
        return self.rows if self.takes_part and self.mixer.may_contribute else 0

    def record(self) -> Record:
        """What the seal needs of a site that is missing is left out, unless one will be."""
        record = Record(self.info.index, b"", self.weight, self._step, unmoved=self._unmoved.encode())
        if not (self.weight and self.setup.trial.has_absences):
            return record
        return replace(record, classes=classes_of(self.data, self.objective))

    def take_turn(self, exchange: Turns, heard: bytes | None) -> bytes | None:
        """Returns what reaches the peer."""
        try:
            said = next(exchange) if heard is None else exchange.send(heard)
        except (StopIteration, BadTurn):
            return None
        self.sent_bytes += len(said)
        return None if self.random.random() < self.setup.trial.faults.lost else said

    def _update(self, progress: float) -> None:
        if self._update_batches == 1 or isinstance(self.recipe, OwnLoop):
            self.recipe.step(self._next_batch(), progress)
            return
        mean = GradientMean(self.model.parameters())
        for _ in range(self._update_batches):
            self.recipe.backward(self._next_batch())
            mean.add()
        if mean.release():
            self.recipe.update(progress)

    def _next_batch(self) -> Any:
        return for_model(next(self._batches), self.model)

    def _start(self, progress: float) -> None:
        trial, task = self.setup.trial, self.setup.task
        self.model = copy.deepcopy(self.setup.initial).train()
        has_parent = bool(trial.init_from)
        build_optimizer = task.build_optimizer if trial.optimizer == "task" else self._build_optimizer
        self.recipe: Recipe | OwnLoop
        if trial.own_loop:
            optimizer = (build_optimizer or self._build_optimizer)(self.model.parameters())
            self.recipe = OwnLoop(self.objective.loss, self.model, optimizer)
        else:
            counts = self.objective.class_counts(self._counted)
            loss = self.objective.recipe_loss
            self.recipe = Recipe(
                self.model, counts, build_optimizer, loss, trial.sites, has_parent, trial.learning, task.contract
            )
            if task.is_balanced:
                self.recipe.balance(self.objective)
        optimizer, others = self.recipe.optimizer, [self.recipe]
        self._unmoved = unmoved = Unmoved(self.model)
        if isinstance(optimizer, FleetSGD):
            optimizer.before_step = unmoved.before_step
        else:
            optimizer.register_step_pre_hook(lambda *_: unmoved.before_step(optimizer))
        self.mixer = Mixer(
            self.setup.gossip, trial.seed, self.model, optimizer, self.rows, others, trial.learning, site=self.index
        )
        self.mixer.resume(progress)

    def _build_optimizer(self, parameters: Iterable[nn.Parameter]) -> torch.optim.Optimizer:
        trial = self.setup.trial
        if trial.optimizer == "sgd":
            return torch.optim.SGD(parameters, trial.rate, momentum=0.9)
        return torch.optim.AdamW(parameters, trial.rate, fused=True)


class OwnLoop:
    """The loop that a user would write around `skerry.join`: a plain loss, and a steady rate."""

    def __init__(self, loss: Loss, model: nn.Module, optimizer: torch.optim.Optimizer) -> None:
        self._loss, self._model, self.optimizer, self._shocks = loss, model, optimizer, Shocks(model)

    def step(self, batch: Any, progress: float) -> None:
        torch.autograd.backward(self._loss(self._model, batch))
        self._shocks.before_step(self._model.parameters())
        self.optimizer.step()
        self.optimizer.zero_grad()
