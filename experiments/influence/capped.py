"""A gauge without excuses: it caps each group's gradient at eight times its peers', and never raises one.

It lost: see journal/one-faulty-site.md. It takes the grids of `faults`:

    python -m experiments.influence.capped "task=experiments/influence/lone.py sites=4,16 steps=512 gossip=100"
"""

import math
import runpy
from unittest.mock import patch

import numpy as np

from skerry.learning.influence.gauge import LOSS, Gauge

CAP = math.log(8)


def compare(gauge):
    if gauge._peers is not None:
        excess = (gauge.reading - gauge._peers[0])[:LOSS] - CAP
        gauge.errors = np.where(np.isnan(excess), gauge.errors, excess.clip(0))


if __name__ == "__main__":
    with patch.object(Gauge, "_compare", compare):
        runpy.run_module("experiments.influence.faults", run_name="__main__")
