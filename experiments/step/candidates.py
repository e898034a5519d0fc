"""Every step that was tried, behind switches. The defaults are close to the step that was made for 270 passes."""

import math

import msgspec
import torch

from skerry.passes.sketched.sketch import Directions, LowRank, RankScheduler
from skerry.passes.sketched.whitening import TINY


class Options(msgspec.Struct, forbid_unknown_fields=True):
    bits: float = 3.0
    dense: bool = False  # whole gradients, for free
    kept: float = 0.995
    adapt: float = 0.93
    rate: float = 0.02
    vector_rate: float = 1.0
    follow: float = 0.0  # a rate follows its tensor's spread to this power
    even: float = 0.0  # a rate falls with its tensor's gain for each value, to this power
    rank_power: float = 0.0  # and rises with the share that is sent, to this one
    rate_gain: float = 0.12
    overshoot: float = 0.85
    leak: float = 0.0
    most_boost: float = 2.0
    stats: str = "totals"  # or the pooled "gradients", or the fleet's true "kfac" factors, both for free
    directions: int = 24
    tracking: bool = False  # one Nystrom step for each total, in place of a truncation every eighth
    new_squares: bool = False  # in each turn
    handed: int = -1
    handed_spacing: float = 0.0  # against the level of the rest; without it, 4 bits a value
    covariance_memory: float = 0.95
    ridge: float = 0.5
    power: float = 0.5  # of the inverse covariance of each side, in all
    prior: float = 0.0
    second_ridge: float = 0.0  # of the half of the power that comes last
    before: float = 0.0  # the part of it that comes before the sketch
    diagonal_before: float = 0.0
    cross: bool = False  # each side's samples are whitened by the other side, as in KL-Shampoo
    memory: float = 0.7
    floor: float = 0.01
    ortho: float = 0.0
    momentum: float = 0.0
    decay: float = 0.0
    fresh: float = 0.0  # more of the newest gradient in what is sent
    cyclic: float = 0.0  # the share of a sketch that goes round a fixed frame
    subtract: float = 1.0


def rounded(values, bits):
    spacing = values.square().mean().sqrt() * 2 ** (2.2 - bits) + TINY
    return (values / spacing).round() * spacing


class Plain:
    whiten = transposed = staticmethod(lambda rows: rows)


class Framed(LowRank):
    """Its two sides differ in rank."""

    @property
    def sizes(self):
        return [len(self.right) * self.left.shape[1], len(self.left) * self.right.shape[1]]

    def factors(self, parts):
        along_right, along_left = parts[0].view(-1, self.left.shape[1]), parts[1].view(-1, self.right.shape[1])
        return torch.cat([along_right, self.left]), torch.cat([self.right, along_left])

    def followed(self, parts):
        return parts if all(map(len, parts)) else []


class Side:
    def __init__(self, length, options):
        self.length, self.options, self.samples = length, options, []
        self.basis, self.energies, self.trace = torch.zeros(0, length), torch.zeros(0), 0.0
        self.is_told, self.cache = False, {}

    def times(self, rows, power, ridge=0.0):
        if not power or not len(self.basis):
            return rows
        if (power, ridge) not in self.cache:
            rest = (self.trace - self.energies.sum()).clamp_min(0) / max(1, self.length - len(self.basis))
            level = (ridge or self.options.ridge) * (self.trace + self.options.prior * (1 - self.trace)) / self.length
            factors = ((self.energies.clamp_min(rest) + level) / (rest + level)) ** power - 1
            self.cache[power, ridge] = factors[:, None] * self.basis
        return torch.addmm(rows, rows @ self.basis.T, self.cache[power, ridge])

    def observe(self, own, other, is_due):
        if self.is_told:
            return
        if self.options.tracking:
            return self.track(own, other @ other.T @ own)
        if len(own) <= self.length:
            gram = (other @ other.T).double()
            gram.diagonal().add_(1e-6 * gram.trace() + TINY)
            sample = torch.linalg.cholesky(gram).T.float() @ own
        else:
            sample = other.T @ own
        self.samples.append(sample / (sample.norm() + TINY))
        if is_due:
            self.refresh()

    def track(self, own, crossed):
        kept, count = self.options.covariance_memory, min(self.options.directions, self.length)
        probes, energies = self.basis, self.energies
        if extra := count - len(probes):
            probes = torch.cat([probes, torch.randn(extra, self.length) / self.length**0.5])
        self.trace = kept * self.trace + 1 - kept
        fresh = (probes @ own.T) @ crossed * ((1 - kept) / ((own * crossed).sum() + TINY))
        shift = 1e-4 * self.trace / self.length
        image = (fresh + (probes @ self.basis.T * kept * energies) @ self.basis + shift * probes).double()
        root = torch.linalg.cholesky(image @ probes.double().T + 1e-7 * self.trace * torch.eye(count))
        self.fit(torch.linalg.solve_triangular(root, image, upper=False).float())

    def refresh(self):
        if self.samples:
            kept = self.options.covariance_memory ** len(self.samples)
            fresh = torch.cat(self.samples) * ((1 - kept) / len(self.samples)) ** 0.5
            self.fit(torch.cat([self.basis * (kept * self.energies[:, None]).sqrt(), fresh]))
            self.trace, self.samples = kept * self.trace + 1 - kept, []

    def fit(self, rows):
        count, self.cache = min(self.options.directions, len(rows), self.length), {}
        if min(rows.shape) > 300:
            _, values, turn = torch.svd_lowrank(rows, count + 8, niter=2)
            self.energies, self.basis = values[:count].square().flip(0), turn.T[:count].flip(0)
        elif len(rows) >= self.length:
            energies, turn = torch.linalg.eigh((rows.T @ rows).double())
            self.energies, self.basis = energies[-count:].clamp_min(0).float(), turn[:, -count:].T.float()
        else:
            energies, turn = torch.linalg.eigh(rows.double() @ rows.double().T)
            energies = energies[-count:].clamp_min(1e-9 * energies[-1] + TINY)
            self.energies, self.basis = energies.float(), (turn[:, -count:] / energies.sqrt()).T.float() @ rows

    def hand_on(self):
        if (count := self.options.handed) >= 0 and len(self.basis) and not self.is_told:
            self.refresh()
            if not count:
                return self.__init__(self.length, self.options)
            basis, roots = self.basis[-count:], self.energies[-count:, None].sqrt()
            rest = (self.trace - self.energies[-count:].sum()).clamp_min(0) / max(1, self.length - len(basis))
            level = rest + self.options.ridge * self.trace / self.length
            spacing = self.options.handed_spacing * (level / self.length).sqrt()
            self.fit((basis * roots / spacing).round() * spacing if spacing else rounded(basis, 4) * roots)


class Block:
    def __init__(self, name, tensor, options, seed):
        self.name, self.options, self.weights = name, options, tensor.view(len(tensor), -1)
        self.start, self.shape = self.weights.clone(), tuple(self.weights.shape)
        self.least = 0.3 / math.sqrt(self.shape[1]) if tensor.ndim > 1 else 0.05
        self.first_spread = self.spread = max(float(tensor.square().mean().sqrt()), self.least)
        self.unsent, self.directions = torch.zeros(self.shape), Directions(self.shape, seed, tensor.device)
        self.sides = [Side(side, options) for side in self.shape] if min(self.shape) > 1 else []
        self.squares = [torch.zeros(side) for side in self.shape]
        self.boost, self.gain, self.typical, self.slope_unit, self.cost, self.sent = 1.0, 0.0, 0.0, 0.0, 0.0, 0.0
        self.last_step, self.momentum, self.steps, self.waited, self.at = None, None, 0, 1, 0
        self.energy, self.frame = 0.0, None
        self.scale, self.last_gradient, self.squared = 1.0, None, 0

    def white(self, factors, power, ridge=0.0):
        return [side.times(f, power, ridge) for side, f in zip(self.sides, factors, strict=False)] or list(factors)

    def adapt_rate(self, gradient):
        options, slope = self.options, float(gradient.flatten().dot(self.last_step.flatten()))
        self.slope_unit += (abs(slope) - self.slope_unit) * (0.1 if self.slope_unit else 1)
        slope = max(-2.0, min(2.0, slope / (self.slope_unit + TINY)))
        pull = slope + options.overshoot * abs(slope) - options.leak * math.log(self.boost)
        change = min(0.4, options.rate_gain * math.sqrt(self.waited)) * pull
        boost = self.boost * (1 + change) if change > 0 else self.boost / (1 - change)
        self.boost, self.last_step = max(0.08, min(options.most_boost, boost)), None

    def with_frame(self, rank):
        short = int(self.shape[1] <= self.shape[0])
        followed = int(rank * (1 - self.options.cyclic) + torch.rand(()))
        count = int((rank - followed) * sum(self.shape) / max(self.shape) + torch.rand(()))
        count = min(count, min(self.shape) - followed)
        if self.frame is None:
            self.frame = torch.linalg.qr(torch.randn(min(self.shape), min(self.shape)))[0]
        self.frame = self.frame.roll(-count, 0)
        sketch = self.directions.sketch(max(1, followed))
        bases = [sketch.left[:followed], sketch.right[:followed]]
        columns, triangle = torch.linalg.qr(torch.cat([bases[short], self.frame[:count]]).T)
        bases[short] = (columns * triangle.diagonal().sign()).T
        return Framed(*bases)

    def exchange(self, rank):
        """The thin factors of what a pass carries, which leaves the remainder."""
        options, sketch = self.options, self.directions.sketch(rank)
        if options.cyclic and isinstance(sketch, LowRank):
            sketch = self.with_frame(rank)
        scales = [1.0, 1.0]
        if options.diagonal_before and self.sides and self.steps:
            scales = [(s / (s.mean() + TINY) + 0.1) ** -options.diagonal_before for s in self.squares]
        matrix = self.unsent
        if self.sides and options.before:
            matrix = self.sides[0].times(self.sides[1].times(matrix, -options.before).T, -options.before).T
        if options.diagonal_before and self.sides and self.steps:
            matrix = matrix * scales[0][:, None] * scales[1]
        parts = [rounded(part, options.bits) for part in sketch.project(matrix, Plain, Plain)]

        def raw(parts):
            return self.white([f / s for f, s in zip(sketch.factors(parts), scales, strict=True)], options.before)

        left, right = raw(parts)
        self.unsent.addmm_(left.T, right, alpha=-options.subtract)
        parts = [p + (torch.rand_like(p) - 0.5) * p.square().mean().sqrt() * 2 ** (2.2 - options.bits) for p in parts]
        self.directions.follow(sketch.followed(parts) if isinstance(sketch, Framed) else parts)
        self.sent += sum(sketch.sizes)
        return raw(parts), math.sqrt(sum(float(p.square().sum()) for p in parts)), sum(sketch.sizes), sketch

    def step(self, gradient, rank, pace, now, mean_cost, total):
        options = self.options
        if self.last_step is not None:
            self.adapt_rate(gradient)
        self.unsent.mul_(options.kept).add_(gradient, alpha=1 + options.fresh)
        if options.fresh:
            if self.last_gradient is not None:
                self.unsent.sub_(self.last_gradient, alpha=options.fresh)
            self.last_gradient = gradient
        self.gain *= 0.9
        self.energy += 0.01 * (float(gradient.square().mean()) - self.energy)
        if options.stats == "gradients" and self.sides:
            seen = self.white([torch.eye(self.shape[0]), gradient], 0)
            self.observe(*seen, now < 8 or now % 8 == 0)
        if options.decay and self.sides:
            self.weights.mul_(1 - options.decay * pace / total)
        if not rank:
            return
        (left, right), norm, values, sketch = self.exchange(rank)
        if not norm:
            return
        self.steps, self.waited, self.at = self.steps + 1, now - self.at, now
        self.squared += 1
        allowed = min(norm, 2 * self.typical or norm)
        self.typical += (allowed - self.typical) * (0.1 if self.typical else 1)
        raw = left, right = left * (allowed / norm), right
        if self.sides and options.stats in ("totals", "kfac"):
            self.observe(left, right, self.steps < 8 or self.steps % 8 == 0)
        left, right = self.white((left, right), -options.power / 2)
        for squares, own, other in zip(self.squares, (left, right), (right, left), strict=True):
            new = ((other @ other.T @ own) * own).sum(0).clamp_min(0) / other.shape[1]
            squares.lerp_(new, (1 - options.memory) / (1 - options.memory**self.squared))
        (rows, columns), mean = self.squares, self.squares[0].mean() + TINY
        left, right = left * (rows + options.floor * mean).rsqrt(), right * (columns / mean + options.floor).rsqrt()
        if options.ortho and isinstance(sketch, LowRank):
            (q, a), (p, b) = torch.linalg.qr(left.T), torch.linalg.qr(right.T)
            u, s, v = torch.linalg.svd(a @ b.T, full_matrices=False)
            flat = (s + 0.01 * s[0]) ** -options.ortho * s
            left, right = (q @ u * flat * (s.norm() / (flat.norm() + TINY))).T, v @ p.T
        length = ((left @ left.T) * (right @ right.T)).sum().clamp_min(0).sqrt()
        left, right = self.white((left, right), -options.power / 2, options.second_ridge)
        step = left.T @ right
        if options.power > 0.5 and self.sides:  # strong damping must not shorten the step
            step *= length / (step.norm() + TINY)
        if options.follow and self.steps % 8 == 0:
            spread = max(float(self.weights.square().mean().sqrt()), self.least)
            self.spread = self.first_spread * (spread / self.first_spread) ** options.follow
        rate = options.rate * self.spread * (1 if self.sides else options.vector_rate)
        if self.sides:
            rate *= (values / step.numel() / 0.03) ** options.rank_power
        cost = rate * abs(float(((raw[0] @ step) * raw[1]).sum())) / values / math.sqrt(self.waited)
        self.cost += (cost - self.cost) * (0.1 if self.cost else 1)
        self.scale = (1 + self.cost / mean_cost) ** -options.even if mean_cost else 1.0
        rate *= self.boost * self.scale
        self.gain += 0.1 * rate * norm * math.sqrt(step.numel())
        if options.momentum and self.sides:
            self.momentum = step if self.momentum is None else self.momentum.lerp_(step, 1 - options.momentum)
            step = self.momentum.clone()
        self.weights.add_(step, alpha=-pace * rate)
        if options.rate_gain:
            self.last_step = step.div_(step.norm() + TINY)

    def observe(self, left, right, is_due):
        others = self.white((left, right), -0.5 * self.options.cross)
        self.sides[0].observe(left, others[1], is_due)
        self.sides[1].observe(right, others[0], is_due)


class Candidate:
    def __init__(self, tensors, pass_bits, total, options):
        self.options, self.passes, self.total = options, 0, total
        self.blocks = [Block(name, tensor, options, seed) for seed, (name, tensor) in enumerate(tensors.items())]
        self.scheduler = RankScheduler([block.shape for block in self.blocks], int(pass_bits / options.bits))
        self.typical = 0.0

    def tell(self, samples):
        for block in self.blocks:
            for side, rows in zip(block.sides, samples.get(block.name, ()), strict=False):
                side.is_told, side.trace = True, 1.0
                side.fit(rows / (rows.norm() + TINY))

    def step(self, gradients, pace):
        blocks, adapt = self.blocks, self.options.adapt * self.passes / (self.passes + 10)
        self.passes += 1
        mean = math.fsum(block.gain for block in blocks) / sum(sum(block.shape) for block in blocks) + TINY
        worths = [1 - adapt + adapt * block.gain / sum(block.shape) / mean for block in blocks]
        ranks = [10**6] * len(blocks) if self.options.dense else self.scheduler.ranks(worths)
        costs = [(math.log(b.cost), b.weights.numel()) for b in blocks if b.cost]
        mean_cost = math.exp(sum(c * n for c, n in costs) / sum(n for _, n in costs)) if costs else 0
        norm = float(torch.nn.utils.get_total_norm(list(gradients.values())))
        allowed = min(norm, 4 * self.typical or norm)
        self.typical += (allowed - self.typical) * (0.2 if self.typical else 1)
        for block, rank in zip(blocks, ranks, strict=True):
            gradient = gradients[block.name].reshape(block.shape)
            block.step(gradient * (allowed / norm), rank, pace, self.passes, mean_cost, self.total)

    def hand_on(self):
        for block in self.blocks:
            block.unsent.zero_()
            block.last_step = block.momentum = block.last_gradient = None
            block.squared *= not self.options.new_squares
            for side in block.sides:
                side.hand_on()

    def describe(self):
        sent = sum(block.sent for block in self.blocks)
        return "".join(
            f"\n  {b.name} {b.shape} boost={b.boost:.2f} scale={b.scale:.2f} sent={100 * b.sent / sent:.1f}% "
            f"spread={b.first_spread:.3f}>{b.weights.square().mean().sqrt():.3f}"
            for b in self.blocks
        )


class Whole:
    def __init__(self, tensors, pass_bits, total, options):
        self.tensors, self.rate, self.blocks, self.options = tensors, options.rate, [], options
        matrices = [t for t in tensors.values() if t.ndim == 2 and options.whole == "Muon"]
        others = [t for t in tensors.values() if all(t is not matrix for matrix in matrices)]
        decay = options.decay / total / options.rate
        self.optimizers = [torch.optim.AdamW(others, weight_decay=decay)]
        if matrices:
            self.optimizers.append(torch.optim.Muon(matrices, weight_decay=decay, adjust_lr_fn="match_rms_adamw"))

    def step(self, gradients, pace):
        for name, tensor in self.tensors.items():
            tensor.grad = gradients[name].view_as(tensor)
        gains = [(t, t.clone()) for t in self.tensors.values() if t.ndim == 1 and t.mean() > 0.5]
        for optimizer in self.optimizers:
            optimizer.param_groups[0]["lr"] = self.rate * pace
            optimizer.step()
        for gain, before in gains:
            gain.copy_(before.lerp(gain, self.options.vector_rate))

    def hand_on(self):
        pass
