"""Vectors in two to four bits a value.

Both sites of an exchange measure their own weights, and want only the difference between the two measurements, which
is some twenty times smaller than either. So a site sends its rounded measurement modulo a few steps, and the peer
takes the nearest value to its own (Wyner-Ziv coding, as in Moniqua, Lu and De Sa 2020). That works if no single
difference is far above the typical one, so the values are first mixed by an orthogonal transform.

What one site alone knows is rounded in proportion to its size. Either way the symbols are Huffman-coded.
"""

import math
import zlib
from collections.abc import Sequence
from typing import TypeVar

import msgspec
import numpy as np
from numpy.typing import NDArray

Values = NDArray[np.floating]
T = TypeVar("T")

LEVELS = 11  # the modulus
REACH = 3.8  # a difference of up to this many times the expected size is recovered
STEP = 0.8  # of plain rounding, as a share of the values' typical size
FOLDED_BITS = 3.6  # what a value costs, either way
ROUNDED_BITS = 2.5
BLOCK = 64  # a transform's length is a multiple of this, which keeps it quick
LONGEST = 2**19  # of one transform, which can take 20 times the memory of its values
TINY = 1e-20


class BadTurn(Exception):
    """The peer's turn cannot be used. The exchange is over, and has not moved this site."""


def decode(data: bytes, kind: type[T]) -> T:
    try:
        return msgspec.msgpack.decode(data, type=kind)
    except (msgspec.DecodeError, RecursionError) as error:
        raise BadTurn(str(error)) from error


def typical(values: Values) -> float:
    """The root mean square."""
    return float(np.sqrt(np.mean(np.square(values, dtype=np.float64))))


def pack(arrays: Sequence[Values], fineness: float = 1.0) -> bytes:
    steps = np.array([max(fineness * STEP * typical(a), np.abs(a).max() / 127, TINY) for a in arrays], np.float32)
    symbols = (np.rint(a / step).astype(np.int8).tobytes() for a, step in zip(arrays, steps, strict=True))
    return steps.tobytes() + _deflate(b"".join(symbols))


def unpack(data: bytes, shapes: Sequence[tuple[int, ...]]) -> list[Values]:
    steps = floats(data[: 4 * len(shapes)], len(shapes), most=1e30)
    symbols = np.frombuffer(_inflate(data[4 * len(shapes) :], sum(map(math.prod, shapes))), np.int8)
    return [part * step for part, step in zip(split(symbols.astype(np.float32), shapes), steps, strict=True)]


def pack_centred(arrays: Sequence[Values], fineness: float) -> bytes:
    """For values that lie far from zero: each array is rounded in proportion to its spread."""
    middles = np.array([each.mean() for each in arrays], np.float32)
    return middles.tobytes() + pack([each - middle for each, middle in zip(arrays, middles, strict=True)], fineness)


def unpack_centred(data: bytes, shapes: Sequence[tuple[int, ...]]) -> list[Values]:
    middles = floats(data[: 4 * len(shapes)], len(shapes), most=1e30)
    return [middle + spread for middle, spread in zip(middles, unpack(data[middles.nbytes :], shapes), strict=True)]


def floats(data: bytes, count: int, most: float = 3e38) -> Values:
    if len(data) != 4 * count or not (np.abs(values := np.frombuffer(data, np.float32)) <= most).all():
        raise BadTurn("the turn holds the wrong number of values, or one that is not finite")
    return values


def check_length(arrays: Sequence[Values], longest: float) -> None:
    if not math.hypot(*(typical(values) * math.sqrt(values.size) for values in arrays)) <= longest:
        raise BadTurn("the peer's weights are too far from this site's to be sound")


class Measurement:
    """One site's values, in units of how far the peer's are expected to be from them, and mixed.

    Both sites use the same `seed`, and a new one each time. With one fixed transform, a difference that once went out
    of reach in some coordinate would stay there, unseen, for good.
    """

    def __init__(self, arrays: Sequence[Values], gaps: Values, seed: int) -> None:
        self._shapes, self._gaps = [a.shape for a in arrays], np.maximum(gaps, TINY).astype(np.float64)
        self._size = sum(a.size for a in arrays)
        flat = np.zeros(BLOCK * math.ceil(self._size / BLOCK))
        self._signs = np.random.default_rng([seed, 1]).integers(2, size=len(flat)).astype(np.int8) * 2 - 1
        for part, values, gap in zip(split(flat, self._shapes), arrays, self._gaps, strict=True):
            np.divide(values, gap, out=part)
        flat *= self._signs
        self.values = _mixed(flat)

    def fold(self, scale: float = 1.0) -> bytes:
        """`scale` is the typical difference between the two sites' `values`."""
        return _deflate(_wrapped(np.rint(self.values / _step(scale))).astype(np.uint8).tobytes())

    def minus(self, folded: bytes, scale: float = 1.0) -> tuple[list[Values], bool]:
        """Our arrays minus the peer's, and whether that was within reach. If not, it is noise of a bounded size."""
        theirs = np.frombuffer(_inflate(folded, len(self.values)), np.uint8)
        steps = _wrapped(self.values / _step(scale) - theirs + LEVELS / 2) - LEVELS / 2
        parts = split((_mixed(steps * _step(scale)) * self._signs)[: self._size], self._shapes)
        within_reach = typical(steps) < 0.9 * LEVELS / math.sqrt(12)  # what steps drawn at random would give
        return [(part * gap).astype(np.float32) for part, gap in zip(parts, self._gaps, strict=True)], within_reach


def _step(scale: float) -> float:
    return 2 * REACH * max(scale, TINY) / LEVELS


def _mixed(values: Values) -> Values:
    """Orthogonal, and its own inverse. Many values are mixed in place, as a table: by rows, and then by columns."""
    if len(values) <= LONGEST:
        return _hartley(values)
    table = values.reshape(BLOCK, -1)
    for lines in (*table, *np.array_split(table.T, BLOCK)):
        lines[:] = _hartley(lines)
    return values


def _hartley(values: Values) -> Values:
    half = np.fft.rfft(values, norm="ortho")
    return np.concatenate(
        [half.real - half.imag, (half.real + half.imag)[..., (values.shape[-1] - 1) // 2 : 0 : -1]], -1
    )


def _wrapped(steps: Values) -> Values:
    """Modulo the levels, and ten times as fast as NumPy's remainder."""
    turns: Values = np.floor(steps / LEVELS)
    turns *= -LEVELS
    turns += steps
    return turns


def split(flat: Values, shapes: Sequence[tuple[int, ...]]) -> list[Values]:
    ends = np.cumsum([math.prod(shape) for shape in shapes], dtype=int)
    return [flat[end - math.prod(shape) : end].reshape(shape) for shape, end in zip(shapes, ends, strict=True)]


def _deflate(symbols: bytes) -> bytes:
    coder = zlib.compressobj(wbits=-15, strategy=zlib.Z_HUFFMAN_ONLY)
    return coder.compress(symbols) + coder.flush()


def _inflate(data: bytes, count: int) -> bytes:
    try:
        symbols = zlib.decompressobj(wbits=-15).decompress(data, count + 1)
    except zlib.error as error:
        raise BadTurn(f"the turn's values cannot be read: {error}") from error
    if len(symbols) != count:
        raise BadTurn("the turn holds the wrong number of values")
    return symbols
