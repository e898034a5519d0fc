"""Passing the model that a run starts from to a site that lacks it, such as one that is new to the fleet.

The site asks its neighbours in turn for one part each, so that no one budget pays for it all. A neighbour that is
short of bytes sends a smaller part. What has arrived is on the site's disk, and a restart goes on from there.

Only a whole copy is of use. So a site asks for no part until its neighbours can pay for all, and a neighbour that
cannot pay for two downloads sees the first to its end.

Gossip's bytes pay for it. Aligning's do too for a site that is in the average, since the passes wait for that one.
"""

import asyncio
import bisect
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from itertools import takewhile
from pathlib import Path
from random import Random

import msgspec

from skerry.budget.ledger import Ledger
from skerry.budget.meter import Meter, Purpose
from skerry.daemon.folder import StateFolder
from skerry.daemon.inspection import PULSE, ParentStock, Pulse
from skerry.fleet.bundle import Bundle, file_digest
from skerry.fleet.cells import Topology
from skerry.formats.messages import PullParent
from skerry.formats.plan import OBSERVER, Plan
from skerry.merge.keeping.sender import billed_bytes
from skerry.net.peers import Peers
from skerry.tensors.files import write_state
from skerry.waiting import Backoff, now

FIRST_RETRY_S, RETRY_GROWTH = 1.0, 1.5
LEAST_PART_BYTES = 8 << 10
LONGEST_WAIT = 8  # for another site's download, in the link's patiences


def lacks_parent(bundle: Bundle) -> bool:
    """A site that has derived its initial weights needs the parent no more."""
    has_initial = StateFolder(bundle.state_dir).initial.exists() and not bundle.holds_earlier_run
    return bool(bundle.settings.parent) and not has_initial and not bundle.find_parent()


def stock_of(bundle: Bundle, spare_bytes: int) -> ParentStock:
    if bundle.find_parent():
        return ParentStock(True, spare_bytes)
    if not ((parent := bundle.settings.parent) and lacks_parent(bundle)):
        return ParentStock()
    arrived_bytes = 0
    with suppress(OSError):
        arrived_bytes = 0 if bundle.holds_earlier_run else _arriving(bundle).stat().st_size
    return ParentStock(lacking_bytes=max(1, parent.size_bytes - arrived_bytes))


def planned_spare_bytes(plan: Plan, site: int) -> int:
    """How much of the parent a site can send, if it has spent nothing yet."""
    ledger = Ledger(plan.budget, plan.site(site).budget_bytes)
    return _most(plan, site, lambda size: ledger.affords(round(billed_bytes(plan, size)), Purpose.GOSSIP, bulk=True))


def _most(plan: Plan, site: int, spares: Callable[[int], bool]) -> int:
    """The last part leaves as much again."""
    too_much = bisect.bisect_left(range(plan.site(site).budget_bytes), True, key=lambda size: not spares(size))
    return too_much - LEAST_PART_BYTES if too_much > 2 * LEAST_PART_BYTES else 0


def _arriving(bundle: Bundle) -> Path:
    return bundle.fetched_parent_path.with_suffix(".part")


def _take_over_from_stuck_run(bundle: Bundle) -> None:
    """A salvage needs only checkpoints and initial weights. No fault of the task or its data may end the daemon."""
    if bundle.salvaged_state_dir is None:
        return
    folder, stuck = StateFolder(bundle.state_dir), StateFolder(bundle.salvaged_state_dir)
    with suppress(OSError):  # on a full disk, the trainer derives them later
        folder.joined.touch()
        if not folder.initial.exists() and (initial := stuck.initial_weights(bundle.plan)):
            write_state(folder.initial, bundle.plan.layout, initial)


class ParentModel:
    def __init__(
        self,
        bundle: Bundle,
        peers: Peers,
        meter: Meter,
        random: Random,
        on_problem: Callable[[str], None],
        finished: asyncio.Event,
        is_in_average: Callable[[int], bool] = lambda _: False,
    ) -> None:
        self._is_in_average = is_in_average
        self._bundle, self._peers, self._random, self._on_problem = bundle, peers, random, on_problem
        self._meter, self._part_bytes, self._finished = meter, bundle.plan.merge.batch_bytes, finished
        self._arriving = _arriving(bundle)
        self._offered_bytes: dict[int, int] = {}  # by each neighbour, when it last answered
        self._promised: dict[int, tuple[int, float]] = {}  # by asker: the bytes that it lacked, and until when
        self.is_here = asyncio.Event()  # also set where the site needs none

    async def obtain(self, can_send: asyncio.Event) -> None:
        await asyncio.to_thread(_take_over_from_stuck_run, self._bundle)
        retries, parent = Backoff(FIRST_RETRY_S, self._random, RETRY_GROWTH), self._bundle.settings.parent
        while parent is not None and await asyncio.to_thread(lacks_parent, self._bundle):
            await can_send.wait()
            try:
                if await self._is_paid_for() and await self._download(parent.digest):
                    if await asyncio.to_thread(file_digest, self._arriving) == parent.digest:
                        self._arriving.replace(self._bundle.fetched_parent_path)
                        continue
                    self._arriving.unlink()
                problem = "its neighbours cannot send it. Copy that file to parent.safetensors in the bundle"
            except OSError as error:
                problem = f"its disk cannot take it ({error.strerror})"
            self._on_problem(f"it lacks the model that the run starts from, and {problem}")
            await retries.sleep()
        self.is_here.set()

    async def stock(self, peer: int = OBSERVER) -> ParentStock:
        spare_bytes = _most(self._bundle.plan, self._bundle.index, partial(self._spares, peer))
        return await asyncio.to_thread(stock_of, self._bundle, spare_bytes)

    async def answer(self, peer: int, request: PullParent) -> bytes | float | None:
        """A part that is cut off is wasted, so it takes at most half of what the site can spare."""
        if (file_bytes := await asyncio.to_thread(self._size)) is None:
            return None
        plan, size, left_bytes = self._bundle.plan, self._part_bytes, max(0, file_bytes - request.start)
        self._promised = {asker: each for asker, each in self._promised.items() if each[1] > now()}
        ahead = takewhile(lambda asker: asker != peer, self._promised)
        ahead_bytes = sum(self._promised[asker][0] for asker in ahead)
        rate_bytes_s = min(plan.site(self._bundle.index).up_bytes_s, self._peers.directory[peer].down_bytes_s)
        if ahead_bytes and not self._spares(peer, ahead_bytes + 2 * size):
            return min(ahead_bytes / rate_bytes_s, LONGEST_WAIT * plan.link.patience_s)
        while not self._spares(peer, 2 * size):
            if (size := size // 2) < LEAST_PART_BYTES:
                self._promised.pop(peer, None)
                return None
        self._promised[peer] = left_bytes, now() + min(size, left_bytes) / rate_bytes_s + plan.link.patience_s
        return await asyncio.to_thread(self._read, request.start, size)

    def _spares(self, peer: int, payload_bytes: int) -> bool:
        purposes = [Purpose.EARLIER_RUN] + [Purpose.GOSSIP] * (
            not (self._finished.is_set() or self._is_in_average(peer))
        )
        amount = round(billed_bytes(self._bundle.plan, payload_bytes))
        return all(self._meter.affords(amount, purpose, bulk=True) for purpose in purposes)

    async def _is_paid_for(self) -> bool:
        """Whether the neighbours can spare the rest between them. They need not all be up at once."""

        async def ask(peer: int) -> None:
            if answer := await self._peers.try_ask(peer, PULSE, bytes, Purpose.EARLIER_RUN):
                with suppress(msgspec.DecodeError):
                    stock = msgspec.msgpack.decode(answer, type=Pulse).parent
                    self._offered_bytes[peer] = stock.spare_bytes if stock else 0

        await asyncio.gather(*map(ask, Topology(self._bundle.plan.cells).neighbours(self._bundle.index)))
        return sum(self._offered_bytes.values()) >= (await self.stock()).lacking_bytes

    async def _download(self, digest: str) -> bool:
        """Whether the last part has arrived."""
        neighbours = Topology(self._bundle.plan.cells).neighbours(self._bundle.index)
        holders, busy = deque(self._random.sample(neighbours, len(neighbours))), dict[int, float]()
        with self._arriving.open("ab") as file:
            while holders:
                peer, request = holders.popleft(), PullParent(file.tell())
                part = await self._peers.try_ask(peer, request, bytes | float | None, Purpose.EARLIER_RUN)  # type: ignore[arg-type]
                if isinstance(part, float):
                    busy[peer] = part
                elif part is not None:
                    await asyncio.to_thread(file.write, part)
                    file.flush()
                    may_be_last = len(part) < self._part_bytes
                    if not part or (may_be_last and await asyncio.to_thread(file_digest, self._arriving) == digest):
                        return True
                    holders.append(peer)
                if busy and not holders:  # whoever is being served may then have a copy too
                    await asyncio.sleep(FIRST_RETRY_S + min(busy.values()))
                    holders, busy = deque(self._random.sample(neighbours, len(neighbours))), {}
        return False

    def _size(self) -> int | None:
        with suppress(OSError):
            if path := self._bundle.find_parent():
                return path.stat().st_size
        return None

    def _read(self, start: int, size: int) -> bytes | None:
        with suppress(OSError):
            if path := self._bundle.find_parent():
                with path.open("rb") as file:
                    file.seek(start)
                    return file.read(size)
        return None
