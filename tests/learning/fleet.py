"""A few sites in one process, for tests of gossip."""

import copy
from contextlib import suppress

import torch
from torch import nn

from skerry.formats.learning import DEFAULT_LEARNING
from skerry.learning.gossip.mixer import Mixer
from skerry.planning.gossip import leads, partner_in, plan_gossip
from skerry.tasks.model import layout_of

FAST_LINK = {"training_s": 1e5, "round_trip_s": 0.01, "up_bytes_s": 1e6}


def mlp(width=64):
    torch.manual_seed(0)
    return nn.Sequential(nn.Linear(20, width), nn.ReLU(), nn.Linear(width, width), nn.ReLU(), nn.Linear(width, 4))


def plan_for(model, rounds=100, round_bytes=2500, method="sketch", core=False):
    return plan_gossip(layout_of(model), method, rounds * (round_bytes + 400), steps=4 * rounds, core=core, **FAST_LINK)


class Site:
    def __init__(self, start, plan, rows=100, settings=DEFAULT_LEARNING, **place):
        self.model = copy.deepcopy(start)
        self.optimizer = torch.optim.SGD(self.model.parameters(), lr=0.1)
        self.mixer = Mixer(plan, 7, self.model, self.optimizer, rows, settings=settings, **place)

    @property
    def weights(self):
        return torch.cat([p.detach().double().flatten() for p in self.model.parameters()])

    def wander(self, size, seed):
        generator = torch.Generator().manual_seed(seed)
        with torch.no_grad():
            for p in self.model.parameters():
                if p.requires_grad:
                    p.add_(size * torch.randn(p.shape, generator=generator).to(p))


def exchange(leader, follower, round, tamper=lambda number, turn: turn):
    """Returns the turns that were sent. `tamper` may replace one, or lose it by returning None."""
    turns, leading, following = [], leader.lead(round), None
    with suppress(StopIteration):
        turns.append(next(leading))
        while (turn := tamper(len(turns) - 1, turns[-1])) is not None:
            if following is None:
                following, turn = follower.follow(round, turn), None
            turns.append((following if len(turns) % 2 else leading).send(turn))
    return turns


def play_round(mixers, round):
    for index, mixer in enumerate(mixers):
        peer = partner_in([range(len(mixers))], 0, round, index)
        if peer is not None and leads(round, index, peer):
            exchange(mixer, mixers[peer], round)
