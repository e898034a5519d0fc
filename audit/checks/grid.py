"""The grid band of a contribution, read bit by bit as docs/formats.md describes it."""

import math
from fractions import Fraction
from itertools import accumulate, groupby, islice

import numpy as np


def read_grid(segments, sizes):
    """Three rows of Python integers in units of 2 ** -256: each value's multiple, its fade and its spacing."""
    band = np.zeros((3, sum(sizes)), object)
    for (level, width, body), tensors in zip(segments, shares(sizes, len(segments)), strict=True):
        if not width:
            continue
        bits = bits_of(body)
        offsets, fades = integers(bits, len(tensors)), integers(bits, len(tensors))
        multiples = iter(integers(bits, sum(map(len, tensors))))
        for group, offset, fade in zip(tensors, offsets, fades, strict=True):
            band[0, group] = np.array([q << 256 + level + offset for q in islice(multiples, len(group))], object)
            band[1, group] = fade << 256 + level + offset
            band[2, group] = 1 << 256 + level + offset
    return band


def shares(sizes, pieces):
    """For each piece, the places that it has of each of its tensors."""
    size, tensor_at = sum(sizes), np.repeat(range(len(sizes)), sizes)
    each = math.ceil(size / pieces)
    run = math.ceil(each / max(1, min(8, each // 128), math.ceil(each / 1024)))
    for p in range(pieces):
        starts = (run * (r * pieces + (p + r * (r + 1) // 2) % pieces) for r in range(math.ceil(each / run)))
        places = [place for start in starts for place in range(start, min(start + run, size))]
        yield [list(group) for _, group in groupby(places, tensor_at.__getitem__)]


def add_grids(terms, sizes, pieces):
    """The sum of bands from `read_grid`, rounded where their spacings are far apart."""
    total = sum(terms, np.zeros((3, sum(sizes)), object))
    for group in (group for share in shares(sizes, pieces) for group in share):
        if spacings := [term[2, group[0]] for term in terms if term[:2, group].any()]:
            mean = sum(spacings) // len(spacings)
            spacing = min(spacings) if mean < 2 * min(spacings) else 1 << (3 * mean // 2).bit_length() - 1
            for row in total[:2] if spacing > min(spacings) else ():
                row[group] = np.array([round(Fraction(number, spacing)) * spacing for number in row[group]], object)
            total[2, group] = spacing
    return total


def bits_of(body):
    return iter(np.unpackbits(np.frombuffer(body, np.uint8)).tolist())


def integers(bits, n):
    if n > 32 and next(bits):
        is_loud = [loud for loud in mask(bits, math.ceil(n / 32)) for _ in range(32)][:n]
        loud, quiet = iter(integers(bits, sum(is_loud))), iter(integers(bits, n - sum(is_loud)))
        return [next(loud if each else quiet) for each in is_loud]
    nonzero = mask(bits, n)
    signs = [1 - 2 * next(bits) for _ in range(sum(nonzero))]
    return spread(nonzero, (sign * (m + 1) for sign, m in zip(signs, naturals(bits, len(signs)), strict=True)))


def naturals(bits, n):
    if not n:
        return []
    if kind := count(bits):
        return rice(bits, n, kind - 1)
    positive = mask(bits, n)
    return spread(positive, (m + 1 for m in naturals(bits, sum(positive))))


def spread(flags, numbers):
    return [next(numbers) if flag else 0 for flag in flags]


def mask(bits, n):
    listed, inverted = divmod(count(bits), 2)
    gaps = rice(bits, listed, max(0, (4 * n // (5 * listed)).bit_length() - 1)) if listed else []
    places = set(accumulate(gap + 1 for gap in gaps))
    return [(place + 1 in places) != inverted for place in range(n)]


def rice(bits, n, k):
    numbers = [unary(bits) << k for _ in range(n)]
    for bit in range(k):
        numbers = [number + (next(bits) << bit) for number in numbers]
    return numbers


def count(bits):
    number = 1
    for _ in range(unary(bits)):
        number = 2 * number + next(bits)
    return number - 1


def unary(bits):
    zeros = 0
    while not next(bits):
        zeros += 1
    return zeros
