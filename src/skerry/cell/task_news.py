"""How the run's version of the task spreads, and outlasts a restart.

It is a part of a site's standing, which neighbours trade whenever one starts or comes back. So it costs no call of its
own until the task is mended. A site then greets each neighbour that was last known to have another version.
"""

import asyncio

import msgspec

from skerry.budget.meter import Purpose
from skerry.cell.context import Context
from skerry.formats.messages import Standing
from skerry.formats.task_version import TaskVersion
from skerry.storage.disk import Disk
from skerry.waiting import change, now, until

KEY = "task"


class TaskNews:
    def __init__(self, context: Context, control_db: Disk) -> None:
        self._context, self._control_db = context, control_db
        self._stored: TaskVersion | None = None
        context.peers.on_standing = self._hear

    async def open(self) -> None:
        if self._context.task.newest and (stored := (await self._control_db.get([KEY]))[0]):
            self._stored = msgspec.msgpack.decode(stored, type=TaskVersion)
            self._context.task.hear(self._stored)
        self._show()

    async def run(self) -> None:
        await until(lambda: self._context.task.newest, self._context.task.changed)
        await asyncio.gather(self._keep_telling(), self._keep_record())

    def _hear(self, standing: Standing) -> None:
        self._context.task.hear(standing.task)
        self._show()

    def _show(self) -> None:
        peers, newest = self._context.peers, self._context.task.newest
        if peers.standing.task != newest:
            peers.standing = msgspec.structs.replace(peers.standing, task=newest)

    def _uninformed(self) -> list[int]:
        """A neighbour that has not traded standings yet is being probed, and gets the news that way."""
        context, peers = self._context, self._context.peers

        def lacks_news(peer: int) -> bool:
            told = peers.standings.get(peer)
            return bool(told and not told.sealed and (told.task.digest if told.task else "") != context.task.digest)

        return [peer for peer in context.topology.neighbours(context.me) if peers.is_up(peer) and lacks_news(peer)]

    async def _keep_telling(self) -> None:
        context, peers = self._context, self._context.peers
        pauses = context.backoff(1)
        while True:
            self._show()
            if uninformed := self._uninformed():
                peers.share_standing(peers.standing, Purpose.UPKEEP, uninformed)
                await change(context.task.changed, deadline=now() + pauses.delay_s())
            else:
                pauses.reset()
                await change(context.task.changed, peers.changed)

    async def _keep_record(self) -> None:
        context, task = self._context, self._context.task
        logged, retries = (task.own_digest, task.own_digest), context.disk_backoff(0.25)
        while True:
            if logged != (logged := (task.own_digest, task.digest)):
                context.emit("task_stale" if task.is_stale else "task_updated", own=logged[0], run=logged[1])
            if task.newest == self._stored:
                await change(task.changed)
                continue
            try:
                await self._control_db.put({KEY: msgspec.msgpack.encode(newest := task.newest)})
            except OSError:
                await change(task.changed, deadline=now() + retries.delay_s())
            else:
                self._stored = newest
