"""How unusual the classes of some rows are at a site."""

import numpy as np
from torch import Tensor

from skerry.tensors.scales import Floats

MOST_SURPRISE = 3.0  # in deviations of the targets
CLASSES = 64  # any more share their counts


class Labels:
    """Of one tensor of integers in the batches."""

    size = CLASSES + 1

    def __init__(self, counts: Floats | None = None) -> None:
        self.counts = np.zeros(CLASSES) if counts is None else counts

    def counted(self, labels: Tensor) -> "Labels":
        self.counts = self.counts + (labels.long() % CLASSES).flatten().bincount(minlength=CLASSES).cpu().numpy()
        return self

    def surprises(self, labels: Tensor) -> Floats:
        """For each row, in deviations from the site's mean: whether it has each class, and how rare its class is."""
        shares = self.counts / self.counts.sum()
        measures = np.column_stack([np.eye(CLASSES), -np.log(np.where(shares > 0, shares, 1))])
        offsets = measures - shares @ measures
        deviations = (offsets / np.sqrt(shares @ offsets**2 + 1e-12)).clip(-MOST_SURPRISE, MOST_SURPRISE)
        rows = (labels.long() % CLASSES).reshape(len(labels), -1).cpu().numpy()
        return np.asarray([np.bincount(row, minlength=CLASSES) / len(row) @ deviations for row in rows])
