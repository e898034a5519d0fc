"""What visits need of a site's learning. To them, all of its messages are opaque.

Whatever reads a peer's bytes raises ValueError and changes nothing, unless they are whole and meant for it. Calls may
overlap, and may be cancelled at any time. None waits for a gradient that is being taken.
"""

from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple, Protocol

from skerry.formats.class_shares import Present
from skerry.formats.visits import Lineage


class Told(NamedTuple):
    """What the steering shows. Losses are means over withheld rows, or None where nobody could tell."""

    adjusts: bool = False  # every loss is adjusted for its site's mix of classes
    average_loss: float | None = None
    loss: float | None = None
    is_falling: bool = False  # more passes would give a better model
    retreats: int = 0  # how often the passes have gone back to the average, for a lower rate
    is_idle: bool = False  # they have learned nothing, although they have had time to
    cell_loss: float | None = None  # of the members that were last heard, at their last views


class ViewName(NamedTuple):
    part: int
    cell: int | None = None  # whose view an owner keeps, unless it is the site's own


class Desk(Protocol):
    async def open(self) -> Sequence[int]:
        """Call once the average is on disk, and before all else. Returns each part's load, the same everywhere.

        A load counts weights by the bytes of their gradients.
        It waits for as long as it takes, and restores the views that were saved.
        """

    def close(self) -> None:
        """No more calls will come, so free the memory and the disk."""

    def lineages(self) -> Sequence[Lineage] | None:
        """Of the site's view of each part. None while the site can do none of the following."""

    def reading(self) -> bytes | None:
        """What the site says in a roll call. None unless it expects to give a gradient if it is asked now."""

    def can_write(self) -> bool:
        """Whether it expects to make a correction if it is asked now."""

    def awaited(self) -> str | None:
        """What `open` is waiting for."""

    async def steer(
        self, steering: bytes, readings: Mapping[int, bytes], progress: float, share: float, lap: int = 0
    ) -> bytes:
        """For a visit by those members, which takes this `share` of all visits. The first is given no bytes.

        A member that has missed none was last in a visit up to `lap` before.
        """

    def told(self, steering: bytes) -> Told:
        """It works on a desk that is not open too."""

    async def lineage(self, view: ViewName) -> Lineage:
        """A view that the site does not have yet is the average."""

    def keep_only(self, parts: Collection[int]) -> None:
        """Forget other cells' views of all other parts."""

    async def follow(self, view: ViewName, state: bytes, coarseness: float = 1.0) -> None:
        """Add one change to the view, towards the state. No bytes are the average's state."""

    async def update_since(self, view: ViewName, lineage: Lineage) -> bytes:
        """What makes such a view the same as this site's: the changes since, or else the whole view."""

    async def apply(self, view: ViewName, update: bytes) -> None:
        """Afterwards the site can pass on the same changes."""

    async def gradients(
        self, steering: bytes, within_s: float, size: float, present: Present = ()
    ) -> Sequence[bytes] | None:
        """A message for each part, at the views, of at most `size` times the usual length.

        None as soon as it is clear that the trainer will give none.
        """

    async def total(self, part: int, gradients: Mapping[int, bytes], steering: bytes) -> bytes:
        """All that a step needs of a visit. Damaged gradients are left out."""

    async def step(self, part: int, state: bytes, total: bytes) -> bytes:
        """The next state. Two sites get the same one, or very nearly if their processors differ."""

    async def state_of_view(self, part: int) -> bytes:
        """With a fresh optimizer, for a part whose states are all lost."""

    async def correction(self, states: Sequence[bytes]) -> list[bytes] | None:
        """The chunks that take the average to these states. None if the site cannot make them now.

        Raises ValueError if no site could, since the model would not be finite.
        """
