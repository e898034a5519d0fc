"""A simulated fleet: machines that run the shipped `Site`, and the history of what they report.

A machine outlives its processes. It has the disks, the link and the wall clock; each start is a new incarnation.
"""

import asyncio
import gc
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from functools import partial
from random import Random
from typing import Any, Literal, NamedTuple, TypeVar
from unittest import mock

import msgspec

from simulator import aligner
from simulator.annals import Annals, part_sizes
from simulator.desk import StandInDesk
from simulator.disk import Platter, SimulatedDisk
from simulator.loop import Process, Timeline
from simulator.network import Link, Network
from simulator.stand_ins import (
    Loss,
    SizeOnlyCodec,
    StandInLearner,
    StandInTrainer,
    TinyCodec,
    apply_correction,
    true_length,
)
from simulator.transport import SimulatedTransport
from skerry.cell.run_task import RunTask
from skerry.daemon.gossip_relay import GossipRelay
from skerry.daemon.host import Host
from skerry.daemon.site import Site
from skerry.errors import RunFailed
from skerry.fleet.cells import Topology
from skerry.formats.manifest import FULL_TRAINING, Flaw, Manifest
from skerry.formats.messages import Gossip
from skerry.formats.orders import Admit, Deed, Order, Terms
from skerry.formats.plan import Plan
from skerry.formats.task_version import TaskVersion
from skerry.merge.learner import Learner
from skerry.planning.extension import bought
from skerry.tensors.state import State
from skerry.waiting import Signal, race, until

T = TypeVar("T")
TrainerFault = Literal["fails", "hangs", "bad batches"]
GENUINE = bytes(64)  # stands for the observer's signature
CERTIFICATE_BYTES = 320
SYNC_S = 0.001, 0.02  # the range of an fsync
FREEZE_S = 0.05, 0.5
MOST_CALLS_A_PAIR = 20_000  # callbacks for each site and neighbour; about twenty times the usual


class Event(NamedTuple):
    time_s: float  # since the run's start
    site: int
    name: str
    fields: dict[str, Any]

    def __str__(self) -> str:
        details = " ".join(
            f"{key}={str(value)[:16] if 'digest' in key else value}" for key, value in self.fields.items()
        )
        return f"{self.time_s:10.2f} site-{self.site} {self.name} {details}"


class Final(NamedTuple):
    site: int
    state: State
    manifest: Manifest


@dataclass(eq=False)
class Machine:
    site: int
    link: Link
    control_db: Platter = field(default_factory=Platter)
    piece_db: Platter = field(default_factory=Platter)
    clock_error_s: float = 0.0
    is_dead: bool = False  # so it never starts again
    trainer_broken: bool = False
    trainer_start_s: float = 0.0  # how long after its daemon a trainer is ready to align
    trainer_fault: TrainerFault | None = None
    trainer_behind: bool = False  # for good, so that it gossips until its meter says no
    task: TaskVersion | None = None  # in its bundle
    trained_on: TaskVersion | None = None  # if all of its steps were on that version
    flaw: Flaw = Flaw.NONE  # of its weights
    training: int = FULL_TRAINING
    slowness: float = 1.0  # of its arithmetic in whole passes
    incarnation: "Incarnation | None" = None  # while a process runs
    failure: str | None = None  # why its last process gave up
    final: Final | None = None
    at_crash_point: Callable[[str], None] | None = None  # called at each write, sync and send


class Incarnation:
    """One run of a site's daemon."""

    def __init__(self, fleet: "Fleet", machine: Machine) -> None:
        self._fleet, self._machine = fleet, machine
        random = Random(fleet.random.getrandbits(64))
        self.process = process = Process(fleet.timeline, origin_s=random.uniform(1e3, 1e5))
        self.transport = SimulatedTransport(fleet.network, machine.site, machine.link, process, self._crash_point)
        self.control_db, self.piece_db = (
            SimulatedDisk(platter, process, lambda: random.uniform(*SYNC_S), self._crash_point)
            for platter in (machine.control_db, machine.piece_db)
        )
        learner = self._new_learner(random)
        self.task = RunTask(machine.task)
        plan, admission = fleet.bundle_of(machine.site)
        host = Host(
            self.transport,
            self.control_db,
            self.piece_db,
            learner,
            self._wall_clock,
            random,
            _offload,
            self._emit,
            _is_genuine,
            _is_genuine,
            buy=partial(bought, fleet.plan),
            admission=admission,
            task=self.task,
        )
        self.site = site = Site(plan, machine.site, host)
        trainer = StandInTrainer(fleet.plan, lambda: machine.trainer_behind)
        self._relay = GossipRelay(fleet.plan, machine.site, trainer, site.peers, site.clock, site.account, random)
        site.route(Gossip, self._relay.follow)
        self.trainer_changed = Signal()
        process.create_task(self._run())

    def ask(self, question: Callable[[Site], T]) -> T:
        """Look at the site from outside, as its status page does."""
        with self.process.running():
            return question(self.site)

    def _new_learner(self, random: Random) -> Learner:
        fleet, machine = self._fleet, self._machine
        steps = 0 if machine.trainer_broken else len(fleet.timeline.processes)
        layout, freeze_s = fleet.codec.layout, random.uniform(*FREEZE_S)
        self.learner = learner = StandInLearner(
            layout, machine.site, steps, freeze_s, self.control_db, self._publish, lambda n: fleet.loss(n)
        )
        learner.make_desk = lambda: StandInDesk(
            fleet.plan, machine.site, fleet.annals, self.control_db, learner, lambda: machine.slowness
        )
        learner.are_batches_bad = lambda: machine.trainer_fault == "bad batches"
        learner.annals = fleet.annals
        learner.label = lambda trained: replace(
            trained,
            task=machine.trained_on.digest if machine.trained_on else "",
            flaw=machine.flaw,
            doubt="flawed",
            training=machine.training,
        )
        return learner

    async def _run(self) -> None:
        training = asyncio.create_task(self._train())
        try:
            await self.site.run()
            self._emit("exited")
        except RunFailed as failure:
            self._emit("failed", cause=str(failure))
            if self.process.alive:
                self._machine.failure = str(failure)
        finally:
            training.cancel()
            if self.process.alive:
                self._machine.incarnation = None
                self.process.call_soon(self.process.crash)

    async def _train(self) -> None:
        own = self._fleet.plan.site(self._machine.site)
        await asyncio.gather(*([] if own.role else [self._gossip()]), *([self._align()] if own.has_rows else []))

    async def _gossip(self) -> None:
        await self.site.caught_up.wait()
        await self._relay.run()

    async def _align(self) -> None:
        machine = self._machine

        def is_down() -> bool:
            return machine.trainer_fault in ("fails", "hangs") or self.task.is_stale

        while True:
            if is_down():
                losing = self.learner.lose_trainer(hangs=machine.trainer_fault == "hangs")
                await race(losing, until(lambda: not is_down(), self.trainer_changed, self.task.changed))
            else:
                await race(self._run_trainer(), until(is_down, self.trainer_changed, self.task.changed))

    async def _run_trainer(self) -> None:
        await self.learner.start_trainer(self._machine.trainer_start_s)
        if self.site.align:
            fleet, port = self._fleet, self.site.align.trainer
            await aligner.follow(port, fleet.plan, self._machine.site, self.learner, self._emit, fleet.annals)
        await asyncio.Future()

    def _wall_clock(self) -> float:
        return self._fleet.plan.start_unix_s + self._fleet.now_s + self._machine.clock_error_s

    def _emit(self, event: str, /, **fields: object) -> None:
        if self.process.alive:
            self._fleet.record(self._machine, event, **fields)

    def _publish(self, state: State, manifest: Manifest) -> None:
        if manifest.stage == "average":
            return self._fleet.averages.append(Final(self._machine.site, state, manifest))
        self._machine.final = Final(self._machine.site, state, manifest)
        self._fleet.finals.append(self._machine.final)

    def _crash_point(self, kind: str) -> None:
        if self._machine.at_crash_point and self.process.alive:
            self._machine.at_crash_point(kind)


def _is_genuine(order: Order) -> bool:
    return order.signature == GENUINE


async def _offload(work: Callable[[], T]) -> T:
    await asyncio.sleep(0)
    return work()


class Fleet:
    incarnation_type = Incarnation

    def __init__(self, plan: Plan, seed: int, codec: SizeOnlyCodec, parts: int | None = None) -> None:
        self.plan, self.codec = plan, codec
        self.annals = Annals(part_sizes(plan, parts))
        self.topology = Topology(plan.cells)
        self.cutoff_s = plan.cutoff_s  # the earliest that the observer has ordered
        self.deeds: list[Deed] = []  # all that it has ordered
        self.random = Random(seed)
        self.timeline = Timeline()
        self.timeline.calls_left = MOST_CALLS_A_PAIR * len(plan.everyone) * (len(plan.cells[0]) + len(plan.cells))
        self.network = Network(self.timeline, plan, Random(self.random.getrandbits(64)))
        self.machines = [Machine(i, Link(site.up_bytes_s, site.down_bytes_s)) for i, site in enumerate(plan.everyone)]
        self.clones: list[Machine] = []
        self.platters: list[tuple[int, Platter]] = []  # every disk that a site has ever had
        self.history: list[Event] = []
        self.averages: list[Final] = []  # that any incarnation wrote
        self.finals: list[Final] = []
        self.loss: Loss = lambda passes: 1 / (1 + passes)
        self.watchers: list[Callable[[Machine, Event], None]] = []

    @property
    def now_s(self) -> float:
        return self.timeline.now_s

    @property
    def terms(self) -> Terms:
        """Of the orders so far, whoever has heard of them."""
        return Terms.of(self.deeds)

    def bundle_of(self, site: int) -> tuple[Plan, tuple[Order, ...]]:
        """Only an admitted site knows of admissions: of its own, and of the earlier ones."""
        admitted = self.plan.admitted or ()
        if (known := site + 1 + len(admitted) - len(self.machines)) <= 0:
            return msgspec.structs.replace(self.plan, admitted=msgspec.UNSET), ()
        order = Order(Admit(site, self.plan.site(site), ("", 0)), bytes(CERTIFICATE_BYTES), GENUINE)
        return msgspec.structs.replace(self.plan, admitted=admitted[:known]), (order,)

    def record(self, machine: Machine, name: str, /, **fields: object) -> None:
        self.history.append(event := Event(self.now_s, machine.site, name, fields))
        for watcher in list(self.watchers):
            watcher(machine, event)

    def events(self, name: str, site: int | None = None) -> list[Event]:
        return [event for event in self.history if event.name == name and site in (None, event.site)]

    def start(self, machine: Machine) -> None:
        if not (machine.incarnation or machine.is_dead):
            self.network.dark.discard(machine.site)
            self.platters += [(machine.site, machine.control_db), (machine.site, machine.piece_db)]
            machine.failure = None
            machine.incarnation = self.incarnation_type(self, machine)

    def crash(self, machine: Machine, *, power_loss: bool = False) -> None:
        """Stop its process between two instructions. Writes that were not synced are lost."""
        if incarnation := machine.incarnation:
            machine.incarnation = None
            incarnation.process.crash()
            incarnation.transport.vanish(quietly=power_loss)
        if power_loss:
            self.network.dark.add(machine.site)

    def running(self) -> list[Machine]:
        return [machine for machine in (*self.machines, *self.clones) if machine.incarnation]

    def run_for(self, duration_s: float) -> None:
        self.timeline.run(self.now_s + duration_s)

    def run_until(self, holds: Callable[[], object], within_s: float) -> bool:
        """`holds` is looked at after each event. Returns whether it came true."""
        done = bool(holds())

        def look(*_: object) -> None:
            nonlocal done
            done = done or bool(holds())

        self.watchers.append(look)
        self.timeline.run(self.now_s + within_s, lambda: done)
        self.watchers.remove(look)
        return done

    def finish(self, within_s: float) -> bool:
        """Run until every running site holds the final model, and return whether they all do."""
        return self.run_until(
            lambda: all(m.incarnation.site.finished.is_set() for m in self.machines if m.incarnation), within_s
        )


@contextmanager
def simulate(
    plan: Plan, seed: int, codec_type: type[SizeOnlyCodec] = TinyCodec, parts: int | None = None
) -> Iterator[Fleet]:
    """With stand-ins for all of the learning."""
    fleet = Fleet(plan, seed, codec_type(plan), parts)
    with (
        mock.patch("skerry.merge.merge.Codec.of", lambda _: fleet.codec),
        mock.patch("skerry.merge.align.turns.rounds.add", aligner.add_terms),
        mock.patch("skerry.merge.align.turns.rounds.len", true_length, create=True),
        mock.patch("skerry.merge.merge.correction.apply", apply_correction),
        mock.patch("skerry.merge.keeping.sender.len", true_length, create=True),  # these price what they send
        mock.patch("skerry.merge.align.visits.stage.len", true_length, create=True),
        mock.patch("skerry.merge.align.visits.calls.len", true_length, create=True),
        mock.patch("skerry.merge.chunks.len", true_length, create=True),
        mock.patch("skerry.formats.chunks.len", true_length, create=True),
        started(fleet),
    ):
        yield fleet


@contextmanager
def started(fleet: Fleet) -> Iterator[None]:
    """Its sites all start within the first seconds of the run, except those that are to be admitted."""
    plan, thresholds = fleet.plan, gc.get_threshold()
    gc.set_threshold(200_000)  # most of a run's objects live to its end, and looking them over doubles its cost
    try:
        for machine in fleet.machines[: len(plan.everyone) - len(plan.admitted or ())]:
            fleet.timeline.at(fleet.random.uniform(0, 2), fleet.start, machine)
        yield
    finally:
        fleet.timeline.close()
        gc.set_threshold(*thresholds)
