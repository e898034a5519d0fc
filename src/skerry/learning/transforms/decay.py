"""Two kinds of weight decay."""

from collections.abc import Callable, Collection, Mapping

from torch import Tensor

from skerry.learning.transforms.step import Step

MOST_SMALL_FLEET_DECAY = 0.002


class EarlyDecay:
    """For embedding tables, and for layers whose output is normalised. `fading` gives a view of the part that decays.

    Without it, a table's rare row stays the noise that it started as, and a normalised layer slows down as its weights
    grow. Decay also pulls a model away from its best fit, so this kind ends in time to refit.
    """

    def __init__(self, decays: Mapping[Tensor, float], until: float, fading: Callable[[Tensor], Tensor]) -> None:
        self._decays, self._until, self._fading = decays, until, fading

    def apply(self, step: Step) -> None:
        share = 1 - step.progress / self._until if self._until else 1.0
        for update in step.updates if share > 0 else ():
            if decay := self._decays.get(update.weight):
                self._fading(update.weight).mul_(1 - decay * step.rate * share)


class SmallFleetDecay:
    """For a classifier with few rows in the whole fleet. As with a prior on the weights, more rows need less of it.

    A model that has learned all rows by heart forgets the classes that are rare, so more steps would make it worse.
    """

    def __init__(self, matrices: Collection[Tensor], strength: float, core_of: Callable[[Tensor], Tensor]) -> None:
        self._matrices, self._strength, self._core_of = set(matrices), strength, core_of

    def apply(self, step: Step) -> None:
        decay = min(self._strength / step.fleet_labels, MOST_SMALL_FLEET_DECAY)
        for update in step.updates if decay else ():
            if update.weight in self._matrices:
                self._core_of(update.weight).mul_(1 - decay * step.rate)
