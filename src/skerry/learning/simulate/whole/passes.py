"""Takes the fleet through its whole passes, cohort after cohort, until its bytes are spent.

Progress is the share of those bytes that has gone. Each block's owners follow each other on a list that is fixed at the
start, so that the others can relay for a site that has yet to pay for owning.
"""

import math
import random
import sys
from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from itertools import zip_longest
from typing import Any, NamedTuple

import numpy as np
from torch import Tensor, nn

from skerry.learning.simulate.fleet import Fleet
from skerry.learning.simulate.trial import WholePasses
from skerry.learning.simulate.whole import worker
from skerry.learning.simulate.whole.ledger import Ledger, OutOfBytes
from skerry.learning.simulate.whole.worker import Survey, Worker
from skerry.tasks.model import layout_of
from skerry.whole.class_mix import wants_adjustment
from skerry.whole.owner import Sent, Stepped
from skerry.whole.steps import Pace

Weights = Mapping[str, Tensor]

PASS_BITS = 3.0  # a guess at what a pass costs a member for each weight, until one has shown it
CAUTION = 1.5  # passes, that the mean site leaves unspent
ACK_SHARE, VIEW_BITS, STATE_BITS = 0.03, 3, 12  # guesses at what owning costs, beside one copy of each change
TENURE_SHARE = 0.24  # of a site's bytes: the most that owning a block should take before it is handed over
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
    return Passed(run.weights(), run.adjusts, run.figures())


def pace_at(settings: WholePasses, progress: float, share: float) -> Pace:
    """For a pass that takes this share of them all. The rate rises, stays and falls, and the decay follows it."""
    rate = max(0.0, min(1.0, progress / settings.warm_up, (1 - progress) / settings.tail))
    area = 1 - (settings.warm_up + settings.tail) / 2
    return Pace(rate, min(0.5, settings.decay * rate * share / area))


class _Run:
    def __init__(self, fleet: Fleet, base: Weights, ledger: Ledger, deaths: Mapping[int, float]) -> None:
        self._fleet, self._ledger, self._deaths = fleet, ledger, deaths
        self._trial, self._settings = (trial := fleet.setup.trial), trial.whole
        self._random = random.Random(trial.seed)
        order = self._random.sample(range(trial.sites), trial.sites)
        fleet.scatter(worker.start, [(base, order[each :: fleet.workers]) for each in range(fleet.workers)])
        surveys: dict[int, Survey] = self._gather(Worker.survey)
        self._sites = [site for site in order if site in surveys]
        count = max(1, round(len(self._sites) / self._settings.members))
        self._cohorts: list[list[int]] = [each.tolist() for each in np.array_split(self._sites, count)]
        self.adjusts, worths, weights = _weighed([surveys[site] for site in self._sites])
        self._shares = dict(zip(self._sites, (count * weights / weights.sum()).tolist(), strict=True))
        self._sizes: dict[int, int] = self._gather(Worker.sizes)
        by_size = sorted(self._sizes, key=lambda block: -self._sizes[block])
        self._hosted = [by_size[fleet.workers - 1 - each :: fleet.workers] for each in range(fleet.workers)]
        fleet.scatter(worker.call, [(Worker.begin, blocks, self.adjusts, worths) for blocks in self._hosted])
        self._lists = self._list_owners(by_size)
        self._tenure, self._owners = 0, dict(self._lists[0])
        self._pass_bytes = PASS_BITS * sum(self._sizes.values()) / 8  # of a member
        self.progress, self.passes, self._counts, self._busiest_bytes = 0.0, 0, Counter[str](), 0.0

    def take_pass(self) -> bool:
        """Returns False once there are no more."""
        ledger, cohort, before = self._ledger, self.passes % len(self._cohorts), self._ledger.spent.copy()
        usable_bytes = ledger.allowance_bytes - CAUTION * self._pass_bytes
        share = max(self._pass_bytes / max(1.0, usable_bytes), 1 / MOST_LAPS) / len(self._cohorts)
        alive = [site for site in self._sites if self._is_alive(site)]
        if self.progress + share > 1 or not any(map(self._can_pay, alive)):
            return False
        self._keep_owners(alive)
        if members := list(filter(self._can_pay, self._cohorts[cohort])):
            began_bytes = ledger.spent.sum()
            self._pass(cohort, members, pace_at(self._settings, self.progress + share / 2, share))
            cost_bytes = (ledger.spent.sum() - began_bytes) / len(members)
            self._pass_bytes += (cost_bytes - self._pass_bytes) / min(self.passes + 1, len(self._cohorts))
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

    def _pass(self, cohort: int, members: list[int], pace: Pace) -> None:
        """A member that misses the pass still needs its changes."""
        changes: dict[int, bytes] = self._gather(Worker.changes_for, cohort)
        present = [site for site in members if self._random.random() >= self._trial.align.late]
        messages: dict[int, list[bytes]] = self._gather(Worker.send, cohort, changes, present)
        for site in present:
            for owner, size_bytes in self._by_owner(enumerate(messages[site])):
                self._ledger.send("up", site, owner, size_bytes)
        self._ledger.spread("down", self._by_owner(changes.items()), members)
        inboxes = (
            {b: {s: Sent(self._shares[s], messages[s][b]) for s in present} for b in own} for own in self._hosted
        )
        parts: list[dict[int, Stepped]] = self._fleet.scatter(worker.call, [(Worker.step, i, pace) for i in inboxes])
        self._counts.update(bounded=sum(len(each.bounded) for part in parts for each in part.values()))

    def _list_owners(self, by_size: Sequence[int]) -> list[dict[int, int]]:
        """For each tenure. A block goes to the site that has the least to own so far, from each cohort in turn."""
        tenures = math.ceil(self._owning_bytes(by_size[0]) / self._ledger.allowance_bytes / TENURE_SHARE)
        in_turn = (site for sites in zip_longest(*self._cohorts) for site in sites if site is not None)
        lists, owned = [dict[int, int]() for _ in range(tenures)], dict.fromkeys(in_turn, 0)
        for block in by_size:
            for owners in lists:
                owners[block] = site = min(owned, key=owned.__getitem__)
                owned[site] += self._sizes[block]
        return lists

    def _keep_owners(self, alive: Sequence[int]) -> None:
        """An owner that cannot pay is as good as lost. Its block goes to the site with the most to spare."""
        ledger, lost = self._ledger, self._settings.lost
        tenure, done = divmod(self.progress * len(self._lists), 1)
        self._reserve(int(tenure), done)
        if gone := [b for b, site in self._owners.items() if self._random.random() < lost or not self._can_pay(site)]:
            for block, sizes in sorted(self._gather(Worker.recover, gone).items()):
                owner = self._owners[block] = self._richest(alive)
                ledger.reserved[owner] += self._tenure_bytes(block)
                for cohort, size_bytes in sizes.items():
                    ledger.send("handover", self._richest(self._cohorts[cohort]), owner, size_bytes)
            self._counts.update(lost_owners=len(gone))
        if self._tenure < tenure:
            self._tenure = int(tenure)
            heirs = {b: site for b, site in self._lists[self._tenure].items() if site != self._owners[b]}
            for block, size_bytes in sorted(self._gather(Worker.hand_over, list(heirs)).items()):
                heir = heirs[block] if self._can_pay(heirs[block]) else self._richest(alive)
                if ledger.left(self._owners[block]) > CAUTION * size_bytes:
                    ledger.send("handover", self._owners[block], heir, size_bytes)
                    self._owners[block] = heir

    def _reserve(self, tenure: int, done: float) -> None:
        reserved, last = self._ledger.reserved, len(self._lists) - 1
        reserved[:] = 0
        for number, owners in enumerate([self._owners, *self._lists[self._tenure + 1 :]], self._tenure):
            for block, site in owners.items():
                handover_bytes = self._sizes[block] * (VIEW_BITS * len(self._cohorts) + STATE_BITS) / 8
                reserved[site] += self._tenure_bytes(block) * min(1, max(0, number + 1 - tenure - done))
                reserved[site] += handover_bytes * (number < last)

    def _tenure_bytes(self, block: int) -> float:
        return self._owning_bytes(block) / len(self._lists)

    def _owning_bytes(self, block: int) -> float:
        """Through all passes. A large model has such small shares that no block ever changes its owner."""
        share = self._sizes[block] / sum(self._sizes.values())
        return share * self._ledger.allowance_bytes * (len(self._cohorts) + ACK_SHARE * len(self._sites))

    def _by_owner(self, messages: Iterable[tuple[int, bytes]]) -> list[tuple[int, int]]:
        sizes = Counter[int]()
        for block, message in messages:
            sizes[self._owners[block]] += len(message)
        return list(sizes.items())

    def _richest(self, sites: Sequence[int]) -> int:
        return max(
            sites, key=lambda site: (self._is_alive(site), self._ledger.left(site) - self._ledger.reserved[site])
        )

    def _can_pay(self, site: int) -> bool:
        return self._is_alive(site) and self._ledger.left(site) > self._pass_bytes

    def _is_alive(self, site: int) -> bool:
        return self._deaths.get(site, 2) > self.progress

    def _gather(self, *call: Any) -> dict[int, Any]:
        return {key: value for part in self._fleet.each_shard(worker.call, call) for key, value in part.items()}


def _weighed(surveys: Sequence[Survey]) -> tuple[bool, Tensor | None, np.ndarray]:
    """Whether the loss is adjusted, what a row of each class counts for if that differs, and each site's weight."""
    rows = np.array([each.rows for each in surveys], float)
    if counts := [each.classes for each in surveys if each.classes is not None]:
        classes = nn.utils.rnn.pad_sequence(counts, batch_first=True).double()
        worths = 1 / (classes.sum(0) + 1)
        return False, worths, (classes @ worths).numpy()
    evidence = np.average([each.evidence for each in surveys], axis=0, weights=rows)
    return wants_adjustment(evidence, rows.sum()), None, rows
