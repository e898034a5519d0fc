"""Arrays of integers as bytes, within a percent or so of their entropy, behind a checksum.

A large array is peeled: which values are not 0, their signs, which of those are over 1, which of those over 2, and so
on. Each of these masks has its own chance of a set bit, so no table is sent and no distribution assumed. Eight bits
make one symbol, which is what makes it fast. Small or wide arrays, and what peeling leaves, are coded value by value
under a bell with heavy tails. All of it is one stream of asymmetric numeral systems (Duda 2013), whose models come from
operations that every processor rounds alike. journal/whole-passes.md compares the coders.
"""

import math
import zlib
from functools import cache
from typing import Any

import constriction
import msgspec
import numpy as np
from numpy.typing import NDArray

Integers = NDArray[np.int32]

LARGEST = 2**24  # of an integer: float32 holds these exactly
CHECKSUM_BYTES = 4
LADDER = 8  # rungs to a doubling
HIGHEST_RUNG = 100 * LADDER

_RUNGS = np.arange(-HIGHEST_RUNG, HIGHEST_RUNG + 1, dtype=np.int32)
_OCTAVE = np.array([1.0, 1.0905077, 1.1892071, 1.2968396, 1.4142135, 1.5422108, 1.6817929, 1.8340081], np.float32)
_SIZES = np.ldexp(_OCTAVE[_RUNGS % LADDER], _RUNGS // LADDER)
_FEWEST_PEELED, _FEWEST_LEFT, _MOST_LEVELS = 4096, 32, 64
_WIDEST_PEELED = 8.0  # as a mean size
_EVEN = (np.arange(256) + 0.5) / 256
_CHANCES = _EVEN * _EVEN * (3 - 2 * _EVEN)  # closer near 0 and 1
_MOST_REACH = 4096
_WIDTHS = _SIZES[HIGHEST_RUNG - 3 * LADDER : HIGHEST_RUNG + 13 * LADDER].astype(np.float64)


class Damaged(ValueError):
    """The bytes are not whole, or are meant for another block, purpose or moment."""


class _Parts(msgspec.Struct, array_like=True):
    lengths: list[int]
    models: list[bytes]  # for each array: the chance of each level, and then the width of the bell
    words: bytes
    signs: bytes
    far: list[int]


def rung_of(sizes: NDArray[Any] | float) -> Integers:
    """The nearest on a ladder of powers. Scales are sent as these, and read back alike on every processor."""
    return np.asarray(np.rint(LADDER * np.log2(np.minimum(np.maximum(sizes, _SIZES[0]), _SIZES[-1]))), np.int32)


def size_of(rungs: NDArray[np.integer[Any]]) -> NDArray[np.float32]:
    if np.abs(rungs).max(initial=0) > HIGHEST_RUNG:
        raise Damaged("a scale is out of range")
    return _SIZES[rungs + HIGHEST_RUNG]


def whole_numbers(values: NDArray[Any]) -> Integers:
    """The nearest that `pack` takes."""
    return np.asarray(np.rint(values).clip(-LARGEST, LARGEST), np.int32)


def pack(label: bytes, *arrays: NDArray[np.integer[Any]]) -> bytes:
    """The `label` says what the message is for. It is not sent, but a reader with another one refuses the message."""
    coded, models, signs, far = [], [], [], list[int]()
    for array in arrays:
        values, chances = array.ravel(), bytearray()
        while _is_worth_peeling(values, len(chances)):
            mask = values != 0
            values = values.take(mask.nonzero()[0])
            if not chances:
                signs.append(np.packbits(values < 0).tobytes())
            chances.append(int(np.abs(_CHANCES - len(values) / len(mask)).argmin()))
            coded.append((np.packbits(mask).astype(np.int32), _masks(chances[-1])))
            values = np.abs(values) - 1
        sizes = np.abs(values)
        width = int(_mean_sizes()[:-1].searchsorted(np.minimum(sizes, _MOST_REACH).sum() / max(1, len(sizes))))
        if sizes.max(initial=0) >= (reach := _reach(width)):
            far += values[sizes >= reach].tolist()
            values = np.where(sizes >= reach, reach, values)
        coded.append(((values + reach).astype(np.int32, copy=False), _bell(width)))
        models.append(bytes([*chances, width]))
    coder = constriction.stream.stack.AnsCoder()
    for symbols, model in reversed(coded):
        coder.encode_reverse(symbols, model)
    words = coder.get_compressed().astype("<u4", copy=False).tobytes()
    body = msgspec.msgpack.encode(_Parts([array.size for array in arrays], models, words, b"".join(signs), far))
    return checksum(label, body) + body


def unpack(label: bytes, message: bytes, arrays: int, longest: int) -> list[Integers]:
    """That many flat arrays, of at most that length."""
    body = message[CHECKSUM_BYTES:]
    if message[:CHECKSUM_BYTES] != checksum(label, body):
        raise Damaged("the checksum is wrong")
    try:
        parts = msgspec.msgpack.decode(body, type=_Parts)
        if len(parts.lengths) != arrays or not all(0 <= length <= longest for length in parts.lengths):
            raise ValueError("the arrays have other lengths")
        return _Reader(parts).arrays
    except (ValueError, msgspec.DecodeError) as error:
        raise Damaged(str(error)) from error


def shaped(values: Integers, *shape: int) -> Integers:
    if values.size != math.prod(shape):
        raise Damaged(f"{values.size} values are not {shape}")
    return values.reshape(shape)


class _Reader:
    def __init__(self, parts: _Parts) -> None:
        self._coder = constriction.stream.stack.AnsCoder(np.frombuffer(parts.words, "<u4").astype(np.uint32))
        self._signs, self._far = np.frombuffer(parts.signs, np.uint8), parts.far
        if any(abs(each) > LARGEST for each in parts.far):
            raise ValueError("a value is out of range")
        self.arrays = [self._array(*each) for each in zip(parts.lengths, parts.models, strict=True)]
        if len(self._signs) or self._far or not self._coder.is_empty():
            raise ValueError("bytes are left over")

    def _array(self, length: int, models: bytes) -> Integers:
        if not 0 < len(models) <= _MOST_LEVELS + 1 or models[-1] >= len(_WIDTHS):
            raise ValueError("there is no such model")
        return self._peeled(length, models, is_signed=True)

    def _peeled(self, length: int, models: bytes, *, is_signed: bool) -> Integers:
        if len(models) == 1:
            return self._plain(length, models[0])
        symbols = self._coder.decode(_masks(models[0]), -(-length // 8)).astype(np.uint8)
        (places,) = np.unpackbits(symbols, count=length).view(bool).nonzero()
        inner, values = self._peeled(len(places), models[1:], is_signed=False) + 1, np.zeros(length, np.int32)
        if is_signed:
            signs, self._signs = self._signs[: (count := -(-len(places) // 8))], self._signs[count:]
            if len(signs) < count:
                raise ValueError("signs are missing")
            inner *= 1 - 2 * np.unpackbits(signs, count=len(places)).view(np.int8)
        values[places] = inner
        return values

    def _plain(self, length: int, width: int) -> Integers:
        values: Integers = self._coder.decode(_bell(width), length) - _reach(width)
        if count := np.count_nonzero(is_far := values == _reach(width)):
            if len(self._far) < count:
                raise ValueError("values are missing")
            values[is_far], self._far = self._far[:count], self._far[count:]
        return values


def _is_worth_peeling(values: NDArray[Any], level: int) -> bool:
    if level:
        return len(values) >= _FEWEST_LEFT and level < _MOST_LEVELS
    widest = min(_WIDEST_PEELED, len(values) / _FEWEST_PEELED)  # each level takes time
    return bool(widest >= 1 and np.abs(values[:: len(values) // 128 | 1]).mean() < widest)


@cache
def _masks(chance: int) -> Any:
    weights = np.ones(256)
    for bits in np.unpackbits(np.arange(256, dtype=np.uint8)[None], axis=0):
        weights *= np.where(bits, _CHANCES[chance], 1 - _CHANCES[chance])
    return constriction.stream.model.Categorical(weights, perfect=False)


@cache
def _bell(width: int) -> Any:
    return constriction.stream.model.Categorical(_bell_weights(width), perfect=False)


def _bell_weights(width: int) -> NDArray[np.float64]:
    """Student's distribution, with seven degrees of freedom."""
    return np.asarray(1 / np.square(np.square(1 + np.square(_sizes_in_reach(width) / _WIDTHS[width]))))


def _reach(width: int) -> int:
    """A value of this size or more is sent as it is. A short table is quicker to search."""
    return min(_MOST_REACH, 16 + int(10 * _WIDTHS[width]))


def _sizes_in_reach(width: int) -> NDArray[np.float64]:
    return np.abs(np.arange(-_reach(width), _reach(width) + 1)).astype(np.float64)


@cache
def _mean_sizes() -> NDArray[np.float64]:
    """Those between each bell and the next."""
    means = np.array([np.average(_sizes_in_reach(each), weights=_bell_weights(each)) for each in range(len(_WIDTHS))])
    return np.asarray(np.sqrt(means * np.append(means[1:], means[-1])))


def checksum(label: bytes, body: bytes) -> bytes:
    return zlib.crc32(body, zlib.crc32(label)).to_bytes(CHECKSUM_BYTES, "little")
