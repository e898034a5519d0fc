"""The shipped coders for many matrices at once, with entropies in place of bytes, and some that are not shipped."""

import math

import torch
from torch.nn import functional as F

GAUSSIAN_WIDTH, SLOPE, COARSEST = 4.13, 0.8, 1.5
RUNS = 8  # of columns, each rounded at once. The shipped shaping takes one column at a time


def spread(values, dims=(-2, -1)):
    count = math.prod(values.shape[each] for each in dims)
    return torch.linalg.vector_norm(values, dim=dims, keepdim=True, dtype=torch.float32) / math.sqrt(count) + 1e-30


def entropy(points):
    """Bits for each value."""
    shares = torch.histc(points.float().clamp(-127, 127), 255, -127.5, 127.5) / points.numel()
    return torch.special.entr(shares).sum() / math.log(2)


def in_blocks(function, matrices, side):
    down, across = (math.ceil(each / side) for each in matrices.shape[-2:])
    if down == across == 1:
        return function(matrices)
    cut = matrices.unflatten(-1, (across, -1)).unflatten(-3, (down, -1)).transpose(-3, -2)
    return function(cut.flatten(0, -3)).view(cut.shape).transpose(-3, -2).reshape(matrices.shape)


def _unmixing(gram, ridge):
    """The inverse of its Cholesky factor."""
    gram.diagonal(dim1=-2, dim2=-1).mul_(1 + ridge).add_(1e-20)
    lower = torch.linalg.cholesky_ex(gram)[0]
    return torch.linalg.solve_triangular(lower, torch.eye(gram.shape[-1]), upper=False).nan_to_num(0, 0, 0)


def orthonormal(rows):
    """Each less its parts along the earlier ones, and the length of what was left."""
    rows = rows.float()
    rows = _unmixing(rows @ rows.mT, 1e-3) @ (before := rows)
    rows = F.normalize(rows, dim=-1)
    return rows, (rows * before).sum(-1, keepdim=True).abs() + 1e-20


def factored(values, options, bits):
    """As `merge.align.whole.factors`. Appends the bits for each value to `bits`, unless that is None."""
    height, width = values.shape[-2:]
    rank = math.ceil(options.up * height * width / (height + width) / options.factor_bits - 0.3)
    loudest = torch.linalg.vector_norm(values, dim=-1).topk(rank).indices[..., None]
    right = orthonormal(values.gather(-2, loudest.expand(-1, -1, width)))[0]
    left = orthonormal(right.bfloat16() @ values.mT)[0]
    right, strengths = orthonormal(left.bfloat16() @ values)
    logs = strengths.log()
    spacings = GAUSSIAN_WIDTH / 2**options.factor_bits * torch.exp(SLOPE * (logs.mean(-2, keepdim=True) - logs))
    spacings = spacings.clamp(max=COARSEST)
    rights = (right * (math.sqrt(width) / spacings)).round()
    unmixing = _unmixing(rights @ rights.mT, 1e-3)
    left = unmixing.mT @ (unmixing @ (rights.bfloat16() @ values.mT).float())
    sizes = spacings * spread(left, (-1,))
    lefts = (left / sizes).round()
    if bits is not None:
        groups = torch.cat([lefts, rights], -1).tensor_split([rank // 8, rank // 4, rank // 2], -2)
        bits.append(sum(entropy(each) * each.numel() for each in groups if each.numel()) / values.numel())
    received = (lefts * sizes).bfloat16().mT @ rights.bfloat16()
    if options.rest:
        rest = values - received
        spacing = (options.rest * spread(rest)).bfloat16()
        points = F.softshrink(rest / spacing, 0.1).round_()
        some, wanted = points[:, ::8].float(), rest[:, ::8].float()
        fit = (some * wanted).sum((1, 2), keepdim=True) / some.square().sum((1, 2), keepdim=True).clamp(min=1)
        received += points * fit.bfloat16()
        if bits is not None:
            bits[-1] += entropy(some)
    return received


class Whitening:
    """Of one side of a matrix: the strongest directions of members' gradients, which an owner could send rarely."""

    def __init__(self, layers, size, top, power):
        self._power, self._covariance = power, torch.zeros(layers, size, size)
        self._directions = torch.randn(layers, math.ceil(top * size), size)

    def see(self, gradient):
        gradient = gradient / spread(gradient).bfloat16()
        self._covariance.lerp_((gradient.mT @ gradient).float(), 0.05)

    def renew(self):
        for _ in range(3):
            self._directions = orthonormal(orthonormal(self._directions @ self._covariance)[0])[0]
        energies = (self._directions @ self._covariance * self._directions).sum(-1, keepdim=True)
        energies = energies.abs() + 0.1 * self._covariance.diagonal(dim1=-2, dim2=-1).mean(-1)[:, None, None]
        self._gains = (energies / energies.amin(-2, keepdim=True)).pow(-self._power)

    def applied(self, values, power=1):
        directions = self._directions.to(values.dtype)
        return values + values @ directions.mT @ ((self._gains**power - 1).to(values.dtype) * directions)


def pulls_for(steep, ridge):
    """How the errors of earlier columns move each run of later ones, as in `merge.align.whole.shaping`."""
    steep = (steep / spread(steep)).bfloat16()
    curvature = (steep.mT @ steep).float() / steep.shape[-2]
    curvature.diagonal(dim1=-2, dim2=-1).mul_(1.01).add_(ridge)
    upper = torch.linalg.cholesky_ex(curvature.flip(-2, -1))[0].flip(-2, -1)
    step = math.ceil(upper.shape[-1] / RUNS)
    runs = [slice(start, start + step) for start in range(step, upper.shape[-1], step)]
    solve = torch.linalg.solve_triangular
    return [(run, solve(upper[:, run, run], upper[:, : run.start, run], upper=True, left=False)) for run in runs]


def whole_numbers(values, dead_zone, pulls=()):
    points = F.softshrink(values, dead_zone).round_()
    for run, pull in pulls:
        errors = values[..., : run.start] - points[..., : run.start]
        points[..., run] = F.softshrink(values[..., run] + errors @ pull, dead_zone).round_()
    return points
