"""Takes a site's own mix of classes out of the loss, if the task asks: journal/bug-113-class-weights.md.

Plain cross-entropy gives the model that is best for the pooled rows. But any fault may occur at any site, and then a
model that recognises sites and guesses their usual faults does badly. Adding the site's mix to the outputs in the loss
(Menon et al. 2021) prevents that, and does great harm where sites keep their mix. Both cases can have the same training
rows, so the task says which it is. Only how the site differs from the fleet is taken out.

The adjusted loss learns less from each row. So whole passes take it up once the model leans towards sites' own classes.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from skerry.tensors.addends import Values

BLEND = 0.02  # of the fleet's mix into the site's, so that no class is ruled out
FEWEST_LEANING = 4  # classes. Fewer leave too few beside the winner to show a leaning


class ClassMix:
    """Of one site: the number of each class among its training rows.

    `fleet` has the shares that the model is to expect, which follow from all sites' training rows.
    """

    def __init__(self, training: NDArray[np.int64], fleet: NDArray[np.float64]) -> None:
        self.training, width = training, max(len(training), len(fleet))
        # The fleet has counted only the rows that it drew.
        self.fleet = np.where((fleet := _padded(fleet, width)) > 0, fleet, _padded(training, width) / training.sum())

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
