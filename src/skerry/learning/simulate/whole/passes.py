"""Takes the fleet through its whole passes, cell after cell, until its bytes are spent.

Progress is the share of those bytes that has gone. The members of a cell with the most to spare own its pass's blocks.
"""

import random
import sys
from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from itertools import cycle
from typing import Any, NamedTuple

from torch import Tensor

from skerry.learning.simulate.fleet import Fleet
from skerry.learning.simulate.whole import worker
from skerry.learning.simulate.whole.ledger import Ledger, OutOfBytes
from skerry.learning.simulate.whole.worker import Sent, Worker
from skerry.tasks.model import layout_of
from skerry.whole.owner import Stepped
from skerry.whole.steering import Reading, Steering, steer

Weights = Mapping[str, Tensor]

PASS_BITS = 3.0  # a guess at what a pass costs a member for each weight, until one has shown it
CAUTION = 1.5  # passes, that the mean site leaves unspent
MOST_LAPS, TRACES = 256, 10


class Passed(NamedTuple):
    weights: Weights
    adjusts: bool
    figures: dict[str, float]


def take_passes(
    fleet: Fleet,
    base: Weights,
    allowance_bytes: float,
    deaths: Mapping[int, float],
    scores: Callable[[Weights], dict[str, float]],
) -> Passed:
    """`allowance_bytes` is what each site may send. `deaths` has the progress at which a site is gone."""
    run, traced = _Run(fleet, base, Ledger(fleet.setup.costs, allowance_bytes), deaths), 0
    with suppress(OutOfBytes):
        while run.take_pass():
            if fleet.setup.trial.align.trace and traced < (traced := int(TRACES * run.progress)):
                print(f"{run.progress:.2f}", run.passes, scores(run.weights()), file=sys.stderr, flush=True)
    return Passed(run.weights(), run.steering.adjusts, run.figures())


class _Run:
    def __init__(self, fleet: Fleet, base: Weights, ledger: Ledger, deaths: Mapping[int, float]) -> None:
        self._fleet, self._ledger, self._deaths = fleet, ledger, deaths
        self._trial, self._settings = (trial := fleet.setup.trial), trial.whole
        self._random = random.Random(trial.seed)
        order = [site for cell in fleet.setup.cells for site in cell]
        fleet.scatter(worker.start, [(base, order[each :: fleet.workers]) for each in range(fleet.workers)])
        self._readings: dict[int, Reading] = self._gather(Worker.readings)
        self._sites, self.steering = sorted(self._readings), Steering()
        self._cells = [[site for site in cell if site in self._readings] for cell in fleet.setup.cells]
        self._sizes: dict[int, int] = self._gather(Worker.sizes)
        self._by_size = by_size = sorted(self._sizes, key=lambda block: -self._sizes[block])
        self._hosted = [by_size[fleet.workers - 1 - each :: fleet.workers] for each in range(fleet.workers)]
        fleet.scatter(worker.call, [(Worker.begin, blocks) for blocks in self._hosted])
        self._owners: dict[int, int] = {}
        self._pass_bytes = PASS_BITS * sum(self._sizes.values()) / 8  # of a member
        self.progress, self.passes, self._counts, self._busiest_bytes = 0.0, 0, Counter[str](), 0.0

    def take_pass(self) -> bool:
        """Returns False once there are no more."""
        ledger, cell, before = self._ledger, self.passes % len(self._cells), self._ledger.spent.copy()
        usable_bytes = ledger.allowance_bytes - CAUTION * self._pass_bytes
        share = max(self._pass_bytes / max(1.0, usable_bytes), 1 / MOST_LAPS) / len(self._cells)
        alive = [site for site in self._sites if self._is_alive(site)]
        if self.progress + share > 1 or not any(map(self._can_pay, alive)):
            return False
        if members := list(filter(self._can_pay, self._cells[cell])):
            began_bytes = ledger.spent.sum()
            readings = {site: self._readings[site] for site in members}
            self.steering = steer(self._settings.settings, self.steering, readings, self.progress, share)
            self._counts.update(f"left_out_{site}" for site in self.steering.left_out)
            self._pass(cell, members)
            cost_bytes = (ledger.spent.sum() - began_bytes) / len(members)
            self._pass_bytes += (cost_bytes - self._pass_bytes) / min(self.passes + 1, len(self._cells))
        self.passes += 1
        self._busiest_bytes += float((ledger.spent - before).max())
        self.progress = max(float(ledger.spent[alive].mean()) / usable_bytes, self.progress + share / 8)
        return True

    def weights(self) -> Weights:
        calls = [(Worker.tensors, self._gather(Worker.exact)), *[None] * (self._fleet.workers - 1)]
        weights: Weights = self._fleet.scatter(worker.call, calls)[0]
        return weights

    def figures(self) -> dict[str, float]:
        """Sizes are in models a site. `whole_h` is the time that each pass's busiest site sends for, added up."""
        setup, ledger = self._fleet.setup, self._ledger
        model_bytes = layout_of(setup.initial).model_bytes
        parts = {f"{name}_models": each / len(self._sites) / model_bytes for name, each in ledger.by_purpose.items()}
        sending_h = self._busiest_bytes / setup.costs.rate_bytes_s / 3600
        counts = {"whole_passes": self.passes, "progress": self.progress, **self._counts, "whole_h": sending_h}
        most = {
            "most_models": float(ledger.spent.max()) / model_bytes,
            "allowed_models": ledger.allowance_bytes / model_bytes,
        }
        return counts | {"whole_models": sum(parts.values())} | most | parts

    def _pass(self, cell: int, members: list[int]) -> None:
        """A member that misses the pass still needs its changes. An owner pays for passing its state on at once."""
        ledger = self._ledger
        self._owners = dict(zip(self._by_size, cycle(sorted(members, key=ledger.left, reverse=True))))
        lost = [block for block in self._by_size if self._random.random() < self._settings.lost]
        changes: dict[int, bytes] = self._gather(Worker.changes_for, cell, lost)
        present = [site for site in members if self._random.random() >= self._trial.align.late]
        sent: dict[int, Sent] = self._gather(Worker.send, cell, changes, present, self.steering)
        for site in present:
            self._readings[site] = sent[site].reading
            for owner, size_bytes in self._by_owner(enumerate(sent[site].messages)):
                ledger.send("up", site, owner, size_bytes)
        inboxes = ({block: {s: sent[s].messages[block] for s in present} for block in own} for own in self._hosted)
        parts = self._fleet.scatter(worker.call, [(Worker.step, each, self.steering) for each in inboxes])
        stepped: list[tuple[int, tuple[Stepped, int]]] = sorted(each for part in parts for each in part.items())
        for block, (_, size_bytes) in stepped:
            others = (site for site in members if site != self._owners[block])
            ledger.send("state", self._owners[block], max(others, key=ledger.left, default=members[0]), size_bytes)
        ledger.spread("down", self._by_owner(changes.items()), members)
        self._counts.update(bounded=sum(len(each.bounded) for _, (each, _) in stepped), lost_states=len(lost))

    def _by_owner(self, messages: Iterable[tuple[int, bytes]]) -> list[tuple[int, int]]:
        sizes = Counter[int]()
        for block, message in messages:
            sizes[self._owners[block]] += len(message)
        return list(sizes.items())

    def _can_pay(self, site: int) -> bool:
        return self._is_alive(site) and self._ledger.left(site) > self._pass_bytes

    def _is_alive(self, site: int) -> bool:
        return self._deaths.get(site, 2) > self.progress

    def _gather(self, *call: Any) -> dict[int, Any]:
        return {key: value for part in self._fleet.each_shard(worker.call, call) for key, value in part.items()}
