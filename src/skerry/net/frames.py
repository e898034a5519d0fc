"""The frames that peers exchange inside TLS: a seven-byte header and a short body.

A message longer than one frame is cut into parts, so that frames of different calls can take turns on a connection.
"""

import struct
from collections.abc import Iterator
from enum import IntEnum
from typing import NamedTuple

from skerry.budget.meter import Purpose

_HEADER = struct.Struct(">BIH")  # the kind and the purpose; the call; the body's length and "more follows"
_MORE = 0x8000
HEADER_BYTES = _HEADER.size
MOST_BODY_BYTES = 2**14 - HEADER_BYTES  # a frame fits one TLS record


class Malformed(Exception):
    """The peer broke the wire format. Its connection is closed."""


class Kind(IntEnum):
    GREETING = 0  # a greeting's header is the same in every wire version
    REQUEST = 1
    PULL = 2  # a request whose answer, if bulk, is first offered and then sent only as far as it is granted
    ANSWER = 3
    REFUSAL = 4  # the body is the reason
    OFFER = 5  # the body is the answer's size, and the size of its parts
    GRANT = 6  # the body is how much of the answer may be sent, from its start
    CANCEL = 7
    PROBE = 8  # shows that the sender is there, and draws a reset if the other end is gone
    RETIRE = 9  # the sender has a newer connection, and will make no more calls on this one
    REPLACED = 10  # the body is the greeting's `generations`, which have grown since


class Frame(NamedTuple):
    kind: Kind
    purpose: Purpose  # what the receiver charges its acknowledgements to
    call: int = 0  # numbered by the caller; the kind tells which end that is
    body: bytes = b""
    more: bool = False

    def encode(self) -> bytes:
        return _HEADER.pack(self.kind | self.purpose << 4, self.call, len(self.body) | _MORE * self.more) + self.body


_KINDS, _PURPOSES = tuple(Kind), tuple(Purpose)


class Decoder:
    """Bytes in, frames out. It never holds more than one unfinished frame."""

    def __init__(self) -> None:
        self._rest = b""

    def feed(self, data: bytes) -> Iterator[Frame]:
        data, start = self._rest + data, 0
        while len(data) - start >= HEADER_BYTES:
            tag, call, length = _HEADER.unpack_from(data, start)
            (purpose, kind), (more, length) = divmod(tag, 16), divmod(length, _MORE)
            if kind >= len(_KINDS) or purpose >= len(_PURPOSES) or length > MOST_BODY_BYTES:
                raise Malformed(f"a frame of kind {kind}, purpose {purpose} and {length} bytes")
            end = start + HEADER_BYTES + length
            if end > len(data):
                break
            yield Frame(_KINDS[kind], _PURPOSES[purpose], call, data[start + HEADER_BYTES : end], bool(more))
            start = end
        self._rest = data[start:]


def pack_sizes(*sizes: int) -> bytes:
    return struct.pack(f">{len(sizes)}Q", *sizes)


def unpack_sizes(frame: Frame, count: int) -> tuple[int, ...]:
    try:
        return struct.unpack(f">{count}Q", frame.body)
    except struct.error:
        raise Malformed(f"{frame.kind.name} with a body of {len(frame.body)} bytes") from None
