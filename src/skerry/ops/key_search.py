"""Looks for a fleet's keys in a file that is about to go to every site, also inside archives."""

import io
import re
import tarfile
import zipfile
from collections.abc import Iterator
from typing import IO

from skerry.data.compressed import DECOMPRESSORS

MOST_UNPACKED_BYTES, MOST_DEPTH = 400_000_000, 8
_KEYS = (
    re.compile(rb'"secret":\s*"[\w+/]{43}="\s*,\s*"(?:generations|version)"|"knock_key":\s*"[\w+/]{43}="'),
    re.compile(rb"-----BEGIN NEBULA [A-Z0-9 ]*PRIVATE KEY-----"),
    re.compile(rb"MC4CAQAwBQYDK2VwBCIEI|0\.\x02\x01\x000\x05\x06\x03\+ep\x04\"\x04 "),  # a machine's, as PEM or DER
)
_OTHER_KEY = re.compile(rb"-----BEGIN [A-Z0-9 ]*PRIVATE KEY[A-Z ]*-----")  # which may be a machine's in another form
_PACKED = {
    b"\x1f\x8b\x08": ".gz",
    b"BZh": ".bz2",
    b"\xfd7zXZ": ".xz",
    b"\x28\xb5\x2f\xfd": ".zst",
    b'\x04"M\x18': ".lz4",
}
_CLOSED = b"7z\xbc\xaf\x27\x1c", b"Rar!\x1a\x07", b"PACK\0\0\0", b"# v2 git bundle", b"# v3 git bundle"


def holds_keys(content: bytes) -> bool | None:
    """None for a private key of another kind, and for an archive that could not be searched to its end."""
    waiting, left_bytes, is_whole = [(content, 0)], MOST_UNPACKED_BYTES, True
    while waiting:
        content, depth = waiting.pop()
        if any(key.search(content) for key in _KEYS):
            return True
        is_whole &= not (content.startswith(_CLOSED) or _OTHER_KEY.search(content))
        try:
            for member in _members(content):
                if left_bytes <= 0 or depth == MOST_DEPTH:
                    is_whole = False
                    break
                waiting.append((member.read(left_bytes), depth + 1))
                left_bytes -= len(waiting[-1][0])
        except Exception:  # each format has errors of its own, for damage and for a password
            is_whole = False
    return False if is_whole and left_bytes > 0 else None


def _members(content: bytes) -> Iterator[IO[bytes]]:
    file = io.BytesIO(content)
    if content.startswith(b"PK\x03\x04"):
        with zipfile.ZipFile(file) as archive:
            yield from map(archive.open, archive.infolist())
    elif content[257:262] == b"ustar":
        with tarfile.open(fileobj=file) as tape:
            yield from filter(None, (tape.extractfile(each) for each in tape if each.isfile()))
    else:
        yield from (DECOMPRESSORS[suffix](file) for start, suffix in _PACKED.items() if content.startswith(start))
