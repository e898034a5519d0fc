"""The simulator's worker on many threads. The arithmetic is the shipped one, and only its order in time differs."""

import math
import time
from collections import Counter
from contextlib import contextmanager
from functools import partial
from statistics import median

import numpy as np
import torch

from experiments.size.spread import quick
from experiments.size.spread.threads import Threaded, pool_of, product
from skerry.data.batches import row_count
from skerry.learning.simulate.whole.worker import BATCH_ROWS, Sent, Unmeasured, Worker
from skerry.learning.whole.member import Member
from skerry.learning.whole.replica import Replica
from skerry.learning.whole.task_source import TaskSource
from skerry.whole import owner
from skerry.whole.states import State

BATCH_ROWS["cpu"] = 3072  # many threads need large batches
FLOORS = 200
MOST_WAIT_S = 1.5  # for a member that is still scoring its pool. It then chooses from what it has, as a slow site does
FAR_SLOWER = 1.7  # than the usual rank and a spare one, which then takes the members
SLOWER = 1.5  # than a rank with small blocks or none, which then takes the large ones


class Deferred:
    """A block's sender, which codes in a thread of the pool."""

    def __init__(self, sender, pool):
        self.sender, self._pool = sender, pool

    def send(self, gradient, **options):
        return self._pool.submit(self.sender.send, gradient, **options)


class SpreadWorker(Worker):
    """Gradients go straight to their owners. Members choose their next rows while the owners step."""

    def __init__(self, ranks, setup, base):
        self._setup, threads = setup, setup.trial.threads
        self._places = min(ranks.count, max(map(len, setup.cells)))
        self._placed = [rank if rank < self._places else None for rank in range(ranks.count)]  # the others are spare
        Replica.floor_share = _seldom(Replica.floor_share)
        super().__init__(setup, base, self._sites(ranks.own), set())
        if not self._members:  # a spare rank must not stop the others to measure this
            self._replica.floor_share = lambda _: None
        self._ranks, self.spent_s, self._view_s = ranks, Counter(), 0.0
        self._pool, self._owners, self._roots = (pool_of(threads) for _ in range(3))
        self._idle, self._idlers = pool_of(1), pool_of(threads, 10)
        self._threaded = Threaded(self._model, self._pool, threads)
        quick.install(partial(product, self._pool, threads), self._roots)
        self._choosing, self.late = self._idle.submit(dict), {}
        self._by_size = sorted(self._blocks, key=lambda block: -block.size)
        self._loader, self._loading = pool_of(2), {}
        for member in self._members.values():
            self._defer(member)

    def begin(self, blocks):
        super().begin(blocks)
        self._hosted = self._ranks.shared(blocks)

    def changes_for(self, cell, lost, coarseness):
        assert not lost
        times_s = self._ranks.shared(self._view_s)
        self._move_blocks(times_s)
        self._move_members(times_s)
        views = self._views[cell]
        with self._timed("change"):
            return self._each_state(lambda number, state: owner.change_for(views[number], state, coarseness=coarseness))

    def send(self, cell, changes, members, steering, present):
        views = self._views[cell]
        began_s = time.monotonic()
        with self._timed("view"):
            numbers = [block.number for block in self._by_size]
            for view in self._pool.map(lambda number: views[number].changed(changes[number]), numbers):
                views[view.block.number] = view
        self._view_s += (time.monotonic() - began_s - self._view_s) / 4
        self._choosing_end_s = time.monotonic() + MOST_WAIT_S
        with self._timed("choosing"):
            self.late, self._threaded.pool = self._choosing.result(), self._pool
        self._members |= {site: self._restarted(site) for site in members if site in self._loading}
        own = {site: self._members[site] for site in members if site in self._members}
        with self._timed("gradient"), self._cast():
            if new := [member for member in own.values() if not member._average.rows]:
                self._replica.load((block, block.base) for block in self._blocks)
                self._threaded.refresh()
                for member in new:
                    member._source.shift.adjust(steering.adjusts, present)
                    member._adjusts = steering.adjusts
                    member.score_average()
            list(self._pool.map(lambda view: self._replica.put([(view.block, view.weights)]), views))
            self._replica.load()
            self._threaded.refresh()
            coding = {site: self._gradient(site, steering, present) for site in own}
            with self._timed("(coding)"):
                messages = {site: [each.result() for each in futures] for site, futures in coding.items()}
        for view in views:
            if view.block.number not in self._states:
                del vars(view)["weights"]  # which is half of the memory for views
        sent = {site: Sent([range(len(each)) for each in messages[site]], own[site].reading()) for site in own}
        self._threaded.pool, self._choosing_end_s = self._idlers, math.inf
        self._choosing = self._idle.submit(self._choose, own)
        with self._timed("swap"):
            parcels = [{b: {site: each[b] for site, each in messages.items()} for b in some} for some in self._hosted]
            self._inbox = self._ranks.swap(parcels)
        return sent

    def step(self, sent, steering):
        def stepped(number, state):
            received = sorted(each for parcel in self._inbox for each in parcel[number].items())
            messages = {site: quick.Ahead(self._pool, state.block, each) for site, each in received}
            result, written = owner.step(state, messages, steering), state.write()
            self._states[number] = State.read(state.block, self._settings, written)
            return result, len(written)

        with self._timed("step"):
            return self._each_state(stepped)

    def tensors(self, exact):
        self._choosing.result()
        return super().tensors(exact)

    def _sites(self, rank):
        place = self._placed[rank]
        return [] if place is None else [site for cell in self._setup.cells for site in cell[place :: self._places]]

    def _defer(self, member):
        member._senders = [Deferred(each, self._pool) for each in member._senders]
        return member

    def _move_members(self, times_s):
        """To a spare rank, where they begin as after a restart."""
        placed = self._placed
        slow = max((rank for rank, each in enumerate(placed) if each is not None), key=times_s.__getitem__)
        fast = min((rank for rank, each in enumerate(placed) if each is None), key=times_s.__getitem__, default=slow)
        if times_s[slow] > FAR_SLOWER * max(times_s[fast], median(times_s)):
            placed[slow], placed[fast] = None, placed[slow]
            self.spent_s["moves of members"] += 1
            if self._ranks.own in (slow, fast):
                infos = map(self._setup.info, self._sites(self._ranks.own))
                self._members = {}
                self._loading = {each.index: self._loader.submit(self._setup.data, each) for each in infos}

    def _restarted(self, site):
        setup, data = self._setup, self._loading.pop(site).result()
        gradients = setup.gradients(self._model, data, setup.info(site), BATCH_ROWS["cpu"])
        source = (TaskSource if self._trial.whole.fits else Unmeasured)(gradients, self._model, site, setup.metric)
        sizes = row_count(data), setup.training.least_rows, len(setup.cells)
        return self._defer(Member(self._replica, source, self._settings.coding, *sizes))

    def _move_blocks(self, times_s):
        """Shared machines slow down for minutes at a time. All ranks apply the same changes, which shows who has."""
        hosted = self._hosted
        loads = [sum(self._blocks[number].size for number in each) for each in hosted]
        busy = [rank for rank, load in enumerate(loads) if load > max(loads) / 2]
        slow = max(busy, key=times_s.__getitem__)
        fast = min((rank for rank in range(len(loads)) if rank not in busy), key=times_s.__getitem__, default=slow)
        if times_s[slow] > SLOWER * times_s[fast]:
            other = {slow: fast, fast: slow}.get(self._ranks.own)
            written = {number: state.write() for number, state in self._states.items() if other is not None}
            received = self._ranks.swap([written if rank == other else None for rank in range(len(loads))])
            if other is not None:
                self._states = {k: State.read(self._blocks[k], self._settings, v) for k, v in received[other].items()}
            hosted[slow], hosted[fast] = hosted[fast], hosted[slow]
            self.spent_s["moves"] += 1

    def _gradient(self, site, steering, present):
        member = self._members[site]
        torch.manual_seed(int(np.random.SeedSequence([self._trial.seed, site, steering.visits]).generate_state(1)[0]))
        futures = member.send(steering, self._plan.rows, present=present)
        member.score_view()
        assert futures, "a gradient is unsound"
        return futures

    def _choose(self, members):
        with self._cast():
            for member in members.values():
                member.choose_rows(lambda: time.monotonic() < self._choosing_end_s, self._trial.whole.pool)
                self.spent_s["pools cut short"] += time.monotonic() > self._choosing_end_s
        return {site: member.reading() for site, member in members.items()}

    def _each_state(self, function):
        states = sorted(self._states.items(), key=lambda each: -each[1].block.size)
        return dict(self._owners.map(lambda each: (each[0], function(*each)), states))

    def _cast(self):
        return torch.autocast("cpu", torch.bfloat16, self._trial.align.bfloat16)

    @contextmanager
    def _timed(self, name):
        began_s = time.monotonic()
        yield
        self.spent_s[name] += time.monotonic() - began_s


def _seldom(floor_share):
    """One measurement takes 15 s at 50M. So a rank's members share one, and renew it once in so many times."""
    found = []

    def shared(replica, draw):
        forward = vars(replica.model).pop("forward", None)
        found.append(found[-1] if len(found) % FLOORS else floor_share(replica, draw))
        vars(replica.model).update({"forward": forward} if forward else {})
        return found[-1]

    return shared
