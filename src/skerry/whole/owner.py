"""The one site that holds a block's exact weights, its optimizer's state, and what each cohort has seen of it."""

import statistics
from collections.abc import Mapping
from typing import NamedTuple, Self

import numpy as np

from skerry.formats.whole import WholeSettings
from skerry.tensors.addends import Values
from skerry.whole import gradients, handover
from skerry.whole.blocks import Block, spread
from skerry.whole.steps import Pace, rule_for
from skerry.whole.views import View
from skerry.whole.wire import Damaged


class Sent(NamedTuple):
    share: float  # the member's rows, against those of a usual cohort
    message: bytes


class Stepped(NamedTuple):
    bounded: dict[int, float]  # members that were cut back, with their lengths in medians
    damaged: list[int]  # members whose messages were refused


class Owner:
    """It starts from the last of the `views`, or else from the base, with a fresh optimizer.

    `views` are by cohort, in the order of their last passes. A cohort that is not in it has seen only the base.
    """

    def __init__(self, block: Block, settings: WholeSettings, views: Mapping[int, View] | None = None) -> None:
        self.block, self.views, self._settings = block, dict(views or {}), settings
        self.weights = next(reversed(self.views.values()), View.first(block)).weights.copy()
        self._rule = rule_for(block, settings.step)

    @classmethod
    def handed(cls, block: Block, settings: WholeSettings, message: bytes) -> Self:
        owner = cls(block, settings)
        owner.weights, owner.views = handover.read(message, owner._rule)
        return owner

    def hand_over(self) -> bytes:
        return handover.write(self.weights, self.views, self._rule, self._settings.coding.handover_bits)

    def change_for(self, cohort: int, most_bytes: int | None = None) -> bytes:
        """The owner then counts on the cohort to apply it, so keep the bytes until the cohort has them."""
        view = self.views.get(cohort) or View.first(self.block)
        change = view.change_to(self.weights, self._settings.coding, most_bytes)
        changed = view.changed(change)
        self.views.pop(cohort, None)
        self.views[cohort] = changed
        return change

    def step(self, sent: Mapping[int, Sent], pace: Pace) -> Stepped:
        """With whatever has come, in any order. If nothing has, the block stands still."""
        received, damaged = dict[int, Values](), list[int]()
        for member in sorted(member for member, (share, message) in sent.items() if message and share > 0):
            try:
                received[member] = gradients.read(self.block, sent[member].message)
            except Damaged:
                damaged.append(member)
        if not (lengths := {member: length for member, each in received.items() if (length := spread(each))}):
            return Stepped({}, damaged)
        # A mean of bounded gradients, and no median of them: few members may have the rows that matter.
        median, bound = statistics.median_low(lengths.values()), self._settings.step.bound
        shares = sum(sent[member].share for member in received) if self.block.kind == "statistics" else 1
        total = np.zeros(self.block.shape, np.float32)
        for member, length in lengths.items():
            received[member] *= sent[member].share / shares * min(1.0, bound * median / length)
            total += received[member]
        self._rule.steps += 1
        self._rule.step(self.weights, self.block.freed(total), pace)
        self.weights = self.block.freed(self.weights)
        return Stepped({member: each / median for member, each in lengths.items() if each > bound * median}, damaged)
