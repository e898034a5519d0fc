"""Carrying on with pieces whose transfer was cut off, so that a broken connection wastes only what was in the air.

The puller keeps what had arrived of each piece, and names it by size and digest in its next pull, to any holder. One
whose piece starts that way sends only the rest. So nothing from a cut answer is used until a holder has vouched for it.
"""

from collections.abc import Mapping
from contextlib import suppress

import msgpack
from blake3 import blake3

from skerry.formats.align_messages import Beginning

_BIN_HEADER_BYTES = {0xC4: 2, 0xC5: 3, 0xC6: 5}  # by MessagePack's first byte


def describe(beginning: bytes) -> Beginning:
    return Beginning(len(beginning), blake3(beginning).digest(length=16))


def shorten(pieces: Mapping[int, bytes], begun: Mapping[int, Beginning]) -> dict[int, bytes]:
    """What a holder sends: each piece, or the rest of it under the key `~piece`."""
    answer = {}
    for piece, data in pieces.items():
        if (known := begun.get(piece)) and describe(data[: known.size_bytes]) == known:
            answer[~piece] = data[known.size_bytes :]
        else:
            answer[piece] = data
    return answer


def complete(answer: Mapping[int, bytes], beginnings: Mapping[int, bytes]) -> dict[int, bytes]:
    """Undoes `shorten`."""
    rests = {~key: beginnings[~key] + data for key, data in answer.items() if ~key in beginnings}
    return {key: data for key, data in answer.items() if key >= 0} | rests


def read_cut(payload: bytes) -> dict[int, bytes]:
    """The pieces in the start of an encoded `Pieces` or `Fetched`. The last may be cut short."""
    answer: dict[int, bytes] = {}
    reader = msgpack.Unpacker()
    reader.feed(payload)
    with suppress(msgpack.OutOfData, ValueError):
        reader.read_array_header()
        for _ in range(reader.read_map_header()):
            key, start = reader.unpack(), reader.tell()
            if not (isinstance(key, int) and start < len(payload) and payload[start] in _BIN_HEADER_BYTES):
                break
            try:
                answer[key] = reader.unpack()
            except msgpack.OutOfData:
                answer[key] = payload[start + _BIN_HEADER_BYTES[payload[start]] :]
                break
    return answer
