"""Whether passes should take each site's own mix of classes out of the loss, judged by counts of labels alone.

Plain cross-entropy gives the model that is best for the pooled rows. But a task may score any fault at any site, and
then a model that recognises sites and guesses their usual faults does badly. Adding the site's mix to the outputs in
the loss (Menon et al. 2021) prevents that, and does great harm where it is not wanted. Only how the site differs from
the fleet is taken out, so no class counts for more or less than it did. The fleet adjusts when:

- Most sites' training rows have another mix than the fleet's. Their own held-out rows have a more even one, and the
  classes of nearly all of those rows. A quiet spell without faults is no wish to be rid of them.
- Those differences do not cancel over the fleet, as they would if the held-out rows were drawn from the pool. And sites
  see enough of the classes, since the adjusted loss teaches nothing about two classes that never meet.

The adjusted loss learns less from each row. So whole passes also wait until the model leans towards sites' own classes.
"""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skerry.tensors.addends import Values

BUCKETS = 32  # classes share these, so that the evidence has one size
SIGNIFICANT = 4.0  # times the squared difference that sampling gives
LEAST_EVIDENCE = 0.15
LEAST_COVERED = 0.9
LEAST_SKEW = 0.1  # between a site's shares of the classes and the fleet's
BLEND = 0.02  # of the fleet's mix into the site's, so that no class is ruled out
FEWEST_LEANING = 4  # classes. Fewer leave too few beside the winner to show a leaning

NO_EVIDENCE = np.zeros(3 + BUCKETS, np.float32)


class ClassMix:
    """Of one site: the number of each class among its training rows, and in the task's `site_heldout`.

    `fleet` has the shares that the model is to expect, which follow from all sites' training rows.
    """

    def __init__(self, training: NDArray[np.int64], heldout: NDArray[np.int64], fleet: NDArray[np.float64]) -> None:
        width = max(len(training), len(fleet))
        self.training, self._heldout = training, heldout
        # The fleet has counted only the rows that it drew.
        self.fleet = np.where((fleet := _padded(fleet, width)) > 0, fleet, _padded(training, width) / training.sum())

    def evidence(self, weight: int) -> Values:
        """The site's part of what `wants_adjustment` reads, in a mean that has this weight."""
        width = BUCKETS * math.ceil(max(len(self.fleet), len(self._heldout)) / BUCKETS)
        training, heldout, fleet = (_padded(each, width) for each in (self.training, self._heldout, self.fleet))
        is_skewed = np.linalg.norm(training / training.sum() - fleet / fleet.sum()) > LEAST_SKEW
        difference, both = training / training.sum() - heldout / heldout.sum(), training + heldout
        by_chance = (1 - both @ both / both.sum() ** 2) * (1 / training.sum() + 1 / heldout.sum())
        differs, seen = difference @ difference > SIGNIFICANT * by_chance, heldout[training > 0].sum() / heldout.sum()
        is_covering = training[heldout > 0].sum() >= LEAST_COVERED * training.sum()
        differs = differs and is_covering and _entropy(heldout) > _entropy(training) and is_skewed
        folded = difference.reshape(-1, BUCKETS).sum(axis=0)
        return np.array([differs, seen, weight * (folded @ folded), *folded], np.float32)

    def shift(self, classes: int) -> Values:
        """What to add to the outputs in the loss."""
        own, fleet = (_padded(each / each.sum(), classes) for each in (self.training, self.fleet))
        blend = BLEND + 1 / self.training.sum()  # and one row more, as in training
        shift: Values = np.log(np.divide(own, fleet, out=np.ones(classes), where=fleet > 0) + blend).astype(np.float32)
        return shift

    def leaning(self, outputs: Values) -> float:
        """How much of `shift` these outputs have of themselves: up to 1 if the model recognises the site, and else 0.

        Each row's winner is left out, since a good model's winners have the site's mix either way.
        """
        shift, lost = self.shift(outputs.shape[1]), outputs < outputs.max(axis=1, keepdims=True)
        if len(shift) < FEWEST_LEANING:
            return 1.0
        usual = (outputs * lost).sum(axis=1, keepdims=True) / lost.sum(axis=1, keepdims=True).clip(1)
        means, shift = ((outputs - usual) * lost).sum(axis=0) / lost.sum(axis=0).clip(1), shift - shift.mean()
        return float(means @ shift / (shift @ shift + 1e-6))


def _padded(counts: NDArray[Any], classes: int) -> NDArray[np.float64]:
    return np.pad(counts.astype(np.float64), (0, max(0, classes - len(counts))))[:classes]


def _entropy(counts: NDArray[np.float64]) -> float:
    shares = counts[counts > 0] / counts.sum()
    return -float(shares @ np.log(shares))


def wants_adjustment(mean_evidence: Values, total_weight: float) -> bool:
    differs, seen, square, *difference = mean_evidence.tolist()
    left_over, if_independent = math.fsum(each * each for each in difference), square / total_weight
    return bool(differs > 0.5 and seen * left_over > LEAST_EVIDENCE * if_independent)
