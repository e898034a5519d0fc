"""The weight of a contribution: its site's rows, unless it has hardly trained. See journal/hardly-trained-sites.md.

A site settles its own weight before it encodes. The cell decides on the record that has it, so all sites use the same.
"""

import math
from collections.abc import Collection
from statistics import median_low

from skerry.formats.manifest import Record
from skerry.merge.learner import Trained

FULL_FROM = 0.5  # of its peers' training
LEAST_SHARE = 1 / 16  # of its rows. Less would gain nothing more
LEAST_PEERS = 2  # one may have gone on alone


def weight_beside(trained: Trained, peers: Collection[Record]) -> int:
    """A slow site that gossips has its peers' age, and one that was cut off has its steps. Both count in full."""
    if trained.age is None or len(peers) < LEAST_PEERS:
        return trained.weight
    steps, age = median_low(each.steps for each in peers), median_low(each.age_percent for each in peers) / 100
    done = max(trained.steps / steps, trained.age / age) if steps and age else 1
    return math.ceil(trained.weight * max(LEAST_SHARE, min(1, done / FULL_FROM) ** 2))
