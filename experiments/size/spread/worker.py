"""A machine that has every cell's view, and does its part of each visit. The arithmetic is the shipped one."""

import os
import sys
import threading
import time
import traceback
from collections import defaultdict
from concurrent.futures import CancelledError
from contextlib import suppress
from queue import SimpleQueue
from typing import Any, NamedTuple

from experiments.size.spread.mesh import Mailbox, Mesh, in_background
from experiments.size.spread.owning import Owning, groups_of
from experiments.size.spread.sites import Sites
from experiments.size.spread.threads import pool_of
from skerry.merge.align.whole.views import View
from skerry.storage.files import write_atomically


class Visit(NamedTuple):
    number: int
    following: tuple[int, float]  # its cell, and the coarseness of its change
    steering: Any  # None if all cells take the change, as when a run is resumed
    classes: Any
    owners: list[tuple[int, ...]]  # of each group


class Job(NamedTuple):
    site: int
    rows: int
    is_gradient: bool
    chosen: Any = None


def places_of(count):
    """Rank 0 leads. Ranks 1 and 2 have the first place in each cell, 3 and 4 the second, and so on."""
    return (count - 1) // 2


def guarded(function, *arguments):
    """Any error ends the process, so that the others go on without it."""
    try:
        with suppress(CancelledError):
            function(*arguments)
    except BaseException:
        traceback.print_exc()
        sys.stderr.flush()
        os._exit(1)


class Machine:
    def __init__(self, setup, hosts, own, port):
        self._setup, self._mailbox, self._visits, self._closed = setup, Mailbox(), SimpleQueue(), 0
        self._pool, self._is_ready, place = pool_of(setup.trial.threads), threading.Event(), (own - 1) // 2
        self._mesh = Mesh(hosts, own, port, self._receive)
        self._sites = Sites(setup, self._pool, [site for cell in setup.cells for site in cell[place : place + 1]])
        blocks = self._sites.replica.blocks
        first, self._groups = [*map(View.first, blocks)], groups_of(blocks)
        self._views = defaultdict(lambda: first)
        self._owning = Owning(self._mesh, self._mailbox, self._pool, setup, blocks, self._views)
        self._is_ready.set()

    def run(self):
        sites = self._sites
        self._mesh.send([0], "ready", sites.readings(), sites.counts, sites.records)
        sites.take_counts(self._mailbox.get(("counts", 0)))
        while True:
            visit, job = self._visits.get()
            began_s, threaded = time.monotonic(), sites.replica.threaded
            views, threaded.rows, threaded.spent_s = self._changed(visit), 0, 0.0
            threaded.check, report = lambda: None, {"view": time.monotonic() - began_s}
            if job and self._visits.empty() and job.is_gradient:
                self._send(visit, job, views, began_s, report)
            elif job and self._visits.empty():
                reading, chosen = sites.score(visit, job, views, self._visits.empty)
                self._mesh.send([0], "scored", job.site, reading, chosen)
            if threaded.rows:
                self._mesh.send([0], "speed", threaded.spent_s / threaded.rows)

    def _send(self, visit, job, views, began_s, report):
        def check():
            if self._closed >= visit.number:
                raise CancelledError

        def deliver(block, message):
            lengths[block.number] = len(message)
            self._mesh.send(owners[block.number], "gradient", visit.number, block.number, job.site, message)

        owners = {block: ranks for group, ranks in zip(self._groups, visit.owners, strict=True) for block in group}
        self._sites.replica.threaded.check, lengths = check, {}
        with suppress(CancelledError):
            rows, ends_s = self._sites.send(visit, job, views, deliver)
            report |= {name: each - began_s for name, each in zip(("load", "backward", "coded"), ends_s, strict=True)}
            self._mesh.send([0], "sent", visit.number, job.site, rows, lengths, report)

    def _changed(self, visit):
        keys = [("change", visit.number, visit.following, group) for group in range(len(self._groups))]
        cell, views, futures = visit.following[0], self._views[visit.following[0]], {}
        while keys:  # in the order in which they come
            for key in [key for key in keys if self._mailbox.future(key).done()] or time.sleep(0.002) or ():
                keys.remove(key)
                futures |= {k: self._pool.submit(views[k].changed, v) for k, v in self._mailbox.get(key).items()}
        views = [futures[number].result() for number in range(len(views))]
        self._views.update(dict.fromkeys([cell] if visit.steering else range(len(self._setup.cells)), views))
        self._mailbox.put(("applied", visit.number), None)
        self._mailbox.forget("change", visit.number)
        return views

    def _receive(self, sender, value):
        if value is None:
            return None if sender else os._exit(0)
        self._is_ready.wait()
        match value:
            case "put", key, each:
                self._mailbox.put(key, each)
            case "visit", visit, job:
                self._visits.put((visit, job))
                self._closed = visit.number - 1
                self._owning.forget(visit.number - 1)
            case "closed", number:
                self._closed = number
            case "keep", saved:
                in_background(write_atomically, self._setup.passes_file, saved)
            case "gradient" | "lost" as name, *arguments:
                getattr(self._owning, name)(*arguments)
            case name, *arguments:
                in_background(guarded, getattr(self._owning, name), *arguments)
        return None
