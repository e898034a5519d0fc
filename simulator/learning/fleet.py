"""Machines whose daemons have the shipped learner and desk. Those keep their files in real bundles."""

import asyncio
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from random import Random
from unittest import mock

import torch

from simulator import desk as costs
from simulator.disk import Platter
from simulator.fleet import Fleet, Incarnation, Machine, started
from simulator.learning import trainer
from simulator.learning.preparing import Prepared
from simulator.stand_ins import SizeOnlyCodec
from skerry.daemon.desk import SiteDesk
from skerry.daemon.learner import FolderLearner
from skerry.daemon.snapshot import TrainerStatus
from skerry.daemon.trainer_server import TICK_S, TrainerServer
from skerry.formats.manifest import Manifest
from skerry.merge.desk import ViewName
from skerry.merge.learner import Learner
from skerry.tensors.state import State
from skerry.waiting import AwakeClock

TRAINER_START_S = 5.0


class TimedDesk(SiteDesk):
    """An owner's work takes as long as with the stand-in."""

    slowness: Callable[[], float]

    async def open(self) -> Sequence[int]:
        self._core, self._loads = costs.Core(), await super().open()
        return self._loads

    async def follow(self, view: ViewName, state: bytes, coarseness: float = 1.0) -> None:
        await self._work(view.part, costs.FOLLOW_S)
        await super().follow(view, state, coarseness)

    async def apply(self, view: ViewName, update: bytes) -> None:
        await self._work(view.part, costs.APPLY_S)
        await super().apply(view, update)

    async def total(self, part: int, gradients: Mapping[int, bytes], steering: bytes) -> bytes:
        await self._work(part, costs.TOTAL_S + costs.READ_GRADIENT_S * len(gradients))
        return await super().total(part, gradients, steering)

    async def step(self, part: int, state: bytes, total: bytes) -> bytes:
        await self._work(part, costs.STEP_S)
        return await super().step(part, state, total)

    async def _work(self, part: int, each_s: float) -> None:
        await self._core.work(each_s * self._loads[part] * self.slowness())


class WatchedLearner(FolderLearner):
    slowness: Callable[[], float]
    on_published: Callable[[Manifest], None]

    def desk(self) -> SiteDesk:
        with mock.patch("skerry.daemon.learner.SiteDesk", TimedDesk):
            desk = super().desk()
        assert isinstance(desk, TimedDesk)
        desk.slowness = self.slowness
        return desk

    async def publish(self, state: State, manifest: Manifest) -> None:
        await super().publish(state, manifest)
        self.on_published(manifest)


class LearningIncarnation(Incarnation):
    _fleet: "LearningFleet"

    def _new_learner(self, random: Random) -> Learner:
        self._bundle = self._fleet.prepared.bundles[self._machine.site]
        self._server = TrainerServer(self._fleet.plan, self._emit, TrainerStatus(), lambda: None)
        self._server.has_process = True
        self._server.awake_s = AwakeClock(TICK_S, lambda: 0.0)  # this trainer never hangs, so it need not report
        learner = WatchedLearner(self._bundle, self._server, self._emit)
        learner.slowness, learner.on_published = self._slowness, lambda manifest: self._publish({}, manifest)
        return learner

    async def _align(self) -> None:
        self._server.align_port = self.site.align.trainer if self.site.align else None
        await asyncio.sleep(TRAINER_START_S)
        row_s = costs.ROW_S * self._fleet.plan.layout.size
        await trainer.attend(self._server, self._bundle, lambda: row_s * self._slowness(), self._emit)

    def _slowness(self) -> float:
        return self._fleet.slowness * self._machine.slowness


class LearningFleet(Fleet):
    """Each `Final` lacks its state, which is in the bundle. All arithmetic takes `slowness` times as long as usual."""

    incarnation_type = LearningIncarnation

    def __init__(self, prepared: Prepared, seed: int, slowness: float) -> None:
        super().__init__(prepared.plan, seed, SizeOnlyCodec(prepared.plan))
        self.prepared, self.slowness = prepared, slowness
        self._disks: dict[int, Platter] = {}  # whose fate each bundle shares

    def start(self, machine: Machine) -> None:
        if self._disks.get(machine.site) is not machine.control_db:
            self.prepared.reset(machine.site, has_trained=machine.site not in self._disks)
            self._disks[machine.site] = machine.control_db
        super().start(machine)


@contextmanager
def simulate(prepared: Prepared, seed: int, slowness: float = 1.0) -> Iterator[LearningFleet]:
    with (
        mock.patch("skerry.trainer.aligning.follower.uncontended_s", trainer.busy_s),
        mock.patch("skerry.trainer.aligning.follower.release_freed_memory"),
        torch.random.fork_rng(devices=[]),
        started(fleet := LearningFleet(prepared, seed, slowness)),
    ):
        torch.manual_seed(seed)  # for dropout
        fleet.network.whole_gossip = True
        yield fleet
