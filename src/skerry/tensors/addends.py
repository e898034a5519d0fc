"""The bytes of one slice of a fleet-wide sum, and how they are added.

An addend holds a weight, a few exact numbers, and many rounded ones. Both kinds are already multiplied by the weight,
so a sum of addends is an addend, and a total over its weight is the weighted mean of whichever sites it holds. The
rounded numbers lie on the finest uniform grid whose entropy code fits the room. Empty bytes are the sum of no addends.
"""

import itertools
import struct
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from skerry.tensors import rice

Values = NDArray[np.float32]

_HEADER = struct.Struct("<fIIf")  # the weight, how many numbers are exact and how many rounded, and the grid's spacing
HEADER_BYTES = _HEADER.size
MOST_VALUES = 1 << 28
LOUDEST = 10.0  # times the other addends of a sum

_LARGEST = 1e30
_FINEST_BITS = 20  # below the largest value
_FULL = 0.96  # of the room: a finer grid would gain too little for another try
_TRIES = 3


@dataclass(frozen=True)
class Addend:
    weight: float
    exact: Values
    rounded: Values


def add(addends: Sequence[bytes], room_bytes: int, seed: int = 0) -> bytes:
    """The sum, rounded to fit the room. Missing exact numbers are 0. Raises ValueError if slices are mixed."""
    parts = [part for part in map(decode, addends) if part is not None]
    if not parts:
        return b""
    if len({len(part.rounded) for part in parts}) > 1:
        raise ValueError("the addends of one slice differ in length")
    if len(parts) == 1 and len(alone := max(addends, key=len)) <= room_bytes:
        return alone
    weights, values = np.array([part.weight for part in parts]), np.stack([part.rounded for part in parts])
    width = max(len(part.exact) for part in parts)
    exact = np.stack([np.pad(x.exact, (0, width - len(x.exact))) for x in parts]).clip(-_LARGEST, _LARGEST).sum(axis=0)
    return encode(Addend(float(weights.sum()), exact, _volumes(weights, values) @ values), room_bytes)


def encode(addend: Addend, room_bytes: int) -> bytes:
    """Rounds to the nearest point of the grid, which has half the squared error of rounding at random."""
    exact = addend.exact.clip(-_LARGEST, _LARGEST).astype("<f4").tobytes()
    values = addend.rounded.clip(-_LARGEST, _LARGEST)
    body_bytes = room_bytes - HEADER_BYTES - len(exact)
    if body_bytes < 0:
        raise ValueError(f"{room_bytes} bytes are too few for this addend")
    if not (np.isfinite(addend.exact).all() and np.isfinite(addend.rounded).all() and 0 < addend.weight < _LARGEST):
        raise ValueError("an addend must be finite, and have a weight")
    spacing, body = _fit(values, body_bytes)
    return _HEADER.pack(addend.weight, len(addend.exact), len(values), spacing) + exact + body


def decode(payload: bytes) -> Addend | None:
    """None for an empty sum. Raises ValueError if the bytes are malformed."""
    if not payload:
        return None
    if len(payload) < HEADER_BYTES:
        raise ValueError("an addend is shorter than its header")
    weight, exact_count, count, spacing = _HEADER.unpack_from(payload)
    exact = np.frombuffer(payload, "<f4", exact_count, HEADER_BYTES)
    if not (0 < weight < _LARGEST and 0 <= spacing < 2 * _LARGEST and count <= MOST_VALUES):
        raise ValueError("an addend's header is out of range")
    if not np.isfinite(exact).all():
        raise ValueError("an addend is not finite")
    if not spacing:
        return Addend(weight, exact, np.zeros(count, np.float32))
    (multiples,) = rice.decode(payload[HEADER_BYTES + exact.nbytes :], count)
    if np.abs(multiples).max(initial=0) > min(2 << _FINEST_BITS, 4 * _LARGEST / spacing):
        raise ValueError("an addend's numbers are out of range")
    return Addend(weight, exact, multiples.astype(np.float32) * np.float32(spacing))


def _volumes(weights: NDArray[np.float64], values: Values) -> Values:
    """Factors that turn down any addend that is far louder than all others, both in all and for its weight."""
    norms = np.sqrt(np.einsum("ij,ij->i", values, values, dtype=np.float64))
    volumes, loudest = np.ones(len(norms), np.float32), int(norms.argmax())
    others = np.arange(len(norms)) != loudest
    if norms[others].any():
        usual = max(float(norms[others].sum()), float(weights[loudest] * (norms / weights)[others].max()))
        volumes[loudest] = min(1.0, LOUDEST * usual / norms[loudest])
    return volumes


def _fit(values: Values, room_bytes: int) -> tuple[float, bytes]:
    """The spacing and the code of a grid that nearly fills the room. Halving the spacing costs about a bit a value."""
    sizes = np.abs(values)
    peak, moved = float(sizes.max(initial=0)), int(np.count_nonzero(sizes))
    best = 0.0, b""
    if peak < 1 / _LARGEST:
        return best
    finest, aim_bytes = peak / 2**_FINEST_BITS, room_bytes * (1 + _FULL) / 2
    guess = float(sizes.sum(dtype=np.float64)) / moved * 2 ** (2.4 - min(8 * aim_bytes / moved, 32))
    for tries in itertools.count(1):
        spacing = float(np.float32(min(max(guess, finest), 1.9 * peak, _LARGEST)))
        multiples = np.rint(values / np.float32(spacing)).astype(np.int64)
        body = rice.encode(multiples)
        if len(body) <= room_bytes and (not best[0] or spacing < best[0]):
            best = spacing, body
        if _FULL * room_bytes <= len(body) <= room_bytes or (best[0] and (tries >= _TRIES or guess <= finest)):
            break
        if not best[0] and guess > 2 * peak:
            break
        values_a_bit = min(moved, 4 * int(np.count_nonzero(multiples)))
        bits = max(-4.0, min(4.0, 8 * (len(body) - aim_bytes) / max(1, values_a_bit)))
        guess = spacing * 2 ** (bits if tries < _TRIES else max(bits, 0.01 * 2**tries))
    return best
