"""A network that has learned other shapes of the same states, from more rows than the fleet has. Its head is new."""

from functools import cache, partial

import torch

from benchmarks.zoo.residual import residual
from benchmarks.zoo.rows import STATES, source, window

site_data, heldout = source(window, STATES)


@cache
def _learned():
    with torch.random.fork_rng(), torch.enable_grad():
        random, model = torch.manual_seed(0), residual(0.083, 0.048)
        optimizer, draw = torch.optim.AdamW(model.parameters(), 0.003), partial(window, random=random, world=5)
        for _ in range(600):
            windows, states = draw(torch.randint(STATES, [256]))
            torch.nn.functional.cross_entropy(model(windows), states).backward()
            optimizer.step()
            optimizer.zero_grad()
    return model[:-1].state_dict()


def build_model():
    model = residual(0.083, 0.048, head=0.02)
    model[:-1].load_state_dict(_learned())
    return model
