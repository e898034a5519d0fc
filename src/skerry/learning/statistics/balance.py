"""Makes all classes count alike, and each flag as much up as down: journal/bug-113-class-weights.md.

Their shares of the fleet's rows are added to the outputs in the loss (Menon et al. 2021). That has the same best model
as weighting the rows, and no rare row gets a huge gradient.
"""

import math
from collections.abc import Iterable, Sequence
from itertools import islice

import numpy as np
import torch
from torch import Tensor
from torch.nn.utils.rnn import pad_sequence

from skerry.data.batches import Data, row_count, shuffled
from skerry.formats.class_shares import FleetMix
from skerry.learning import coding
from skerry.tasks.objective import Objective

COUNTED_ROWS, COUNTED_BATCHES = 1024, 16  # of a site's flags


def balancing(logits: Tensor, known: Sequence[float], *, are_flags: bool) -> Tensor:
    """Classes are on the last axis. One without rows is left as it is, since nothing else would hold it down."""
    width = logits[0].numel() if are_flags else logits.shape[-1]
    shares = np.pad(known, (0, width))[:width]
    rivals = 1 - shares if are_flags else np.full(width, shares.max())
    odds = np.divide(shares, rivals, out=np.ones(width), where=(shares > 0) & (rivals > 0))
    return logits + torch.from_numpy(np.log(odds)).to(logits).view(logits.shape[1:] if are_flags else width)


def pooled_mix(sites: Iterable[Data], objective: Objective) -> FleetMix:
    """For whoever has all of the rows."""
    lines, rows = [torch.zeros(0)], 0
    for data in sites if objective.kind in ("classes", "flags") else ():
        if objective.kind == "flags":
            rows += (count := row_count(data))
            batches = shuffled(data, min(count, COUNTED_ROWS), [0])
            some = islice(batches, min(COUNTED_BATCHES, math.ceil(count / COUNTED_ROWS)))
            lines.append(count * torch.cat([_raised(objective.targets(each)) for each in some]).mean(0))
        elif (counts := objective.class_counts(data)) is not None:
            rows += int(counts.sum())
            lines.append(counts.float())
    return FleetMix.of(pad_sequence(lines, batch_first=True).double().numpy(), rows)


class FlagPrior:
    """How often each flag is up in the fleet, by counts that sites average in gossip. The last of `sums` is of rows."""

    def __init__(self) -> None:
        self.sums = np.zeros(0)

    def adjusted(self, logits: Tensor, flags: Tensor) -> Tensor:
        """Also counts these rows."""
        counts = np.append(_raised(flags).sum(0).cpu().numpy(), len(flags))
        self.sums = self.sums + counts if len(self.sums) == len(counts) else counts
        return balancing(logits, [*self.sums[:-1] / self.sums[-1]], are_flags=True)

    def encode(self, room_bytes: float, random: np.random.Generator) -> bytes:
        return self.sums.astype(np.float32).tobytes() if random.random() * 4 * len(self.sums) < room_bytes else b""

    def merge(self, encoded: bytes, pull: float) -> None:
        if len(encoded) == 4 * len(self.sums):
            self.sums = (self.sums + np.abs(coding.floats(encoded, len(self.sums), most=1e30))) / 2


def _raised(flags: Tensor) -> Tensor:
    return (flags.reshape(len(flags), -1) > 0.5).float()
