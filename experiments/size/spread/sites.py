"""One member of each cell. Of two machines with the same ones, one takes gradients and the other scores rows."""

import copy
import math
import time
from contextlib import contextmanager
from types import SimpleNamespace

import numpy as np
import torch

from experiments.size.spread.threads import Threaded
from skerry.data.batches import row_count
from skerry.data.sifting import Drawn
from skerry.formats.manifest import Record
from skerry.lab.simulate.site import classes_of
from skerry.lab.simulate.whole.worker import Unmeasured
from skerry.learning.statistics.balance import pooled_mix
from skerry.merge.align.whole.gradients import Sender
from skerry.merge.align.whole.losses import Loss
from skerry.passes.whole.choosing import weighted
from skerry.passes.whole.member import Member
from skerry.passes.whole.replica import Replica

BATCH_ROWS = 1536  # that are scored at a time
FLOORS = 200  # One measurement takes 15 s at 50M. So a machine's members share one, and renew it once in so many times
FEWEST_CHOSEN = 0.7  # of the wanted rows. With fewer, rows that were not chosen fill the gradient up


class SharedReplica(Replica):
    """The model holds the arrays themselves, so it must have no constraints, statistics or teachers."""

    def __init__(self, setup, pool):
        super().__init__(copy.deepcopy(setup.initial), setup.visits.settings, contract=setup.task.contract)
        for name, values in self._arrays.items():
            self._tensors[name].data = torch.from_numpy(values)
        large = {each.pieces[0].name for each in self.blocks if each.kind == "matrix" and each.fineness == 1}
        self.threaded, self._pool, self._floors = Threaded(self.model, pool, setup.trial.threads, large), pool, []

    def load(self, weights=()):
        list(self._pool.map(lambda each: self.put([each]), weights))
        self.threaded.refresh()

    @contextmanager
    def enlarged(self, factor):
        with super().enlarged(factor):
            self.threaded.refresh()
            yield
        self.threaded.refresh()

    def floor_share(self, draw):
        with self.threaded.plain():
            self._floors.append(self._floors[-1] if len(self._floors) % FLOORS else super().floor_share(draw))
        return self._floors[-1]

    def add_gradient(self, sums, rows):
        return True

    def as_blocks(self, sums, rows):
        return iter(())


class Scorer(Unmeasured):
    """Its gradients are taken on the other machine."""

    def backward(self, watched=None):
        return Loss(math.nan, self._batch_rows)


class Sites:
    def __init__(self, setup, pool, sites):
        self._setup, self._pool, self.replica = setup, pool, SharedReplica(setup, pool)
        self._members, self._senders, model = {}, {}, self.replica.model
        infos, self.counts, self.records = [*map(setup.info, sites)], {}, {}
        for site, info, data in zip(sites, infos, pool.map(setup.data, infos), strict=True):
            assert setup.admits(info, data)
            source = Scorer(setup.gradients(model, data, info, BATCH_ROWS), model, site, setup.metric)
            sizes = row_count(data), setup.training.least_rows, len(setup.cells)
            self._members[site] = member = Member(self.replica, source, setup.visits.settings.coding, *sizes)
            member._senders = []
            self.counts[site] = setup.task.objective(setup.initial, data).class_counts(data)
            self.records[site] = Record(site, b"", row_count(data), 0, classes=classes_of(data, setup.task.meaning))

    def readings(self):
        return {site: member.reading() for site, member in self._members.items()}

    def take_counts(self, counts):
        """Of all sites' classes, so that no machine draws all rows."""
        counted = SimpleNamespace(kind="classes", class_counts=counts.get)
        vars(self._setup)["_fleet_mix"] = pooled_mix(sorted(counts), counted)

    def send(self, visit, job, views, deliver):
        """`deliver` gets each block and its message. Returns the rows, and when each part of the work ended."""
        replica, gradients, ends_s = self.replica, self._members[job.site]._source._gradients, []
        replica.load((view.block, view.weights) for view in views)
        gradients.shift.adjust(visit.steering.adjusts, visit.classes)
        numbers, weights = (each[: job.rows] for each in job.chosen or (np.zeros(0, int), np.zeros(0, np.float32)))
        if len(numbers) < FEWEST_CHOSEN * job.rows:
            random, own = np.random.default_rng([job.site, visit.number]), row_count(gradients.training_rows)
            plain = random.choice(own, min(own, job.rows - len(numbers)), replace=False)
            numbers, weights = np.append(numbers, plain), np.append(weights, np.ones(len(plain), np.float32))
        ends_s.append(time.monotonic())
        replica.model.train()
        with torch.autocast("cpu", torch.bfloat16), weighted(gradients, replica.model, torch.from_numpy(weights)):
            gradients.backward(Drawn.of(gradients.training_rows, torch.from_numpy(numbers)).batch)
        ends_s.append(time.monotonic())
        coding = self._setup.visits.settings.coding
        senders = self._senders.setdefault(job.site, [Sender(block, coding) for block in replica.blocks])

        def code(block):
            replica.threaded.check()
            deliver(block, senders[block.number].send(replica.threaded.gradient(block)))

        list(self._pool.map(code, sorted(replica.blocks, key=lambda block: -block.size)))
        return len(numbers), [*ends_s, time.monotonic()]

    def score(self, visit, job, views, has_time):
        """Returns the member's next reading and rows. What it has left out here is outdated by the other's messages."""
        replica, member = self.replica, self._members[job.site]
        self._senders.pop(job.site, None)
        with torch.autocast("cpu", torch.bfloat16):
            if not member._source._batch_rows:  # the first call sets the size of its batches for good
                member._source.begin_pass(visit.steering, BATCH_ROWS)
            member.send(visit.steering, BATCH_ROWS * max(1, round(job.rows / BATCH_ROWS)), present=visit.classes)
            if not member._average.rows:
                replica.load((block, block.base) for block in replica.blocks)
                member.score_average()
            replica.load((view.block, view.weights) for view in views)
            member.score_view()
            member._source.shift.take_leaning()  # which is to be that of the pool
            member.choose_rows(has_time, self._setup.trial.whole.pool)
        chosen = tuple(torch.cat(each).numpy() for each in zip(*member._source._chosen, strict=True))
        return member.reading(), chosen
