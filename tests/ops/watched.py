"""A made-up fleet on a made-up clock, for the real `Watcher` to ask."""

import asyncio
import sqlite3
from collections import Counter, defaultdict
from functools import cache
from random import Random

from msgspec.structs import replace

from skerry.daemon.inspection import STATUS, answer_inspection
from skerry.formats.align import AlignStatus
from skerry.formats.current import Current, Sums
from skerry.formats.tally import Tally
from skerry.ops.watch.logbook import Logbook
from skerry.ops.watch.watcher import Watcher
from skerry.planning.planner import plan_for
from tests.ops.test_status import snapshot
from tests.planning.test_align import request

HANDSHAKE_BYTES, PACKET_BYTES = 3000, 400


@cache
def plan_of(sites, observer_bytes=108_000):
    plan = plan_for(request(sites, duration_s=72 * 3600))
    return replace(plan, cutoff_s=48 * 3600, budget=replace(plan.budget, observer_bytes=observer_bytes))


def current_of(passes, recalls, rows=100, losses=(1.0,), weight=1000):
    """A site has that many withheld rows of each class for which it has a recall."""
    counts = [0 if each is None else rows for each in recalls]
    found = [(each or 0) * count / 100 for each, count in zip(recalls, counts, strict=True)]
    sums = Sums(sum(counts), Tally("classes", [found, counts]), tuple(counts))
    return Current(f"model {passes}", passes, weight, tuple(losses), sums)


class Fleet:
    def __init__(self, plan, *, keeps_connections=True):
        self.plan, self.keeps_connections, self.now_s, self.end_s = plan, keeps_connections, -60.0, 71 * 3600
        self.sent, self.asked, self.down, self.changes = Counter(), defaultdict(list), {}, defaultdict(dict)
        self.database, self.pid, self.suspicions = sqlite3.connect(":memory:"), 1, {}
        self.restart_watch()

    def restart_watch(self):
        self.watcher, self.connected = Watcher(self.plan, Logbook(self.database, self.plan)), set()
        self.watcher.now_s = lambda: self.now_s

    async def inspect(self, question, sites):
        (site,) = sites
        name = self.plan.site(site).name
        self.asked[site].append(self.now_s)
        if site in self.down:
            return {}, {name: self.down[site]}
        self.sent[site] += HANDSHAKE_BYTES * (site not in self.connected or not self.keeps_connections)
        self.connected.add(site)
        fields = {"bytes_by_purpose": {"observer": self.sent[site]}, "elapsed_s": self.now_s} | self._progress()
        answer = snapshot(name, [Random(step).random() for step in range(12)], **fields | self.changes[site])
        answer = replace(answer, score={"accuracy": 90.0} if answer.site.model_digest else None, pid=self.pid)
        answer = replace(answer, trainer=replace(answer.trainer, suspicion=self.suspicions.get(site)))
        self.sent[site] += len(answer_inspection(STATUS, lambda: answer)) + PACKET_BYTES
        return {name: answer}, {}

    def _progress(self):
        if self.now_s < self.plan.cutoff_s and self.now_s < self.end_s:
            return {"phase": "training"}
        if self.now_s >= self.end_s:
            return {"phase": "finished", "model_digest": "abc"}
        passes = int(self.now_s - self.plan.cutoff_s) // 600
        cells = (passes % len(self.plan.cells),)
        return {"phase": "aligning", "align": AlignStatus(passes, passes, 1.0, 20 / (20 + passes), passes, 138, cells)}

    def run(self, hours, step_s=300, between=lambda: None):
        async def run():
            while self.now_s < hours * 3600:
                for _ in range(2):  # ask, and note the answers
                    self.watcher.tick(self)
                    await asyncio.sleep(0)
                between()
                self.now_s += step_s

        asyncio.run(run())
        return self.watcher.sight
