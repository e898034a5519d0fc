"""A real site's side of whole passes. Views and owners' steps need no torch, so they are the daemon's own work.

The trainer is asked only for readings, gradients and the correction. A site without one still owns and relays.
"""

import asyncio
import shutil
from collections.abc import Callable, Collection, Mapping, Sequence
from contextlib import suppress
from functools import partial

import numpy as np

from skerry.daemon.folder import StateFolder
from skerry.daemon.saved_views import Drawer, SavedView
from skerry.daemon.trainer_server import ACTIVE, TICK_S, TrainerServer
from skerry.errors import BadInput
from skerry.formats.class_shares import Present
from skerry.formats.plan import Plan
from skerry.formats.visits import Lineage
from skerry.linux import release_freed_memory
from skerry.merge.align.dialogue import Correct, Errand, Load, Offer, Pass, Read
from skerry.merge.align.whole.kinds import Kinds
from skerry.merge.align.whole.part_view import PartView
from skerry.merge.align.whole.parts import joined, parts_of, unwrapped, wrapped
from skerry.merge.align.whole.states import State
from skerry.merge.align.whole.steering import Reading, Steering, steer
from skerry.merge.align.whole.views import View
from skerry.merge.align.whole.wire import Damaged
from skerry.merge.desk import Told, ViewName
from skerry.tensors.files import StoredState

PARTS_A_LOAD = 8  # so that no message to the trainer holds up the event loop
DISK_PAUSE_S = 5.0
KINDS, READING, STEERING = "kinds", b"reading", b"steering"

Weights = Callable[[], Sequence[View | State]]  # of one part


class SiteDesk:
    """`merge.desk.Desk` says what each method does."""

    def __init__(self, plan: Plan, folder: StateFolder, trainer: TrainerServer, digest: Callable[[], str]) -> None:
        """`digest` gives that of the average, once there is one."""
        assert plan.align and plan.align.visits
        self._layout, self._settings = plan.layout, plan.align.visits.settings
        self._folder, self._trainer, self._digest = folder, trainer, digest
        self._saved: list[SavedView] = []
        self._kept: dict[ViewName, SavedView] = {}  # of other cells
        self._reader: asyncio.Task[None] | None = None
        self._reading: bytes | None = None
        self._read_trainer, self._is_reading_old = 0, False  # the first counts trainers, as they attach
        self._dialogue = asyncio.Lock()
        self._awaited: str | None = None

    async def open(self) -> Sequence[int]:
        drawer = await asyncio.to_thread(Drawer, self._folder.views, self._digest())
        told = asyncio.Future[Kinds]()
        self._reader = asyncio.create_task(self._keep_reading(told))
        if (kinds := await asyncio.to_thread(drawer.read, KINDS, Kinds)) is None:
            self._awaited = "its trainer, to take part in the passes"
            await asyncio.to_thread(drawer.write, KINDS, kinds := await told)
        self._awaited = None
        while not self._saved:
            await self._mend_average()
            try:
                self._saved = await asyncio.to_thread(self._restored, kinds, drawer)
            except (BadInput, OSError):
                self._awaited = "its own disk (it cannot read the average)"
                await asyncio.sleep(DISK_PAUSE_S)
        return [each.part.load for each in self._saved]

    def close(self) -> None:
        self._saved, self._kept = [], {}
        if self._reader:
            self._reader.cancel()
        asyncio.get_running_loop().run_in_executor(None, self._clear)

    def lineages(self) -> Sequence[Lineage] | None:
        return [each.view.lineage for each in self._saved] or None

    def reading(self) -> bytes | None:
        return self._reading if self._has_working_trainer() else None

    def can_write(self) -> bool:
        return bool(self._saved) and self._has_working_trainer()

    def awaited(self) -> str | None:
        return None if self._saved else self._awaited

    async def steer(
        self, steering: bytes, readings: Mapping[int, bytes], progress: float, share: float, lap: int = 0
    ) -> bytes:
        def work() -> bytes:
            sound = {}
            for member, reading in readings.items():
                with suppress(Damaged):
                    sound[member] = unwrapped(READING, reading, Reading)
            return wrapped(STEERING, steer(self._settings, _steering(steering), sound, progress, share, lap))

        return await asyncio.to_thread(work)

    def told(self, steering: bytes) -> Told:
        known = _steering(steering)
        return Told(
            known.adjusts,
            known.average_loss,
            known.loss,
            known.is_falling,
            known.attempt.number,
            known.is_idle,
            known.cell_loss,
        )

    async def lineage(self, view: ViewName) -> Lineage:
        return (await self._named(view)).view.lineage

    def keep_only(self, parts: Collection[int]) -> None:
        for view in [view for view in self._kept if view.part not in parts]:
            asyncio.get_running_loop().run_in_executor(None, self._kept.pop(view).forget)

    async def follow(self, view: ViewName, state: bytes, coarseness: float = 1.0) -> None:
        await asyncio.to_thread(
            (await self._named(view)).change, partial(PartView.following, coarseness=coarseness), state
        )

    async def update_since(self, view: ViewName, lineage: Lineage) -> bytes:
        saved = await self._named(view)
        return await asyncio.to_thread(saved.view.update_since, saved.part, lineage)

    async def apply(self, view: ViewName, update: bytes) -> None:
        await asyncio.to_thread((await self._named(view)).change, PartView.updated, update)

    async def gradients(
        self, steering: bytes, within_s: float, size: float, present: Present = ()
    ) -> Sequence[bytes] | None:
        views = [partial(each.view.views, each.part) for each in self._saved]
        offer = await self._ask_at(views, Pass(_steering(steering), within_s, size, present), self._has_working_trainer)
        return offer.addends if offer else None

    async def total(self, part: int, gradients: Mapping[int, bytes], steering: bytes) -> bytes:
        return await asyncio.to_thread(self._of(part).part.total, gradients, _steering(steering))

    async def step(self, part: int, state: bytes, total: bytes) -> bytes:
        return await asyncio.to_thread(self._of(part).part.step, state, total)

    async def state_of_view(self, part: int) -> bytes:
        saved, settings = self._of(part), self._settings
        return await asyncio.to_thread(
            lambda: joined(State(view.block, settings, view.weights).write() for view in saved.view.views(saved.part))
        )

    async def correction(self, states: Sequence[bytes]) -> list[bytes] | None:
        weights = [partial(self._of(part).part.states, state) for part, state in enumerate(states)]
        await self._mend_average()
        offer = await self._ask_at(weights, Correct(), self._has_trainer)
        if offer and offer.has_failed:
            raise ValueError("the model is not finite")
        return offer.handover[0] if offer and offer.handover else None

    def _of(self, part: int) -> SavedView:
        if not 0 <= part < len(self._saved):
            raise ValueError("there is no such part")
        return self._saved[part]

    async def _named(self, view: ViewName) -> SavedView:
        own = self._of(view.part)
        if view.cell is None:
            return own
        if view not in self._kept:
            self._kept.setdefault(view, await asyncio.to_thread(own.of_cell, view.cell))
        return self._kept[view]

    def _restored(self, kinds: Kinds, drawer: Drawer) -> list[SavedView]:
        average = StoredState(self._folder.average)
        with np.errstate(over="ignore"):  # of a mask
            base = kinds.base(self._layout, lambda name: average[name].astype(np.float32, copy=False))
        return [SavedView(part, drawer) for part in parts_of(kinds.cut(base, self._settings), self._settings)]

    def _clear(self) -> None:
        shutil.rmtree(self._folder.views, ignore_errors=True)
        release_freed_memory()

    async def _keep_reading(self, told: asyncio.Future[Kinds]) -> None:
        """From each new trainer, and after each pass, so that no visit waits while withheld rows are scored."""
        trainer = self._trainer
        while True:
            await trainer.wait_for(lambda: trainer.awaits_order and (self._is_reading_old or self._is_new()), None)
            number = trainer.visits
            if self._is_new():
                await self._mend_average()
            async with self._dialogue:
                offer, self._is_reading_old = await trainer.ask(Read(), number), False
            if offer and offer.kinds:
                self._read_trainer, self._reading = number, wrapped(READING, offer.reading) if offer.reading else None
                if not told.done():
                    told.set_result(offer.kinds)

    async def _ask_at(self, parts: Sequence[Weights], errand: Errand, may_answer: Callable[[], bool]) -> Offer | None:
        """The errand is done at these weights, by the trainer that was given them all."""
        trainer, number = self._trainer, self._read_trainer

        async def ask() -> Offer | None:
            async with self._dialogue:
                for first in range(0, len(parts), PARTS_A_LOAD):
                    load = await asyncio.to_thread(_load, parts[first : first + PARTS_A_LOAD])
                    if not await trainer.ask(load, number):
                        return None
                self._is_reading_old = True
                return await trainer.ask(errand, number)

        asking = asyncio.create_task(ask())
        try:
            while 0 < len(parts) == len(self._saved) and may_answer() and not asking.done():
                await asyncio.wait([asking], timeout=TICK_S)
            return asking.result() if asking.done() else None
        finally:
            asking.cancel()

    def _is_new(self) -> bool:
        return self._read_trainer != self._trainer.visits

    def _has_trainer(self) -> bool:
        return self._trainer.attached and not (self._is_new() or self._trainer.is_lost)

    def _has_working_trainer(self) -> bool:
        return self._has_trainer() and self._trainer.status.state in ACTIVE

    async def _mend_average(self) -> None:
        if (port := self._trainer.align_port) and port.mend_average:
            await port.mend_average()


def _steering(message: bytes) -> Steering:
    return unwrapped(STEERING, message, Steering) if message else Steering()


def _load(parts: Sequence[Weights]) -> Load:
    return Load({each.block.number: each.weights.tobytes() for part in parts for each in part()})
