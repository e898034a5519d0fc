"""Unpacking what another machine has packed with zlib, whose few bytes can stand for a thousand times as many."""

import zlib

MOST_BYTES = 64 << 20


def inflate(packed: bytes) -> bytes:
    """Raises `zlib.error` if it is damaged, cut short or too large."""
    unpacker = zlib.decompressobj()
    content = unpacker.decompress(packed, MOST_BYTES)
    if not unpacker.eof:
        raise zlib.error("cut short, or too large")
    return content
