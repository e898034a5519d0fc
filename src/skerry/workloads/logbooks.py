"""What should be done after each event of a log? Sequences over 8,192 codes, for an embedding and a recurrent net.

Each code stands for one of 112 kinds of event, and nothing but the labels says which. The action follows from the kinds
of an event and of the one before it, by a table that all share. Three codes in four are those of a site's own three
devices, of 124, so a site never sees 94% of the vocabulary. Some devices, and some of a device's codes, are rare.
"""

import math
from functools import cache

import numpy as np
from torch import Tensor, nn

from skerry.workloads.workload import Arrays, Labels, Source, data_hooks, long_tail

COMMON_CODES, DEVICES, CODES_A_DEVICE, DEVICES_A_SITE = 256, 124, 64, 3
CODES = COMMON_CODES + DEVICES * CODES_A_DEVICE
KINDS, ACTIONS, POSITIONS = 112, 32, 8
COMMON_SHARE, USUAL_SHARE = 0.25, 0.3  # of events; of a kind's actions, which are the same whatever came before
MEDIAN_ROWS, ROWS_SIGMA, FEWEST_ROWS = 1500, 0.9, 50
HELDOUT_ROWS, SITE_HELDOUT_ROWS = 10_000, 300


class LogbookReader(nn.Module):
    def __init__(self, width: int) -> None:
        super().__init__()
        self.embedding = nn.Embedding(CODES, width)
        self.memory = nn.GRU(width, 2 * width, batch_first=True)
        self.head = nn.Sequential(nn.Linear(2 * width, 4 * width), nn.GELU(), nn.Linear(4 * width, ACTIONS))

    def forward(self, codes: Tensor) -> Tensor:
        logits: Tensor = self.head(self.memory(self.embedding(codes))[0])
        return logits


def build_model(width: int = 96) -> nn.Module:
    return LogbookReader(width)


@cache
def _meanings(seed: int) -> tuple[Labels, Labels]:
    """Each code's kind, and the action by an event's kind and the kind before. The last column is for a first event."""
    rng = np.random.default_rng([seed, 0])
    usual, actions = rng.integers(ACTIONS, size=(KINDS, 1)), rng.integers(ACTIONS, size=(KINDS, KINDS))
    actions = np.where(rng.random(actions.shape) < USUAL_SHARE, usual, actions)
    return rng.integers(KINDS, size=CODES), np.column_stack([actions, usual])


class Plant(Source):
    site_stream = 4

    def draw_site(self, rng: np.random.Generator) -> None:
        self.size = max(FEWEST_ROWS, int(rng.lognormal(math.log(MEDIAN_ROWS), ROWS_SIGMA)))
        devices = rng.choice(DEVICES, DEVICES_A_SITE, replace=False, p=long_tail(DEVICES))
        own = COMMON_CODES + CODES_A_DEVICE * devices[:, None] + np.arange(CODES_A_DEVICE)
        shares = np.outer(rng.dirichlet(np.full(DEVICES_A_SITE, 2.0)), long_tail(CODES_A_DEVICE))
        self._codes = np.concatenate([np.arange(COMMON_CODES), own.ravel()])
        self._mix = np.concatenate([COMMON_SHARE * long_tail(COMMON_CODES), (1 - COMMON_SHARE) * shares.ravel()])

    def draw_rows(self, count: int, rng: np.random.Generator, is_heldout: bool) -> Arrays:
        kind_of, actions = _meanings(self.fleet.seed)
        kinds = kind_of[codes := rng.choice(self._codes, (count, POSITIONS), p=self._mix)]
        return codes, actions[kinds, np.column_stack([np.full(count, KINDS), kinds[:, :-1]])]


site_data, site_heldout, heldout = data_hooks(Plant, SITE_HELDOUT_ROWS, HELDOUT_ROWS)
