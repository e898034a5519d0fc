"""Adds a sealed correction to the average, in plain code that shares nothing with the codec. See docs/formats.md."""

from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path

import numpy as np
from blake3 import blake3

from skerry.formats.chunks import chunks_series
from skerry.formats.layout import Layout, TensorSpec
from skerry.formats.series import piece_key
from skerry.storage.sqlite import read_values
from skerry.tensors.state import State
from skerry.verify.average import moved
from skerry.verify.grid import Bits

CHUNK_VALUES = 8192


def name_of(chunks: Sequence[bytes]) -> str:
    return blake3(b"".join(len(each).to_bytes(4, "little") + blake3(each).digest(12) for each in chunks)).hexdigest()


def stored_chunks(databases: Iterable[Path], layout: Layout, name: str) -> list[bytes] | None:
    """The first whole copy on these sites' disks that has this name, or else a whole one that does not."""
    count = -(-sum(tensor.size for tensor in _tensors(layout)) // CHUNK_VALUES)
    keys, altered = [piece_key(chunks_series(bytes.fromhex(name)), 1 + chunk) for chunk in range(count)], None
    for path in databases:
        with suppress(OSError):
            if len(chunks := [chunk for chunk in read_values(path, keys) if chunk]) == count:
                if name_of(chunks) == name:
                    return chunks
                altered = chunks
    return altered


def corrected(layout: Layout, average: State, chunks: Sequence[bytes]) -> State:
    """Raises `ValueError` for chunks that do not fit the layout."""
    tensors = _tensors(layout)
    ends = np.cumsum([0, *(tensor.size for tensor in tensors)])
    changes, zeroing = np.zeros(ends[-1]), np.zeros(ends[-1], np.float32)
    for first, chunk in zip(range(0, len(changes), CHUNK_VALUES), chunks, strict=True):
        cuts = np.unique(ends.clip(first, first + CHUNK_VALUES)).tolist()
        spacings = np.frombuffer(chunk, "<f4", len(cuts) - 1)
        bits = Bits(chunk[spacings.nbytes :])
        for start, stop, spacing in zip(cuts, cuts[1:], spacings.tolist(), strict=False):
            changes[start:stop] = bits.integers(stop - start).astype(np.float64) * abs(spacing)
            zeroing[start:stop] = -spacing
    state = dict(average)
    for tensor, start, stop in zip(tensors, ends, ends[1:], strict=False):
        change, width = (each[start:stop].reshape(tensor.shape) for each in (changes, zeroing))
        values = np.array(moved(average[tensor.name], change))
        values[(width > 0) & (2 * np.abs(average[tensor.name].astype(np.float64) + change) <= width)] = 0
        state |= dict.fromkeys((tensor.name, *tensor.aliases), values)
    return state


def _tensors(layout: Layout) -> list[TensorSpec]:
    return [each for each in layout.tensors if each.size and (each.is_float or each.name in (layout.zero_points or ()))]
