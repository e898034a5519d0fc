"""A machine as an owner. Two make each step from the same state, and the first to finish hands the state on."""

import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import CancelledError
from contextlib import suppress

import numpy as np
import torch

from experiments.size.spread import quick
from experiments.size.spread.threads import pool_of, product
from skerry.merge.align.whole import owner, wire
from skerry.merge.align.whole.blocks import spread
from skerry.merge.align.whole.rounding import Rounded, spacing_for
from skerry.merge.align.whole.states import FINEST_BITS, State

MEASURED = 50  # of so many states, one is really packed, for its length
EIGH_THREADS = 4


def groups_of(blocks):
    """The numbers of blocks that are owned together: each large one by itself, and all the others."""
    largest = max(block.size for block in blocks)
    large = [block.number for block in blocks if 2 * block.size > largest]
    return [*([each] for each in large), [block.number for block in blocks if block.number not in large]]


class Owning:
    def __init__(self, mesh, mailbox, pool, setup, blocks, views):
        self._mesh, self._mailbox, self._pool, self._blocks, self._views = mesh, mailbox, pool, blocks, views
        self._settings, self._groups, threads = setup.visits.settings, groups_of(blocks), setup.trial.threads
        self._inbox, self._owners, self._own = defaultdict(dict), pool_of(16), threading.local()
        self._newest, self._lost, lone = 0, set(), pool_of(2, min(threads, EIGH_THREADS))

        def checked_product(left, right):
            if getattr(self._own, "step", None) in self._lost:
                raise CancelledError
            return product(pool, threads, left, right)

        def eigh(matrix):
            is_urgent = hasattr(self._own, "step") and self._own.step and len(matrix) >= 512
            return lone.submit(torch.linalg.eigh, matrix).result() if is_urgent else torch.linalg.eigh(matrix)

        quick.install(checked_product, eigh)

    def gradient(self, number, block, site, message):
        if message and number >= self._newest:
            self._inbox[number][block, site] = quick.Ahead(self._pool, self._blocks[block], message)
        self._mailbox.put(("gradient", number, block, site), None)

    def state(self, number, group, written):
        """As it is after that pass."""
        states = {each: State.read(self._blocks[each], self._settings, written[each]) for each in written}
        self._mailbox.put(("state", number, group), states)

    def hand_on(self, number, group, ranks):
        written = self._mailbox.get(("written", number, group))
        self._mesh.send([each for each in ranks if each != self._mesh.own], "state", number, group, written)
        if self._mesh.own in ranks:
            self.state(number, group, written)

    def step(self, number, group, sites, steering, following):
        """With the gradients of these sites, and any others that have come."""
        began_s, spent_s = time.monotonic(), Counter()
        states = self._mailbox.get(("state", number - 1, group))
        self._mailbox.get(("applied", number))
        spent_s["state"] = time.monotonic() - began_s

        def stepped(block):
            self._own.step, state = (number, group), states[block]
            for site in sites:
                self._mailbox.get(("gradient", number, block, site))
            messages = {site: each for (at, site), each in self._inbox[number].copy().items() if at == block}
            for each in messages.values():
                each.copies.result()
            spent_s["reads"] = time.monotonic() - began_s
            result = owner.step(state, messages, steering)
            spent_s["step"] = time.monotonic() - began_s
            view, settings = self._views[following[0]][block], self._settings.coding
            return result, len(messages), view.change_to(_rounded(state), settings, state.rule.steep, following[1])

        results = dict(zip(states, self._owners.map(stepped, states), strict=True))
        spent_s["change"] = time.monotonic() - began_s
        self._mailbox.put(("stepped", number, group), (states, {k: each[2] for k, each in results.items()}))
        summary = {block: (result, count, len(change)) for block, (result, count, change) in results.items()}
        self._mesh.send([0], "stepped", number, group, summary, spent_s)

    def won(self, number, group, following, ranks):
        states, changes = self._mailbox.get(("stepped", number, group))
        self._mesh.send(ranks, "put", ("change", number + 1, following, group), changes)
        weights = {block: _rounded(state) for block, state in states.items()} if number % MEASURED == 1 else {}
        written = {block: state.write().narrowed() for block, state in states.items()}
        self._mailbox.put(("written", number, group), written)
        for block, each in weights.items():
            assert np.array_equal(each, State.read(self._blocks[block], self._settings, written[block]).weights)
            self._mesh.send([0], "measured", block, written[block].packed_bytes())

    def lost(self, number, group):
        self._lost.add((number, group))

    def change(self, number, group, following, ranks):
        """For the visit after that pass, if the step did not foresee it."""
        written, (cell, coarseness), changes = self._mailbox.get(("written", number, group)), following, {}
        self._mailbox.get(("applied", number))
        for block, each in written.items():
            state = State.read(self._blocks[block], self._settings, each)
            changes[block] = owner.change_for(self._views[cell][block], state, coarseness)
        self._mesh.send(ranks, "put", ("change", number + 1, following, group), changes)
        self._mesh.send([0], "changed", {block: len(each) for block, each in changes.items()})

    def forget(self, before):
        self._newest = before + 1
        for each in [each for each in [*self._inbox] if each <= before]:
            del self._inbox[each]
        for kind in "gradient", "state", "stepped", "written", "applied":
            with suppress(RuntimeError):
                self._mailbox.forget(kind, before - 1)


def _rounded(state):
    """The weights that `State.write` gives. So a large block's change need not wait for its momentum's rounding."""
    block = state.block
    if block.kind != "matrix":
        return State.read(block, state.settings, state.write()).weights
    moved = state.weights - block.base
    spacing = max(state.settings.coding.state_grid * state.rule.stride, spacing_for(FINEST_BITS) * spread(moved))
    return block.freed(block.base + Rounded.on(moved, int(wire.rung_of(spacing))).values())
