"""Passing the model that a run starts from to a site that lacks it, such as one that is new to the fleet.

The site asks its neighbours in turn for one part each, so that no one budget pays for it all. A neighbour that is
short of bytes sends a smaller part. What has arrived is on the site's disk, and a restart goes on from there.
"""

import asyncio
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from random import Random

from skerry.budget.meter import Meter, Purpose
from skerry.daemon.folder import StateFolder
from skerry.fleet.bundle import Bundle, file_digest
from skerry.fleet.cells import Topology
from skerry.formats.messages import PullParent
from skerry.merge.keeping.sender import billed_bytes
from skerry.net.peers import Peers
from skerry.tensors.files import write_state
from skerry.waiting import Backoff

FIRST_RETRY_S, RETRY_GROWTH = 1.0, 1.5
LEAST_PART_BYTES = 8 << 10


def lacks_parent(bundle: Bundle) -> bool:
    """A site that has derived its initial weights needs the parent no more."""
    has_initial = StateFolder(bundle.state_dir).initial.exists() and not bundle.holds_earlier_run
    return bool(bundle.settings.parent) and not has_initial and not bundle.find_parent()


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
        self, bundle: Bundle, peers: Peers, meter: Meter, random: Random, on_problem: Callable[[str], None]
    ) -> None:
        self._bundle, self._peers, self._random, self._on_problem = bundle, peers, random, on_problem
        self._meter, self._part_bytes = meter, bundle.plan.merge.batch_bytes
        self._arriving = bundle.fetched_parent_path.with_suffix(".part")
        self.is_here = asyncio.Event()  # also set where the site needs none

    async def obtain(self, can_send: asyncio.Event) -> None:
        await asyncio.to_thread(_take_over_from_stuck_run, self._bundle)
        retries, parent = Backoff(FIRST_RETRY_S, self._random, RETRY_GROWTH), self._bundle.settings.parent
        while parent is not None and await asyncio.to_thread(lacks_parent, self._bundle):
            await can_send.wait()
            try:
                if await self._download(parent.digest):
                    if await asyncio.to_thread(file_digest, self._arriving) == parent.digest:
                        self._arriving.replace(self._bundle.fetched_parent_path)
                        continue
                    self._arriving.unlink()
                problem = "no neighbour can send it. Copy that file to parent.safetensors in the bundle"
            except OSError as error:
                problem = f"its disk cannot take it ({error.strerror})"
            self._on_problem(f"it lacks the model that the run starts from, and {problem}")
            await retries.sleep()
        self.is_here.set()

    async def answer(self, _: int, request: PullParent) -> bytes | None:
        """A part that is cut off is wasted, so it takes at most half of what the site can spare."""
        plan, size = self._bundle.plan, self._part_bytes
        while not self._meter.affords(round(2 * billed_bytes(plan, size)), Purpose.EARLIER_RUN, bulk=True):
            if (size := size // 2) < LEAST_PART_BYTES:
                return None
        return await asyncio.to_thread(self._read, request.start, size)

    async def _download(self, digest: str) -> bool:
        """Whether the last part has arrived."""
        neighbours = Topology(self._bundle.plan.cells).neighbours(self._bundle.index)
        holders = deque(self._random.sample(neighbours, len(neighbours)))
        with self._arriving.open("ab") as file:
            while holders:
                peer, request = holders.popleft(), PullParent(file.tell())
                part = await self._peers.try_ask(peer, request, bytes | None, Purpose.EARLIER_RUN)  # type: ignore[arg-type]
                if part is not None:
                    await asyncio.to_thread(file.write, part)
                    file.flush()
                    may_be_last = len(part) < self._part_bytes
                    if not part or (may_be_last and await asyncio.to_thread(file_digest, self._arriving) == digest):
                        return True
                    holders.append(peer)
        return False

    def _read(self, start: int, size: int) -> bytes | None:
        with suppress(OSError):
            if path := self._bundle.find_parent():
                with path.open("rb") as file:
                    file.seek(start)
                    return file.read(size)
        return None
