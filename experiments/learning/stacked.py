"""Ideas tried on the turbine workload, with a whole fleet's MLPs stacked in one tensor so that a trial is quick.

Lock step, no network, and arithmetic of its own: what won here was built in `skerry.learning` and measured again
by `simulate.py`. Usage: python stacked.py --processes 4 "sites=96 rank=4/4/4,8/8/3 lr=0.3,0.6"   (commas make a grid)
"""

import itertools
import math
import time
from dataclasses import dataclass
from functools import cache

import numpy as np
import torch
import torch.nn.functional as F
from sweep import main

from skerry.tasks import turbine
from skerry.tasks.loading import FleetInfo
from skerry.tasks.turbine import CLASSES, FEATURES

DEVICE = "cuda" if torch.cuda.is_available() else "cpu"


@dataclass(frozen=True)
class Trial:
    sites: int = 600
    seed: int = 0
    hidden: str = "192/128"
    steps: int = 2048
    batch: int = 32
    lr: float = 0.6
    rates: str = "1/1/1"  # each layer's share of the rate
    clip: float = 1.5
    tail: float = 0.1
    warm: int = 50
    decay: float = 0.0  # weight decay over the whole run
    prior: float = 1.0  # strength of the logit adjustment
    floor: float = 1.0  # added to each label count
    smooth: float = 0.0  # label smoothing, towards the site's own mix
    noise: float = 0.0  # added to the inputs
    momentum: float = 0.0
    whiten: str = ""  # precondition by the covariance of each layer's inputs: local, shared, peers, batch, mean
    layers: str = "012"  # which layers are preconditioned
    damp: float = 0.03  # as a share of the covariance's trace
    samples: int = 2  # for whiten=peers: vectors that a site sends of each layer's gradient, each round
    keep: int = 24  # directions that it keeps of those it is sent
    memory: float = 100.0  # for this many rounds
    outputs: float = 0.0  # damping for the same on the side of the outputs; 0 leaves that side alone
    dual: float = 0.0  # correct drift before preconditioning, at this rate
    normal: float = 0.0  # size steps by the weights and the fleet's mean gradient norm over this many steps
    rounds: int = 512
    timing: float = 1.0  # above 1 exchanges come early, below 1 late
    mix: str = (
        "sketch"  # whole, server, or by other probes: own or warm (the leader's movement), last (its last sketch)
    )
    rank: str = "12/12/12"
    power: int = 0  # extra power iterations, not paid for
    fresh: float = 0.0  # for mix=own: how much of the movement not yet sketched is remembered each round
    flip: str = ""  # the layers whose directions are on the side of the outputs
    bits: float = 32
    pull: float = 0.5
    heavy: float = 0.0  # a site's inertia in an exchange is its rows to this power
    heft: float = 0.0  # a site's steps scale with its rows to this power
    correct: float = 0.02  # share of all moves so far that is repeated each round
    leak: float = 0.0  # share of that sum forgotten each round
    gate: float = 0.0  # a direction's move counts as its chance of being sketched, to this power
    echo: float = 1.0  # how much of what counts is repeated by the momentum
    outer: float = 0.0  # momentum on the total movement
    span: float = 1.0  # its memory, in rounds
    wide: str = ""  # the model has these widths, and sites train a part of it with the widths of `hidden`
    part: str = "units"  # or random: a subspace of each side; with "-rows", every input is kept
    rest: float = 1.0  # the share of the untrained weights that is kept
    turns: int = 1  # the run moves on to another part this many times less one, helped by a free average


@cache
def fleet_data(count, seed):
    sites = [turbine.Turbine(index, seed) for index in range(count)]
    features, labels = zip(*(site.training_rows() for site in sites), strict=True)
    counts = np.stack([np.bincount(y, minlength=CLASSES) for y in labels])
    arrays = (np.concatenate(features), np.concatenate(labels), counts, *turbine.heldout(FleetInfo(count, seed)))
    return [torch.tensor(array, device=DEVICE) for array in arrays]


def numbers(text):
    return [float(part) for part in str(text).split("/")]


class Frame:
    """The weights of one layer that no site trains, and how the trained part lies in them."""

    def __init__(self, t, index):
        self.t, self.index = t, index
        m, n = (FEATURES, *map(int, numbers(t.wide)), CLASSES)[index : index + 2]
        self.fixed = (torch.rand(m + 1, n, device=DEVICE) * 2 - 1) / math.sqrt(m)

    def side(self, place):
        """The same for both layers that meet there."""
        t = self.t
        wide, narrow = ((FEATURES, *map(int, numbers(widths)), CLASSES)[place] for widths in (t.wide, t.hidden))
        random = torch.Generator().manual_seed(10 * self.turn + place)
        if t.part.startswith("units") or wide == narrow:
            return torch.eye(wide)[:, torch.randperm(wide, generator=random)[:narrow]].to(DEVICE)
        return torch.linalg.qr(torch.randn(wide, narrow, generator=random)).Q.to(DEVICE)

    def take(self, turn):
        self.turn, one = turn, torch.ones(1, 1, device=DEVICE)
        self.inward, self.outward = torch.block_diag(self.side(self.index), one), self.side(self.index + 1).T
        if self.t.part.endswith("rows"):
            self.inward = torch.eye(len(self.fixed), device=DEVICE)
        part = self.inward.T @ self.fixed @ self.outward.T
        self.fixed = (self.fixed - self.inward @ part @ self.outward) * (1 if turn else self.t.rest)
        return part

    def give_back(self, part):
        self.fixed += self.inward @ part @ self.outward


def times(x, shared):
    return (x.bfloat16() @ shared.bfloat16()).float()


def forward(net, x, frames):
    """Each layer's inputs as its trained part sees them, which of its inputs are on, and the outputs."""
    inputs, on = [], []
    for layer, frame in zip(net, frames, strict=True):
        x = F.pad(x.relu() if inputs else x, (0, 1), value=1.0)
        on.append(x > 0)
        inputs.append(times(x, frame.inward) if frame else x)
        x = times(x, frame.fixed) + times(inputs[-1] @ layer, frame.outward) if frame else x @ layer
    return inputs, on, x


def backward(net, on, error, frames):
    deltas = []
    for index, (layer, frame) in reversed(list(enumerate(zip(net, frames, strict=True)))):
        deltas.insert(0, times(error, frame.outward.T) if frame else error)
        if index:
            below = deltas[0] @ layer.mT
            below = times(below, frame.inward.T) + times(error, frame.fixed.T) if frame else below
            error = (below * on[index])[..., :-1]
    return deltas


def accuracy(net, x, y, frames):
    return round(100 * (forward(net, x, frames)[-1].argmax(-1) == y).float().mean().item(), 2)


def orthonormal(columns):
    columns = F.normalize(columns, dim=1).double()
    ridge = 1e-7 * torch.eye(columns.shape[2], device=DEVICE)
    root = torch.linalg.cholesky_ex(columns.mT @ columns + ridge).L
    eye = torch.eye(columns.shape[2], device=DEVICE).double().expand_as(root)
    return (columns @ torch.linalg.solve_triangular(root.mT, eye, upper=True)).float()


def noisy(columns, bits):
    """As after rounding each column to an entropy of `bits`."""
    if bits >= 32:
        return columns
    step = (columns.square().mean(1, keepdim=True).sqrt() * 4.13 / 2**bits).clamp_min(1e-20)
    return (columns / step).round() * step


class Whitener:
    def __init__(self, t):
        self.t, self.moment, self.inverse, self.steps = t, None, None, 0

    def __call__(self, a):
        t, rows = self.t, a.shape[1]
        self.steps += 1
        if t.whiten == "batch":
            gram = a @ a.mT / rows
            ridge = t.damp * gram.diagonal(dim1=1, dim2=2).sum(1).view(-1, 1, 1)
            return torch.linalg.inv_ex(gram / ridge + torch.eye(rows, device=DEVICE)).inverse @ a
        if t.whiten.endswith("mean"):
            mean = a.mean(1, keepdim=True) if t.whiten == "mean" else a.mean((0, 1), keepdim=True)
            self.moment = mean if self.moment is None else self.moment.lerp(mean, 0.1)
            size = self.moment.square().sum(2, keepdim=True)
            ridge = t.damp * a.square().sum(2, keepdim=True).mean(1, keepdim=True)
            return a - (a @ self.moment.mT) * self.moment / (size + ridge)
        if self.steps % 4 == 1:
            pooled = a.flatten(0, 1)[None] if t.whiten == "shared" else a
            moment = pooled.mT @ pooled / pooled.shape[1]
            self.moment = moment if self.moment is None else self.moment.lerp_(moment, max(0.1, 4 / (self.steps + 3)))
        if self.steps % 32 == 1 or (self.steps < 64 and self.steps % 8 == 1):
            ridge = t.damp * self.moment.diagonal(dim1=1, dim2=2).sum(1).view(-1, 1, 1)
            self.inverse = torch.linalg.inv_ex(self.moment / ridge + torch.eye(a.shape[2], device=DEVICE)).inverse
        return a @ self.inverse


class PeerWhitener:
    """Preconditions by the directions that other sites' gradients take, learnt from a few sample vectors."""

    def __init__(self, t, width, damp):
        self.t, self.damp, self.rounds = t, damp, 0
        self.sample = torch.zeros(t.sites, width, t.samples, device=DEVICE)
        self.factor = 1e-3 * torch.randn(t.sites, width, min(t.keep, width), device=DEVICE) / width**0.5
        self.solved = torch.zeros_like(self.factor)

    def note(self, side, other):
        self.sample += side.mT @ (other @ torch.randn(self.t.sites, other.shape[2], self.t.samples, device=DEVICE))

    def meet(self, peers):
        self.rounds += 1
        rate, kept = max(2 / (self.rounds + 3), 1 / self.t.memory), self.factor.shape[2]
        heard = noisy(F.normalize(self.sample, dim=1), 2.5)[peers] * (rate / self.t.samples) ** 0.5
        both = torch.cat([self.factor * (1 - rate) ** 0.5, heard], 2)
        gram = both.mT @ both
        guess = gram @ torch.randn_like(gram[..., :kept]) if self.rounds < 20 else gram[..., :kept]
        self.factor = both @ orthonormal(guess)
        ridge = self.damp * torch.eye(kept, device=DEVICE)
        self.solved = self.factor @ torch.linalg.inv_ex(self.factor.mT @ self.factor + ridge).inverse
        self.sample.zero_()

    def __call__(self, a):
        return a - a @ self.solved @ self.factor.mT


def sketch(gap, rank, t, own, last):
    if rank >= min(gap.shape[1:]):
        return noisy(gap, t.bits), None, None
    rank = int(rank) + (np.random.random() < rank % 1)
    if not rank:
        return torch.zeros_like(gap), None, None
    probe = torch.randn(len(gap), gap.shape[2], rank, device=DEVICE)
    if own is not None:
        probe = own.mT @ (own @ probe)
    if t.mix == "last":
        probe = F.normalize(last[..., :rank], dim=1) + t.fresh * F.normalize(probe, dim=1)
    if t.mix in ("warm", "last"):
        probe = noisy(orthonormal(probe), 1.5)
    left = noisy((own if t.mix == "own" else gap) @ probe, t.bits + 1)
    for _ in range(t.power):
        left = gap @ (gap.mT @ orthonormal(left))
    left = noisy(orthonormal(left), t.bits)
    right = noisy(gap.mT @ left @ torch.linalg.inv_ex(left.mT @ left).inverse, t.bits)
    return left @ right.mT, left, right


@torch.no_grad()
def run(t):
    began = time.time()
    torch.backends.cuda.matmul.allow_tf32 = True
    x, y, counts, test_x, test_y = fleet_data(t.sites, t.seed)
    torch.manual_seed(t.seed)
    sizes = counts.sum(1)
    first_row, share = sizes.cumsum(0) - sizes, (sizes / sizes.sum()).view(-1, 1, 1)
    shift = t.prior * (counts + t.floor).log()[:, None]
    heft, inertia = ((share * t.sites).clamp_max(4).pow(power) for power in (t.heft, t.heavy))
    widths = (FEATURES, *map(int, numbers(t.hidden)), CLASSES)
    start = [(torch.rand(m + 1, n, device=DEVICE) * 2 - 1) / math.sqrt(m) for m, n in itertools.pairwise(widths)]
    frames = [Frame(t, index) if t.wide else None for index in range(3)]
    if t.wide:
        start = [frame.take(0) for frame in frames]
    net = [layer.repeat(t.sites, 1, 1) for layer in start]
    corrections = [torch.zeros_like(layer) for layer in net]
    anchors = [layer.clone() if t.outer else None for layer in net]
    bases = [layer.clone() if t.mix in ("own", "warm") else None for layer in net]
    velocities = [torch.zeros_like(layer) if t.momentum else None for layer in net]
    whiteners = [Whitener(t) if t.whiten and str(i) in str(t.layers) else None for i in range(len(net))]
    backs = [PeerWhitener(t, n, t.outputs) if t.outputs else None for n in widths[1:]]
    if t.whiten == "peers":
        whiteners = [w and PeerWhitener(t, len(layer), t.damp) for w, layer in zip(whiteners, start, strict=True)]
    learners = [w for w in whiteners + backs if isinstance(w, PeerWhitener)]
    spectral, typical, lasts = [(1 + math.sqrt(n / m)) / 3**0.5 for m, n in itertools.pairwise(widths)], None, {}
    moments = (np.arange(1, t.rounds + 1) / (t.rounds + 1)) ** t.timing
    due = np.bincount((moments * t.steps).astype(int), minlength=t.steps)
    every = max(1, t.steps // 1024 * 2)

    for step in range(t.steps):
        fade = min(1, (step + 1) / t.warm, (1 - step / t.steps) / max(t.tail, 1e-9))
        draws = torch.rand(t.sites, t.batch, device=DEVICE, dtype=torch.float64)
        picks = first_row[:, None] + (draws * sizes[:, None]).long()
        if step and step % math.ceil(t.steps / t.turns) == 0:
            for frame, layer, correction, anchor in zip(frames, net, corrections, anchors, strict=True):
                frame.give_back((share * layer).sum(0))
                anchor.copy_(layer.copy_(frame.take(step)))
                correction.zero_()
        rows = x[picks] + t.noise * torch.randn_like(x[picks]) if t.noise else x[picks]
        inputs, on, logits = forward(net, rows, frames)
        wanted = F.one_hot(y[picks], CLASSES) * (1 - t.smooth) + t.smooth * shift.softmax(-1)
        deltas = backward(net, on, ((logits + shift).softmax(-1) - wanted) / t.batch, frames)
        whitened = [whiten(a) if whiten else a for whiten, a in zip(whiteners, inputs, strict=True)]
        turned = [whiten(d) if whiten else d for whiten, d in zip(backs, deltas, strict=True)]
        for front, back, a, d in zip(whiteners, backs, inputs, deltas, strict=True):
            if t.whiten == "peers" and front:
                front.note(a, d)
            if back:
                back.note(d, a)
        parts = zip(inputs, whitened, deltas, turned, strict=True)
        squares, rates = [(a @ b.mT * (d @ e.mT)).sum((1, 2), keepdim=True) for a, b, d, e in parts], numbers(t.rates)
        total, limit = sum(rate * square for rate, square in zip(rates, squares, strict=True)), t.clip
        if t.normal:
            now = torch.stack([square.clamp_min(1e-20).sqrt().mean() for square in squares])
            typical = now if step == 0 else typical.lerp(now, 1 / min(step + 1, t.normal))
            total, limit = sum(square / norm**2 for square, norm in zip(squares, typical, strict=True)) / 3, 2 * t.clip
            rates = [rate * size / norm for rate, size, norm in zip(rates, spectral, typical, strict=True)]
        scale = heft * (limit * total.clamp_min(1e-20).rsqrt()).clamp_max(1)
        for layer, velocity, a, d in zip(net, velocities, whitened, turned, strict=True):
            d = d * rates.pop(0)
            keep = 1 - t.decay * fade / t.steps
            if t.momentum:
                velocity.baddbmm_(a.mT, d * scale, beta=t.momentum, alpha=1 - t.momentum)
                layer.mul_(keep).add_(velocity, alpha=-t.lr * fade)
            else:
                layer.baddbmm_(a.mT, d * scale, alpha=-t.lr * fade, beta=keep)
        if t.correct and step % every == every - 1:
            for layer, correction, whiten in zip(net, corrections, whiteners, strict=True):
                if t.dual and whiten:
                    correction = t.dual * whiten.inverse @ correction
                layer.add_(correction, alpha=t.correct * every * t.rounds / t.steps * fade)
        for _ in range(due[step]):
            a, b = torch.randperm(t.sites, device=DEVICE).view(2, -1)
            peers = torch.empty(t.sites, dtype=torch.long, device=DEVICE)
            peers[a], peers[b] = b, a
            for learner in learners:
                learner.meet(peers)
            pairs, signs = torch.empty_like(peers), torch.ones_like(inertia)
            pairs[a] = pairs[b] = torch.arange(len(a), device=DEVICE)
            signs[b] = -1
            for index, rank in enumerate(numbers(t.rank)):
                layer, correction, anchor, base = (
                    part[index].mT if part[index] is not None and str(index) in t.flip else part[index]
                    for part in (net, corrections, anchors, bases)
                )
                if t.mix == "server":
                    counted = move = (inertia * layer).sum(0) / inertia.sum() - layer
                else:
                    own = layer[a] - base[a] if t.mix in ("own", "warm") else None
                    if t.mix == "last" and index not in lasts:
                        lasts[index] = torch.randn(t.sites, layer.shape[2], int(rank), device=DEVICE)
                    last = lasts[index][a] if lasts else None
                    whole = layer[b] - layer[a]
                    gap, left, right = sketch(whole, 1e9 if t.mix == "whole" else rank, t, own, last)
                    if lasts:
                        lasts[index] = right[pairs]
                    pull = 2 * t.pull * signs * inertia[peers] / (inertia + inertia[peers])
                    counted = move = gap[pairs].mul_(pull)
                    if t.gate and left is not None:
                        shares = right.mT @ right * rank / whole.square().sum((1, 2), keepdim=True).clamp_min(1e-20)
                        shares = torch.linalg.matrix_power(shares.double(), int(t.gate))
                        weights = shares @ torch.linalg.inv_ex(shares + torch.eye(left.shape[2], device=DEVICE))[0]
                        counted = (left @ weights.float() @ right.mT)[pairs].mul_(pull)
                layer += move
                if t.leak:
                    correction *= 1 - t.leak
                correction += counted
                if t.outer:
                    anchor.add_(move).sub_(counted, alpha=t.echo)
                    torch.sub(layer, anchor, out=move)
                    layer.add_(move, alpha=t.outer / t.span * fade)
                    anchor.add_(move, alpha=1 / t.span)
                if base is not None:
                    base.lerp_(layer, 1 - t.fresh)
                    if left is not None and t.fresh:
                        base += left[pairs] @ (left[pairs].mT @ (layer - base))

    merged = [(share * layer).sum(0) for layer in net]
    drift = [(w[:8] - m).norm() / (m - s).norm() / 8**0.5 for w, m, s in zip(net, merged, start, strict=True)]
    return {
        "merged": accuracy(merged, test_x, test_y, frames),
        "site": round(float(np.mean([accuracy([w[i] for w in net], test_x, test_y, frames) for i in range(4)])), 1),
        "drift": "/".join(f"{d:.2f}" for d in drift),
        "moved": "/".join(f"{(m - s).norm():.0f}" for m, s in zip(merged, start, strict=True)),
        "s": round(time.time() - began),
    }


if __name__ == "__main__":
    main(Trial, run)
