"""What do many short visits buy, if each brings a site only the change since its last one?

    python -m experiments.visits.study rows FOLDER gearbox wakes      # those workloads' rows, at 600 sites
    python -m experiments.visits.study FOLDER "task=gearbox,wakes lr=0.04,0.08" ...      # each argument is a grid

Sites are dealt into cohorts, which make passes in rotation. There is no network, no gossip and no seal, and nothing is
withheld. Bits are entropies, so packets and coding losses come on top. A run takes one core, or a share of a GPU.
"""

import dataclasses
import importlib
import itertools
import multiprocessing
import os
import sys
import time
from functools import partial

import numpy as np
import torch
from torch.func import functional_call, grad, vmap
from torch.nn import functional as F

from experiments.visits.blocks import Blocks, rms

SITES = 600
VECTOR_BITS = 5
WITHHELD, MOST_DECAY = 0.04, 4.0  # where the decay is steered: of a site's rows, and times the first decay


@dataclasses.dataclass
class Run:
    task: str = "narrow_gearbox"
    seed: int = 1
    members: int = 30  # of a cohort
    laps: int = 45  # the visits of each site
    stay: int = 1  # passes in a visit
    rows: int = 256  # of a member, in a pass
    away: float = 0.0  # the share of members that miss a pass
    local: float = 0.0  # the rate of a member's own steps
    steps: int = 1  # and their number
    balance: float = 0.0  # rows count by their class's share to minus this power
    adjust: float = 0.0  # shift the logits by so much of the site's mix of classes
    even: float = 0.0  # members' gradients are divided by their norms to this power
    # The owner's step
    opt: str = "muon"  # adam, muon, kl (KL-Shampoo), or wmuon (Muon between whitenings)
    ends: str = ""  # that of the first and last matrix, if another
    endlr: float = 1.0
    ridge: float = 0.1
    cov: float = 0.95
    every: int = 10
    lr: float = 0.06  # a step's spread, against that of the tensor's first weights
    follow: float = 0.0  # or against the present weights', to this power
    vlr: float = 0.01
    wd: float = 3.0  # the whole run's decay, as a logarithm
    steer: float = 0.0  # the decay grows by this power of the withheld rows' loss over the trained rows'
    beta: float = 0.7
    fresh: float = 0.1
    slow: float = 0.98
    mix: float = 0.0
    warm: float = 0.03
    tail: float = 0.9
    power: float = 1.0  # of the rate's fall
    block: int = 256
    fine: float = 3.0  # how much finer the grids of a small tensor are
    # Up
    up: float = 1.0  # bits a weight; 0 pools the members, unrounded
    factor: float = (
        4.0  # about the bits of a factor's value, which set the rank; 0 sends `rank` directions and the rest
    )
    rest: float = 0.0  # the share of the bits for what the factors leave
    more: float = 6.0  # times the rank, for a small tensor
    slope: float = 0.6  # a direction's precision goes by this power of its strength
    iterations: int = 2
    rank: int = 4
    updead: float = 0.1
    unbiased: float = 1.0  # 0 is the least-squares factor
    ef: float = 0.0  # the share of its rounding error that a member keeps for its next pass
    upwhite: float = 0.0  # members round between the owner's whitenings, which cost nothing here
    own: int = 0  # members orthogonalise their own gradients, in so many steps
    # Down
    down: float = 1.5  # bits a weight at a visit's start; 0 is exact
    again: float = 0.5  # and before its other passes
    dead: float = 0.2
    predict: int = 1  # from the last view, and with 2 also from its change
    fisher: float = 0.5  # the power by which blocks with large gradients are rounded more finely
    lines: float = 0.0  # the same for rows and columns
    shape: float = 0.03  # the ridge of the curvature that shapes the rounding error; 0 is off
    side: int = 1


def unrolled(gru, inputs):
    """`vmap` cannot go through PyTorch's own."""
    state, states = inputs.new_zeros(len(inputs), gru.hidden_size), []
    for given in F.linear(inputs, gru.weight_ih_l0, gru.bias_ih_l0).unbind(1):
        given, held = given.chunk(3, -1), F.linear(state, gru.weight_hh_l0, gru.bias_hh_l0).chunk(3, -1)
        new, keep = (given[2] + (given[0] + held[0]).sigmoid() * held[2]).tanh(), (given[1] + held[1]).sigmoid()
        states.append(state := new + keep * (state - new))
    return torch.stack(states, 1), state


class Rate:
    """Steers a grid so that what is rounded on it takes so many bits."""

    def __init__(self, bits, device):
        self.bits, self.spent, self.count = bits, 0.0, 0
        self.grid = torch.tensor(3.0 / 2**bits, device=device)

    def saw(self, bits):
        self.spent, self.count = self.spent + bits, self.count + 1
        self.grid = self.grid * (0.4 * (bits - self.bits) / max(self.bits, 0.7)).clamp(-0.3, 0.3).exp()

    def mean(self):
        return float(self.spent / max(self.count, 1))


class Trial:
    def __init__(self, folder, run, device):
        self.run, self.device = run, device
        rows = torch.load(f"{folder}/{run.task}-{run.seed}.pt", mmap=True)
        self.x, self.y, self.counts, self.held_x, self.held_y = (each.to(device) for each in rows)
        self.starts = self.counts.cumsum(0) - self.counts
        torch.manual_seed(run.seed)
        self.model = workload(run.task).build_model().to(device).requires_grad_(False)
        params = dict(self.model.named_parameters())
        self.size = sum(p.numel() for p in params.values())
        self.vectors = {name: p.clone() for name, p in params.items() if p.ndim < 2}
        matrices, shapes = [name for name in params if name not in self.vectors], {}
        for name in matrices:
            is_embedding = isinstance(self.model.get_submodule(name.rpartition(".")[0]), torch.nn.Embedding)
            kind = "embedding" if is_embedding else "end" * (name in (matrices[0], matrices[-1]))
            shapes.setdefault((params[name].shape, kind), []).append(name)
        self.cohorts = torch.randperm(SITES).view(-1, run.members).to(device)
        self.groups = [
            (names, Blocks([params[name] for name in names], run, len(self.cohorts), kind))
            for (_, kind), names in shapes.items()
        ]
        self.adam = torch.optim.Adam(self.vectors.values(), run.vlr, betas=(run.beta, 0.98), eps=1e-12, foreach=True)
        self.up, self.down, self.again = (Rate(bits, device) for bits in (run.up, run.down, run.again))
        self.vector_bits = VECTOR_BITS * sum(p.numel() for p in self.vectors.values())
        self.shift, row_weights = torch.zeros(SITES, 1, device=device), torch.ones(len(self.y), device=device)
        if not self.y.is_floating_point() and (run.adjust or run.balance):
            parts = self.y.split(self.counts.tolist())
            classes = torch.stack([y.flatten().bincount(minlength=int(self.y.max()) + 1) for y in parts]).float()
            prior = (classes.sum(0) + 1) / classes.sum()
            self.shift = run.adjust * (classes / classes.sum(1, keepdim=True) / prior + 0.05).log()
            row_weights = prior[self.y] ** -run.balance if run.balance else row_weights
        self.ends = row_weights.double().cumsum(0)
        self.before = F.pad(self.ends, (1, 0))[self.starts]
        self.mass = self.ends[self.starts + self.counts - 1] - self.before
        for module in self.model.modules():
            if isinstance(module, torch.nn.GRU):
                module.forward = partial(unrolled, module)

    def loss(self, weights, x, y, shift):
        with torch.autocast(self.device, torch.bfloat16):
            outputs = functional_call(self.model, weights, (x,)).float()
        if y.is_floating_point():
            return F.mse_loss(outputs, y)
        return F.cross_entropy((outputs + shift).flatten(0, -2), y.flatten())

    def gradient(self, weights, x, y, shift):
        """One member's, or the mean along its own steps."""
        run, total = self.run, None
        for step, batch in enumerate(zip(x.chunk(run.steps), y.chunk(run.steps), strict=True)):
            grads = grad(self.loss)(weights, *batch, shift)
            total = {name: total[name] + g for name, g in grads.items()} if step else grads
            if step < run.steps - 1:
                weights = {name: torch.add(w, grads[name], alpha=-run.local) for name, w in weights.items()}
        return total

    def batches(self, sites, withheld=False):
        low, high = (1 - WITHHELD, 1) if withheld else (0, 1 - WITHHELD * bool(self.run.steer))
        draws = torch.empty(len(sites), self.run.rows, device=self.device).uniform_(low, high) * self.mass[sites, None]
        index = torch.searchsorted(self.ends, self.before[sites, None] + draws)
        return self.x[index], self.y[index], self.shift[sites]

    def send_down(self, cohort, rate, now):
        blocks = [group for _, group in self.groups]
        guesses = [group.predict(cohort) for group in blocks]
        typical = []
        if now > 2:
            costs = [
                (rms(g.squares.sqrt()) * rms(g.exact - guess)).log() for g, guess in zip(blocks, guesses, strict=True)
            ]
            sizes = [g.exact[0].numel() for g in blocks]
            typical = [
                (
                    sum(c.sum() * n for c, n in zip(costs, sizes, strict=True)) / sum(g.exact.numel() for g in blocks)
                ).exp()
            ]
        bits = sum(g.sent_down(cohort, guess, rate.grid, typical) for g, guess in zip(blocks, guesses, strict=True))
        rate.saw((bits + self.vector_bits) / self.size)

    def weights(self, cohort=None):
        weights = dict(self.vectors)
        for names, group in self.groups:
            weights |= zip(names, group.tensors(group.exact if cohort is None else group.views[cohort]), strict=True)
        return weights

    def totals(self, cohort, weights):
        run, sites = self.run, self.cohorts[cohort]
        x, y, shift = self.batches(sites)
        shares = (self.mass[sites] * (SITES / run.members / self.ends[-1])).float()
        shares = shares * (torch.rand_like(shares) >= run.away)
        totals = [0 * group.exact for _, group in self.groups]
        for p in self.vectors.values():
            p.grad = torch.zeros_like(p)
        if not run.up and run.steps == 1 and not run.even:

            def pooled(weights, part):
                return (vmap(self.loss, (None, 0, 0, 0))(weights, x[part], y[part], shift[part]) * shares[part]).sum()

            for part in torch.arange(run.members).split(
                run.members if self.device == "cuda" else max(1, 1024 // run.rows)
            ):
                grads = grad(pooled)(weights, part)
                for name, p in self.vectors.items():
                    p.grad += grads[name]
                for total, (names, group) in zip(totals, self.groups, strict=True):
                    total += group.blocks([grads[name] for name in names])
            return totals
        width = run.members if self.device == "cuda" else 1
        for first in range(0, run.members, width):
            part = slice(first, first + width)
            if width > 1:
                grads = vmap(self.gradient, (None, 0, 0, 0))(weights, x[part], y[part], shift[part])
            else:
                grads = {name: g[None] for name, g in self.gradient(weights, x[first], y[first], shift[first]).items()}
            share, bits = shares[part], 0.0
            if run.even:
                share = share / (sum(g.flatten(1).square().sum(1) for g in grads.values()) + 1e-12) ** (run.even / 2)
            for name, p in self.vectors.items():
                p.grad += torch.tensordot(share, grads[name], 1)
            for total, (names, group) in zip(totals, self.groups, strict=True):
                sent = group.blocks([grads[name] for name in names])
                if run.up:
                    sent, cost = group.sent_up(sent, self.up.grid, (cohort, first), first == 0)
                    bits = bits + cost
                total.view(-1).addmv_(sent.flatten(1).T, share)
            if run.up and first == 0:
                self.up.saw((bits / width + self.vector_bits) / self.size)
        return [group.unwhitened(total) for total, (_, group) in zip(totals, self.groups, strict=True)]

    def overfit(self, cohort):
        """The loss on withheld rows over that on trained ones, as members of the last laps have seen them."""
        weights = self.weights(cohort if self.run.down else None)
        for withheld in (False, True):
            batches = self.batches(self.cohorts[cohort], withheld)
            losses = vmap(self.loss, (None, 0, 0, 0), chunk_size=5)(weights, *batches)
            self.losses[withheld] = 0.8 * self.losses[withheld] + float(losses.mean())
        return self.losses[True] / self.losses[False]

    def train(self):
        run, decay, self.losses, self.ratios = self.run, self.run.wd, [0.0, 0.0], []
        self.passes = run.laps * run.stay * len(self.cohorts)
        done = torch.arange(self.passes) / self.passes
        paces = torch.minimum((done + 1 / self.passes) / run.warm, ((1 - done) / run.tail) ** run.power).clamp_max(1)
        for now, pace in enumerate(paces.tolist(), 1):
            visit, stayed = divmod(now - 1, run.stay)
            cohort = visit % len(self.cohorts)
            if run.down and now > 1:
                self.send_down(cohort, self.again if stayed else self.down, now)
            if run.steer and now % 13 == 0:
                self.ratios.append(self.overfit(cohort))
                decay = run.wd * min(max(self.ratios[-1], 1) ** run.steer, MOST_DECAY)
            totals = self.totals(cohort, self.weights(cohort if run.down else None))
            for total, (_, group) in zip(totals, self.groups, strict=True):
                group.step(total, pace, 1 - decay * pace / float(paces.sum()), now)
            self.adam.param_groups[0]["lr"] = pace * run.vlr
            self.adam.step()

    def score(self):
        weights, y = self.weights(), self.held_y
        outputs = [functional_call(self.model.eval(), weights, (part,)) for part in self.held_x.split(1024)]
        if y.is_floating_point():
            return f"{100 * (1 - (torch.cat(outputs) - y).square().mean(0) / y.var(0)).mean():.1f}"
        right, y = (torch.cat([each.argmax(-1) for each in outputs]) == y).float().flatten(), y.flatten()
        rows = y.bincount()
        return f"{100 * right.mean():.1f} ({100 * (y.bincount(right) / rows)[rows > 0].mean():.1f})"

    def cost(self):
        run = self.run
        bits = run.laps * (self.down.mean() + run.stay * self.up.mean() + (run.stay - 1) * self.again.mean())
        ratios = "".join(f", overfit {ratio:.2f}" for ratio in self.ratios[8 :: len(self.ratios) // 4 + 1])
        return (
            f"{self.passes} passes, " + (f"{bits / 32:.2f} M" if run.up and run.down else "partly unrounded") + ratios
        )


def workload(name):
    return importlib.import_module(f"skerry.workloads.{name}")


def site_rows(name, seed, index):
    from skerry.tasks.loading import SiteInfo

    return workload(name).site_data(SiteInfo(index, SITES, "", "", seed))


def write_rows(pool, folder, name, seed):
    """Raw readings are standardised, as a fleet does."""
    from skerry.tasks.loading import FleetInfo

    sites = pool.starmap(site_rows, [(name, seed, index) for index in range(SITES)])
    columns = *map(np.concatenate, zip(*sites, strict=True)), np.array([len(y) for _, y in sites])
    x, y, counts, held_x, held_y = map(torch.from_numpy, (*columns, *workload(name).heldout(FleetInfo(SITES, seed))))
    for rows, held in ((x, held_x), (y, held_y)):
        if rows.is_floating_point() and rows.abs().max() > 50:
            axes = (0, 2) if rows.ndim == 3 else (0,)
            spread, centre = torch.std_mean(rows[::17], axes, keepdim=True)
            for each in (rows, held):
                each.sub_(centre).div_(spread + 1e-9)
    torch.save((x, y, counts, held_x, held_y), f"{folder}/{name}-{seed}.pt")


def one_run(folder, text):
    torch.set_num_threads(1)
    torch._dynamo.config.recompile_limit = 256
    torch.backends.cuda.matmul.allow_tf32 = False
    settings = {key: type(getattr(Run, key))(value) for key, value in (part.split("=") for part in text.split())}
    began, trial = time.time(), Trial(folder, Run(**settings), "cuda" if torch.cuda.is_available() else "cpu")
    trial.train()
    print(f"{trial.score():12} {text} | {trial.cost()}, {time.time() - began:.0f} s", flush=True)


def grid(text):
    keys, values = zip(*(part.split("=") for part in text.split()), strict=True)
    choices = itertools.product(*(each.split(",") for each in values))
    return [" ".join(map("=".join, zip(keys, choice, strict=True))) for choice in choices]


if __name__ == "__main__":
    runs = [(sys.argv[1], run) for text in sys.argv[2:] for run in grid(text)] if sys.argv[1] != "rows" else []
    if len(runs) == 1:
        one_run(*runs[0])
        sys.exit()
    with multiprocessing.Pool(int(os.environ.get("WORKERS", len(os.sched_getaffinity(0))))) as pool:
        pool.starmap(one_run, runs, 1)
        for name in sys.argv[3:] if not runs else ():
            write_rows(pool, sys.argv[2], name, int(os.environ.get("SEED", 1)))
