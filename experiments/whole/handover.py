"""What one standing owner gave the next: each cohort's view exactly, and the weights and the optimizer nearly.

It lost to `skerry.merge.align.whole.states`. See journal/whole-passes.md.
"""

from collections.abc import Mapping

import msgspec
import numpy as np

from skerry.merge.align.whole import rounding, views, wire
from skerry.merge.align.whole.rounding import Rounded
from skerry.merge.align.whole.steps import Rule
from skerry.merge.align.whole.views import View
from skerry.merge.align.whole.wire import Damaged
from skerry.tensors.addends import Values

MOST_COHORTS = 4096


def write(weights: Values, seen: Mapping[int, View], rule: Rule, bits: float) -> bytes:
    """Each view is coded against the one before, and the weights against the last."""
    block, grid = rule.block, rounding.spacing_for(bits)
    parts, last = [[np.array([min(rule.steps, wire.LARGEST), *seen], np.int32)]], View.first(block)
    for view in seen.values():
        parts.append(view.arrays(last))
        last = view
    parts.append(Rounded.of(weights - last.weights, grid, by_row=block.is_packed).arrays)
    for name, values in rule.state.items():
        is_size = name in rule.sizes
        parts.append([wire.rung_of(values)] if is_size else Rounded.of(values, grid, by_row=True).arrays)
    messages = [wire.pack(_label(rule), *parts[0])]
    for arrays in parts[1:]:
        messages.append(wire.pack(messages[-1][: wire.CHECKSUM_BYTES], *arrays))
    return msgspec.msgpack.encode(messages)


def read(message: bytes, rule: Rule) -> tuple[Values, dict[int, View]]:
    """Fills a fresh rule of the writer's kind, and returns the weights and the views."""
    block, parts, seen, last = rule.block, _Parts(message, _label(rule)), {}, View.first(rule.block)
    steps, *cohorts = parts.next(1, 1 + MOST_COHORTS)[0].tolist() or [-1]
    if steps < 0:
        raise Damaged("the count of steps is out of range")
    for cohort in cohorts:
        last = seen[cohort] = last.beside(parts.next(views.ARRAYS, max(block.size, wire.CHECKSUM_BYTES)))
    weights, state = last.weights + Rounded.read(parts.next(rounding.ARRAYS, block.size), block.shape).values(), {}
    for name, like in rule.state.items():
        if name in rule.sizes:
            state[name] = rounding.require_sound(wire.size_of(wire.shaped(parts.next(1, like.size)[0], *like.shape)))
        else:
            state[name] = Rounded.read(parts.next(rounding.ARRAYS, like.size), (len(like), like.shape[1])).values()
    if parts.left:
        raise Damaged("parts are left over")
    rule.state, rule.steps = state, steps
    return block.freed(weights), seen


class _Parts:
    """Each one's label is the checksum of the one before."""

    def __init__(self, message: bytes, label: bytes) -> None:
        try:
            self.left, self._label = msgspec.msgpack.decode(message, type=list[bytes]), label
        except msgspec.DecodeError as error:
            raise Damaged(str(error)) from error

    def next(self, arrays: int, longest: int) -> list[wire.Integers]:
        part = self.left.pop(0) if self.left else b""
        label, self._label = self._label, part[: wire.CHECKSUM_BYTES]
        return wire.unpack(label, part, arrays, longest)


def _label(rule: Rule) -> bytes:
    return b"hand-over %d %s" % (rule.block.number, " ".join(rule.state).encode())
