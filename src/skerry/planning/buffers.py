"""What gossip must carry of the buffers that training changes. `learning.statistics.buffers` says why."""

import math

from skerry.errors import BadInput
from skerry.formats.gossip import GossipPlan
from skerry.formats.layout import Layout, TensorSpec

AVERAGING_SHARE, SETTLING_SHARE = 0.25, 0.5  # of a round's bytes
VALUE_BYTES = 4
COPIES_SENT, HOPS = 3, 16  # what it takes for one site's values to reach all others
LEAST_HELD, MOST_HELD = 0.15, 0.75  # of the run


def held_share(gossip: GossipPlan, values: int) -> float:
    """The last share of the run in which sites hold their buffers still, and settle on one site's."""
    return min(MOST_HELD, max(LEAST_HELD, (_sending_rounds(gossip, values) + HOPS) / max(1, gossip.rounds)))


def held_in(layout: Layout) -> list[TensorSpec]:
    """The buffers that all sites must agree on, however poor or slow."""
    return [spec for spec in layout.tensors if layout.structure and spec.name in layout.structure.held]


def settles(layout: Layout, gossip: GossipPlan, rounds: float) -> bool:
    """Whether a site that can pay for only so many rounds, evenly spread, gets the others' buffers in time."""
    values = sum(spec.size for spec in held_in(layout))
    return not values or held_share(gossip, values) * rounds >= _sending_rounds(gossip, values) + HOPS / 2


def check_buffers_fit(layout: Layout, gossip: GossipPlan) -> None:
    held = held_in(layout)
    if held and _sending_rounds(gossip, sum(spec.size for spec in held)) > MOST_HELD * gossip.rounds:
        raise BadInput(
            f"training changes the model's {max(held, key=lambda spec: spec.size).name}, and sites would gossip too "
            "little to agree on it, so its average would not suit the weights. Give gossip more bytes or time, "
            "or make it a trained parameter."
        )


def check_buffers_settled(layout: Layout, gossip: GossipPlan, progress: float) -> None:
    """For a run that is to end early. Holding them from the order on gave worse models: see journal/buffers.md."""
    held = held_in(layout)
    if held and progress < 1:
        raise BadInput(
            f"sites agree on the model's {max(held, key=lambda spec: spec.size).name} only in the last "
            f"{held_share(gossip, sum(spec.size for spec in held)):.0%} of training, and {progress:.0%} is over. "
            "Finishing now would average their copies, which can spoil a codebook. Wait, or add --anyway."
        )


def _sending_rounds(gossip: GossipPlan, values: int) -> int:
    return math.ceil(COPIES_SENT * VALUE_BYTES * values / max(1, SETTLING_SHARE * gossip.round_bytes))
