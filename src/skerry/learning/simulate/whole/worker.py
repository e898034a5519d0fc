"""One process's members and owners. A cell's members hold the same integers, so they share their views."""

import copy
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
from msgspec.structs import replace
from torch import Tensor

from skerry.data.batches import row_count
from skerry.learning.align.modes import set_modes
from skerry.learning.align.task_gradients import TaskGradients
from skerry.learning.influence.fit import fit_of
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
from skerry.whole import owner
from skerry.whole.gradients import Sender
from skerry.whole.owner import Stepped
from skerry.whole.states import State
from skerry.whole.steering import Loss, Reading, Steering
from skerry.whole.views import View

BATCH_ROWS = {"cpu": 512, "cuda": 8192}
KEPT_BYTES = 1 << 24  # of freed memory: faulting it in again would take a third of the coding's time


class Sent(NamedTuple):
    messages: list[bytes]  # for each block
    reading: Reading  # for the member's next visit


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
        self._batches: dict[int, Iterator[Any]] = {}
        self._views: dict[int, list[View]] = defaultdict(lambda: list(map(View.first, self._blocks)))  # by cell
        self._states: dict[int, State] = {}
        self._readings = {site: self._first_reading(site) for site in self._rows}
        self._averages: dict[tuple[int, bool], Loss] = {}  # by site, and whether the loss is adjusted
        self._passes = 0

    def sizes(self) -> dict[int, int]:
        return {block.number: block.size for block in self._blocks}

    def readings(self) -> dict[int, Reading]:
        return self._readings

    def begin(self, blocks: Sequence[int]) -> None:
        self._states = {number: State(self._blocks[number], self._settings) for number in blocks}

    def changes_for(self, cell: int, lost: Sequence[int]) -> dict[int, bytes]:
        views = self._views[cell]
        for number in self._states.keys() & lost:
            self._states[number] = State(self._blocks[number], self._settings, views[number].weights)
        return {number: owner.change_for(views[number], state) for number, state in self._states.items()}

    def send(
        self, cell: int, changes: Mapping[int, bytes], members: Sequence[int], steering: Steering
    ) -> dict[int, Sent]:
        own = {site: self._members[site] for site in members if site in self._members}
        for member in own.values():
            member.shift.adjust(steering.adjusts)
        if new := [site for site in own if (site, steering.adjusts) not in self._averages]:
            self._replica.load((block, block.base) for block in self._blocks)
            self._averages |= {(site, steering.adjusts): self._withheld(site) for site in new}
        views = self._views[cell] = [view.changed(changes[view.block.number]) for view in self._views[cell]]
        self._replica.load((view.block, view.weights) for view in views)
        self._passes += 1
        return {site: self._sent(site, steering) for site in own}

    def step(self, sent: Mapping[int, Mapping[int, bytes]], steering: Steering) -> dict[int, tuple[Stepped, int]]:
        """With the bytes of each new state."""
        stepped = {}
        for number, messages in sent.items():
            result, written = owner.step(state := self._states[number], messages, steering), state.write()
            self._states[number] = State.read(state.block, self._settings, written)
            stepped[number] = result, len(written)
        return stepped

    def exact(self) -> dict[int, Values]:
        return {number: state.weights for number, state in self._states.items()}

    def tensors(self, exact: Mapping[int, Values]) -> dict[str, Tensor]:
        self._replica.load((block, exact[block.number]) for block in self._blocks)
        return {name: values.to("cpu", copy=True) for name, values in tensors_of(self._model).items()}

    def _first_reading(self, site: int) -> Reading:
        rows, mix, labels = self._rows[site], self._members[site].shift._mix, self._labels.get(site)
        classes = {} if labels is None else dict(Counter(labels.tolist()))
        return Reading(rows, tuple(mix.evidence(rows).tolist()) if mix else (), classes)

    def _withheld(self, site: int) -> Loss:
        with torch.no_grad(), torch.autocast(self._device.type, torch.bfloat16, self._trial.align.bfloat16):
            return Loss(*self._members[site].withheld_loss())

    def _sent(self, site: int, steering: Steering) -> Sent:
        """A member whose gradient is unsound sits the pass out."""
        member, device, seed = self._members[site], self._device.type, (self._trial.seed, site, self._passes)
        rows = min(self._trial.whole.rows, row_count(member.training_rows))
        count, trained = -(-rows // BATCH_ROWS[device]), 0.0
        if site not in self._batches or steering.classes:
            chances = torch.tensor(steering.worths)[self._labels[site]] if steering.classes else None
            self._batches[site] = batches(member.training_rows, rows // count, seed, chances)
        dropout_seed = int(np.random.SeedSequence(seed).generate_state(1)[0])
        (torch.default_generator.manual_seed if device == "cpu" else torch.manual_seed)(dropout_seed)
        drawn = [next(self._batches[site]) for _ in range(count)]
        with self._replica.norms.watched():
            for batch in drawn:
                with torch.autocast(device, torch.bfloat16, self._trial.align.bfloat16):
                    loss = member._loss(keeper.see(self._model, batch))
                torch.autograd.backward(loss)
                keeper.add_gradient(self._model)
                trained += loss.item() * rows / count
        losses = {"trained": Loss(trained, rows), "withheld": self._withheld(site)}
        with member.shift.applied():
            fit = fit_of(member.objective, self._model, drawn, min(LEAST_ROWS, self._trial.whole.rows))
        reading = replace(self._readings[site], average=self._averages[site, steering.adjusts], fit=fit, **losses)
        try:
            taken = zip(self._senders[site], self._replica.take_gradients(count), strict=True)
            return Sent([sender.send(gradient) for sender, gradient in taken], reading)
        except ValueError:
            return Sent([b""] * len(self._blocks), reading)


def start(shard: Shard, arguments: tuple[Mapping[str, Tensor], Sequence[int]]) -> None:
    shard.notes[Worker] = Worker(shard.setup, *arguments)


def call(shard: Shard, call: tuple[Any, ...] | None) -> Any:
    """A method of `Worker`, and its arguments."""
    return call and call[0](shard.notes[Worker], *call[1:])
