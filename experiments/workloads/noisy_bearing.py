"""`bearing` with a fifth of its rows, of which a fifth have a random label. It learns them by heart."""

import numpy as np

from experiments.workloads.bearing import ANY_CLASS_ANYWHERE, build_model, heldout, site_heldout  # noqa: F401
from skerry.workloads import vibration

vibration.MEDIAN_ROWS = 100


def site_data(site):
    (windows, labels), rng = vibration.site_data(site), np.random.default_rng(site.index)
    return windows, np.where(rng.random(len(labels)) < 0.2, rng.integers(10, size=len(labels)), labels)
