"""Finds whether a site's rows contradict its cell's in sketched passes, by the rule that whole passes use.

Only a site whose own fit is doubtful asks for the others', so a sound fleet sends next to nothing for this.
"""

import asyncio
from contextlib import suppress

import msgspec

from skerry.budget.meter import Purpose
from skerry.cell.context import Context
from skerry.formats.align_messages import AskFit, Fitted
from skerry.merge.align.contradiction import Fit, contradicting, is_doubtful
from skerry.merge.align.turns.attendance import CALL_BYTES
from skerry.merge.align.turns.trainer_port import TrainerPort
from skerry.waiting import until


class Comparing:
    def __init__(self, context: Context, trainer: TrainerPort) -> None:
        self._context, self._trainer = context, trainer
        self._compared: Fit | None = None

    async def run(self) -> None:
        """Until cancelled."""
        context, trainer = self._context, self._trainer
        while await until(lambda: trainer.settled_fit is not self._compared, trainer.has_settled):
            self._compared = own = trainer.settled_fit
            mates = [site for site in context.members if site != context.me and context.peers.is_up(site)]
            mates = mates if own and is_doubtful(own) and self._affords(CALL_BYTES * len(mates)) else []
            fits = dict(zip(mates, await asyncio.gather(*map(self._ask, mates)), strict=True))
            trainer.finding = contradicting(fits | {context.me: own}).get(context.me)

    def answer(self) -> Fitted:
        fit = msgspec.msgpack.encode(self._trainer.fit) if self._trainer.fit else b""
        return Fitted(fit if self._affords(CALL_BYTES + len(fit)) else b"")

    async def _ask(self, site: int) -> Fit | None:
        if answer := await self._context.peers.try_ask(site, AskFit(), Fitted, Purpose.PASSES):
            with suppress(msgspec.DecodeError):
                return msgspec.msgpack.decode(answer.fit, type=Fit)
        return None

    def _affords(self, size_bytes: int) -> bool:
        return size_bytes < self._context.account.ledger.align_room
