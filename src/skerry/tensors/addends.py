"""The bytes of one slice of a fleet-wide sum, and how they are added.

An addend holds a weight, a few exact numbers, and many rounded ones. Both kinds are already multiplied by the weight,
so a sum of addends is an addend, and a total over its weight is the weighted mean of whichever sites it holds. The
rounded numbers lie on the finest uniform grid whose entropy code fits the room. Empty bytes are the sum of no addends.
"""

import math
import struct
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
import zstandard
from numpy.typing import NDArray

Values = NDArray[np.float32]

_HEADER = struct.Struct("<fIIfB")  # weight, exact numbers, rounded numbers, the grid's spacing, bytes a rounded number
HEADER_BYTES = _HEADER.size
MOST_VALUES = 1 << 28
LOUDEST = 10.0  # times the other addends of a sum

_LARGEST = 1e30
_FINEST_BITS = 14  # below the largest value
_FULL = 0.97  # of the room: a finer grid would gain too little for another try
_TRIES = 4
# Short matches in noise cost more than they save, so leave everything but long runs to the Huffman coder.
_PARAMETERS = zstandard.ZstdCompressionParameters(
    strategy=zstandard.STRATEGY_FAST,
    window_log=17,
    hash_log=8,
    min_match=7,
    format=zstandard.FORMAT_ZSTD1_MAGICLESS,
    write_content_size=False,
)


@dataclass(frozen=True)
class Addend:
    weight: float
    exact: Values
    rounded: Values


def add(addends: Sequence[bytes], room_bytes: int, seed: int) -> bytes:
    """The sum, rounded to fit the room. Raises ValueError unless these are addends of one slice."""
    parts = [part for part in map(decode, addends) if part is not None]
    if not parts:
        return b""
    if len({(len(part.exact), len(part.rounded)) for part in parts}) > 1:
        raise ValueError("the addends of one slice differ in length")
    if len(parts) == 1 and len(alone := max(addends, key=len)) <= room_bytes:
        return alone
    weights, values = np.array([part.weight for part in parts]), np.stack([part.rounded for part in parts])
    exact = np.stack([part.exact for part in parts]).clip(-_LARGEST, _LARGEST).sum(axis=0)
    return encode(Addend(float(weights.sum()), exact, _volumes(weights, values) @ values), room_bytes, seed)


def encode(addend: Addend, room_bytes: int, seed: int) -> bytes:
    """Rounds at random and without bias, so sites must pass different seeds. Zeros stay zero."""
    exact = addend.exact.clip(-_LARGEST, _LARGEST).astype("<f4").tobytes()
    values = addend.rounded.clip(-_LARGEST, _LARGEST)
    body_bytes = room_bytes - HEADER_BYTES - len(exact)
    if body_bytes < 0:
        raise ValueError(f"{room_bytes} bytes are too few for this addend")
    if not (np.isfinite(addend.exact).all() and np.isfinite(addend.rounded).all() and 0 < addend.weight < _LARGEST):
        raise ValueError("an addend must be finite, and have a weight")
    spacing, width, body = _fit(values, body_bytes, np.random.default_rng(seed).random(len(values), np.float32))
    return _HEADER.pack(addend.weight, len(addend.exact), len(values), spacing, width) + exact + body


def decode(payload: bytes) -> Addend | None:
    """None for an empty sum. Raises ValueError if the bytes are malformed."""
    if not payload:
        return None
    if len(payload) < HEADER_BYTES:
        raise ValueError("an addend is shorter than its header")
    weight, exact_count, count, spacing, width = _HEADER.unpack_from(payload)
    exact = np.frombuffer(payload, "<f4", exact_count, HEADER_BYTES)
    if not (0 < weight < _LARGEST and 0 <= spacing <= _LARGEST and count <= MOST_VALUES and width <= 2):
        raise ValueError("an addend's header is out of range")
    if not np.isfinite(exact).all():
        raise ValueError("an addend is not finite")
    return Addend(weight, exact, _unpack(payload[HEADER_BYTES + exact.nbytes :], count, width) * np.float32(spacing))


def _volumes(weights: NDArray[np.float64], values: Values) -> Values:
    """Factors that turn down any addend that is far louder than all others, both in all and for its weight."""
    norms = np.sqrt(np.einsum("ij,ij->i", values, values, dtype=np.float64))
    volumes, loudest = np.ones(len(norms), np.float32), int(norms.argmax())
    others = np.arange(len(norms)) != loudest
    if norms[others].any():
        usual = max(float(norms[others].sum()), float(weights[loudest] * (norms / weights)[others].max()))
        volumes[loudest] = min(1.0, LOUDEST * usual / norms[loudest])
    return volumes


def _fit(values: Values, room_bytes: int, dither: Values) -> tuple[float, int, bytes]:
    """The spacing, width and body of a grid that nearly fills the room. Each bit of spacing costs a bit a value."""
    sizes = np.abs(values)
    peak, moved = float(sizes.max(initial=0)), int(np.count_nonzero(sizes))
    best = 0.0, 0, b""
    if peak < 1 / _LARGEST:
        return best
    finest = peak / 2**_FINEST_BITS
    spacing = float(sizes.sum(dtype=np.float64)) / moved * 2 ** (2.5 - min(8 * room_bytes / moved, 32))
    tries = 0
    while spacing < 2**_FINEST_BITS * peak and (tries < _TRIES or not best[1]):
        tries, spacing = tries + 1, float(np.float32(min(max(spacing, finest), _LARGEST)))
        multiples = np.floor(values / np.float32(spacing) + dither).astype(np.int16)
        width, body = _pack(multiples)
        if len(body) <= room_bytes:
            best = (spacing, width, body) if not best[1] or spacing < best[0] else best
            if len(body) >= _FULL * room_bytes or spacing <= finest * 1.001:
                break
        excess_bits = 8 * (len(body) - room_bytes * (1 + _FULL) / 2)
        bits = excess_bits / max(1, min(moved, 2 * int(np.count_nonzero(multiples))))
        spacing *= 2 ** min(4.0, max(bits, 0.02 * 2**tries if tries >= _TRIES else -math.inf, -4.0))
        if tries > 4 * _FINEST_BITS:
            break
    return best


def _pack(multiples: NDArray[np.int16]) -> tuple[int, bytes]:
    """Low bytes, then high bytes if there are any, each with its own code."""
    planes = ((multiples << 1) ^ (multiples >> 15)).astype("<i2", copy=False).view(np.uint8).reshape(-1, 2).T
    stream = zstandard.ZstdCompressor(compression_params=_PARAMETERS).compressobj()
    body = stream.compress(planes[0].tobytes())
    if not planes[1].any():
        return 1, body + stream.flush()
    body += stream.flush(zstandard.COMPRESSOBJ_FLUSH_BLOCK) + stream.compress(planes[1].tobytes())
    return 2, body + stream.flush()


def _unpack(body: bytes, count: int, width: int) -> Values:
    if not width:
        return np.zeros(count, np.float32)
    try:
        reader = zstandard.ZstdDecompressor(max_window_size=1 << 17, format=zstandard.FORMAT_ZSTD1_MAGICLESS)
        planes = np.frombuffer(reader.stream_reader(body).read(width * count + 1), np.uint8)
    except zstandard.ZstdError as error:
        raise ValueError(f"an addend's code is damaged: {error}") from error
    if len(planes) != width * count:
        raise ValueError(f"an addend does not hold its {count} numbers")
    zigzag = planes[:count].astype(np.int32)
    if width == 2:
        zigzag |= planes[count:].astype(np.int32) << 8
    return ((zigzag >> 1) ^ -(zigzag & 1)).astype(np.float32)
