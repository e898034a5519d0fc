"""What a block's owner does in one pass: it updates its cell's view, and steps with the members' gradients."""

import statistics
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from skerry.formats.whole import StepSettings
from skerry.merge.align.whole import gradients, totals
from skerry.merge.align.whole.blocks import Block, spread
from skerry.merge.align.whole.states import State
from skerry.merge.align.whole.steering import Steering
from skerry.merge.align.whole.steps import Pace
from skerry.merge.align.whole.views import View
from skerry.merge.align.whole.wire import Damaged
from skerry.tensors.addends import Values


class Stepped(NamedTuple):
    bounded: dict[int, float]  # members that were cut back, with their lengths in medians
    damaged: list[int]  # members whose messages were refused


def change_for(view: View, state: State, coarseness: float = 1.0) -> bytes:
    """It takes the view most of the way to the state's weights."""
    return view.change_to(state.weights, state.settings.coding, state.rule.steep, coarseness)


def step(state: State, messages: Mapping[int, bytes], steering: Steering) -> Stepped:
    """With whatever has come from members that have a share, in any order. If nothing has, the block stands still."""
    total, stepped = total_of(state.block, state.settings.step, messages, steering.shares)
    if total is not None:
        apply(state, totals.read(state.block, totals.write(state.block, total, state.settings.coding)), steering.pace)
    return stepped


def total_of(
    block: Block, settings: StepSettings, messages: Mapping[int, bytes], shares: Mapping[int, float]
) -> tuple[Values | None, Stepped]:
    """A mean of bounded gradients, and no median of them: few members may have the rows that matter.

    Only one gradient is in memory at a time. So if any is too long, all are read a second time.
    """
    total, lengths, damaged = np.zeros(block.shape, np.float32), dict[int, float](), list[int]()
    for member in sorted(member for member, message in messages.items() if message and shares.get(member, 0) > 0):
        try:
            gradient = gradients.read(block, messages[member])
        except Damaged:
            damaged.append(member)
        else:
            lengths[member] = spread(gradient)
            total += np.multiply(gradient, shares[member], out=gradient)
    if not any(lengths.values()):
        return None, Stepped({}, damaged)
    median = statistics.median_low(filter(None, lengths.values()))
    if bounded := {member: each / median for member, each in lengths.items() if each > settings.bound * median}:
        total[:] = 0
        for member, length in lengths.items():
            kept = settings.bound * median / length if member in bounded else 1.0
            total += gradients.read(block, messages[member]) * np.float32(shares[member] * kept)
    if block.kind == "statistics":
        total /= sum(shares[member] for member in lengths)
    return block.freed(total), Stepped(bounded, damaged)


def apply(state: State, total: Values, pace: Pace) -> None:
    state.rule.steps += 1
    if pace.retreats:
        state.rule.retreat(state.weights)
    else:
        state.rule.step(state.weights, total, pace)
    state.weights = state.block.freed(state.weights)
