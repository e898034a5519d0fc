"""A part is a run of blocks that one site owns together. Each of its messages holds one for each block."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from itertools import islice
from typing import TypeVar

import msgspec

from skerry.formats.whole import WholeSettings
from skerry.merge.align.whole import owner, totals
from skerry.merge.align.whole.blocks import Block
from skerry.merge.align.whole.states import State
from skerry.merge.align.whole.steering import Steering
from skerry.merge.align.whole.steps import Pace
from skerry.merge.align.whole.wire import CHECKSUM_BYTES, Damaged, checksum
from skerry.tensors.cutting import runs

T = TypeVar("T")


@dataclass(frozen=True)
class Part:
    number: int
    blocks: Sequence[Block]
    settings: WholeSettings

    @property
    def size(self) -> int:
        return sum(block.size for block in self.blocks)

    @property
    def load(self) -> int:
        return sum(block.load for block in self.blocks)

    def split(self, message: bytes) -> list[bytes]:
        messages = _decoded(message, list[bytes]) if message else [b""] * len(self.blocks)
        if len(messages) != len(self.blocks):
            raise Damaged("it is for another part")
        return messages

    def states(self, message: bytes) -> list[State]:
        pairs = zip(self.blocks, self.split(message), strict=True)
        return [State.read(block, self.settings, each) for block, each in pairs]

    def total(self, gradients: Mapping[int, bytes], steering: Steering) -> bytes:
        sent, written = dict[int, list[bytes]](), list[bytes]()
        for member, message in gradients.items():
            with suppress(Damaged):
                sent[member] = self.split(message)
        for place, block in enumerate(self.blocks):
            messages = {member: each[place] for member, each in sent.items()}
            total, _ = owner.total_of(block, self.settings.step, messages, steering.shares)
            written.append(b"" if total is None else totals.write(block, total, self.settings.coding))
        return wrapped(b"total %d" % self.number, (steering.pace, joined(written)))

    def step(self, state: bytes, total: bytes) -> bytes:
        """A block that stands still is not rounded again."""
        (pace, sums), written = unwrapped(b"total %d" % self.number, total, tuple[Pace, bytes]), self.split(state)
        for place, (block, message) in enumerate(zip(self.blocks, self.split(sums), strict=True)):
            if message:
                owner.apply(each := State.read(block, self.settings, written[place]), totals.read(block, message), pace)
                written[place] = each.write()
        return joined(written)


def parts_of(blocks: Sequence[Block], settings: WholeSettings) -> Iterator[Part]:
    left = iter(blocks)
    for number, run in enumerate(runs((block.size if settings.side else block.load for block in blocks), settings)):
        yield Part(number, list(islice(left, len(run))), settings)


def joined(messages: Iterable[bytes]) -> bytes:
    return msgspec.msgpack.encode(list(messages))


def wrapped(label: bytes, value: object) -> bytes:
    """Behind a checksum. As in `wire.pack`, a reader with another label refuses it."""
    body = msgspec.msgpack.encode(value)
    return checksum(label, body) + body


def unwrapped(label: bytes, message: bytes, kind: type[T]) -> T:
    body = message[CHECKSUM_BYTES:]
    if message[:CHECKSUM_BYTES] != checksum(label, body):
        raise Damaged("the checksum is wrong")
    return _decoded(body, kind)


def _decoded(message: bytes, kind: type[T]) -> T:
    try:
        return msgspec.msgpack.decode(message, type=kind)
    except msgspec.DecodeError as error:
        raise Damaged(str(error)) from error
