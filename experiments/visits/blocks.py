"""The arithmetic of the study: what an owner does with a block, and what rounding does to it on its way up and down."""

import math

import torch
from torch.nn import functional as F

TINY = 1e-30
SCALE_BITS, FACTOR_BITS = 3, 4  # of a row's or column's scale, and of a value of a strong direction


def rms(x):
    return x.square().mean((-2, -1), keepdim=True).sqrt() + TINY


def orthogonal(x, steps=5):
    is_tall = x.shape[-2] > x.shape[-1]
    x = x.mT if is_tall else x
    x = (x / (torch.linalg.vector_norm(x, dim=(-2, -1), keepdim=True) + TINY)).bfloat16()
    for _ in range(steps):
        gram = x @ x.mT
        x = torch.baddbmm(x, torch.baddbmm(gram, gram, gram, beta=-4.775, alpha=2.0315), x, beta=3.4445)
    return (x.mT if is_tall else x).float()


def inverse_root(covariance, ridge):
    """By coupled Newton-Schulz steps, which a GPU does far faster than many small eigendecompositions."""
    eye = torch.eye(covariance.shape[-1], device=covariance.device)
    y = covariance / (covariance.diagonal(0, -2, -1).mean(-1)[:, None, None] + TINY) + ridge * eye
    norm = torch.linalg.matrix_norm(y, keepdim=True)
    y, z = y / norm, eye.expand_as(y)
    for _ in range(int(math.log(len(eye) / ridge) / math.log(2.25)) + 2):
        t = 1.5 * eye - 0.5 * z @ y
        y, z = y @ t, t @ z
    return z / norm.sqrt()


def entropy(integers):
    """Bits of each block: the entropy of the sizes' classes, plus raw signs and low bits."""
    sizes = integers.abs()
    above = torch.stack([(sizes > edge).sum((-2, -1)) for edge in (-1, 0.5, 1.5, 3.5, 7.5, 15.5, 31.5)]).float()
    counts = above - torch.cat([above[1:], 0 * above[:1]])
    return above[1].sum() + above[3:].sum() + above[2].sum() - (counts * (counts / above[0] + TINY).log2()).sum()


def coarse(x, scale, dead):
    """Integers with a dead zone, and the least-squares factor that brings them back."""
    x = x / scale
    integers = (x.abs() + (0.5 - dead)).floor() * x.sign()
    dot = (integers * x).mean((-2, -1), keepdim=True)
    return (
        integers,
        dot / (integers.square().mean((-2, -1), keepdim=True) + 1e-12),
        dot,
        x.square().mean((-2, -1), keepdim=True),
    )


def profile(rows, columns):
    mean = rows.mean(-2, keepdim=True) + TINY
    return (rows + 0.01 * mean).sqrt() * (columns / mean + 0.01).sqrt()


def rest_rounded(rest, grid, dead, unbiased):
    squares = rest.square()
    scale = grid * profile(squares.mean(-1, keepdim=True), squares.mean(-2, keepdim=True))
    integers, factor, dot, energy = coarse(rest, scale, dead)
    return integers * (torch.lerp(factor, energy / (dot + TINY), unbiased) * scale), integers


fused = rest_rounded if torch.cuda.is_available() else torch.compile(rest_rounded, dynamic=False)


def strongest(x, rank):
    """The best few directions, with both factors rounded."""
    low = x.bfloat16()
    right = torch.randn(x.shape[-1], rank, device=x.device).bfloat16()
    for _ in range(2):
        left = F.normalize((low @ right).float(), dim=-2, eps=TINY)
        gram = left.mT @ left + 1e-5 * torch.eye(rank, device=x.device)
        left = torch.linalg.solve_triangular(torch.linalg.cholesky_ex(gram)[0].mT, left, upper=True, left=False)
        right = low.mT @ left.bfloat16()
    factors = [f.float() for f in (left, right)]
    spacings = [4.13 / 2**FACTOR_BITS * f.square().mean(-2, keepdim=True).sqrt() + TINY for f in factors]
    left, right = ((f / spacing).round() * spacing for f, spacing in zip(factors, spacings, strict=True))
    return left @ right.mT


def orthonormal(x):
    if not x.is_cuda:
        return torch.linalg.qr(x)[0]
    x = F.normalize(x.double(), dim=-2, eps=TINY)
    lower = torch.linalg.cholesky_ex(x.mT @ x + 1e-12 * torch.eye(x.shape[-1], device=x.device))[0]
    return torch.linalg.solve_triangular(lower.mT, x, upper=True, left=False).float()


def factored(x, rank, grid, run):
    """Only the best directions, the stronger ones more finely. The left factor is fitted to the rounded right one."""
    eye = torch.eye(rank, device=x.device)
    right, x = torch.randn(x.shape[-1], rank, device=x.device), x.bfloat16()
    for _ in range(run.iterations):
        right = (
            (orthonormal((x @ (orthonormal(right) if _ else right).bfloat16()).float()).mT.bfloat16() @ x).float().mT
        )
    energies, turn = torch.linalg.eigh((right.mT @ right).double())
    exact = right = F.normalize(right @ turn.float(), dim=-2, eps=TINY)
    energies = energies.maximum(1e-6 * energies[..., -1:]) + TINY
    spacings = grid * (energies / energies[..., :1]).float()[..., None, :] ** (-run.slope / 2)
    rights = (right * math.sqrt(x.shape[-1]) / spacings).round()
    right = rights * spacings / math.sqrt(x.shape[-1])
    left = torch.linalg.solve_ex(right.mT @ right + 1e-4 * eye, (x @ right.bfloat16()).float().mT)[0].mT
    spacings = spacings * left.square().mean(-2, keepdim=True).sqrt() + TINY
    lefts = (left / spacings).round()
    bits = sum((8 + f.shape[-2] / 2 * (1 + 17.08 * f.square().mean(-2)).log2()).sum() for f in (lefts, rights))
    return (lefts * spacings) @ right.mT.contiguous(), bits, exact


class Blocks:
    """All matrices of one shape, cut into blocks. Owners have `exact`, and each cohort has its own of `views`."""

    def __init__(self, weights, run, cohorts, kind):
        self.run, self.kind, self.shape = run, kind, weights[0].shape
        self.whole = len(weights), len(weights[0]), weights[0][0].numel()
        self.cut = [run.block if side % run.block == 0 else side for side in self.whole[1:]]
        self.exact = self.blocks(weights).clone()
        self.size = rms(self.exact).clamp_min(0.3 / math.sqrt(self.whole[2]))
        self.momentum, self.squares, self.slow = (torch.zeros_like(self.exact) for _ in range(3))
        self.views = [self.exact.clone() for _ in range(cohorts)]
        self.moves = [0 * self.exact for _ in range(cohorts)]
        self.errors = {}
        count, *sides = self.exact.shape
        self.sides = [i for i, side in enumerate(sides) if side <= 512]
        self.covariances = {i: torch.eye(sides[i], device=self.exact.device).repeat(count, 1, 1) for i in self.sides}
        self.roots = {i: each.clone() for i, each in self.covariances.items()}
        self.shared, self.inverses = {i: root.bfloat16() for i, root in self.roots.items()}, self.roots
        self.curvature = {i: 0 * each for i, each in self.covariances.items()}
        self.is_small = self.exact[0].numel() < 20_000 and count < 3

    def blocks(self, tensors):
        """Tensors may have leading axes, as for members."""
        lead = tensors[0].ndim - len(self.shape)
        x = torch.stack([t.reshape(*t.shape[:lead], *self.whole[1:]) for t in tensors], lead)
        return x.unflatten(-1, (-1, self.cut[1])).unflatten(-3, (-1, self.cut[0])).transpose(-3, -2).flatten(-5, -3)

    def tensors(self, blocks):
        count, rows, columns = self.whole
        x = blocks.view(count, rows // self.cut[0], columns // self.cut[1], *self.cut).transpose(2, 3)
        return x.reshape(count, *self.shape).unbind()

    def whitened(self, x, roots):
        x = roots[0] @ x if 0 in roots else x
        return x @ roots[1] if 1 in roots else x

    def unwhitened(self, total):
        return self.whitened(total, self.inverses) if self.run.upwhite else total

    def sent_up(self, gradients, grid, who, counts):
        """What the owners get of those members' gradients, and its bits."""
        run, bits = self.run, 0.0
        if run.own:
            gradients = orthogonal(gradients.flatten(0, 1), run.own).view_as(gradients)
        if run.upwhite:
            gradients = self.whitened(gradients.bfloat16(), self.shared).float()
        if run.ef and who in self.errors:
            gradients = gradients + run.ef * self.errors[who]
        if self.kind == "embedding":
            sent, integers = rest_rounded(gradients, 1.0, 0.0, run.unbiased)
            used = (gradients != 0).any(-1)
            return sent, counts and entropy(integers[used][None]) + used.numel() + SCALE_BITS * used.sum()
        if run.factor:
            rank = run.up * math.prod(self.cut) / sum(self.cut) / run.factor * (run.more if self.is_small else 1)
            rank = min(math.ceil(rank * (1 - run.rest) - 0.3), *self.cut)
            sent, bits, right = factored(gradients, rank, 0.4 if run.rest else grid / 4, run)
            if run.rest and rank < min(self.cut):
                rest, integers = fused(gradients - gradients @ right @ right.mT, grid, run.updead, run.unbiased)
                sent += rest
                bits = counts and bits + entropy(integers) + gradients[..., 0, 0].numel() * sum(self.cut) * SCALE_BITS
            if run.ef:
                self.errors[who] = (gradients - sent).bfloat16()
            return sent, bits
        rank = min(run.rank, min(self.cut) // 4)
        strong = strongest(gradients, rank) if rank else 0
        grid = grid / (run.fine if self.is_small else 1)
        sent, integers = (fused if gradients.numel() > 500_000 else rest_rounded)(
            gradients - strong, grid, run.updead, run.unbiased
        )
        if counts:
            bits = entropy(integers) + gradients[..., 0, 0].numel() * sum(self.cut) * (SCALE_BITS + rank * FACTOR_BITS)
        sent = sent.add_(strong)
        if run.ef:
            self.errors[who] = (gradients - sent).bfloat16()
        return sent, bits

    def spacing(self, change, typical):
        """Against the change's own size, or finer where gradients are large."""
        run, spacing = self.run, rms(change)
        if run.fisher and typical:
            energy = self.squares.mean((-2, -1), keepdim=True) + TINY
            spacing = spacing * ((energy.sqrt() * spacing) / typical[0]).clamp(1 / 16, 64) ** -run.fisher
        elif self.is_small:
            spacing = spacing / run.fine
        if run.lines and typical:
            lines = profile(self.squares.mean(-1, keepdim=True), self.squares.mean(-2, keepdim=True)) + TINY
            spacing = spacing * (lines / rms(lines)) ** -run.lines
        return spacing

    def predict(self, cohort):
        """The cohort's best guess, from its last view and the change before that. It costs two numbers a block."""
        view, move = self.views[cohort], self.moves[cohort]
        guess = view.clone()
        for x in (view, move)[: self.run.predict]:
            guess += x * (((self.exact - guess) * x).mean((-2, -1), keepdim=True) / (rms(x) ** 2 + 1e-20))
        return guess

    def sent_down(self, cohort, guess, grid, typical):
        """Brings the cohort's view closer to the exact weights. Returns the bits."""
        run, change = self.run, self.exact - guess
        spacing = (grid * self.spacing(change, typical)).expand_as(change)
        if run.shape and typical and self.sides:
            integers, sent = self.shaped(change, spacing)
        else:
            integers, factor, *_ = coarse(change, spacing, run.dead)
            sent = integers * (factor * spacing)
        view = guess + sent
        self.moves[cohort], self.views[cohort] = view - self.views[cohort], view
        return entropy(integers) + bool(run.lines) * SCALE_BITS * len(change) * sum(self.cut)

    def shaped(self, change, spacing):
        """Rounds a column at a time, and lets the later ones make up for their error where the loss is steep."""
        run = self.run
        side = run.side if run.side in self.sides else self.sides[0]
        if side == 0:
            change, spacing = change.mT, spacing.mT
        size = change.shape[-1]
        steep = self.curvature[side]
        steep = steep / (steep.diagonal(0, -2, -1).mean(-1)[:, None, None] + TINY)
        steep = steep + run.shape * torch.eye(size, device=change.device)
        upper = torch.linalg.cholesky_ex(steep.flip(-2, -1))[0].flip(-2, -1)  # steep = upper @ upper.mT
        pulls = (upper / upper.diagonal(0, -2, -1)[:, None]).mT.contiguous()
        change, spacing = change.mT.contiguous(), spacing.mT.contiguous()
        integers, error = torch.zeros_like(change), torch.zeros_like(change)
        for line in range(size):
            now = slice(line, line + 1)
            x = torch.baddbmm(change[:, now], pulls[:, now, :line], error[:, :line]).div_(spacing[:, now])
            integers[:, now] = x = F.softshrink(x, run.dead).round_()
            error[:, now] = torch.addcmul(change[:, now], x, spacing[:, now], value=-1)
        return (integers.mT, (integers * spacing).mT) if side else (integers, integers * spacing)

    def step(self, total, pace, decay, now):
        run = self.run
        opt = (run.ends or run.opt) if self.kind else run.opt
        self.squares.lerp_(total * total, max(1 / now, 0.03))
        if run.shape:
            for i in self.sides:
                x = total / rms(total)
                x = x.mT if i else x
                self.curvature[i].baddbmm_(x, x.mT, beta=0.95, alpha=0.05)
        if opt in ("kl", "wmuon") or run.upwhite:
            for i in self.sides:
                x = self.whitened(total, {j: root for j, root in self.roots.items() if j != i})
                x = (x.mT if i else x) / rms(x)
                self.covariances[i].baddbmm_(x, x.mT, beta=run.cov, alpha=(1 - run.cov) / x.shape[-1])
            if now % run.every == 0:
                self.roots = {i: inverse_root(each, run.ridge) for i, each in self.covariances.items()}
                if (run.upwhite and now % (run.every * run.upwhite) == 0) or now == run.every:
                    self.shared = {i: root.bfloat16() for i, root in self.roots.items()}
                    self.inverses = {i: torch.linalg.inv(root.float()) for i, root in self.shared.items()}
        step = self.momentum.lerp_(total, 1 - run.beta).lerp(total, run.fresh)
        if run.mix:
            step += run.mix * self.slow.lerp_(total, 1 - run.slow)
        if opt == "adam":
            step = step / (self.squares.sqrt() + 1e-3 * rms(self.squares.sqrt()))
        else:
            step = self.whitened(step, self.roots) if opt != "muon" else step
            step = orthogonal(step) if "muon" in opt else step
            step = self.whitened(step, self.roots) if opt == "wmuon" else step
        rate = run.lr * (run.endlr if self.kind else 1)
        size = self.size if run.follow == 0 else self.size * (rms(self.exact) / self.size).clamp_min(1) ** run.follow
        self.exact.mul_(decay).sub_(step * (size * pace * rate / rms(step)))
