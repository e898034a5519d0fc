"""The mean gradient of several batches, which one update of the optimizer then follows."""

from collections.abc import Iterable

import torch
from torch import Tensor

UNSOUND = "its gradient is missing, NaN or infinite"


class GradientMean:
    def __init__(self, parameters: Iterable[Tensor]) -> None:
        self.parameters = list(parameters)
        self.count = 0
        self._sums: dict[Tensor, Tensor] = {}

    def add(self, *, copy: bool = False) -> bool:
        """Take the parameters' gradients away from them. Returns False, and keeps nothing, unless all are finite."""
        gradients = {p: p.grad for p in self.parameters if p.grad is not None}
        for parameter in gradients:
            parameter.grad = None
        if not are_finite(gradients.values()):
            return False
        for parameter, gradient in gradients.items():
            if parameter in self._sums:
                self._sums[parameter] += gradient
            else:
                self._sums[parameter] = gradient.to(torch.promote_types(gradient.dtype, torch.float32), copy=copy)
        self.count += 1
        return True

    def release(self) -> bool:
        """Give the parameters the mean as their gradients, and start anew. Returns whether there was any."""
        for parameter, total in self._sums.items():
            parameter.grad = (total.div_(self.count) if self.count > 1 else total).to(parameter.dtype)
        count = self.count
        self.clear()
        return count > 0

    def clear(self) -> None:
        self.count, self._sums = 0, {}


def are_finite(gradients: Iterable[Tensor]) -> bool:
    """A sum is finite only if all of its terms are, and is the quickest way to read them."""
    sums = [(each.coalesce().values() if each.is_sparse else each).sum(dtype=torch.float32) for each in gradients]
    return not sums or bool(torch.stack([each.to(sums[0].device) for each in sums]).isfinite().all())
