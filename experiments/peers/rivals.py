"""Federated averaging and DiLoCo with compressed messages, on a budget of bytes for each site (journal/peers.md).

    python -m experiments.peers.rivals "seed=1 budget=1 inner=sgd outer=adam outer_rate=0.001,0.003"

A server holds exact weights and never fails. Sites form cohorts, which take turns. In a round, a cohort downloads
what its view of the weights lacks, each member takes local steps from that view, and uploads how far it has moved.
A site pays for what it sends and for what the server sends it, since in skerry some site pays for every byte.
A message costs its entropy, with nothing for headers, calls or reserves.
"""

import math
import random
import sys
import time
from typing import Literal

import msgspec
import torch
from torch import nn
from torch.nn.functional import cross_entropy

from skerry.lab.simulate.sweep import grid, use_one_core
from skerry.tasks.loading import FleetInfo, SiteInfo
from skerry.workloads import gearbox

SAMPLE_STRIDE = 61  # of the values from which a message's threshold and entropy are taken
RESULT_SHARE = 0.95  # of the weights that the last download moves, which takes about 5 bits
RESULT_MODELS = 0.16  # that each site keeps for it
WARM_UP = 0.03  # of the run
CAUSES = gearbox.CAUSES


class Rival(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    small: bool = False  # a copy for tuning, with a sixth of the weights and of the signatures to learn
    sites: int = 600
    seed: int = 1
    dead: float = 0.05
    budget: float = 5.0  # in models
    cohort: int = 10  # sites in a round
    laps: int = 8  # turns of each cohort. A turn has as many rounds as its share of the budget buys
    steps: int = 1  # of a site in a round
    batch: int = 128
    inner: Literal["sgd", "adamw"] = "sgd"
    rate: float = 0.1
    adjust: float = 0.0  # times the logarithm of a site's class shares is added to its logits, as in FedLC
    outer: Literal["nesterov", "adam", "muon"] = "adam"
    outer_rate: float = 0.002
    momentum: float = 0.9
    decay: float = 0.0  # of the server's matrices, over the whole run
    up: float = 0.1  # the share of values that an upload keeps
    down: float = 0.1  # and a download within a turn
    join: float = 0.6  # and the first download of a turn
    feedback: float = 0.0  # the share of an upload's error that is added to the next of the same turn
    free_down: bool = False  # downloads cost a site nothing


class Flat:
    """A model whose parameters are views of one vector, in bfloat16 as in skerry's simulated passes."""

    def __init__(self, model):
        self.model, self.parameters = model, list(model.parameters())
        self.initial = nn.utils.parameters_to_vector(self.parameters).detach()
        self._sizes, self._values = [each.numel() for each in self.parameters], self.initial.bfloat16()
        for parameter, values in zip(self.parameters, self.tensors(self._values), strict=True):
            parameter.data = values
        self._gradient = torch.empty_like(self.initial)
        self._gradients = self.tensors(self._gradient)

    def tensors(self, vector):
        return [part.view_as(each) for part, each in zip(vector.split(self._sizes), self.parameters, strict=True)]

    def logits(self, weights, features):
        self._values.copy_(weights)
        return self.model(features).float()

    def gradient(self, weights, features, labels, offsets):
        loss = cross_entropy(self.logits(weights, features) + offsets, labels)
        torch._foreach_copy_(self._gradients, torch.autograd.grad(loss, self.parameters))
        return self._gradient

    def compressed(self, vector, share):
        """The largest values against their tensor's size, rounded to whole steps, and what they cost in models."""
        sent = vector.clone()
        parts = sent.split(self._sizes)
        sizes = [math.sqrt(float(each @ each) / len(each)) + 1e-20 for each in parts]
        torch._foreach_mul_(parts, [1 / each for each in sizes])
        sample = sent[random.randrange(SAMPLE_STRIDE) :: SAMPLE_STRIDE].clone()
        step = 2 * max(1e-3, float(sample.abs().kthvalue(max(1, round((1 - share) * len(sample)))).values))
        points = (sample / step).round()
        worth = float(points @ sample) / max(1.0, float(points @ points))  # of one step, by least squares
        shares = (points - points.min()).long().bincount() / len(points)
        torch._foreach_mul_(sent.mul_(1 / step).round_().split(self._sizes), [worth * each for each in sizes])
        return sent, float(torch.special.entr(shares).sum()) / math.log(2) / 32


class Site:
    def __init__(self, rival, index):
        features, labels = gearbox.site_data(SiteInfo(index, rival.sites, f"site-{index}", "", rival.seed))
        self.features, self.labels = torch.from_numpy(features).bfloat16(), torch.from_numpy(labels)
        self.offsets = rival.adjust * (self.labels.bincount(minlength=gearbox.FAULTS) + 1.0).log()
        self.rival, self.dies_at, self.spent = rival, math.inf, 0.0
        self._order = torch.empty(0, dtype=torch.long)
        self.end_turn()

    def end_turn(self):
        self._error = self._local = self._optimizer = None

    def upload(self, flat, view, pace):
        """How far the site's steps lead from the view, as the server hears it."""
        moved = self._sgd(flat, view) if self.rival.inner == "sgd" else self._adamw(flat, view, pace)
        if self._error is not None:
            moved.add_(self._error, alpha=self.rival.feedback)
        sent, cost = flat.compressed(moved, self.rival.up)
        self._error = moved.sub_(sent) if self.rival.feedback else None
        self.spent += cost
        return sent

    def _gradient(self, flat, weights):
        if len(self._order) < self.rival.batch:
            self._order = torch.randperm(len(self.labels))
        rows, self._order = self._order[: self.rival.batch], self._order[self.rival.batch :]
        return flat.gradient(weights, self.features[rows], self.labels[rows], self.offsets)

    def _sgd(self, flat, view):
        moved = self._gradient(flat, view) * self.rival.rate
        for _ in range(self.rival.steps - 1):
            moved.add_(self._gradient(flat, view - moved), alpha=self.rival.rate)
        return moved

    def _adamw(self, flat, view, pace):
        if self._optimizer is None:
            self._local = view.clone()
            self._optimizer = torch.optim.AdamW([self._local], betas=(0.9, 0.99), weight_decay=0, fused=True)
        self._local.copy_(view)
        self._optimizer.param_groups[0]["lr"] = self.rival.rate * pace
        for _ in range(self.rival.steps):
            self._local.grad = self._gradient(flat, self._local)
            self._optimizer.step()
        return view - self._local


class Server:
    def __init__(self, rival, flat):
        self._rival, self.weights, self._total = rival, flat.initial.clone(), torch.zeros_like(flat.initial)
        tensors = flat.tensors(self.weights)
        for tensor, total in zip(tensors, flat.tensors(self._total), strict=True):
            tensor.grad = total
        self._matrices = [each for each in tensors if each.ndim > 1]
        if rival.outer == "nesterov":
            self._optimizers = [torch.optim.SGD(tensors, momentum=rival.momentum, nesterov=rival.momentum > 0)]
            return
        inner = self._matrices[1:-1] if rival.outer == "muon" else []
        others = [each for each in tensors if not any(each is matrix for matrix in inner)]
        self._optimizers = [torch.optim.Adam(others, betas=(rival.momentum, 0.99), eps=1e-12, fused=True)]
        if inner:
            muon = torch.optim.Muon(inner, weight_decay=0, momentum=rival.momentum, adjust_lr_fn="match_rms_adamw")
            self._optimizers.append(muon)

    def step(self, uploads, pace, share):
        """`uploads` are weights and moves, and `share` is the round's part of the run."""
        self._total.zero_()
        for weight, moved in uploads:
            self._total.add_(moved, alpha=weight)
        torch._foreach_mul_(self._matrices, 1 - 2 * self._rival.decay * pace * share)
        for optimizer in self._optimizers:
            paced_at_sites = self._rival.inner == "adamw" and self._rival.outer == "nesterov"
            optimizer.param_groups[0]["lr"] = self._rival.outer_rate * (1 if paced_at_sites else pace)
            optimizer.step()


def run(rival):
    began_s = time.process_time()
    random.seed(rival.seed)
    torch.manual_seed(rival.seed)
    gearbox.CAUSES = 1 if rival.small else CAUSES
    gearbox._ringing.cache_clear()
    flat = Flat(gearbox.build_model(96) if rival.small else gearbox.build_model())
    sites = [Site(rival, index) for index in range(rival.sites)]
    for site in random.sample(sites, round(rival.dead * rival.sites)):
        site.dies_at = random.uniform(-0.5, 1)  # as in skerry's simulator
    cohorts = [sites[first : first + rival.cohort] for first in range(0, rival.sites, rival.cohort)]
    server, views = Server(rival, flat), [flat.initial.clone() for _ in cohorts]
    allowance = rival.budget - RESULT_MODELS * (not rival.free_down)
    turns = [each for _ in range(rival.laps) for each in random.sample(range(len(cohorts)), len(cohorts))]
    rounds, down_models = 0, 0.0
    for turn, number in enumerate(turns):
        cohort, view, quota = cohorts[number], views[number], allowance * (turn // len(cohorts) + 1) / rival.laps
        progress, share, last_models = turn / len(turns), rival.join, 0.0
        while members := [site for site in cohort if site.dies_at > progress]:
            before = max(site.spent for site in members)
            change, cost = flat.compressed(server.weights - view, share)
            if before + cost * (not rival.free_down) + last_models >= quota:
                break
            view += change
            pace = min((progress + 0.002) / WARM_UP, max(0.0, 1 - progress))
            rows = sum(len(site.labels) for site in members)
            uploads = [(len(site.labels) / rows, site.upload(flat, view, pace)) for site in members]
            last_models = max(site.spent for site in members) - before
            for site in members:
                site.spent += cost * (not rival.free_down)
            part = (max(site.spent for site in members) - before) / allowance / len(cohorts)
            server.step(uploads, pace, part)
            progress, rounds, share = progress + part, rounds + 1, rival.down
            down_models += cost / len(cohorts)
        for site in cohort if len(cohorts) > 1 else ():
            site.end_turn()
    change, cost = flat.compressed(server.weights - views[0], RESULT_SHARE)
    features, labels = map(torch.from_numpy, gearbox.heldout(FleetInfo(rival.sites, rival.seed)))
    with torch.no_grad():
        is_right = flat.logits(views[0] + change, features.bfloat16()).argmax(1) == labels
    return {
        "accuracy": 100 * float(is_right.float().mean()),
        "rounds": rounds,
        "most_models": max(site.spent for site in sites) + cost * (not rival.free_down),
        "down_models": down_models + cost,
        "s": time.process_time() - began_s,
    }


if __name__ == "__main__":
    use_one_core()
    for settings in (each for line in sys.argv[1:] for each in grid(line)):
        found = run(msgspec.convert(settings, Rival, strict=False))
        print(*map("=".join, settings.items()), "|", *(f"{k}={v:.5g}" for k, v in found.items()), flush=True)
