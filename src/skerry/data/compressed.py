"""Unpacks a compressed file to its very end, or raises."""

import bz2
import gzip
import io
import lzma
from collections.abc import Callable
from pathlib import Path
from typing import Any, BinaryIO

import pyarrow as pa


class _Streams(io.RawIOBase):
    """A file may be many streams. `lzma.open` and `bz2.open` take a damaged one for the end of the file."""

    def __init__(self, packed: BinaryIO, decompressor: Callable[[], Any]) -> None:
        self._packed, self._new, self._stream = packed, decompressor, decompressor()

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        unpacked = b""
        while not unpacked:
            if self._stream.eof:
                packed = self._stream.unused_data
                while not (packed := packed.lstrip(b"\0")):  # padding
                    if not (packed := self._packed.read(io.DEFAULT_BUFFER_SIZE)):
                        return 0
                self._stream = self._new()
            elif not self._stream.needs_input:
                packed = b""
            elif not (packed := self._packed.read(io.DEFAULT_BUFFER_SIZE)):
                raise EOFError
            unpacked = self._stream.decompress(packed, len(buffer))
        buffer[: len(unpacked)] = unpacked
        return len(unpacked)


DECOMPRESSORS: dict[str, Callable[[BinaryIO], Any]] = {
    ".gz": gzip.open,
    ".bz2": lambda packed: io.BufferedReader(_Streams(packed, bz2.BZ2Decompressor)),
    ".xz": lambda packed: io.BufferedReader(_Streams(packed, lzma.LZMADecompressor)),
    ".zst": lambda packed: pa.input_stream(packed, "zstd"),
    ".lz4": lambda packed: pa.input_stream(packed, "lz4"),
}


def uncompressed_name(path: Path) -> Path:
    return path.with_suffix("") if path.suffix.lower() in DECOMPRESSORS else path


def unpacked(path: Path, content: BinaryIO) -> Any:
    decompress = DECOMPRESSORS.get(path.suffix.lower())
    return decompress(content) if decompress else content
