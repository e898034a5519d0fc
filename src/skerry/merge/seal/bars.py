"""Which members must not judge, since the passes have left them out for wrong data.

Each site finds that of itself. Its cell remembers it too, since its disk may be full, or lost before the seal.
"""

from skerry.budget.meter import Purpose
from skerry.cell.context import Context
from skerry.formats.messages import Barred
from skerry.merge.learner import Learner
from skerry.merge.pieces.piece_store import PieceStore

BARS = "bars"  # the series whose piece n says whether site n is barred


class Bars:
    def __init__(self, context: Context, store: PieceStore, learner: Learner) -> None:
        self._context, self._store, self._learner = context, store, learner
        self._said: dict[int, bool] = {}

    @property
    def barred(self) -> tuple[int, ...]:
        return tuple(site for site, is_barred in self._said.items() if is_barred)

    def is_own_site_among(self, barred: tuple[int, ...]) -> bool:
        """What it remembers itself is the latest."""
        return self._said.get(self._context.me, self._context.me in barred)

    def note(self, site: int, is_barred: bool) -> None:
        self._said[site] = is_barred
        self._context.tasks.spawn(self._store.put(BARS, {site: bytes([is_barred])}))

    async def open(self) -> None:
        stored = await self._store.get(BARS, self._context.members)
        self._said = {site: any(piece) for site, piece in stored.items()} | self._said

    async def follow_trainer(self) -> None:
        """Until cancelled."""
        context = self._context
        while True:
            self.note(context.me, is_barred := await self._learner.new_bar(self._said.get(context.me, False)))
            context.peers.tell(context.members, Barred(is_barred), Purpose.SEAL)
