"""Store: freezing this site's contribution, and getting contributions saved.

A contribution is placed with three keepers, proposed, and then acknowledged by them. A keeper acknowledges only with
both the bytes and the decision on its disk, so saved means in the manifest. If a site dies after its bytes got out,
one of its keepers takes over.
"""

import asyncio

import msgspec

from skerry.cell.context import Context
from skerry.cell.member import Member
from skerry.cell.voter import Voter
from skerry.formats.manifest import Record, contribution_digest
from skerry.formats.series import copy_series
from skerry.formats.status import Waiting
from skerry.merge.keeping.copies import Copies
from skerry.merge.keeping.placement import Placement
from skerry.merge.learner import Learner, NothingToContribute, Offload
from skerry.merge.pieces.piece_store import PieceStore
from skerry.tensors.codec import Codec
from skerry.waiting import race, until

FROZEN = "frozen"  # a series whose one piece is the record of this site's contribution


class Store:
    def __init__(
        self, context: Context, piece_store: PieceStore, voter: Voter, member: Member, copies: Copies, offload: Offload
    ) -> None:
        self._context, self._piece_store, self._voter, self._member = context, piece_store, voter, member
        self._copies, self._offload = copies, offload
        self._frozen: Record | None = None
        self.saved = False

    async def contribute(self, learner: Learner, codec: Codec) -> None:
        """Freeze, place and propose this site's contribution. Raises `NothingToContribute`."""
        context = self._context
        while not self._voter.decided(context.me):
            record = await self._frozen_earlier() or await self._freeze(learner, codec)
            context.emit("frozen", digest=record.digest.hex(), weight=record.weight, steps=record.steps)
            self._frozen = record
            self._copies.sender.review()
            await race(self._propose(record), self._until_damaged(record))
            self._frozen = None

    def has_frozen(self) -> bool:
        return self._frozen is not None

    def waiting(self) -> Waiting:
        """What keeps this site's own contribution from being decided."""
        if not self._frozen:
            return Waiting("its own contribution to be written", ())
        copy, pieces = self._copies.of(self._frozen), self._context.plan.merge.pieces
        behind = [keeper for keeper in copy.keepers if copy.progress.get(keeper, 0) < pieces]
        return Waiting("keepers for its contribution", self._context.names(behind))

    async def collect_acknowledgements(self, record: Record) -> None:
        keepers = await Placement(self._context, self._voter, self._copies, record, decided=True).run()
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
        keepers = await Placement(context, self._voter, self._copies, record, decided=False).run()
        context.emit("stored", of=context.name(record.site), keepers=context.names(keepers))
        await self._member.propose(msgspec.structs.replace(record, keepers=keepers))

    async def _until_damaged(self, record: Record) -> None:
        fetcher, pieces = self._copies.of(record).sum_fetcher, range(self._context.plan.merge.pieces)
        await until(lambda: not fetcher.has(pieces), self._piece_store.changed[fetcher.series])

    async def _frozen_earlier(self) -> Record | None:
        for stored in (await self._piece_store.get(FROZEN, [0])).values():
            record = msgspec.msgpack.decode(stored, type=Record)
            pieces = range(self._context.plan.merge.pieces)
            if len(await self._piece_store.get(copy_series(record.site, record.digest), pieces)) == len(pieces):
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
        record = Record(context.me, digest, trained.weight, trained.steps, correction=trained.correction)
        await self._piece_store.put(copy_series(record.site, digest), dict(enumerate(pieces)))
        await self._piece_store.put(FROZEN, {0: msgspec.msgpack.encode(record)})
        return record
