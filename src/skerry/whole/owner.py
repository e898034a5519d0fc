"""What a block's owner does in one pass: it updates its cell's view, and steps with the members' gradients."""

import statistics
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from skerry.tensors.addends import Values
from skerry.whole import gradients
from skerry.whole.blocks import spread
from skerry.whole.states import State
from skerry.whole.steering import Steering
from skerry.whole.views import View
from skerry.whole.wire import Damaged


class Stepped(NamedTuple):
    bounded: dict[int, float]  # members that were cut back, with their lengths in medians
    damaged: list[int]  # members whose messages were refused


def change_for(view: View, state: State, most_bytes: int | None = None) -> bytes:
    """It takes the view most of the way to the state's weights."""
    return view.change_to(state.weights, state.settings.coding, most_bytes, state.rule.steep)


def step(state: State, messages: Mapping[int, bytes], steering: Steering) -> Stepped:
    """With whatever has come from members that have a share, in any order. If nothing has, the block stands still."""
    block, shares = state.block, steering.shares
    received, damaged = dict[int, Values](), list[int]()
    for member in sorted(member for member, message in messages.items() if message and shares.get(member, 0) > 0):
        try:
            received[member] = gradients.read(block, messages[member])
        except Damaged:
            damaged.append(member)
    if not (lengths := {member: length for member, each in received.items() if (length := spread(each))}):
        return Stepped({}, damaged)
    # A mean of bounded gradients, and no median of them: few members may have the rows that matter.
    median, bound = statistics.median_low(lengths.values()), state.settings.step.bound
    whole = sum(shares[member] for member in received) if block.kind == "statistics" else 1
    total = np.zeros(block.shape, np.float32)
    for member, length in lengths.items():
        received[member] *= shares[member] / whole * min(1.0, bound * median / length)
        total += received[member]
    state.rule.steps += 1
    if steering.pace.retreats:
        state.rule.retreat(state.weights)
    else:
        state.rule.step(state.weights, block.freed(total), steering.pace)
    state.weights = block.freed(state.weights)
    return Stepped({member: each / median for member, each in lengths.items() if each > bound * median}, damaged)
