"""Which mode is a controller in after each event of its log? Synthetic sequences, for a causal transformer.

The controller is a random state machine. A few events force a mode, and what the others do depends on the mode before
them, so the model must store the machine's table (width) and apply it several times in a row (depth). Each of eight
regions has its own mix of events. Every position of a log has a label.
"""

import math
from functools import cache

import numpy as np
import torch
from torch import Tensor, nn

from skerry.workloads.workload import Arrays, Labels, Source, data_hooks

MODES, EVENTS, POSITIONS, REGIONS = 16, 48, 8, 8  # an event below MODES forces the mode of its own number
FORCING_SHARE, UNCHANGED_SHARE = 0.15, 0.3
REGION_ALPHA, SITE_SIGMA = 0.3, 0.5
MEDIAN_ROWS, ROWS_SIGMA, FEWEST_ROWS = 500, 1.0, 20
HELDOUT_ROWS, SITE_HELDOUT_ROWS = 6000, 200


class ModeReader(nn.Module):
    def __init__(self, width: int, depth: int) -> None:
        super().__init__()
        self.events = nn.Embedding(EVENTS, width)
        self.positions = nn.Parameter(torch.randn(POSITIONS, width))
        self.layers = nn.ModuleList(
            nn.TransformerEncoderLayer(width, 4, 2 * width, dropout=0.0, batch_first=True, norm_first=True)
            for _ in range(depth)
        )
        self.head = nn.Sequential(nn.LayerNorm(width), nn.Linear(width, MODES))

    def forward(self, events: Tensor) -> Tensor:
        states = self.events(events) + self.positions
        mask = nn.Transformer.generate_square_subsequent_mask(POSITIONS, states.device, states.dtype)
        for layer in self.layers:
            states = layer(states, mask, is_causal=True)
        logits: Tensor = self.head(states)
        return logits


def build_model(width: int = 64, depth: int = 4) -> nn.Module:
    return ModeReader(width, depth)


@cache
def _next_modes(seed: int) -> Labels:
    """The mode that follows, by event and mode."""
    rng = np.random.default_rng([seed, 0])
    table = rng.integers(MODES, size=(EVENTS, MODES))
    table = np.where(rng.random(table.shape) < UNCHANGED_SHARE, np.arange(MODES), table)
    table[:MODES] = np.arange(MODES)[:, None]
    return table


class Controller(Source):
    def draw_site(self, rng: np.random.Generator) -> None:
        self._next_modes = _next_modes(self.fleet.seed)
        self.size = max(FEWEST_ROWS, int(rng.lognormal(math.log(MEDIAN_ROWS), ROWS_SIGMA)))
        region = np.random.default_rng([self.fleet.seed, 4, int(rng.integers(REGIONS))])
        mix = region.dirichlet(np.full(EVENTS - MODES, REGION_ALPHA)) * rng.lognormal(0, SITE_SIGMA, EVENTS - MODES)
        self._event_mix = mix / mix.sum()

    def draw_rows(self, count: int, rng: np.random.Generator, is_heldout: bool) -> Arrays:
        shape = (count, POSITIONS)
        forcing = (rng.random(shape) < FORCING_SHARE) | (np.arange(POSITIONS) == 0)
        others = MODES + rng.choice(EVENTS - MODES, shape, p=self._event_mix)
        events = np.where(forcing, rng.integers(MODES, size=shape), others)
        modes = np.zeros(shape, np.int64)
        for position in range(POSITIONS):
            modes[:, position] = self._next_modes[events[:, position], modes[:, position - 1]]
        return events, modes


site_data, site_heldout, heldout = data_hooks(Controller, SITE_HELDOUT_ROWS, HELDOUT_ROWS)
