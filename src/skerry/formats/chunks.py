"""How a list of chunks is named and stored. A correction is such a list, and so is an optimizer's state.

The list's *index* has 16 bytes for each chunk: its size in four, least significant first, and the first twelve of its
BLAKE3 digest. The list's name is the digest of its index. As a series, piece 0 is the index and the chunks follow.
"""

from collections.abc import Sequence

from blake3 import blake3

CHUNKS_PREFIX = "chunks/"
_SIZE_BYTES, _DIGEST_BYTES = 4, 12


def entry_of(chunk: bytes) -> bytes:
    return len(chunk).to_bytes(_SIZE_BYTES, "little") + blake3(chunk).digest(_DIGEST_BYTES)


def index_of(chunks: Sequence[bytes]) -> bytes:
    return b"".join(map(entry_of, chunks))


def entries_in(index: bytes) -> list[bytes]:
    size = _SIZE_BYTES + _DIGEST_BYTES
    return [index[start : start + size] for start in range(0, len(index), size)]


def size_of(entry: bytes) -> int:
    return int.from_bytes(entry[:_SIZE_BYTES], "little")


def name_of(index: bytes) -> bytes:
    return blake3(index).digest()


def chunks_series(name: bytes) -> str:
    return CHUNKS_PREFIX + name[:12].hex()
