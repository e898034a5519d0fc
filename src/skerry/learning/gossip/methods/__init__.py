"""The ways in which two sites can find how their weights differ.

To add one, implement `protocol.Method`, and name it here, in `formats.gossip.Method` and in `planning.gossip.TURNS`.
"""

from collections.abc import Callable, Sequence

from skerry.formats import gossip
from skerry.learning.gossip.blocks import Block
from skerry.learning.gossip.drift import Drift
from skerry.learning.gossip.methods.protocol import Method
from skerry.learning.gossip.methods.sketch import SketchMethod
from skerry.learning.gossip.methods.whole import WholeMethod

METHODS: dict[gossip.Method, Callable[[gossip.GossipPlan, Sequence[Block], Drift], Method]] = {
    "sketch": SketchMethod,
    "whole": WholeMethod,
    "none": WholeMethod,  # of no blocks, in no rounds
}
