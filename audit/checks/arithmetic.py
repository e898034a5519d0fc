"""The weighted average, from docs/formats.md, for float32 weights and small buffers such as the audit's task has."""

import math

import msgspec
import numpy as np
import zstandard
from blake3 import blake3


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


def read_segment(segment, kind, count):
    """Floats as float64, and grid numbers as Python integers in units of 2 ** -256."""
    level, width, body = segment
    if width == 0:
        return np.zeros(count, object if kind == "grid" else float)
    planes = body if len(body) == width * count else zstandard.decompress(body, width * count)
    digits = np.frombuffer(planes, np.uint8).reshape(width, count).T.copy()
    if kind != "grid":
        return digits.view(f"<f{width}").ravel().astype(float)
    codes = (int.from_bytes(row, "little") for row in digits)
    signed = (-(z + 1) // 2 if z % 2 else z // 2 for z in codes)
    return np.array([q << 256 + (level + i % 16) // 16 for i, q in enumerate(signed)], object)


def read_band(pieces, position, kind, size):
    total = len(pieces)
    i = np.arange(math.ceil(size / total))
    band = np.zeros(len(i) * total, object if kind == "grid" else float)
    for p, piece in enumerate(pieces):
        segment = msgspec.msgpack.decode(piece)[position]
        band[i * total + (p + i * (i + 1) // 2) % total] = read_segment(segment, kind, len(i))
    return band[:size]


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
        total = sum(
            sum(read_band(pieces, position, kind, sum(sizes)) * (1 if kind == "grid" else w) for w, pieces in cell)
            for cell in cells
        )
        for tensor, part in zip(tensors, np.split(total, np.cumsum(sizes)[:-1]), strict=True):
            start = initial[tensor["name"]]
            part = part.reshape(start.shape)
            if kind == "grid":
                magnification = 2 ** min(8, ((max(sizes) // part.size).bit_length() - 1) // 2)
                result = move(start, part.astype(float) / 2.0**256 / (total_weight * magnification))
            elif kind == "changes":
                result = move(start, part / total_weight)
            else:
                result = (part / total_weight).astype(start.dtype)
            model[tensor["name"]] = result
    return model
