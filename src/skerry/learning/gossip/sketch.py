"""How two sites find their difference: an `allotment` shares the bytes, and a `power_iteration` spends them."""

from collections.abc import Callable, Generator, Sequence
from typing import Any

from msgspec.msgpack import encode

from skerry.formats.gossip import GossipPlan
from skerry.learning.coding import decode
from skerry.learning.gossip.allotment import Allotment
from skerry.learning.gossip.blocks import Block, Difference
from skerry.learning.gossip.drift import Drift
from skerry.learning.gossip.power_iteration import Along, Basis, Opening, Sketch

STATISTICS_SHARE = 0.06  # of a round's bytes, for each shared statistic
SKETCH_SHARE = 0.9  # of what a site can afford for a round


Turns = Generator[bytes, bytes, None]
Mix = Callable[[Sequence[Difference]], None]


class SketchMethod:
    """Each side of an exchange yields at most two turns, and is sent the peer's. Either may be dropped at any turn.

    A side calls `mix` once, with the peer's weights minus its own. The two must find exactly opposite differences,
    or their moves would shift the fleet's mean. Both get the same `seed`. A senseless turn raises `BadTurn`.
    """

    def __init__(self, plan: GossipPlan, blocks: Sequence[Block], drift: Drift) -> None:
        self._blocks, self._drift, self._allotment = blocks, drift, Allotment(blocks)
        self.statistics_bytes = STATISTICS_SHARE * plan.round_bytes

    def lead(self, seed: int, room_bytes: float, mix: Mix) -> Turns:
        shares = self._allotment.shares(SKETCH_SHARE * room_bytes, self._drift.by_block())
        if not any(share.rank for share in shares):
            return
        sketch = Sketch(self._blocks, self._drift.estimates, shares, seed)
        basis = yield encode(sketch.open(self._drift.expected_gaps()))
        if along := sketch.measure(decode(basis, Basis)):
            mix(sketch.differences((yield encode(along))))

    def follow(self, seed: int, opening: bytes, mix: Mix) -> Turns:
        opened = decode(opening, Opening)
        sketch = Sketch(self._blocks, self._drift.estimates, opened.shares, seed)
        along = yield encode(sketch.choose(opened))
        if rights := sketch.subtract(decode(along, Along)):
            mix([each._replace(right=-each.right) for each in sketch.differences(rights)])
            yield rights

    def state_dict(self) -> dict[str, Any]:
        return {"allotment": self._allotment.state_dict()}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        if "allotment" in state:  # a run that began with method = "whole" has none
            self._allotment.load_state_dict(state["allotment"])
