"""Rare faults in synthetic controller logs, for a recurrent net with embeddings.

Nine logs in ten are healthy. A fault is three kinds of event in a set order, scattered among routine ones; many healthy
logs hold the same events in another order, so counting them is not enough. Each of four vendors has its own codes, so
a site never sees three quarters of the embeddings. Most sites see one or two kinds of fault, and some none.
"""

import math

import numpy as np
from torch import Tensor, nn

from skerry.workloads.workload import Arrays, Source, data_hooks

HEALTHY, FAULTS = 0, 7
EVENTS, VENDORS, CODES = 16, 4, 1024  # events in a log; codes of each vendor
STAGES, KINDS, SYNONYMS = 3, 12, 2  # a fault has three stages, each a kind of event, which has two codes
FAULT_SHARE, DECOY_SHARE, UNLOGGED_SHARE = 0.1, 0.3, 0.02
LABEL_ALPHA = 0.1
MEDIAN_ROWS, ROWS_SIGMA, FEWEST_ROWS = 1400, 0.85, 50
HELDOUT_ROWS, SITE_HELDOUT_ROWS = 40_000, 2000


class LogReader(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.embedding = nn.Embedding(VENDORS * CODES, 128)
        self.memory = nn.GRU(128, 96, batch_first=True)
        self.head = nn.Sequential(
            nn.Linear(96, 640), nn.ReLU(), nn.Linear(640, 512), nn.ReLU(), nn.Linear(512, 1 + FAULTS)
        )

    def forward(self, codes: Tensor) -> Tensor:
        states, _ = self.memory(self.embedding(codes))
        logits: Tensor = self.head(states.amax(1))
        return logits


def build_model() -> nn.Module:
    return LogReader()


class Controller(Source):
    def draw_site(self, rng: np.random.Generator) -> None:
        shared = np.random.default_rng([self.fleet.seed, 0])
        self._stages = np.stack([shared.choice(KINDS, STAGES, replace=False) for _ in range(FAULTS)])

        self.size = max(FEWEST_ROWS, int(rng.lognormal(math.log(MEDIAN_ROWS), ROWS_SIGMA)))
        self._fault_share = rng.beta(0.8, 0.8 * (1 - FAULT_SHARE) / FAULT_SHARE)
        self._fault_mix = rng.dirichlet(np.full(FAULTS, LABEL_ALPHA))
        self._first_code = CODES * int(rng.integers(VENDORS))
        routine = rng.lognormal(0, 1, CODES) / (1 + np.arange(CODES)[::-1])  # the telling codes are among the rarest
        self._routine = routine / routine.sum()

    def draw_rows(self, count: int, rng: np.random.Generator, is_heldout: bool) -> Arrays:
        """Held-out rows have any fault at any site, at the fleet's rate of faults."""
        if is_heldout:
            labels = np.where(rng.random(count) < FAULT_SHARE, 1 + rng.integers(FAULTS, size=count), HEALTHY)
        else:
            faults = 1 + rng.choice(FAULTS, count, p=self._fault_mix)
            labels = np.where(rng.random(count) < self._fault_share, faults, HEALTHY)
        faulty = labels != HEALTHY
        kinds = self._stages[np.where(faulty, labels - 1, rng.integers(FAULTS, size=count))]
        kinds[~faulty] = kinds[~faulty, ::-1]
        shown = (faulty | (rng.random(count) < DECOY_SHARE))[:, None] & (rng.random(kinds.shape) > UNLOGGED_SHARE)
        places = np.sort(rng.random((count, EVENTS)).argsort(1)[:, :STAGES])

        codes = rng.choice(CODES, (count, EVENTS), p=self._routine)
        telling = kinds * SYNONYMS + rng.integers(SYNONYMS, size=kinds.shape)
        np.put_along_axis(codes, places, np.where(shown, telling, np.take_along_axis(codes, places, 1)), 1)
        return codes + self._first_code, labels


site_data, site_heldout, heldout = data_hooks(Controller, SITE_HELDOUT_ROWS, HELDOUT_ROWS)
