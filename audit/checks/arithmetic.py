"""Both models, from docs/formats.md, for float32 weights and small buffers such as the audit's task has."""

import math
from functools import partial

import msgspec
import numpy as np
import zstandard
from blake3 import blake3

from audit.checks.grid import add_grids, bits_of, integers, read_grid

CHUNK_VALUES = 8192


def contribution_digest(pieces):
    return blake3(b"".join(blake3(piece).digest() for piece in pieces)).hexdigest()


def model_digest(tensors):
    digest = blake3()
    for name, tensor in sorted(tensors.items()):
        digest.update(f"{name} {tensor.dtype} {list(tensor.shape)}".encode() + b"\0" + tensor.tobytes())
    return digest.hexdigest()


def seal(manifest):
    return blake3(msgspec.json.encode(manifest | {"seal": ""})).hexdigest()


def bands(plan):
    """Each band's kind and tensors, in the order of a piece's segments."""
    weights = [tensor for tensor in plan["layout"]["tensors"] if tensor["trainable"]]
    buffers = [tensor for tensor in plan["layout"]["tensors"] if not tensor["trainable"]]
    if plan["merge"]["bits"] is None:
        return [("values", weights), ("changes", buffers)]
    return [("changes", buffers), ("grid", weights)]


def read_floats(segment, count):
    _, width, body = segment
    if width == 0:
        return np.zeros(count)
    planes = body if len(body) == width * count else zstandard.decompress(body, width * count)
    return np.frombuffer(planes, np.uint8).reshape(width, count).T.copy().view(f"<f{width}").ravel().astype(float)


def read_band(pieces, position, kind, sizes):
    """Floats as float64. For the grid, the rows of `read_grid`."""
    segments, total = [msgspec.msgpack.decode(piece)[position] for piece in pieces], len(pieces)
    if kind == "grid":
        return read_grid(segments, sizes)
    i = np.arange(math.ceil(sum(sizes) / total))
    band = np.zeros(len(i) * total)
    for p, segment in enumerate(segments):
        band[i * total + (p + i * (i + 1) // 2) % total] = read_floats(segment, len(i))
    return band[: sum(sizes)]


def move(initial, change):
    if initial.dtype.kind == "f":
        return np.where(change == 0, initial, (initial.astype(float) + change).astype(initial.dtype))
    return initial + np.rint(change).astype(initial.dtype)


def average(plan, initial, cells):
    """The model made from `cells`, each a list of (weight, pieces)."""
    total_weight = sum(weight for cell in cells for weight, _ in cell)
    model = {}
    for position, (kind, tensors) in enumerate(bands(plan)):
        sizes = [math.prod(tensor["shape"]) for tensor in tensors]
        add = partial(add_grids, sizes=sizes, pieces=plan["merge"]["pieces"]) if kind == "grid" else sum
        total = add(
            [
                add([read_band(pieces, position, kind, sizes) * (1 if kind == "grid" else w) for w, pieces in cell])
                for cell in cells
            ]
        )
        for tensor, part in zip(tensors, np.split(total, np.cumsum(sizes)[:-1], axis=-1), strict=True):
            start = initial[tensor["name"]]
            if kind == "grid":
                multiples, fades = (row.astype(float).reshape(start.shape) / 2.0**256 for row in part[:2])
                unit = 2.0 ** (-10 - math.frexp(np.abs(start).max())[1])
                result = move(start, (multiples + fades * unit * start.astype(float)) / total_weight)
            elif kind == "changes":
                result = move(start, part.reshape(start.shape) / total_weight)
            else:
                result = (part.reshape(start.shape) / total_weight).astype(start.dtype)
            model[tensor["name"]] = result
    return model


def spacings(plan, pieces):
    """Of each tensor on the grid, the coarsest in a contribution, before the division by its weight."""
    kind, tensors = bands(plan)[1]
    if kind != "grid":
        return {}
    sizes = [math.prod(tensor["shape"]) for tensor in tensors]
    parts = np.split(read_band(pieces, 1, kind, sizes)[2], np.cumsum(sizes)[:-1])
    return {tensor["name"]: part.max() / 2**256 for tensor, part in zip(tensors, parts, strict=True)}


def correction_id(chunks):
    return blake3(b"".join(len(chunk).to_bytes(4, "little") + blake3(chunk).digest(12) for chunk in chunks)).hexdigest()


def correction(plan, chunks):
    """For each float tensor, in float64: what it adds, and each value's spacing."""
    tensors = [tensor for tensor in plan["layout"]["tensors"] if tensor["dtype"].startswith("float")]
    sizes = [math.prod(tensor["shape"]) for tensor in tensors]
    tensor_at, changes = np.repeat(range(len(sizes)), sizes), []
    for chunk, start in zip(chunks, range(0, sum(sizes), CHUNK_VALUES), strict=True):
        _, counts = np.unique(tensor_at[start : start + CHUNK_VALUES], return_counts=True)
        bits = bits_of(chunk[4 * len(counts) :])
        for spacing, count in zip(np.frombuffer(chunk, "<f4", len(counts)).tolist(), counts.tolist(), strict=True):
            changes += [(multiple * abs(spacing), spacing) for multiple in integers(bits, count)]
    parts = np.split(np.array(changes), np.cumsum(sizes)[:-1])
    return {tensor["name"]: part.T.reshape(2, *tensor["shape"]) for tensor, part in zip(tensors, parts, strict=True)}


def corrected(average, change, spacing):
    """Under a negative spacing, a value that ends within half of it from 0 is 0."""
    is_zero = (spacing < 0) & (2 * np.abs(average.astype(float) + change) <= -spacing)
    return np.where(is_zero, np.zeros_like(average), move(average, change))
