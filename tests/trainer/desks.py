"""Real desks with real trainers in threads, after the cutoff. The test takes the place of the daemons' protocol."""

import asyncio
import threading
from contextlib import suppress

from msgspec.structs import replace

from skerry.daemon.folder import StateFolder
from skerry.daemon.learner import FolderLearner
from skerry.daemon.snapshot import TrainerStatus
from skerry.daemon.trainer_server import TrainerServer
from skerry.fleet.bundle import Bundle
from skerry.fleet.config import load_fleet
from skerry.formats.visits import VisitPlan
from skerry.formats.whole import PaceSettings, StepSettings, WholeSettings
from skerry.merge.align.turns.trainer_port import TrainerPort
from skerry.merge.desk import ViewName
from skerry.ops.provision import site_folder, write_bundles
from skerry.planning.planner import make_plan
from skerry.tasks.model import describe, load_state, state_of
from skerry.tensors import correction
from skerry.trainer.daemon_link import DaemonGone
from skerry.trainer.initial import build_model, site_task
from skerry.trainer.jobs import train
from tests.fleets import write_fleet

SITES, PATIENCE_S = 4, 120
SETTINGS = WholeSettings(24**2, step=StepSettings(rate=0.2), pace=PaceSettings(decay=0.0))  # for a few visits


def write_sites(folder, task, *, rows=128, settings=SETTINGS, **training):
    run, training = {"task": str(task), "budget": "2 GB"}, {"steps": 1, "batch_size": 16, **training}
    fleet = load_fleet(write_fleet(folder, SITES, "1000h", run=run, training=training, gossip={"method": "none"}))
    plan = make_plan(fleet, *describe(fleet.run.task, fleet.run.seed, None))
    visits = VisitPlan(8, 0, 0, 0, 0, 0, 1.0, 1.0, 60.0, rows, settings)
    admitting = replace(plan.training, keep_outliers=tuple(site.name for site in plan.sites))
    plan = replace(plan, training=admitting, align=replace(plan.align, visits=visits))
    write_bundles(fleet, plan, folder, [("127.0.0.1", 1 + index) for index in range(SITES)])
    return [Bundle.open(site_folder(folder, site.name)) for site in plan.sites]


def by_task(bundle):
    train(bundle, "cpu")


class Office:
    """One start of a site's daemon. The initial weights stand for the average."""

    def __init__(self, bundle, program=by_task):
        bundle.state_dir.mkdir(exist_ok=True)
        self.bundle, self.folder, self._program = bundle, StateFolder(bundle.state_dir), program
        self.model = build_model(bundle, site_task(bundle)).eval()
        self.average, self._thread = state_of(self.model), None

    async def __aenter__(self):
        self.trainer = TrainerServer(self.bundle.plan, lambda *_, **__: None, TrainerStatus(), lambda: None)
        learner = FolderLearner(self.bundle, self.trainer, print)
        self.trainer.align_port = TrainerPort(self.bundle.index, None, learner, PATIENCE_S)
        self.trainer.set_clock(2.0, 1.0)
        with self.folder.socket_address() as address:
            self._server = await asyncio.start_unix_server(self.trainer.serve, address)
        await learner.share_average(self.average)
        self.desk = learner.desk()
        opening = asyncio.create_task(self.desk.open())
        if self._program:
            await self.start_trainer(self._program)
        self.sizes = await asyncio.wait_for(opening, PATIENCE_S)
        return self

    async def __aexit__(self, *_):
        await self.kill_trainer()
        self._server.close()

    async def start_trainer(self, program=by_task):
        def run():
            with suppress(DaemonGone):
                program(self.bundle)

        self._thread = threading.Thread(target=run, daemon=True)
        self._thread.start()
        await until(lambda: self.desk.reading() or not self._thread.is_alive())
        assert self._thread.is_alive()

    async def kill_trainer(self):
        if self.trainer.attached:
            self.trainer._trainer.close()
            await until(lambda: not (self._thread.is_alive() or self.trainer.attached))

    @property
    def is_reading(self):
        """A desk answers with its last reading meanwhile, so a visit that did not wait would steer by either."""
        return self.desk._is_reading_old and self.desk.reading() is not None

    async def corrected(self, states):
        """Its model, as it would be shipped."""
        chunks = await self.desk.correction(states)
        load_state(self.model, correction.apply(self.average, chunks, self.bundle.plan.layout))
        return self.model


async def until(condition):
    async with asyncio.timeout(PATIENCE_S):
        while not condition():
            await asyncio.sleep(0.005)


class Course:
    def __init__(self, parts, visits):
        self.states, self.steering, self._done, self._share = [b""] * parts, b"", 0, 1 / visits

    async def visit(self, *offices, within_s=PATIENCE_S):
        desks = {office.bundle.index: office.desk for office in offices}
        owners = [offices[(self._done + part) % len(offices)].desk for part in range(len(self.states))]
        readings = {site: reading for site, desk in desks.items() if (reading := desk.reading())}
        self.steering = await owners[0].steer(self.steering, readings, self._done * self._share, self._share)
        for part, owner in enumerate(owners):
            await owner.follow(ViewName(part), self.states[part])
            for desk in desks.values():
                await desk.apply(ViewName(part), await owner.update_since(ViewName(part), desk.lineages()[part]))
        sent = {site: await desk.gradients(self.steering, within_s, 1.0) for site, desk in desks.items()}
        for part, owner in enumerate(owners):
            gradients = {site: each[part] for site, each in sent.items() if each}
            self.states[part] = await owner.step(
                part, self.states[part], await owner.total(part, gradients, self.steering)
            )
        await until(lambda: not any(office.is_reading for office in offices))
        self._done += 1
        return sent

    @classmethod
    async def of(cls, visits, *offices):
        course = cls(len(offices[0].sizes), visits)
        for _ in range(visits):
            await course.visit(*offices)
        return course
