"""One process's members and blocks. A cell's members hold the same integers, so they share their views."""

import copy
from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor

from skerry.data.batches import row_count
from skerry.formats.class_shares import Present
from skerry.lab.simulate.fleet import Shard
from skerry.lab.simulate.products import quick_products
from skerry.lab.simulate.trial import Setup
from skerry.learning.resting import RestingInPasses
from skerry.merge.align.whole import owner
from skerry.merge.align.whole.owner import Stepped
from skerry.merge.align.whole.parts import parts_of
from skerry.merge.align.whole.states import State
from skerry.merge.align.whole.steering import Reading, Steering
from skerry.merge.align.whole.views import View
from skerry.passes.whole.member import Member
from skerry.passes.whole.replica import Replica
from skerry.passes.whole.task_source import TaskSource
from skerry.tasks.model import layout_of, load_tensors, state_of, tensors_of
from skerry.tensors.addends import Values

BATCH_ROWS = {"cpu": 1024, "cuda": 8192}


class Sent(NamedTuple):
    messages: list[bytes]  # for each block
    reading: Reading  # for the member's next visit


class Saved(NamedTuple):
    """Of one block."""

    state: bytes
    views: dict[int, bytes]  # by cell


class Unmeasured(TaskSource):
    def fit(self, least_rows: int) -> None:
        return None


class Worker:
    def __init__(self, setup: Setup, base: Mapping[str, Tensor], sites: Sequence[int], unmoved: set[str]) -> None:
        self._trial, self._plan, self._settings = (trial := setup.trial), setup.visits, setup.visits.settings
        self._device = torch.device(trial.whole.device or ("cuda" if torch.cuda.is_available() else "cpu"))
        self._model = model = copy.deepcopy(setup.initial).to(self._device)
        load_tensors(model, base)
        resting = RestingInPasses(model, state_of(model), state_of(setup.initial), unmoved)
        self._replica = Replica(model, self._settings, resting=resting, contract=setup.task.contract)
        self._blocks, self._members = self._replica.blocks, dict[int, Member]()
        batch_rows, least_rows = BATCH_ROWS[self._device.type], setup.training.least_rows
        for site in sites:
            data = setup.data(info := setup.info(site))
            if setup.admits(info, data):
                gradients = setup.gradients(model, data, info, batch_rows)
                source = (TaskSource if trial.whole.fits else Unmeasured)(gradients, model, site, setup.metric)
                sizes = row_count(data), least_rows, len(setup.cells)
                self._members[site] = Member(self._replica, source, self._settings.coding, *sizes)
        self._views: dict[int, list[View]] = defaultdict(lambda: list(map(View.first, self._blocks)))  # by cell
        self._states: dict[int, State] = {}

    def readings(self) -> dict[int, Reading]:
        return {site: member.reading() for site, member in self._members.items()}

    def parts(self) -> dict[int, dict[int, int]]:
        """The weights in each block of each."""
        parts = parts_of(self._blocks, self._settings)
        return {part.number: {block.number: block.size for block in part.blocks} for part in parts}

    def begin(self, blocks: Sequence[int]) -> None:
        self._states = {number: State(self._blocks[number], self._settings) for number in blocks}

    def saved(self) -> dict[int, Saved]:
        return {
            number: Saved(state.write(), {cell: views[number].write() for cell, views in self._views.items()})
            for number, state in self._states.items()
        }

    def restore(self, saved: Mapping[int, Saved]) -> None:
        for block in self._blocks:
            if block.number in self._states:
                self._states[block.number] = State.read(block, self._settings, saved[block.number].state)
            for cell, view in saved[block.number].views.items():
                self._views[cell][block.number] = View.read(block, view)

    def changes_for(self, cell: int, lost: Sequence[int], coarseness: float) -> dict[int, bytes]:
        views = self._views[cell]
        for number in self._states.keys() & lost:
            self._states[number] = State(self._blocks[number], self._settings, views[number].weights)
        states = self._states.items()
        return {number: owner.change_for(views[number], state, coarseness=coarseness) for number, state in states}

    def send(
        self, cell: int, changes: Mapping[int, bytes], members: Sequence[int], steering: Steering, present: Present
    ) -> dict[int, Sent]:
        own = {site: self._members[site] for site in members if site in self._members}
        views = self._views[cell] = [view.changed(changes[view.block.number]) for view in self._views[cell]]
        self._replica.load((view.block, view.weights) for view in views)
        with (
            quick_products(layout_of(self._model)),
            torch.autocast(self._device.type, torch.bfloat16, self._trial.align.bfloat16),
        ):
            messages = {site: self._messages(site, steering, present) for site in own}
            if new := [member for member in own.values() if member.wants_average]:
                self._replica.load((block, block.base) for block in self._blocks)
            for member in new:
                member.score_average()
        return {site: Sent(messages[site], member.reading()) for site, member in own.items()}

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

    def _messages(self, site: int, steering: Steering, present: Present) -> list[bytes]:
        """A member whose gradient is unsound sits the pass out."""
        seed = int(np.random.SeedSequence([self._trial.seed, site, steering.visits]).generate_state(1)[0])
        (torch.default_generator.manual_seed if self._device.type == "cpu" else torch.manual_seed)(seed)  # for dropout
        messages = self._members[site].send(steering, self._plan.rows, present=present)
        if messages:
            self._members[site].choose_rows(pool=self._trial.whole.pool)
        self._members[site].score_view()
        return messages or [b""] * len(self._blocks)


def start(shard: Shard, arguments: tuple[Mapping[str, Tensor], Sequence[int], set[str]]) -> None:
    shard.notes[Worker] = Worker(shard.setup, *arguments)


def call(shard: Shard, call: tuple[Any, ...] | None) -> Any:
    """A method of `Worker`, and its arguments."""
    return call and call[0](shard.notes[Worker], *call[1:])
