"""One process's members and owners. A cohort's members hold the same integers, so they share their views."""

import copy
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor

from skerry.data.batches import row_count
from skerry.learning.align.modes import set_modes
from skerry.learning.align.task_gradients import TaskGradients
from skerry.learning.retention import keeper
from skerry.learning.simulate.fleet import Shard
from skerry.learning.simulate.members import keep_parent
from skerry.learning.simulate.trial import Setup
from skerry.learning.whole.replica import Replica
from skerry.learning.whole.rows import batches, labels_of
from skerry.linux import keep_little_freed_memory
from skerry.planning.planner import LEAST_ROWS
from skerry.tasks.loading import SiteInfo
from skerry.tasks.model import load_tensors, tensors_of
from skerry.tensors.addends import Values
from skerry.whole.class_mix import NO_EVIDENCE
from skerry.whole.gradients import Sender
from skerry.whole.owner import Owner, Sent, Stepped
from skerry.whole.steps import Pace
from skerry.whole.views import View

BATCH_ROWS = {"cpu": 512, "cuda": 8192}
KEPT_BYTES = 1 << 24  # of freed memory: faulting it in again would take a third of the coding's time


class Survey(NamedTuple):
    rows: int
    evidence: Values  # of its mix of classes
    classes: Tensor | None  # the rows of each, if the metric is balanced


class Worker:
    def __init__(self, setup: Setup, base: Mapping[str, Tensor], sites: Sequence[int]) -> None:
        keep_little_freed_memory(KEPT_BYTES)
        self._trial, self._settings = (trial := setup.trial), trial.whole.settings
        self._device = torch.device(trial.whole.device or ("cuda" if torch.cuda.is_available() else "cpu"))
        self._model = model = copy.deepcopy(setup.initial).to(self._device)
        load_tensors(model, base)
        keep_parent(setup, model)
        set_modes(model, dropout=True)
        self._replica = Replica(model, self._settings.side)
        self._blocks = self._replica.blocks
        infos = (SiteInfo(site, trial.sites, f"site-{site}", "", trial.seed) for site in sites)
        rows = {info: data for info in infos if row_count(data := setup.task.site_data(info)) >= LEAST_ROWS}
        self._rows = {info.index: row_count(data) for info, data in rows.items()}
        self._members = {info.index: TaskGradients(setup.task, model, data, info) for info, data in rows.items()}
        is_balanced = trial.metric == "balanced_accuracy"
        self._labels = {site: labels_of(each.training_rows) for site, each in self._members.items() if is_balanced}
        self._senders = {site: [Sender(each, self._settings.coding) for each in self._blocks] for site in self._rows}
        self._batches: dict[int, tuple[int, Iterator[Any]]] = {}  # and how many of them a pass takes
        self._views: dict[int, list[View]] = {}  # by cohort, in the order of their last passes
        self._owners: dict[int, Owner] = {}
        self._passes = 0

    def sizes(self) -> dict[int, int]:
        return {block.number: block.size for block in self._blocks}

    def survey(self) -> dict[int, Survey]:
        found = {}
        for site, rows in self._rows.items():
            mix, labels = self._members[site].shift._mix, self._labels.get(site)
            evidence = mix.evidence(rows) if mix else NO_EVIDENCE
            found[site] = Survey(rows, evidence, None if labels is None else labels.bincount())
        return found

    def begin(self, blocks: Sequence[int], adjusts: bool, worths: Tensor | None) -> None:
        """`worths` has what a row of each class counts for."""
        self._owners = {number: Owner(self._blocks[number], self._settings) for number in blocks}
        for site, member in self._members.items():
            member.shift.adjust(adjusts)
            rows = min(self._trial.whole.rows, row_count(member.training_rows))
            count = -(-rows // BATCH_ROWS[self._device.type])
            chances = None if worths is None else worths[self._labels[site]]
            self._batches[site] = count, batches(member.training_rows, rows // count, (self._trial.seed, site), chances)

    def changes_for(self, cohort: int) -> dict[int, bytes]:
        return {number: owner.change_for(cohort) for number, owner in self._owners.items()}

    def send(self, cohort: int, changes: Mapping[int, bytes], members: Sequence[int]) -> dict[int, list[bytes]]:
        """These members' messages for each block."""
        views = self._views.pop(cohort, None) or list(map(View.first, self._blocks))
        self._views[cohort] = views = [view.changed(changes.get(view.block.number, b"")) for view in views]
        self._replica.load((view.block, view.weights) for view in views)
        self._passes += 1
        return {site: self._messages(site) for site in members if site in self._members}

    def step(self, sent: Mapping[int, Mapping[int, Sent]], pace: Pace) -> dict[int, Stepped]:
        return {number: self._owners[number].step(each, pace) for number, each in sent.items()}

    def hand_over(self, blocks: Sequence[int]) -> dict[int, int]:
        """Returns the bytes of each."""
        handed = {number: owner.hand_over() for number, owner in self._owners.items() if number in blocks}
        self._owners |= {n: Owner.handed(self._blocks[n], self._settings, each) for n, each in handed.items()}
        return {number: len(each) for number, each in handed.items()}

    def recover(self, blocks: Sequence[int]) -> dict[int, dict[int, int]]:
        """New owners start from the cohorts' views. Returns the bytes of each, by block and cohort."""
        sizes = {}
        for number in self._owners.keys() & blocks:
            copies, block = {c: views[number].write() for c, views in self._views.items()}, self._blocks[number]
            self._owners[number] = Owner(block, self._settings, {c: View.read(block, v) for c, v in copies.items()})
            sizes[number] = {cohort: len(each) for cohort, each in copies.items()}
        return sizes

    def exact(self) -> dict[int, Values]:
        return {number: owner.weights for number, owner in self._owners.items()}

    def tensors(self, exact: Mapping[int, Values]) -> dict[str, Tensor]:
        self._replica.load((block, exact[block.number]) for block in self._blocks)
        return {name: values.to("cpu", copy=True) for name, values in tensors_of(self._model).items()}

    def _messages(self, site: int) -> list[bytes]:
        """A member whose gradient is unsound sits the pass out."""
        (count, batches), device = self._batches[site], self._device.type
        seed = int(np.random.SeedSequence([self._trial.seed, site, self._passes]).generate_state(1)[0])
        (torch.default_generator.manual_seed if device == "cpu" else torch.manual_seed)(seed)  # for dropout
        with self._replica.norms.watched():
            for _ in range(count):
                with torch.autocast(device, torch.bfloat16, self._trial.align.bfloat16):
                    loss = self._members[site]._loss(keeper.see(self._model, next(batches)))
                torch.autograd.backward(loss)
                keeper.add_gradient(self._model)
        try:
            taken = zip(self._senders[site], self._replica.take_gradients(count), strict=True)
            return [sender.send(gradient) for sender, gradient in taken]
        except ValueError:
            return [b""] * len(self._blocks)


def start(shard: Shard, arguments: tuple[Mapping[str, Tensor], Sequence[int]]) -> None:
    shard.notes[Worker] = Worker(shard.setup, *arguments)


def call(shard: Shard, call: tuple[Any, ...] | None) -> Any:
    """A method of `Worker`, and its arguments."""
    return call and call[0](shard.notes[Worker], *call[1:])
