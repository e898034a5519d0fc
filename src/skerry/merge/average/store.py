"""Store: freezing this site's contribution, and getting contributions saved.

A contribution is placed with three keepers, proposed, and then acknowledged by them. A keeper acknowledges only with
both the bytes and the decision on its disk, so saved means in the manifest. If a site dies after its bytes got out,
one of its keepers takes over. If its pieces go bad, it makes them again from its checkpoint.
"""

import asyncio
import math
from contextlib import suppress

import msgspec

from skerry.cell.context import Context
from skerry.cell.member import Member
from skerry.cell.voter import Voter
from skerry.formats.manifest import Record, contribution_digest
from skerry.formats.series import copy_series
from skerry.formats.status import Waiting
from skerry.merge.average.fitness import Fitness
from skerry.merge.keeping.copies import Copies
from skerry.merge.keeping.placement import Placement
from skerry.merge.learner import Learner, NothingToContribute, Offload, Trained
from skerry.merge.pieces.piece_store import PieceStore
from skerry.tensors.codec import Codec
from skerry.tensors.fidelity import Unfit
from skerry.waiting import now, race, until

FROZEN = "frozen"  # a series whose one piece is the record of this site's contribution
SAVED = "saved"  # and one whose piece lists the three keepers that acknowledged it
BETTER_WEIGHTS = "members that may have sounder weights than its own, or `skerry finish` to go on without them"


class Store:
    def __init__(
        self,
        context: Context,
        piece_store: PieceStore,
        voter: Voter,
        member: Member,
        copies: Copies,
        learner: Learner,
        codec: Codec,
        offload: Offload,
    ) -> None:
        self._context, self._piece_store, self._voter, self._member = context, piece_store, voter, member
        self._copies, self._learner, self._codec, self._offload = copies, learner, codec, offload
        self.fitness = Fitness(context, voter, learner)
        self._frozen: Record | None = None
        self._due_at = -math.inf  # when its contribution should be on its disk
        self.saved = False

    async def contribute(self) -> None:
        """Freeze, place and propose this site's contribution. Raises `NothingToContribute`."""
        context = self._context
        while not self._voter.decided(context.me):
            record = await self._frozen_earlier() or await self._freeze()
            context.emit("frozen", digest=record.digest.hex(), weight=record.weight, steps=record.steps)
            self._frozen = record
            self.fitness.note_frozen(record)
            self._copies.sender.review()
            await race(self._propose(record), self._until_damaged(record))
            self._frozen = None

    def has_frozen(self) -> bool:
        return self._frozen is not None

    def is_stuck(self) -> bool:
        """Without a contribution on its disk. The wait for a trainer is no fault, since a checkpoint follows it."""
        return not self._frozen and (now() > self._due_at or bool(self._piece_store.failure))

    def waiting(self) -> Waiting:
        """What keeps this site's own contribution from being decided."""
        if awaited := self.fitness.awaited():
            return Waiting(BETTER_WEIGHTS, self._context.names(awaited))
        if not self._frozen:
            is_stale = self._context.task.is_stale
            return Waiting("a bundle with the run's task" if is_stale else "its own contribution to be written", ())
        copy, pieces = self._copies.of(self._frozen), self._context.plan.merge.pieces
        behind = [keeper for keeper in copy.keepers if copy.progress.get(keeper, 0) < pieces]
        return Waiting("keepers for its contribution", self._context.names(behind))

    async def collect_acknowledgements(self, record: Record) -> None:
        """Once only: after a restart, asking again would replace every keeper that is not back yet."""
        context, store, series = self._context, self._piece_store, copy_series(record.site, record.digest)
        context.tasks.spawn(store.keep_whole(series, context.plan.merge.pieces, lambda: self._encode_again(record)))
        if stored := await store.get(SAVED, [0]):
            keepers = msgspec.msgpack.decode(stored[0], type=tuple[int, ...])
            for keeper in context.names(keepers):  # a power cut may have taken these from the log
                context.emit("acknowledged_by", keeper=keeper, digest=record.digest.hex())
        else:
            keepers = await Placement(context, self._voter, self._copies, record, decided=True).run()
            context.tasks.spawn(store.put(SAVED, {0: msgspec.msgpack.encode(keepers)}))
        self.saved = True
        context.emit("saved", digest=record.digest.hex(), keepers=context.names(keepers))

    async def stand_in_for(self, site: int) -> None:
        """Get a site's contribution decided if it falls silent while we hold a whole copy. Runs until cancelled."""
        context, copies = self._context, self._copies

        def is_orphan() -> bool:
            return not context.peers.is_up(site) and copies.whole_copy(site) is not None

        await until(is_orphan, copies.changed, context.peers.changed)
        copy = copies.whole_copy(site)
        assert copy
        ahead = copy.keepers[: copy.keepers.index(context.me)] if context.me in copy.keepers else copy.keepers
        await asyncio.sleep(sum(map(context.peers.is_up, ahead)) * 2 * context.proposal_s)
        await self._propose(copy.record)

    async def _propose(self, record: Record) -> None:
        context = self._context
        keepers = await Placement(context, self._voter, self._copies, record, decided=False).run()
        if record.site == context.me:
            await self.fitness.review(record)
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

    async def _freeze(self) -> Record:
        self._due_at = math.inf
        try:
            trained = await self.fitness.freeze()
        finally:
            self._due_at = now() + self._context.plan.merge.store_s
        task = self._context.task.newest
        pieces, digest = await self._encode(trained)
        record = Record(
            self._context.me,
            digest,
            trained.weight,
            trained.steps,
            (),
            trained.correction,
            trained.classes,
            trained.left_out,
            unmoved=trained.unmoved,
            task=task,
            earlier_steps=trained.earlier_steps,
            flaw=trained.flaw,
            training=trained.training,
        )
        await self._piece_store.put(copy_series(record.site, digest), dict(enumerate(pieces)))
        await self._piece_store.put(FROZEN, {0: msgspec.msgpack.encode(record)})
        return record

    async def _encode_again(self, record: Record) -> list[bytes]:
        """Nothing, unless the site's checkpoint still gives the very bytes that were decided."""
        with suppress(NothingToContribute):
            if trained := await self._learner.checkpoint(record.steps):
                pieces, digest = await self._encode(trained)
                return pieces if digest == record.digest else []
        return []

    async def _encode(self, trained: Trained) -> tuple[list[bytes], bytes]:
        context, initial = self._context, await self._learner.initial()
        seed = context.plan.seed * len(context.plan.sites) + context.me
        try:
            pieces = await self._offload(
                lambda: self._codec.encode(trained.state, initial, trained.weight, trained.typical_weight, seed)
            )
        except Unfit as error:
            raise NothingToContribute(str(error)) from error
        return pieces, await self._offload(lambda: contribution_digest(pieces))
