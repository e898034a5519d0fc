"""Weight decay for the tensors that need it.

Without it, a rare row of an embedding table stays the noise that it started as, and a layer whose output is normalised
slows down as its weights grow. Decay also pulls a model away from the best fit, so it ends in time to refit.
"""

from collections.abc import Callable, Mapping

from torch import Tensor

from skerry.learning.transforms.step import Step


class Decay:
    """`fading` gives a view of the part of a weight that decays."""

    def __init__(self, decays: Mapping[Tensor, float], until: float, fading: Callable[[Tensor], Tensor]) -> None:
        self._decays, self._until, self._fading = decays, until, fading

    def apply(self, step: Step) -> None:
        share = 1 - step.progress / self._until if self._until else 1.0
        for update in step.updates if share > 0 else ():
            if decay := self._decays.get(update.weight):
                self._fading(update.weight).mul_(1 - decay * step.rate * share)
