"""Stands in for the simulator's `Fleet` at the first rank, and leads the other machines through each pass."""

import json
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from queue import Empty, SimpleQueue
from statistics import fmean, median

from experiments.size.spread.mesh import Mailbox, Mesh
from experiments.size.spread.owning import groups_of
from experiments.size.spread.pacing import Pacing
from experiments.size.spread.worker import Job, Visit, places_of
from skerry.lab.simulate.whole import worker
from skerry.lab.simulate.whole.worker import Sent
from skerry.merge.align.whole.parts import parts_of

PATIENCE_S = 300  # for any step. The run then ends, and can be resumed
RESUMED = 0.05  # the coarseness of the one change that gives all cells their views in a resumed run
LIMITS = {
    "end": 0,  # the Unix time by which all passes are to be made. Members take fewer rows to that end
    "most_rows": 18432,
    "quorum": 0.85,  # of the members, for which a pass waits however long they take
    "grace": 1.12,  # times the members' time, for which it waits for the others
}


class SpreadFleet:
    workers = 1

    def __init__(self, setup, blocks, hosts, port, limits_file):
        self.setup, self._blocks, self._groups, self._limits_file = setup, blocks, groups_of(blocks), limits_file
        self.events, self.mailbox, self.pacing = SimpleQueue(), Mailbox(), Pacing(places_of(len(hosts)))
        assert len(self.pacing.takers) == max(map(len, setup.cells)), "there must be two machines for each member"
        self.mesh, self._others = Mesh(hosts, 0, port, self._receive), range(1, len(hosts))
        self.number, self.known, self.records, self.limits = 0, {}, {}, dict(LIMITS)
        self.noted, self.totals = defaultdict(list), defaultdict(float)  # since the last report, and in all
        self.following, self.visits_left = None, 1  # as the course foresees them
        self._chosen, self._state_bytes, self._foreseen, self._lengths = {}, defaultdict(int), None, {}
        self._overhead_s, self._began_s, self._time_s, counts = 3.0, None, 3.0, {}
        for _, (_, readings, some, records) in (self._next("ready") for _ in self._others):
            self.known, counts, self.records = self.known | readings, counts | some, self.records | records
        self.mesh.send(self._others, "put", ("counts", 0), counts)

    def scatter(self, function, arguments):
        ((first, *others),) = arguments
        return [None if function is worker.start else getattr(self, first.__name__)(*others)]

    def each_shard(self, function, call):
        return self.scatter(function, [call])

    def readings(self):
        return dict(self.known)

    def parts(self):
        parts = parts_of(self._blocks, self.setup.visits.settings)
        return {part.number: {block.number: block.size for block in part.blocks} for part in parts}

    def begin(self, _, written=None):
        self.number += 2 * bool(written)
        self._holders = [each[0] for each in self.pacing.owners(len(self._groups))]
        for group, (blocks, rank) in enumerate(zip(self._groups, self._holders, strict=True)):
            self.mesh.send(
                [rank], "put", ("written", self.number, group), {k: (written or {}).get(k, b"") for k in blocks}
            )
        self.mesh.send(self._others, "put", ("applied", self.number), None)

    def restore(self, written):
        self.begin(None, written)
        self.changes_for(0, [], RESUMED)
        self.mesh.send(self._others, "visit", Visit(self.number + 1, self._foreseen, None, (), []), None)
        for group, (blocks, rank) in enumerate(zip(self._groups, self._holders, strict=True)):
            self.mesh.send([rank], "put", ("written", self.number + 1, group), {k: written[k] for k in blocks})
        self.number, self._foreseen = self.number + 1, None

    def ask_for_states(self):
        """Returns a function that waits for them."""
        for group, rank in enumerate(self._holders):
            self.mesh.send([rank], "hand_on", self.number, group, [0])
        self.mailbox.forget("state", self.number - 1)
        futures = [self.mailbox.future(("state", self.number, group)) for group in range(len(self._groups))]
        return lambda: {block: each for some in futures for block, each in some.result().items()}

    def changes_for(self, cell, lost, coarseness):
        assert not lost
        if self._foreseen != (cell, coarseness):
            self._foreseen, self.totals["unforeseen"] = (cell, coarseness), self.totals["unforeseen"] + 1
            for group, rank in enumerate(self._holders):
                self.mesh.send([rank], "change", self.number, group, self._foreseen, [*self._others])
            self._lengths = {k: v for _ in self._groups for k, v in self._next("changed")[1][1].items()}
        return {block: range(length) for block, length in self._lengths.items()}

    def send(self, cell, _, members, steering, classes):
        """A member that misses the pass is charged as if it had sent its gradient."""
        pacing, time_s, self.number = self.pacing, self._members_time_s(), self.number + 1
        pacing.swap()
        self._owners, most = pacing.owners(len(self._groups)), min(self.limits["most_rows"], self.setup.visits.rows)
        visit, jobs = Visit(self.number, self._foreseen, steering, classes, self._owners), {}
        for site, rank in zip(self.setup.cells[cell], pacing.takers, strict=False):
            if site in members:
                jobs[rank] = Job(site, pacing.rows(rank, time_s, most), True, self._chosen.pop(site, None))
                jobs[pacing.twin(rank)] = Job(site, round(1.05 * pacing.rows(None, time_s, most)), False)
        for rank in self._others:
            self.mesh.send([rank], "visit", visit, jobs.get(rank))
        for group, (rank, owners) in enumerate(zip(self._holders, self._owners, strict=True)):
            self.mesh.send([rank], "hand_on", self.number - 1, group, owners)
        self._sent = self._gathered({rank: job for rank, job in jobs.items() if job.is_gradient}, time_s)
        usual = {block: round(fmean(each[block] for each in self._sent.values())) for block in self._lengths}
        lengths = {site: self._sent.get(site, usual) for site in members}
        return {site: Sent({k: range(v) for k, v in lengths[site].items()}, self.known[site]) for site in members}

    def step(self, _, steering):
        self.mesh.send(self._others, "closed", self.number)
        for group, owners in enumerate(self._owners):
            self.mesh.send(owners, "step", self.number, group, [*self._sent], steering, self.following)
        takers, began_s = self.pacing.takers, time.monotonic()
        ranks, left, results = [*takers, *map(self.pacing.twin, takers)], {*range(len(self._groups))}, {}
        while left:
            rank, (_, number, group, summary, spent_s) = self._next("stepped")
            if number == self.number and group in left:
                self.mesh.send([rank], "won", number, group, self.following, ranks)
                self.mesh.send({*self._owners[group]} - {rank}, "lost", number, group)
                self._holders[group], left, results = rank, left - {group}, results | summary
                self._note(**spent_s)
        self._foreseen, self._lengths = self.following, {block: each[2] for block, each in results.items()}
        self._note(owners=time.monotonic() - began_s, used=fmean(each[1] for each in results.values()))
        return {block: (each[0], self._state_bytes[block]) for block, each in results.items()}

    def _members_time_s(self):
        with suppress(OSError, ValueError):
            self.limits |= json.loads(Path(self._limits_file).read_text())
        now_s = time.monotonic()
        if self._began_s:
            self._note(whole=now_s - self._began_s)
            self._overhead_s += (
                min(now_s - self._began_s - self._time_s, 2 * self._overhead_s + 1) - self._overhead_s
            ) / 15
        each_s = (self.limits["end"] - time.time()) / max(10, self.visits_left) if self.limits["end"] else 1e3
        self._began_s, self._time_s = now_s, max(0.1, each_s - self._overhead_s)
        return self._time_s

    def _gathered(self, jobs, time_s):
        began_s, sent, times_s, rows = time.monotonic(), {}, [], 0
        self.totals["asked"] += (asked := len(jobs))
        while jobs.keys() - self.pacing.gone:
            has_quorum = len(sent) >= self.limits["quorum"] * (asked - len(jobs.keys() & self.pacing.gone))
            left_s = (
                began_s + self.limits["grace"] * max(time_s, median(times_s)) - time.monotonic() if has_quorum else None
            )
            if not (event := self._next("sent", left_s)):
                break
            rank, (_, number, site, taken, lengths, report) = event
            if number == self.number:
                sent[site], rows = lengths, rows + taken
                times_s.append(time.monotonic() - began_s)
                self.pacing.timed_visit(rank, taken, times_s[-1])
                self._note(**report, rows=taken, has_chosen=bool(jobs.pop(rank).chosen))
        for rank, job in jobs.items():
            self.pacing.timed_visit(rank, job.rows, time.monotonic() - began_s, has_missed=True)
        self._note(members=time.monotonic() - began_s, aim=time_s, missed=len(jobs))
        self.totals["gradients"] += len(sent)
        self.totals["rows"] += rows
        return sent

    def _note(self, **figures):
        for name, each in figures.items():
            self.noted[name].append(each)

    def _next(self, kind, wait_s=None):
        """The next event of this kind and its sender, or None after that wait."""
        end_s = time.monotonic() + (PATIENCE_S if wait_s is None else wait_s)
        while True:
            try:
                rank, event = self.events.get(timeout=max(0, end_s - time.monotonic()))
            except Empty:
                if wait_s is None:
                    raise
                return None
            match event:
                case None:
                    print(f"rank {rank} is gone", flush=True)
                    self.pacing.gone.add(rank)
                    if wait_s is None and kind == "sent":
                        return rank, (kind, -1, *[None] * 4)
                case "speed", row_s:
                    self.pacing.timed_forward(rank, row_s)
                case "measured", block, size:
                    self._state_bytes[block] = size
                case "scored", site, reading, chosen:
                    self.known[site], self._chosen[site] = reading, chosen
                    self.totals["pools"] += 1
                    self.totals["pooled"] += reading.trained.rows
                    self._note(pool=reading.trained.rows)
                case _ if event[0] == kind:
                    return rank, event

    def _receive(self, sender, value):
        if value and value[0] == "state":
            self.mailbox.put(value[:3], value[3])
        else:
            self.events.put((sender, value))
