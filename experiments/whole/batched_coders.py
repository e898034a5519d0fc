"""Ways to code members' gradients, for all members and blocks at once. Entropies stand in for bytes."""

import math

import torch


def blocks(matrices, side):
    """A view, with two more axes before the last two."""
    down, across = (math.ceil(each / side) for each in matrices.shape[-2:])
    return matrices.unflatten(-1, (across, -1)).unflatten(-3, (down, -1)).transpose(-3, -2)


def joined(cut):
    return cut.transpose(-3, -2).flatten(-2).flatten(-3, -2)


def entropy_bits(points):
    some = points.flatten()[:: points.numel() // 50_000 | 1]
    chances = some.clamp(-999, 999).add(999).long().bincount() / len(some)
    return torch.special.entr(chances).sum() / math.log(2) * points.numel()


def factors(values, rank, bits=2.8, slope=0.8):
    """As `skerry.merge.align.whole.factors`. Returns what the owner reads, and its bits."""
    loudest = values.square().sum(-1).topk(rank).indices[..., None]
    start = _ordered(values.take_along_dim(loudest, -2))[1]
    energies, right = _ordered(_ordered(start @ values.mT)[1] @ values)
    logs = energies.log().float()
    spacings = (4.13 / 2**bits * torch.exp(slope / 2 * (logs.mean(-1, keepdim=True) - logs))).clamp(max=1.5)[..., None]
    rights = (right * (math.sqrt(values.shape[-1]) / spacings)).round()
    gram = (rights @ rights.mT).double()
    gram.diagonal(dim1=-2, dim2=-1).mul_(1 + 1e-5).add_(1e-5)
    left = torch.linalg.inv(gram).float() @ (rights @ values.mT)
    sizes = spacings * _spread(left, -1)
    lefts = (left / sizes).round()
    groups = torch.cat([lefts, rights], -1).tensor_split([rank // 8, rank // 4, rank // 2], -2)
    return (lefts * sizes).mT @ rights, sum(entropy_bits(each) for each in groups if each.numel())


def along_shared(values, rank):
    """Each member's part along the strongest directions of their sum, which are given for free and not rounded."""
    right = torch.linalg.svd(values.sum(0), full_matrices=False)[2][..., :rank, :]
    return values @ right.mT @ right


def rounded(values, grid, dead_zone=0.1, scaled=1.0):
    """On a grid that goes by this power of each row's and column's spread."""
    scales = (_spread(values, -1) * _spread(values, -2) / _spread(values, (-2, -1)) ** 2) ** scaled + 1e-3
    even = values / scales
    points = torch.nn.functional.softshrink(even / (grid * _spread(even, (-2, -1))), dead_zone).round_()
    fit = (points * even).sum((-2, -1), keepdim=True) / points.square().sum((-2, -1), keepdim=True).clamp(min=1)
    return scales.mul_(points).mul_(fit), entropy_bits(points)


def _spread(values, axes):
    lengths = torch.linalg.vector_norm(values, dim=axes, keepdim=True)
    return lengths * math.sqrt(lengths.numel() / values.numel()) + 1e-15


def _ordered(rows):
    exact = rows.double()
    energies, turn = (each.flip(-1) for each in torch.linalg.eigh(exact @ exact.mT))
    energies = energies.maximum(1e-13 * energies[..., :1] + 1e-30)
    return energies, ((turn / energies.sqrt()[..., None, :]).mT @ exact).float()
