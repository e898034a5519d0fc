"""A stand-in for a site's `Desk`. Its messages weigh what the plan says, and its work takes time."""

import asyncio
from collections.abc import Callable, Collection, Mapping, Sequence
from contextlib import suppress
from typing import Any, NamedTuple

import msgspec

from simulator.annals import Annals, Steering
from simulator.stand_ins import StandInLearner, padded, stand_in_correction, unpadded
from skerry.formats.chunks import index_of, name_of
from skerry.formats.class_shares import Present
from skerry.formats.plan import Plan
from skerry.formats.visits import CHANGES_KEPT, Lineage
from skerry.merge.align.visits import shifts
from skerry.merge.desk import Told, ViewName
from skerry.storage.disk import Disk

VIEWS = "views"
READING_BYTES, STEERING_BYTES = 100, 200
SAVING_S = 2.0  # from a change until it is written
LEAST_SLEEP_S = 0.02
CHANGE_SIZES = dict([shifts.WIDE, shifts.JOINING, shifts.STAYING])
# Seconds of one core for each weight
FOLLOW_S, APPLY_S, STEP_S, READ_GRADIENT_S, CORRECTION_S = 60e-9, 15e-9, 300e-9, 5e-9, 200e-9
ROW_S, CODE_GRADIENT_S, TOTAL_S = 0.3e-9, 40e-9, 100e-9


class Held(NamedTuple):
    lineage: Lineage = Lineage()
    kept: int = 0  # its last changes, which the site can pass on


_VIEWS = msgspec.msgpack.Decoder(list[tuple[ViewName, Held]])


class Core:
    """One job at a time. Short ones are paid for together, which is faster to simulate."""

    def __init__(self) -> None:
        self._busy, self._owed_s = asyncio.Lock(), 0.0

    async def work(self, takes_s: float) -> None:
        self._owed_s += takes_s
        if self._owed_s >= LEAST_SLEEP_S:
            owed_s, self._owed_s = self._owed_s, 0.0
            async with self._busy:
                await asyncio.sleep(owed_s)


class StandInDesk:
    def __init__(
        self, plan: Plan, site: int, annals: Annals, disk: Disk, learner: StandInLearner, slowness: Callable[[], float]
    ) -> None:
        """Its views share the fate of `disk`."""
        assert plan.align and plan.align.visits
        self._plan, self._visits, self._site, self._annals = plan, plan.align.visits, site, annals
        self._disk, self._learner, self._slowness = disk, learner, slowness
        self._is_last = not plan.align.sums.closing_passes
        self._shares = [size / plan.layout.size for size in annals.sizes]
        self._views: dict[ViewName, Held] = {}  # while it is open
        self._lineages: list[Lineage] | None = None
        self._saving: asyncio.Task[None] | None = None
        self._core = Core()

    async def open(self) -> Sequence[int]:
        assert self._learner.has_average.is_set() and not self._views
        (saved,) = await self._disk.get([VIEWS])
        own = [ViewName(part) for part in range(len(self._shares))]
        self._views = dict.fromkeys(own, Held()) | dict(_VIEWS.decode(saved) if saved else ())
        self._lineages = [self._views[name].lineage for name in own]
        return self._annals.sizes

    def close(self) -> None:
        self._views, self._lineages = {}, None
        self._saving = asyncio.create_task(self._save())

    def lineages(self) -> Sequence[Lineage] | None:
        return self._lineages and list(self._lineages)

    def reading(self) -> bytes | None:
        return _message(READING_BYTES, "reading", self._site) if self.can_write() else None

    def can_write(self) -> bool:
        return bool(self._views) and self._learner.is_trainer_working

    def awaited(self) -> str | None:
        return None

    async def steer(
        self, steering: bytes, readings: Mapping[int, bytes], progress: float, share: float, lap: int = 0
    ) -> bytes:
        assert readings and 0 <= progress <= 1 and 0 <= share <= 1, (progress, share)
        for site, reading in readings.items():
            _read(reading, "reading", site)
        await asyncio.sleep(0)
        self._annals.steerings += 1
        after = Steering(self._annals.steerings, _steering(steering).visits + 1, progress, share)
        return _message(STEERING_BYTES, "steering", 0, *after)

    def told(self, steering: bytes) -> Told:
        visits = _steering(steering).visits
        loss = self._learner.loss(max(0, visits - 1))
        return Told(average_loss=1.0, loss=loss, cell_loss=loss) if visits > 1 else Told()

    async def lineage(self, view: ViewName) -> Lineage:
        return self._views.get(view, Held()).lineage

    def keep_only(self, parts: Collection[int]) -> None:
        self._views = {view: each for view, each in self._views.items() if view.cell is None or view.part in parts}

    async def follow(self, view: ViewName, state: bytes, coarseness: float = 1.0) -> None:
        name = _state(view.part, state)
        await self._work(view.part, FOLLOW_S)
        lineage, kept = self._views.get(view, Held())
        self._hold(view, self._annals.followed(view.part, lineage, name, CHANGE_SIZES[coarseness]), kept + 1)

    async def update_since(self, view: ViewName, lineage: Lineage) -> bytes:
        part, (own, kept) = view.part, self._views.get(view, Held())
        earlier, change_bytes = own, self._visits.change_bytes * self._shares[part]
        changes = 0.0
        for _ in range(kept + 1):
            if earlier == lineage:
                return _message(changes * change_bytes, "update", part, lineage, own)
            earlier, _, size = self._annals.view(part, earlier)
            changes += size
        await self._work(part, FOLLOW_S)
        return _message(min(own.changes, CHANGES_KEPT + 1) * change_bytes, "update", part, None, own)

    async def apply(self, view: ViewName, update: bytes) -> None:
        since, after = _read(update, "update", view.part)
        await self._work(view.part, APPLY_S * (after[0] - since[0] if since else CHANGES_KEPT))
        own, kept = self._views.get(view, Held())
        if since and Lineage(*since) != own:
            raise ValueError(f"an update for {since}, and not for {own}")
        self._hold(view, Lineage(*after), kept + after[0] - since[0] if since else 1)

    async def gradients(
        self, steering: bytes, within_s: float, size: float, present: Present = ()
    ) -> Sequence[bytes] | None:
        assert 0 < size <= 1
        serial, weights = _steering(steering).serial, self._plan.layout.size * self._slowness()
        if self.reading() is None or self._learner.are_batches_bad():
            return None
        taken_at = [self._annals.view(part, lineage).state for part, lineage in enumerate(self._lineages or ())]
        rows_s = self._learner.gradient_s + ROW_S * self._visits.rows * weights
        await asyncio.sleep(min(within_s, rows_s) + CODE_GRADIENT_S * weights)
        size_bytes = size * self._visits.gradient_bytes
        return [
            _message(size_bytes * self._shares[part], "gradient", part, self._site, serial, state)
            for part, state in enumerate(taken_at)
        ]

    async def total(self, part: int, gradients: Mapping[int, bytes], steering: bytes) -> bytes:
        steered, taken_at = _steering(steering), {}
        for site, gradient in gradients.items():
            sender, serial, taken_at[site] = _read(gradient, "gradient", part)
            assert (sender, serial) == (site, steered.serial), "a gradient of another site, or of another visit"
        await self._work(part, TOTAL_S + READ_GRADIENT_S * len(gradients))
        size_bytes = self._visits.total_bytes * self._shares[part]
        return _message(size_bytes, "total", part, self._annals.summed(taken_at, steered))

    async def step(self, part: int, state: bytes, total: bytes) -> bytes:
        name, (summed,) = _state(part, state), _read(total, "total", part)
        await self._work(part, STEP_S)
        return self._sent(part, self._annals.stepped(name, summed))

    async def state_of_view(self, part: int) -> bytes:
        await self._work(part, FOLLOW_S)
        return self._sent(
            part, self._annals.restarted(self._annals.view(part, self._views[ViewName(part)].lineage).state)
        )

    async def correction(self, states: Sequence[bytes]) -> list[bytes] | None:
        assert len(states) == len(self._shares)
        names = [_state(part, state) for part, state in enumerate(states)]
        for part in range(len(states)):
            await self._work(part, CORRECTION_S)
        while self._learner.may_align and not (self.can_write() or self._learner.is_trainer_lost):  # it hangs
            await asyncio.sleep(1)
        if not self.can_write():
            return None
        made = [self._annals.states[name] for name in names]
        steps = sum(share * each.steps for share, each in zip(self._shares, made, strict=True))
        chunks = stand_in_correction(
            self._plan, name_of(msgspec.msgpack.encode(names)), round(steps), is_last=self._is_last
        )
        self._annals.corrections[name_of(index_of(chunks)).hex()] = made
        return chunks

    def _sent(self, part: int, state: int) -> bytes:
        return _message(self._visits.state_bytes * self._shares[part], "state", part, state)

    def _hold(self, view: ViewName, lineage: Lineage, kept: int) -> None:
        assert self._lineages
        self._views[view] = Held(lineage, min(CHANGES_KEPT, kept))
        if view.cell is None:
            self._lineages[view.part] = lineage
        self._saving = self._saving or asyncio.create_task(self._save())

    async def _save(self) -> None:
        await asyncio.sleep(SAVING_S if self._views else 0)
        self._saving = None
        with suppress(OSError):
            await self._disk.put({VIEWS: msgspec.msgpack.encode([*self._views.items()]) if self._views else b""})

    async def _work(self, part: int, each_s: float) -> None:
        await self._core.work(each_s * self._annals.sizes[part] * self._slowness())
        assert self._views, "a call to a desk that is not open"


def _message(size_bytes: float, kind: str, subject: int, *body: object) -> bytes:
    return padded(msgspec.msgpack.encode((kind, subject, *body)), size_bytes)


def _read(message: bytes, kind: str, subject: int) -> list[Any]:
    fields: list[Any] = msgspec.msgpack.decode(unpadded(message))
    if fields[:2] != [kind, subject]:
        raise ValueError(f"{fields[:2]} is not the {kind} of {subject}")
    return fields[2:]


def _state(part: int, message: bytes) -> int:
    return int(_read(message, "state", part)[0]) if message else part


def _steering(message: bytes) -> Steering:
    return Steering(*_read(message, "steering", 0)) if message else Steering()
