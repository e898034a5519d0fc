"""Many runs of pooled turns at once, for a GPU. It mirrors the shipped step, from the initial weights.

python experiments/step/stacked.py ROWS_FILE "rows=2048 passes=4824 | reach=3,5 | decay=2.5,5 tail=0.8"

The first part has what a stack shares (`SHARED`), and each later part is a grid of its runs (`OWN`).
Only for residual MLPs. Write ROWS_FILE with: python experiments/step/stacked.py ROWS_FILE gearbox
"""

import itertools
import math
import sys
import time

import torch
from torch.nn import functional as F

SHARED = dict(rows=2048, passes=4824, closing=63, closing_rows=8192, directions=16, most_rank=24, seed=1)  # noqa: C408
OWN = dict(  # noqa: C408
    size=1, laps=2, width=1, bits=2, handover=6, whole=0, stale=0, kept=0.995, adapt=0.8, overshoot=0.85, reach=3,
    ridge=0.1, steep=1, cov=0.995, memory=0.95, decay=2.5, tail=0.4, closing_pace=0.3, momentum=0, nesterov=0, ahead=0,
    ortho=0, by_rank=0, jitter=0.01, vectors=1, ends=1, head=1, shape=1, resend=0, fresh=0, floor=0.1, carry=0, noisy=0,
    vector_worth=1, ends_decay=1, prior=0.5, vector_decay=0, distill=0, after=0, shrink=0, turn_tail=0, warm=8,
    steady=0, drain=0, own=0, frame=0, adjust=1, closing_adjust=0, by_cell=0, part=1, smooth=0, average=0,
    blend=0.02, balance=0,
)  # fmt: skip
CELLS, TINY, FAINT = 18, 1e-30, 1e-4
DEVICE = "cuda" if torch.cuda.is_available() else "cpu"


def write_rows(path, name, sites=600, seed=1):
    from skerry.tasks.loading import FleetInfo, SiteInfo, load_task
    from skerry.tasks.model import initial_model

    task = load_task(name if "." in name else f"skerry.workloads.{name}")
    data = [task.site_data(SiteInfo(i, sites, "", "", seed)) for i in range(sites)]
    held, counts = task.heldout(FleetInfo(sites, seed)), torch.tensor(list(map(len, data)))
    x, y = torch.cat([site.features for site in data]), torch.cat([site.labels for site in data])
    torch.save((x, y, counts, held.features, held.labels, dict(initial_model(task, seed).state_dict())), path)


def forward(x, matrices, vectors):
    """Each tensor has a first dimension of runs."""
    matrices, vectors = list(matrices), list(vectors)

    def linear(h):
        return torch.baddbmm(vectors.pop(0)[:, None], h, matrices.pop(0).mT)

    def norm(h):
        gain, bias = vectors.pop(0)[:, None], vectors.pop(0)[:, None]
        return torch.addcmul(bias, F.layer_norm(h, h.shape[-1:]), gain)

    if x.ndim == 4:
        runs, rows = x.shape[:2]
        x = linear(x.unflatten(-1, (4, 4)).permute(0, 1, 3, 2, 4).reshape(runs, rows * 4, -1))
        x = x.view(runs, rows, 4, -1).mT.flatten(2)
    h = linear(x)
    while len(matrices) > 1:
        h = h + linear(F.gelu(linear(norm(h))))
    return linear(norm(h))


def quantized(values, spacing):
    return torch.round(values / (spacing + TINY)) * spacing


def square(x):
    return torch.linalg.vector_norm(x, dim=(-2, -1), keepdim=True).square()


class Side:
    """Acts on the second last dimension."""

    def __init__(self, mask, count, o):
        self.mask, self.length, self.o, self.count = mask, mask.sum(-2, keepdim=True), o, count
        self.shape = (len(o.size), *mask.shape[1:])
        self.squares, self.scales = mask.new_zeros(self.shape), mask.new_ones(self.shape)
        self.steps = torch.zeros_like(o.size)
        if count:
            self.basis = orthonormal(torch.randn(*self.shape[:-1], count, device=DEVICE) * mask)
            self.energies, self.total = mask.new_zeros(*self.shape[:2], count, 1), 0 * self.length * o.size
            self.factors = self.strong = torch.ones_like(self.energies)

    def times(self, x, kind, inverse=False):
        if not self.count:
            return x
        factors = getattr(self, kind)
        inner = (self.basis.mT @ x) * ((1 / factors if inverse else factors) - 1)
        return torch.baddbmm(x.flatten(0, 1), self.basis.flatten(0, 1), inner.flatten(0, 1)).view(x.shape)

    def learn(self, x, other_length, active, tracks):
        o = self.o
        self.steps += 1
        squares = torch.linalg.vector_norm(x, dim=-1, keepdim=True).square() / other_length
        self.squares.lerp_(squares, active * (1 - o.memory) / (1 - o.memory**self.steps))
        self.scales = (self.squares / (self.squares.sum(-2, keepdim=True) / self.length + TINY) + o.floor).rsqrt()
        if self.count and tracks:
            kept, x = 1 - active * (1 - o.cov**2), self.times(x, "factors", True)
            self.total = kept * self.total + 1 - kept
            fresh, least = x @ (x.mT @ self.basis) / (square(x) + TINY), FAINT * self.total + 1e-12
            image = ((1 - kept) * fresh + self.basis * torch.maximum(kept * self.energies, least).mT).double()
            inner = image.mT @ self.basis.double()
            inner = (inner + inner.mT) / 2 + torch.eye(self.count, device=DEVICE) * (
                least * 0.01 + 1e-4 * fresh.abs().amax((-2, -1), True) * (1 - kept)
            )
            rows = torch.linalg.solve_triangular(torch.linalg.cholesky_ex(inner)[0], image.mT, upper=False)
            energies, turn = torch.linalg.eigh((rows @ rows.mT).nan_to_num(0, 0, 0))
            energies = energies.clamp_min(1e-20)[..., None]
            self.energies, self.basis = energies.float(), ((turn.mT @ rows) * energies.rsqrt()).mT.float()
            rest = (self.total - self.energies.sum(-2, keepdim=True)).clamp_min(0) / (
                self.length - self.count
            ).clamp_min(1)
            mean = (self.total + o.prior * (1 - self.total)) / self.length.clamp_max(64)
            self.factors, self.strong = (
                (1 + (self.energies - rest).clamp_min(0) / (rest + ridge * mean)).rsqrt()
                for ridge in (o.ridge, o.steep)
            )


def orthonormal(columns):
    columns = columns.double()
    gram = columns.mT @ columns
    gram = gram + torch.eye(gram.shape[-1], device=DEVICE) * 1e-9
    return torch.linalg.solve_triangular(torch.linalg.cholesky_ex(gram)[0], columns.mT, upper=False).mT.float()


class Stack:
    """All matrices, or all vectors, with the longer side first and padded with zeros."""

    def __init__(self, tensors, o, shared):
        tensors = [t.reshape(len(t), -1) for t in tensors]
        self.o, self.shapes, self.is_matrix = o, [t.shape for t in tensors], tensors[0].shape[1] > 1
        tall, sides = [t if len(t) >= t.shape[1] else t.T for t in tensors], [sorted(t.shape)[::-1] for t in tensors]
        high, wide = (max(s[i] for s in sides) for i in (0, 1))
        self.start = torch.stack([F.pad(t, (0, wide - t.shape[1], 0, high - len(t))) for t in tall])[None]
        masks = [
            torch.stack([torch.arange(n) < s[i] for s in sides])[None, ..., None].float().to(DEVICE)
            for i, n in enumerate((high, wide))
        ]
        self.left, self.right = (Side(mask, shared.directions * self.is_matrix, o) for mask in masks)
        self.count, self.cost = (
            self.left.length * self.right.length,
            self.left.length + self.right.length * self.is_matrix,
        )
        least = torch.tensor([0.3 / math.sqrt(s[1]) if self.is_matrix else 0.05 for s in self.shapes], device=DEVICE)
        self.length = torch.maximum(square(self.start).sqrt(), least.view(1, -1, 1, 1) * self.count.sqrt())
        self.weights = self.start.repeat(len(o.size), 1, 1, 1)
        self.handed, self.mean = self.weights.clone(), self.weights.clone()
        self.unsent, self.last, self.velocity, self.late = (torch.zeros_like(self.weights) for _ in range(4))
        zeros = 0 * self.count * o.size
        self.rate, self.gain, self.unit, self.credit, self.waited, self.wanted = (
            zeros + 0.02,
            *(zeros.clone() for _ in range(5)),
        )
        self.usual, self.place, self.stored, self.frames = zeros.clone(), zeros.long(), {}, None
        self.most_rank = shared.most_rank if self.is_matrix else 1
        self.totals = [torch.zeros(*side.shape[:-1], self.most_rank, device=DEVICE) for side in (self.left, self.right)]
        is_end = torch.tensor(
            [s != tensors[-2].shape and s[::-1] != tensors[-2].shape for s in self.shapes], device=DEVICE
        ).view(1, -1, 1, 1)
        self.boost = torch.where(is_end, o.ends, 1) if self.is_matrix else o.vectors + zeros
        self.boost[:, -1] *= o.head[:, 0]
        self.decay = o.decay * (torch.where(is_end, o.ends_decay, 1) if self.is_matrix else o.vector_decay)

    def tensors(self, stack):
        parts = zip(stack.unbind(1), self.shapes, strict=True)
        tensors = [t[:, :a, :b] if a >= b else t[:, :b, :a].mT for t, (a, b) in parts]
        return tensors if self.is_matrix else [t[..., 0] for t in tensors]

    def both(self, x, kind, inverse=False):
        x = self.left.times(x, kind, inverse)
        if self.right.count:
            factors, basis = getattr(self.right, kind), self.right.basis
            inner = (x @ basis) * ((1 / factors if inverse else factors) - 1).mT
            x = x.flatten(0, 1).baddbmm_(inner.flatten(0, 1), basis.flatten(0, 1).mT).view(x.shape)
        return x

    def step(self, gradient, pace, passes, number, uses):
        o, left, right = self.o, self.left, self.right
        slope = (
            (gradient.flatten(2)[:, :, None] @ self.last.flatten(2)[..., None])
            if self.is_matrix
            else (gradient * self.last).sum(-2, True)
        )
        stepped = slope != 0
        self.unit = torch.where(
            stepped, torch.where(self.unit > 0, self.unit + 0.1 * (slope.abs() - self.unit), slope.abs()), self.unit
        )
        slope = (slope / (self.unit + TINY)).clamp(-2, 2)
        change = (0.12 / self.wanted.clamp(1e-3, 1).sqrt()).clamp_max(0.4) * (slope + o.overshoot * slope.abs())
        self.rate = torch.where(change > 0, self.rate * (1 + change), self.rate / (1 - change.clamp_max(0))).clamp_min(
            0.0016
        )
        self.rate = torch.minimum(self.rate, self.boost * o.reach / math.sqrt(passes))
        torch.addcmul(gradient, self.unsent, o.kept, out=self.unsent)
        self.credit += self.wanted
        rank = self.credit.floor().clamp_max(self.most_rank)
        self.credit = (self.credit - rank).clamp_max(1)
        active, scales = ((rank > 0) | (o.whole > 0)).float(), left.scales * right.scales.mT
        white = self.both(self.unsent + o.fresh * gradient if "fresh" in uses else self.unsent, "factors") * scales
        relative = 1.15 * 2 ** (2 - o.bits)

        def coded(values, count):
            spacing = relative * (square(values) / count.clamp_min(1)).sqrt()
            sent = quantized(values, spacing)
            if "shrink" in uses:
                sent = sent * (1 + o.shrink * ((sent * values).sum((-2, -1), True) / (square(sent) + TINY) - 1))
            return sent, spacing

        if self.is_matrix:
            keep = torch.arange(self.most_rank, device=DEVICE) < rank
            if "frame" in uses:  # going round fixed orthogonal frames, in place of random directions
                self.frames = self.frames or [
                    torch.stack(
                        [
                            F.pad(
                                torch.linalg.qr(torch.randn(n, n))[0] * math.sqrt(n),
                                (0, side.shape[2] - n, 0, side.shape[2] - n),
                            )
                            for n in side.length.flatten().int().tolist()
                        ]
                    )[None].to(DEVICE)
                    for side in (left, right)
                ]
                places = self.place + torch.arange(self.most_rank, device=DEVICE)
                rounds = [
                    f.expand(len(rank), -1, -1, -1).gather(
                        -1, (places % side.length.long()).expand(-1, -1, side.shape[2], -1)
                    )
                    for f, side in zip(self.frames, (left, right), strict=True)
                ]
                self.place = self.place + rank.long()
            else:
                rounds = 0, 0
            u, v = (
                keep
                * orthonormal(
                    side.mask
                    * (
                        o.frame * r
                        + t
                        / (
                            t.square().sum((-2, -1), True) / side.length / (t[:, :, :1] != 0).sum(-1, True).clamp_min(1)
                            + TINY
                        ).sqrt()
                        + o.jitter * (torch.rand_like(t) - 0.5)
                    )
                )
                for t, r, side in zip(self.totals, rounds, (left, right), strict=True)
            )
            a, b = white @ v, white.mT @ u
            (a, da), (b, db) = coded(a, rank * left.length), coded(b - v @ (a.mT @ u), rank * right.length)
            sent = total = torch.cat([a, u], -1) @ torch.cat([v, b], -1).mT
            if "noisy" in uses:  # the rounding of partial sums and totals, which no remainder keeps
                a, b = (
                    t + o.noisy.sqrt() * d * (torch.rand_like(t) - 0.5) * keep * side.mask
                    for t, d, side in ((a, da, left), (b, db, right))
                )
                total = torch.cat([a, u], -1) @ torch.cat([v, b], -1).mT
            self.totals = [torch.where(rank > 0, new, old) for new, old in zip((a, b), self.totals, strict=True)]
        else:
            sent = total = active * coded(white, self.count)[0]
        if "whole" in uses:
            sent, total = (torch.where(o.whole > 0, white, each) for each in (sent, total))
        norm, plain = square(total).sqrt(), total / scales
        self.unsent.addcmul_(self.both(plain if sent is total else sent / scales, "factors", True), o.resend - 1)
        self.gain += 0.1 * (self.length * self.rate * norm - self.gain)
        plain = plain / (norm + TINY)
        left.learn(plain, right.length, active, number % 2)
        plain = plain * left.scales
        if self.is_matrix:
            right.learn(plain.mT, left.length, active, number % 2)
            plain = self.both(plain * right.scales.mT, "strong")
            if "after" in uses:
                plain = torch.lerp(plain, self.both(plain, "factors"), o.after)
        step = plain / (square(plain).sqrt() + TINY)
        if "steady" in uses:  # a step's length follows the total's, against that of many passes
            self.usual = torch.where(
                self.usual > 0, torch.lerp(self.usual, torch.minimum(norm, 3 * self.usual), active * o.steady), norm
            )
            step = step * torch.where(o.steady > 0, (norm / (self.usual + TINY)).clamp_max(2), 1)
        if uses & {"momentum", "ahead"}:
            self.velocity = torch.addcmul(step, self.velocity, torch.where(o.ahead > 0, 0.9, o.momentum))
            step = torch.where(
                o.momentum > 0,
                (1 - o.momentum) * torch.lerp(self.velocity, step + o.momentum * self.velocity, o.nesterov),
                step,
            )
        if "ortho" in uses and self.is_matrix:
            x = (step / (square(step).sqrt() + TINY)).bfloat16()
            for _ in range(5):
                gram = x.mT @ x
                x = 3.4445 * x + x @ (-4.775 * gram + 2.0315 * gram @ gram)
            x = x.float()
            step = torch.where(o.ortho > 0, x * (square(step) / (square(x) + TINY)).sqrt(), step)
        self.last = step
        if "stale" in uses:
            step, self.late = torch.where(o.stale > 0, self.late, step), step
        share = (rank / 1.6).pow(o.by_rank) if self.is_matrix else 1
        self.weights.mul_(1 - pace * self.decay / passes).addcmul_(step, -pace * self.rate * self.length * share)

    def looked_at(self, pace, uses):
        if "ahead" not in uses:
            return self.weights
        return torch.addcmul(self.weights, self.velocity, -0.1 * self.o.ahead * pace * self.rate * self.length)

    def hand_on(self, which, extra_bits=0, cells=()):
        o = self.o
        change = torch.lerp(self.handed, self.weights, o.part if cells else 1) - self.start
        bits = o.handover + extra_bits + (131072 / self.count).log2().clamp(0, 12) / 2
        rounded = self.start + quantized(change, (square(change) / self.count).sqrt() * 2 ** (2.2 - bits))
        self.weights = torch.where(which, rounded, self.weights)
        self.handed = torch.where(which, rounded, self.handed)
        for run, (old, _) in cells:
            self.stored[run, old] = self.unsent[run] * o.own[run]
        for state in (self.unsent, self.velocity):
            state.mul_(torch.where(which, o.carry, 1))
        for run, (_, new) in cells:  # a cell keeps its remainders for its next turn
            self.unsent[run] += self.stored.get((run, new), 0)


class Named:
    def __init__(self, values):
        vars(self).update(values)


def run(rows, shared, owns):
    began, (x, y, counts, held_x, held_y, state) = time.monotonic(), rows
    torch.manual_seed(shared.seed)
    half = torch.bfloat16
    uses = {name for own in owns for name, value in own.items() if value != OWN[name]}
    o = Named(
        {
            k: torch.tensor([float(own.get(k, v)) for own in owns], device=DEVICE).view(-1, 1, 1, 1)
            for k, v in OWN.items()
        }
    )
    stacks = [
        Stack([t.to(DEVICE) for t in state.values() if (t.ndim > 1) == kind], o, shared) for kind in (True, False)
    ]
    values = 0.0364 * sum(t.numel() for t in state.values()) * o.size * 2 / o.bits
    owner = torch.arange(len(counts), device=DEVICE).repeat_interleave(counts)
    edges = F.pad(counts.cumsum(0), (1, 0))[torch.arange(CELLS + 1, device=DEVICE) * len(counts) // CELLS]
    if not y.is_floating_point():
        shifts = (
            torch.ones(len(counts), int(y.max()) + 1, device=DEVICE).index_put_(
                (owner, y), torch.ones_like(y).float(), True
            )
            - 1
        )
        cell_of = torch.bucketize(torch.arange(len(x), device=DEVICE), edges[1:], right=True)
        cell_shifts = (
            torch.ones(CELLS, shifts.shape[1], device=DEVICE)
            .index_put_((cell_of, y), torch.ones_like(y).float(), True)
            .log()
        )
        ratios = shifts / shifts.mean(1, True)
        drawn = (ratios + 0.1) ** -o.balance[..., 0]  # a site draws its rare classes more often
        drawn = drawn / (drawn * ratios).mean(-1, True)
        shifts = (ratios * drawn + o.blend[..., 0]).log()
        runs = torch.arange(len(owns), device=DEVICE)[:, None]
        sums = F.pad(drawn[:, owner, y].double().cumsum(1), (1, 0)) if "balance" in uses else None

    @torch.no_grad()
    def score(x, y):
        tensors = [stack.tensors(stack.weights) for stack in stacks]
        outputs = torch.cat([forward(part.expand(len(owns), *part.shape), *tensors) for part in x.split(2048)], 1)
        if y.is_floating_point():
            return (100 * (1 - (outputs - y).square().mean(1) / y.var(0)).mean(1)).tolist()
        return (100 * (outputs.argmax(-1) == y).float().mean(1)).tolist()

    passes, marks = shared.passes + shared.closing, []
    width = o.width.flatten().long()
    turns = (o.laps.flatten() * (CELLS // width)).long()
    timetable = torch.arange(passes + 1, device=DEVICE)[:, None].clamp_max(shared.passes) * turns // shared.passes
    changes = timetable[1:] != timetable[:-1]
    any_change = changes.any(1).tolist()
    for number in range(passes):
        done, cell = (number + 1) / passes, timetable[number] % (CELLS // width) * width
        if number < shared.passes:
            first, last, count = edges[cell], edges[cell + width], shared.rows
            pace = torch.minimum((number + 1) / o.warm, ((1 - done) / o.tail).clamp(0, 1) ** o.shape)
            if "turn_tail" in uses:
                pace = pace * (1 - o.turn_tail * (number * turns / shared.passes % 1).view(-1, 1, 1, 1))
        else:
            own = number - shared.passes + 1
            first, last, count = 0 * cell, 0 * cell + len(x), shared.closing_rows
            pace = o.closing_pace * min(1, own / 8, (1 - own / shared.closing) / 0.4)
        chosen = first[:, None] + (torch.rand(len(owns), count, device=DEVICE) * (last - first - 1)[:, None]).long()
        if "balance" in uses:
            low, high = sums.gather(1, first[:, None]), sums.gather(1, last[:, None])
            points = low + (high - low) * torch.rand(len(owns), count, device=DEVICE)
            chosen = (torch.searchsorted(sums, points) - 1).clamp(0, len(x) - 1)
        leaves = [
            [t.to(half).contiguous().requires_grad_() for t in s.tensors(s.looked_at(pace, uses))] for s in stacks
        ]
        for part in chosen.split(8192, 1):
            outputs = forward(x[part].to(half), *leaves).float()
            if y.is_floating_point():
                loss = F.mse_loss(outputs, y[part], reduction="sum")
            else:
                adjust = o.adjust if number < shared.passes else torch.maximum(o.adjust, o.closing_adjust)
                shifted = (
                    outputs
                    + adjust[..., 0] * shifts[runs, owner[part]]
                    + o.by_cell[..., 0] * (number < shared.passes) * cell_shifts[cell_of[part]]
                )
                loss = F.cross_entropy(shifted.flatten(0, 1), y[part].flatten(), reduction="sum")
                if "smooth" in uses:
                    loss = loss - (o.smooth[..., 0] * outputs.log_softmax(-1)).mean(-1).sum()
            if "distill" in uses:  # the handed-in model's outputs, as further targets
                with torch.no_grad():
                    before = forward(
                        x[part].to(half), *([t.to(half) for t in s.tensors(s.handed)] for s in stacks)
                    ).float()
                loss = loss - (o.distill[..., 0] * (number > 268) * before.softmax(-1) * outputs.log_softmax(-1)).sum()
            (loss / count).backward()
        adapt = o.adapt * number / (number + 10)
        mean = sum(s.gain.sum(1, True) for s in stacks) / sum(s.cost.sum() for s in stacks) + TINY
        worths = [(1 - adapt + adapt * s.gain / s.cost / mean) * (1 if s.is_matrix else o.vector_worth) for s in stacks]
        level = values / sum((w * s.cost).sum(1, True) for w, s in zip(worths, stacks, strict=True))
        for _ in range(2):
            level = (
                level
                * values
                / sum(
                    ((w * level).clamp_max(s.most_rank) * s.cost).sum(1, True)
                    for w, s in zip(worths, stacks, strict=True)
                )
            )
        for stack, own, worth in zip(stacks, leaves, worths, strict=True):
            gradient = torch.zeros_like(stack.weights)
            torch._foreach_copy_(stack.tensors(gradient), [t.grad for t in own])
            stack.wanted = (worth * level).clamp_max(stack.most_rank)
            if "drain" in uses and number < shared.passes:  # the last gradients of a turn count for less
                to_go = (1 - (number * turns / shared.passes % 1)).view(-1, 1, 1, 1)
                gradient *= (to_go / (o.drain + 1e-9)).clamp_max(1)
            stack.step(gradient.nan_to_num_(0, 0, 0), pace, passes, number, uses)
            if any_change[number]:
                cells = (timetable[number : number + 2] % (CELLS // width)).T.tolist()
                stack.hand_on(
                    changes[number].view(-1, 1, 1, 1),
                    0,
                    [each for each in enumerate(cells) if changes[number, each[0]]],
                )
            if "average" in uses and number < shared.passes and number % 8 == 7:  # over that many passes, for free
                stack.mean.lerp_(stack.weights, (8 / o.average).clamp_max(1))
            if "average" in uses and number + 1 == shared.passes:
                stack.weights = torch.where(o.average > 0, stack.mean, stack.weights)
        if number + 1 in (shared.passes // 2, shared.passes):
            marks.append(score(held_x, held_y))
    for stack in stacks:
        stack.hand_on(o.size > 0, 2)
    seen = torch.randint(len(x), (20000,), device=DEVICE)
    marks += [score(held_x, held_y), score(x[seen], y[seen])]
    print(
        "#",
        *(f"{k}={v}" for k, v in vars(shared).items() if v != SHARED[k]),
        f"s={time.monotonic() - began:.0f}: halfway, before the closing, final, on training rows",
    )
    matrices = stacks[0]
    for n, own in enumerate(owns):
        rates, sizes = (
            matrices.rate[n].mean() * math.sqrt(passes),
            (square(matrices.weights[n]).sqrt() / matrices.length[0]).mean(),
        )
        print(
            *(f"{k}={v:g}" for k, v in own.items()),
            "|",
            *(f"{m[n]:.2f}" for m in marks),
            f"r{rates:.1f} w{sizes:.1f}",
            flush=True,
        )
    print("ranks", matrices.wanted[0].flatten().round().tolist(), f"{stacks[1].wanted[0].mean():.2f}", flush=True)


def grid(text):
    choices = {
        name: map(float, values.split(",")) for name, _, values in (pair.partition("=") for pair in text.split())
    }
    return [dict(zip(choices, values, strict=True)) for values in itertools.product(*choices.values())]


def main(path, *lines):
    if "|" not in lines[0]:
        return write_rows(path, *lines)
    torch.backends.cuda.matmul.allow_tf32 = True
    torch.set_flush_denormal(True)
    rows = torch.load(path, map_location=DEVICE)
    for line in lines:
        first, *grids = line.split("|")
        for common in grid(first):
            shared = Named(SHARED | {k: int(v) for k, v in common.items() if k in SHARED})
            run(
                rows,
                shared,
                [{k: v for k, v in common.items() if k in OWN} | own for text in grids for own in grid(text)],
            )


if __name__ == "__main__":
    main(*sys.argv[1:])
