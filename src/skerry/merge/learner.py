"""What the merge needs of the rest of a site: a model to contribute, and a place for the result."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Protocol, TypeVar

from skerry.formats.manifest import Correction, Manifest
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
    correction: Correction | None = None  # which `state` includes


class NothingToContribute(Exception):
    """The site has no sound weights. The message becomes the reason in the manifest, so keep it short."""


class Learner(Protocol):
    @property
    def may_align(self) -> bool:
        """Whether a trainer is there to take part in aligning, as far as the daemon can tell."""

    async def freeze(self) -> Trained:
        """Stop training and return the last sound weights, within a bounded time even if the trainer hangs."""

    async def initial(self) -> State:
        """The weights that every site started from."""

    async def publish(self, state: State, manifest: Manifest) -> None:
        """Write the final model durably. Called again, with the same values, by a restarted site."""
