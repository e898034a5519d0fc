"""A fleet's learning in lock step, with the shipped schedule, mixer and recipe, and no daemons or network.

Turns are the real bytes, and the merge is an exact weighted average. `gossip` is the allowance on the wire, in models.
Usage: python simulate.py "task=turbine sites=96 gossip=1,2 workers=8 mixer.PULL=0.4"   (commas make a grid)
"""

import copy
import multiprocessing
import random
import time
from dataclasses import dataclass

import numpy as np
import torch
from sweep import OPTIMIZERS, main, set_constants

from skerry.data import batches as data
from skerry.fleet.cells import deal
from skerry.learning.gossip.mixer import BadTurn, Mixer
from skerry.learning.recipe import Recipe
from skerry.planning import gossip as schedule
from skerry.tasks.loading import FleetInfo, SiteInfo, load_task
from skerry.tasks.model import initial_model, layout_of
from skerry.tasks.scoring import score


@dataclass(frozen=True)
class Trial:
    task: str = "turbine"
    sites: int = 16
    seed: int = 0
    steps: int = schedule.DEFAULT_STEPS
    batch: int = 32
    gossip: float = 2.0
    method: str = "sketch"  # or whole, none, or server: federated averaging with as many uploads as `whole` has rounds
    training_s: float = 250_000.0
    optimizer: str = ""
    timing: float = 1.0  # above 1 exchanges come early, below 1 late
    lost: float = 0.0  # share of turns that never arrive
    slow: float = 0.0  # share of sites that take a tenth to a half of the steps
    absent: float = 0.0  # share of sites that are down from 30% to 70% of the run
    alone: float = 0.0  # share of sites that train on, cut off, over that time
    wiped: float = 0.0  # share of sites that lose their disk at 60%
    workers: int = 1  # processes that share the sites
    constants: tuple = ()


class Site:
    def __init__(self, t, task, start, plan, index):
        self.t, self.task, self.start, self.plan, self.index = t, task, start, plan, index
        self.data = task.site_data(SiteInfo(index, t.sites, f"site-{index}", None, t.seed))
        self.rows, self.sent_bytes, self.away = data.row_count(self.data), 0, False
        self.batches = data.shuffled(self.data, t.batch, (t.seed, index))
        self.rng = random.Random(f"{t.seed} {index}")
        self.speed = self.rng.uniform(0.1, 0.5) if self.rng.random() < t.slow else 1
        self.absent, self.alone, self.wiped = (self.rng.random() < share for share in (t.absent, t.alone, t.wiped))
        self.begin(0.0)

    def begin(self, progress):
        self.model = copy.deepcopy(self.start)
        optimizer = OPTIMIZERS[self.t.optimizer] or self.task.build_optimizer
        self.recipe = Recipe(self.model, data.label_counts(self.data), optimizer, self.task.loss, self.t.sites)
        self.mixer = Mixer(self.plan, self.t.seed, self.model, self.recipe.optimizer, self.rows, [self.recipe])
        self.mixer.resume(progress)

    def train(self, progress):
        self.away = (self.absent or self.alone) and 0.3 < progress < 0.7
        if self.wiped and progress > 0.6:
            self.wiped = False
            self.begin(progress)
        if not (self.away and self.absent) and not self.mixer.behind and self.rng.random() < self.speed:
            self.recipe.step(next(self.batches), progress)
            self.mixer.after_step(progress)

    def say(self, exchange, heard):
        try:
            said = exchange.send(heard)
        except (StopIteration, BadTurn):
            return None
        self.sent_bytes += len(said)
        return None if self.away or self.rng.random() < self.t.lost else said


class Shard:
    """Some of the sites."""

    def __init__(self, t, indexes):
        self.task, start, plan = prepare(t)
        self.t, self.cells = t, deal([""] * t.sites)
        self.sites = {index: Site(t, self.task, start, plan, index) for index in indexes}

    def train(self, steps):
        for site in self.sites.values():
            for step in steps:
                site.train(step / self.t.steps)

    def open(self, round, catching_up):
        """Letters are (to, from, the exchange's leader, payload)."""
        self.round, self.exchanges, letters = round, {}, []
        for index, site in self.sites.items():
            if catching_up:
                peer = site.rng.choice([peer for peer in range(self.t.sites) if peer != index])
                peer = peer if site.mixer.behind else None
            else:
                peer = schedule.partner_in(self.cells, self.t.seed, round, index)
                peer = peer if peer is not None and schedule.leads(round, index, peer) else None
            if peer is not None and not site.away:
                self.exchanges[index, index] = site.mixer.lead(round)
                letters.append((peer, index, index, site.say(self.exchanges[index, index], None)))
        return letters

    def deliver(self, letters):
        replies = []
        for to, sender, leader, payload in letters:
            site = self.sites[to]
            if site.away:
                continue
            if (to, leader) not in self.exchanges:
                self.exchanges[to, leader], payload = site.mixer.follow(self.round, payload), None
            replies.append((sender, to, leader, site.say(self.exchanges[to, leader], payload)))
        return replies

    def total(self):
        sites = [site for site in self.sites.values() if site.mixer.may_contribute]
        names = sites[0].model.state_dict()
        sums = {name: sum(s.rows * s.model.state_dict()[name].double() for s in sites).numpy() for name in names}
        return sum(site.rows for site in sites), sums

    def load(self, state):
        for site in self.sites.values():
            site.model.load_state_dict({name: torch.tensor(values) for name, values in state.items()})

    def reports(self):
        return [(site.sent_bytes, site.mixer.report()) for site in self.sites.values()]

    def first_score(self):
        heldout = self.task.heldout(FleetInfo(self.t.sites, self.t.seed))
        return score(self.task, next(iter(self.sites.values())).model, heldout)["accuracy"]


def prepare(t):
    set_constants(t.constants)
    task = load_task(f"skerry.tasks.{t.task}")
    start = initial_model(task, t.seed)
    layout = layout_of(start)
    link = {"training_s": t.training_s, "round_trip_s": 0.01, "up_bytes_s": 1e7}
    method = "none" if t.method == "server" else t.method
    return task, start, schedule.plan_gossip(layout, method, int(t.gossip * layout.model_bytes), steps=t.steps, **link)


def serve(t, indexes, pipe):
    torch.set_num_threads(1)
    torch.set_flush_denormal(True)
    shard = Shard(t, indexes)
    while call := pipe.recv():
        pipe.send(getattr(shard, call[0])(*call[1:]))


class Fleet:
    def __init__(self, t):
        self.pipes = []
        for worker in range(t.workers):
            ours, theirs = multiprocessing.Pipe()
            arguments = (t, range(worker, t.sites, t.workers), theirs)
            multiprocessing.get_context("spawn").Process(target=serve, args=arguments, daemon=True).start()
            self.pipes.append(ours)

    def each(self, *call):
        return self.scatter([call] * len(self.pipes))

    def scatter(self, calls):
        for pipe, call in zip(self.pipes, calls, strict=True):
            pipe.send(call)
        return [pipe.recv() for pipe in self.pipes]

    def gossip(self, round, catching_up):
        outboxes, count = self.each("open", round, catching_up), len(self.pipes)
        busy = any(outboxes)
        while letters := [letter for outbox in outboxes for letter in outbox if letter[-1] is not None]:
            outboxes = self.scatter([("deliver", [x for x in letters if x[0] % count == k]) for k in range(count)])
        return busy

    def average(self):
        rows, sums = zip(*self.each("total"), strict=True)
        return {name: sum(part[name] for part in sums) / sum(rows) for name in sums[0]}


def run(t):
    began = time.time()
    fleet = Fleet(t)
    task, model, plan = prepare(t)
    rounds, done = int(t.gossip) if t.method == "server" else plan.rounds, 0
    drifts = []
    for round in range(rounds):
        due = int(((round + 1) / (rounds + 1)) ** t.timing * t.steps)
        fleet.each("train", range(done, due))
        done = due
        if t.method == "server":
            fleet.each("load", fleet.average())
            continue
        fleet.gossip(round, catching_up=False)
        if round in (rounds // 8, rounds // 4, rounds // 2, rounds - 1):
            drifts.append(np.median([report.drift for shard in fleet.each("reports") for _, report in shard]))
        for _ in range(4):
            if not fleet.gossip(round, catching_up=True):
                break
    fleet.each("train", range(done, t.steps))

    model.load_state_dict({name: torch.tensor(values) for name, values in fleet.average().items()})
    merged = score(task, model, task.heldout(FleetInfo(t.sites, t.seed)))
    sent, reports = zip(*(pair for shard in fleet.each("reports") for pair in shard), strict=True)
    own = np.mean(fleet.each("first_score"))
    for pipe in fleet.pipes:
        pipe.send(None)
    return {
        "accuracy": f"{merged['accuracy']:.2f}",
        "balanced": f"{merged['balanced_accuracy']:.2f}",
        "site": f"{own:.1f}",
        "drift": "/".join(f"{drift:.2f}" for drift in drifts),
        "warned": sum(report.warning is not None for report in reports),
        "rounds": rounds,
        "spent": "/".join(f"{f(sent) / max(1, plan.rounds * plan.round_bytes):.2f}" for f in (np.mean, max)),
        "s": int(time.time() - began),
    }


if __name__ == "__main__":
    main(Trial, run)
