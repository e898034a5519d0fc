"""The made-up rows that the zoo's models learn from. Each site has more of some classes than of others."""

import math
from collections.abc import Callable

import torch

SITE_ROWS, HELD_ROWS = 4000, 4000
STATES, STEPS, SENSORS = 12, 8, 8
TONES, LENGTH = 10, 64
CODES = 400


def source(draw: Callable, classes: int = 1):
    """A task's `site_data` and `heldout`, from a function of some labels and a generator."""

    def rows(count, mix, seed):
        random = torch.Generator().manual_seed(seed)
        return draw(torch.multinomial(mix, count, replacement=True, generator=random), random)

    def site_data(site):
        return rows(SITE_ROWS, 1.0 + 4 * (torch.arange(classes) % 4 == site.index % 4), 1000 * site.seed + site.index)

    return site_data, lambda: rows(HELD_ROWS, torch.ones(classes), 999_999)


def _world(seed=11):
    return torch.Generator().manual_seed(seed)


def window(states, random, world=11):
    """Each state has three shapes, which come with either sign. So no linear model does better than chance."""
    shapes = torch.randn(STATES, 3, STEPS, SENSORS, generator=_world())
    shapes = shapes + 0.5 * torch.randn(shapes.shape, generator=_world(world + 1))
    chosen = shapes[states, torch.randint(3, states.shape, generator=random)]
    signs = torch.randn(len(states), 1, 1, generator=random).sign()
    return (signs * chosen + 1.5 * torch.randn(chosen.shape, generator=random)) / 1.9, states


def tone(tones, random):
    phases = math.tau * torch.rand(len(tones), 1, generator=random)
    clean = torch.cos(phases + (0.25 + 0.13 * tones[:, None]) * torch.arange(LENGTH))
    return (0.9 * clean + torch.randn(clean.shape, generator=random))[..., None], tones


def code(labels, random):
    """The next code follows from the last one, and from the group of the one before."""
    followers, groups = torch.randint(CODES, (CODES, 2), generator=_world()), torch.arange(CODES) % 2
    pairs = torch.multinomial(1 / (torch.arange(CODES) + 15.0), 2 * len(labels), True, generator=random).view(-1, 2)
    return pairs, followers[pairs[:, 1], groups[pairs[:, 0]]]


def field(labels, random):
    world = _world()
    waves, phases = 8 * torch.randn(2, 30, generator=world), math.tau * torch.rand(30, generator=world)
    places = 2 * torch.rand(len(labels), 2, generator=random) - 1
    return places, torch.cos(places @ waves + phases).sum(1, keepdim=True) / math.sqrt(15)
