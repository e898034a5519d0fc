"""What the merge needs of the rest of a site: a model to contribute, and a place for the result."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from typing import Protocol, TypeVar

from skerry.formats.manifest import FULL_TRAINING, Correction, Flaw, Manifest
from skerry.formats.plan import SitePlan
from skerry.formats.traces import Meeting
from skerry.formats.withheld import Withheld
from skerry.merge.desk import Desk
from skerry.tensors.state import State

T = TypeVar("T")


class Offload(Protocol):
    def __call__(self, work: Callable[[], T], /) -> Awaitable[T]:
        """Run hashing or arithmetic away from the event loop."""


@dataclass(frozen=True)
class Trained:
    state: State
    weight: int
    steps: int
    typical_weight: float  # of the peers met in gossip, or the site's own; only steers the rounding
    correction: Correction | None = None  # which `state` includes, if a trainer of format 2 wrote it
    classes: bytes = b""  # their shares of its rows
    left_out: int = 0  # rows whose targets are outside `target_range`
    unmoved: str = ""  # see `learning.resting.Unmoved`
    task: str = ""  # the digest of the version that its trainer had
    earlier_steps: int = 0  # those of its steps that were on another one
    flaw: Flaw = Flaw.NONE
    doubt: str = ""  # with a flaw: the reason in the manifest, if another site has better weights
    training: int = FULL_TRAINING


@dataclass(frozen=True)
class Gossiped:
    """The sites that a salvage goes without come after the plan's."""

    met: dict[int, Meeting] = field(default_factory=dict)
    age: float | None = None  # of the site's own model
    gone: dict[int, SitePlan] = field(default_factory=dict)  # the sites that a salvage goes without


class NothingToContribute(Exception):
    """The site has no sound weights. The message becomes the reason in the manifest, so keep it short."""

    def __init__(self, reason: str, refused_rows: int = 0) -> None:
        super().__init__(reason)
        self.refused_rows = refused_rows  # see `Exclusion`


class Learner(Protocol):
    @property
    def may_align(self) -> bool:
        """Whether a trainer is there to take part in aligning, as far as the daemon can tell."""

    @property
    def is_trainer_starting(self) -> bool:
        """Whether one is known to be on its way. That ends, since a start that hangs is broken off."""

    @property
    def is_trainer_working(self) -> bool:
        """Whether one is there, and has been heard from lately."""

    @property
    def is_trainer_lost(self) -> bool:
        """Whether it has left, hangs or keeps failing, so that nobody should wait for it. It may yet come back."""

    async def freeze(self) -> Trained:
        """Stop training and return the last sound weights, within a bounded time even if the trainer hangs."""

    async def checkpoint(self, steps: int) -> Trained | None:
        """What the site froze after so many steps, if it still has that."""

    async def gossiped(self, share: float) -> Gossiped:
        """As far as the site's disk says. At most this `share` of the planned training can have taken place."""

    async def inherited(self) -> dict[int, int]:
        """The sites' weights in the model that the run started from, if this site has that file.

        They are numbered as in `Gossiped`.
        """

    async def initial(self) -> State:
        """The weights that every site started from."""

    async def share_average(self, state: State) -> None:
        """Leave the average for the trainer, which aligns and scores from it. Its scales are not folded in."""

    async def is_average_sound(self) -> bool:
        """Whether the trainer would still read what was left for it."""

    def desk(self) -> Desk:
        """Asked for once, and only if the plan has whole passes."""

    async def new_refusal(self, rows: int) -> int:
        """The site's rows if the run's scales do not suit them, or else 0, once its trainer finds other than that."""

    async def new_bar(self, is_barred: bool) -> bool:
        """Whether most passes have left the site out for wrong data, once its trainer says otherwise than that."""

    async def score(self, correction: list[bytes] | None, *, adjusts: bool) -> Withheld | None:
        """Of the average with this correction, on withheld rows. Waits for a trainer, however often it restarts.

        None if the site will never score.
        """

    async def publish(self, state: State, manifest: Manifest) -> None:
        """Write the average or the final model durably. Called again, with the same values, by a restarted site."""
