"""One site's way through the merge: the average, aligning, the seal, and the final model.

Nothing but the decided seal leads from the average to a final model. Both are functions of what lies in the piece
store, so a restarted site writes them again without a quorum, and a latecomer needs only one finished neighbour.
"""

import math
from collections.abc import Awaitable, Callable
from functools import partial

from msgspec.structs import replace

from skerry.budget.meter import Purpose
from skerry.cell.clock import RunClock
from skerry.cell.context import Context
from skerry.cell.finish_order import FinishOrder
from skerry.cell.member import Member
from skerry.cell.voter import Voter
from skerry.formats.align import Outcome
from skerry.formats.manifest import Decision, Manifest, Seal, average_manifest, final_manifest, is_sealed, total_weight
from skerry.formats.status import Phase, Waiting
from skerry.merge.align.stage import Align
from skerry.merge.average.commit import Commit
from skerry.merge.chunks import Chunks
from skerry.merge.learner import Learner, Offload
from skerry.merge.pieces.piece_store import PieceStore
from skerry.merge.seal.assessor import Assessor
from skerry.merge.seal.proposer import LEAST_TRAINERS_S
from skerry.merge.seal.stage import Sealing
from skerry.storage.disk import Disk
from skerry.tensors import correction
from skerry.tensors.codec import Codec
from skerry.tensors.scales import Scales, fold
from skerry.tensors.state import State, state_digest
from skerry.waiting import now


class Merge:
    def __init__(
        self,
        context: Context,
        voter: Voter,
        member: Member,
        clock: RunClock,
        piece_db: Disk,
        control_db: Disk,
        learner: Learner,
        offload: Offload,
        order: FinishOrder,
    ) -> None:
        self._context, self._member, self._order = context, member, order
        self._learner, self._offload, self._codec = learner, offload, Codec.of(context.plan)
        self._store = store = PieceStore(context, piece_db)
        self.commit = Commit(context, voter, member, clock, store, control_db, self._codec, learner, offload)
        self.chunks = chunks = Chunks(context, store, offload)
        schedule = context.plan.align
        self.align = Align(context, schedule, store, chunks, learner, offload, member, clock) if schedule else None
        self._assessor = Assessor(context, clock, store, chunks, learner, self._hindrance)
        self.sealing = Sealing(context, voter, store, self._assessor, order, clock)
        self.average: Manifest | None = None  # once it is on disk
        self._disk_failure: str | None = None
        self._lacks_initial_from = math.inf

    async def open(self) -> None:
        """Call once the voter is open."""
        await self._store.open()
        await self.chunks.open()
        if self.align:
            await self.align.open()
            await self.sealing.open()

    async def run(self) -> Manifest | None:
        """Returns once the final model is on disk, or None if nobody contributed."""
        context, plan = self._context, self._context.plan
        decisions, totals = await self.commit.run()
        if not totals:
            return None
        state = await self._assemble(decisions, totals)
        raw, scales, digest = await self._offload(lambda: self._folded(state))
        average = await self._offload(lambda: average_manifest(plan, decisions, digest, scales))
        if self.align and is_sealed(plan, decisions) and plan.site(context.me).has_rows:
            await self._write(partial(self._learner.share_average, state))
            self.align.trainer.mend_average = partial(self._mend_average, decisions, totals)
        await self._write(partial(self._learner.publish, raw, average))
        self.average = average
        context.emit("averaged", model_digest=digest)
        seal = None
        if is_sealed(plan, decisions):
            del state, raw  # aligning takes hours, and the trainer needs the memory
            seal = await self._seal(average, decisions)
            chunks = await self._assessor.obtain(seal.correction) if seal.correction else None
            state = await (self._learner.initial() if seal.keeps_parent else self._assemble(decisions, totals))
            raw, _, digest = await self._offload(lambda: self._folded(state, chunks))
        final = await self._offload(lambda: final_manifest(plan, average, seal, digest))
        await self._write(partial(self._learner.publish, raw, final))
        return final

    def last_served_at(self) -> float:
        return max(self.commit.server.last_served_at, self.chunks.last_served_at)

    def cut_short(self) -> str | None:
        return self._assessor.outcome.cut_short if self._assessor.outcome else None

    def phase(self) -> Phase:
        if not self.average:
            return self.commit.phase()
        return "aligning" if self.align and self.sealing.began_at is None else "sealing"

    def waiting(self) -> list[Waiting]:
        if self._disk_failure or (self.average and self._store.failure):
            return [Waiting(f"its own disk ({self._disk_failure or self._store.failure})", ())]
        if not self.average:
            return self.commit.waiting()
        return self.align.waiting() if self.align and self.phase() == "aligning" else self.sealing.waiting()

    def _hindrance(self) -> str | None:
        """What keeps this site from judging until somebody mends it."""
        lacks_initial = not self.average and now() > self._lacks_initial_from
        return self._disk_failure or self._store.failure or ("it has no initial weights" if lacks_initial else None)

    async def _seal(self, average: Manifest, decisions: list[Decision]) -> Seal:
        context = self._context
        context.account.ledger.start_aligning()
        context.account.review()
        context.peers.share_standing(replace(context.peers.standing, averaged=True), Purpose.SPREAD)
        seal = await self.sealing.run(decisions, lambda: self._align(average, decisions))
        assert self.align
        if self.align.status() and not self._assessor.outcome:  # the seal came before the site's own end of the passes
            context.emit("aligned", passes=seal.passes, cut_short=seal.cut_short)
        self.align.stop()
        if self.align.visits:
            self.align.visits.clear_away()
        return seal

    async def _align(self, average: Manifest, decisions: list[Decision]) -> Outcome:
        align, schedule = self.align, self._context.plan.align
        assert align and schedule

        async def close_when_ordered() -> None:
            await self._order.quick.wait()
            align.close()
            await self._order.gives_up.wait()
            align.give_up()

        await self._member.caught_up.wait()
        self._context.tasks.spawn(close_when_ordered())
        if self._context.name(self._context.me) in {entry.site for entry in average.contributors}:
            align.trainer.expect(max(LEAST_TRAINERS_S, schedule.duration_s))  # as long as the seal would wait
        return await align.run(decisions)

    async def _assemble(self, decisions: list[Decision], totals: list[bytes]) -> State:
        self._lacks_initial_from = now() + self._context.patience_s
        initial = await self._learner.initial()
        self._lacks_initial_from = math.inf
        return await self._offload(lambda: self._codec.assemble(totals, total_weight(decisions), initial))

    def _folded(self, average: State, chunks: list[bytes] | None = None) -> tuple[State, Scales, str]:
        """A file's tensors, the scales that were folded into them, and their digest."""
        layout = self._codec.layout
        raw, scales = fold(layout, average if chunks is None else correction.apply(average, chunks, layout))
        return raw, scales, state_digest(layout.plain, raw)

    async def _mend_average(self, decisions: list[Decision], totals: list[bytes]) -> None:
        if not await self._learner.is_average_sound():
            await self._write(partial(self._learner.share_average, await self._assemble(decisions, totals)))
            self._context.emit("average_mended")

    async def _write(self, write: Callable[[], Awaitable[None]]) -> None:
        """Waits for as long as the disk is full."""
        retries = self._context.disk_backoff(0.5)
        while True:
            try:
                await write()
            except OSError as error:
                self._disk_failure = str(error)
                await retries.sleep()
            else:
                self._disk_failure = None
                return
