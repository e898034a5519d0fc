"""A member's side of its cell's polls. Whatever it grants is on disk before the answer leaves."""

import msgspec

from skerry.cell.clock import RunClock
from skerry.cell.context import Context
from skerry.cell.memory import CellMemory
from skerry.formats.manifest import SEAL_SLOT, Decision, Seal
from skerry.formats.messages import Accept, Join, Memory, Prepare, Vote, Witness
from skerry.net.transport import Refusal
from skerry.storage.disk import Disk
from skerry.waiting import Signal, until

VoteRequest = Join | Witness | Prepare | Accept


class Voter:
    def __init__(self, context: Context, control_db: Disk, clock: RunClock) -> None:
        self._context, self._control_db, self._clock = context, control_db, clock
        self.memory = CellMemory()
        self.incarnation = 0  # until the site has caught up
        self.changed = Signal()  # of the incarnation, or of a decision

    async def open(self) -> None:
        for stored in await self._control_db.get(list(map(_key, self.slots()))):
            if stored:
                self.memory.merge(msgspec.msgpack.decode(stored, type=Memory))

    def slots(self) -> list[int]:
        return [*self._context.members, *self._context.associates(), SEAL_SLOT]

    async def wait_to_catch_up(self) -> bool:
        """Wait only briefly, so that the caller does not time out."""
        return await until(lambda: self.incarnation, self.changed, timeout_s=self._context.patience_s / 4)

    async def vote(self, peer: int, request: VoteRequest) -> Vote:
        if not isinstance(request, Join) and not await self.wait_to_catch_up():
            return Vote(False, 0, {})
        memory, incarnation = self.memory, self.incarnation
        match request:
            case Join():
                site, granted = peer, memory.join(peer, request.incarnation)
                vote = Vote(granted, incarnation, memory.restarts(), memory=memory.snapshot())
            case Witness():
                site = peer
                memory.witness(peer, request.ceiling_bytes, request.incarnation)
                vote = Vote(True, incarnation, memory.restarts())
            case Prepare():
                site, granted = request.site, memory.prepare(request.site, request.ballot)
                vote = Vote(granted, incarnation, memory.restarts(), memory.slot(site))
            case Accept():
                site, granted = request.value.site, memory.accept(request.ballot, request.value)
                vote = Vote(granted, incarnation, memory.restarts(), None if granted else memory.slot(site))
        if not await self.write(site):
            if isinstance(request, Join):  # the caller must hear from another member what the cell remembers
                raise Refusal("it cannot write its disk")
            return Vote(False, 0, {})  # an abstention, so that peers do not count the site as down
        if isinstance(request, Join | Witness):
            vote = msgspec.structs.replace(vote, clock_unix_s=self._clock.wall_clock())
        return vote

    def decided(self, site: int) -> Decision | None:
        decided = self.memory.slot(site).decided
        return None if isinstance(decided, Seal) else decided

    def seal(self) -> Seal | None:
        decided = self.memory.slot(SEAL_SLOT).decided
        return decided if isinstance(decided, Seal) else None

    def learn(self, decision: Decision | Seal) -> None:
        """Nothing is written, since a decision can always be learned again."""
        if self.memory.slot(decision.site).decided != decision:
            self.memory.learn(decision)
            self.changed.fire()

    async def write(self, *sites: int) -> bool:
        """Returns whether the disk took it."""
        try:
            await self._control_db.put({_key(site): msgspec.msgpack.encode(self.memory.about(site)) for site in sites})
        except OSError:
            return False
        return True


def _key(site: int) -> str:
    return f"cell/{site}"
