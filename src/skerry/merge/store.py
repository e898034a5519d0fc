"""Store: freezing this site's contribution, and getting contributions saved.

A contribution is placed with three keepers, proposed, and then acknowledged by them. A keeper acknowledges only with
both the bytes and the decision on its disk, so saved means in the manifest. If a site dies after its bytes got out,
one of its keepers takes over.
"""

import asyncio

import msgspec

from skerry.budget.meter import Purpose
from skerry.cell.context import Context
from skerry.cell.member import Member
from skerry.cell.voter import Voter
from skerry.fleet.cells import KEEPERS
from skerry.formats.manifest import Record, contribution_digest
from skerry.formats.messages import Announce, Keep, Kept
from skerry.formats.shelf import copy_series
from skerry.merge.copies import Copies, nearly_whole
from skerry.merge.learner import Learner, NothingToContribute, Offload
from skerry.merge.routes import eligible_keepers
from skerry.merge.shelf import Shelf
from skerry.tensors.codec import Codec
from skerry.waiting import Signal, now, race, until

FROZEN = "frozen"  # a series whose one piece is the record of this site's contribution


class Placement:
    """One effort to have three keepers hold a contribution or, once it is decided, acknowledge it."""

    def __init__(self, context: Context, voter: Voter, record: Record, *, decided: bool) -> None:
        self._context, self._voter, self._record, self._decided = context, voter, record, decided
        self._candidates = eligible_keepers(context, record) if decided else context.topology.keepers(record.site)
        self._pieces_held: dict[int, int] = {}
        self._done: list[int] = []
        self._unwilling: set[int] = set()
        self._replaced = False  # a keeper, part-way through
        self._announced, self._due = decided, now() + context.plan.merge.store_s
        self._changed = Signal()

    async def run(self) -> tuple[int, ...]:
        """The keepers. Before the decision two will do, if the cell has had no third for the grace period."""
        context = self._context
        retries = context.backoff(1)
        asked: tuple[int, ...] = ()
        while True:
            keepers = self._choose()
            dropped = [keeper for keeper in asked if keeper not in keepers]
            context.peers.tell(dropped, Keep(self._record, self._decided, keepers, 0), Purpose.STORE)
            asked, self._replaced = keepers, self._replaced or any(map(self._has_failed, dropped))
            await race(self._ask_all(keepers), self._choice_differs(keepers), until(self._is_enough, self._changed))
            if self._choose() != keepers:
                continue
            if len(keepers) == KEEPERS or self._is_enough():
                return keepers
            if await self._choice_differs(keepers, timeout_s=max(context.plan.merge.grace_s, retries.delay_s())):
                continue
            if len(keepers) == KEEPERS - 1 and not self._decided:
                return keepers
            self._unwilling.clear()

    def _has_failed(self, keeper: int) -> bool:
        return not self._context.peers.is_up(keeper) or self._context.peers.is_slow(keeper)

    def _is_enough(self) -> bool:
        """A substitute need not hold up the decision: to lose the contribution still takes four failures in all."""
        if self._decided or not self._replaced or self._record.site != self._context.me:
            return False
        return sum(keeper in self._done for keeper in self._choose()) >= KEEPERS - 1

    def _announce(self, keepers: tuple[int, ...]) -> None:
        """Let the cell start pulling just before the keepers are done, or are due to be, so that no link idles."""
        context = self._context
        behind = sum(self._progress(keeper) < nearly_whole(context.plan) for keeper in keepers)
        if not self._announced and (behind <= self._replaced or now() >= self._due):
            self._announced = True
            context.peers.tell(context.members, Announce(self._record, keepers), Purpose.STORE)

    def _choose(self) -> tuple[int, ...]:
        """Whoever is furthest along, in the fixed order of preference. An acknowledgement outlasts its keeper."""
        peers = self._context.peers
        usable = [
            keeper
            for keeper in self._candidates
            if (self._decided and keeper in self._done) or (peers.is_up(keeper) and keeper not in self._unwilling)
        ]
        ranked = sorted(
            usable,
            key=lambda k: (k not in self._done, k not in self._record.keepers, peers.is_slow(k), -self._progress(k)),
        )
        return tuple(keeper for keeper in usable if keeper in ranked[:KEEPERS])

    def _progress(self, keeper: int) -> int:
        return self._pieces_held.get(keeper, 0)

    async def _choice_differs(self, keepers: tuple[int, ...], timeout_s: float | None = None) -> bool:
        signals = self._changed, self._context.peers.changed
        return await until(lambda: self._choose() != keepers, *signals, timeout_s=timeout_s)

    async def _ask_all(self, keepers: tuple[int, ...]) -> None:
        await asyncio.gather(*(self._ask(keeper, keepers) for keeper in keepers if keeper not in self._done))

    async def _ask(self, keeper: int, keepers: tuple[int, ...]) -> None:
        context, record = self._context, self._record
        holds, moved_at = context.backoff(0.5, growth=1.3), now()
        stuck_after_s = context.plan.merge.grace_s + context.plan.merge.store_s  # one pull can take as long as the sum
        while True:
            request = Keep(record, self._decided, keepers, round(holds.delay_s(), 3))
            kept = await context.peers.try_ask(keeper, request, Kept, Purpose.STORE, hold_s=request.hold_s)
            if kept and kept.decided:
                self._voter.learn(kept.decided)
            if kept and kept.pieces_held > self._progress(keeper):
                holds.reset()
                moved_at = now()
            # Its disk may be full, say. That another keeper is done shows that the fault is not the source's.
            is_stuck = kept and not kept.whole and self._done and now() - moved_at > stuck_after_s
            if not kept or not kept.willing or is_stuck:
                if context.peers.is_up(keeper):
                    self._unwilling.add(keeper)
                break
            self._pieces_held[keeper] = kept.pieces_held
            self._announce(keepers)
            if kept.whole and (kept.decided == record or not self._decided):
                self._done.append(keeper)
                if self._decided:
                    context.emit("acknowledged_by", keeper=context.name(keeper), digest=record.digest.hex())
                self._changed.fire()
                return
        self._changed.fire()
        await asyncio.Event().wait()  # for `run` to choose again


class Store:
    def __init__(
        self, context: Context, shelf: Shelf, voter: Voter, member: Member, copies: Copies, offload: Offload
    ) -> None:
        self._context, self._shelf, self._voter, self._member = context, shelf, voter, member
        self._copies, self._offload = copies, offload
        self.saved = False

    async def contribute(self, learner: Learner, codec: Codec) -> None:
        """Freeze, place and propose this site's contribution. Raises `NothingToContribute`."""
        context = self._context
        while not self._voter.decided(context.me):
            record = await self._frozen_earlier() or await self._freeze(learner, codec)
            context.emit("frozen", digest=record.digest.hex(), weight=record.weight, steps=record.steps)
            if not context.account.ledger.affords(context.plan.merge.contribution_bytes, Purpose.SUM, bulk=True):
                raise NothingToContribute("its budget was spent")
            await race(self._propose(record), self._until_damaged(record))

    async def collect_acknowledgements(self, record: Record) -> None:
        keepers = await Placement(self._context, self._voter, record, decided=True).run()
        self.saved = True
        self._context.emit("saved", digest=record.digest.hex(), keepers=self._context.names(keepers))

    async def stand_in_for(self, site: int) -> None:
        """Get a site's contribution decided if it falls silent while we hold a whole copy. Runs until cancelled."""
        context, copies = self._context, self._copies

        def is_orphan() -> bool:
            return not context.peers.is_up(site) and copies.whole_copy(site) is not None

        await until(is_orphan, copies.changed, context.peers.changed)
        copy = copies.whole_copy(site)
        assert copy
        ahead = copy.keepers[: copy.keepers.index(context.me)] if context.me in copy.keepers else copy.keepers
        await asyncio.sleep(sum(map(context.peers.is_up, ahead)) * context.patience_s)
        await self._propose(copy.record)

    async def _propose(self, record: Record) -> None:
        context = self._context
        keepers = await Placement(context, self._voter, record, decided=False).run()
        context.emit("stored", of=context.name(record.site), keepers=context.names(keepers))
        await self._member.propose(msgspec.structs.replace(record, keepers=keepers))

    async def _until_damaged(self, record: Record) -> None:
        supply, pieces = self._copies.of(record).supply, range(self._context.plan.merge.pieces)
        await until(lambda: not supply.has(pieces), self._shelf.changed[supply.series])

    async def _frozen_earlier(self) -> Record | None:
        for stored in (await self._shelf.get(FROZEN, [0])).values():
            record = msgspec.msgpack.decode(stored, type=Record)
            pieces = range(self._context.plan.merge.pieces)
            if len(await self._shelf.get(copy_series(record.site, record.digest), pieces)) == len(pieces):
                return record
        return None

    async def _freeze(self, learner: Learner, codec: Codec) -> Record:
        context = self._context
        trained, initial = await learner.freeze(), await learner.initial()
        seed = context.plan.seed * len(context.plan.sites) + context.me
        try:
            pieces = await self._offload(
                lambda: codec.encode(trained.state, initial, trained.weight, trained.typical_weight, seed)
            )
        except ValueError as error:
            raise NothingToContribute("its weights were not finite") from error
        digest = await self._offload(lambda: contribution_digest(pieces))
        record = Record(context.me, digest, trained.weight, trained.steps)
        await self._shelf.put(copy_series(record.site, digest), dict(enumerate(pieces)))
        await self._shelf.put(FROZEN, {0: msgspec.msgpack.encode(record)})
        return record
