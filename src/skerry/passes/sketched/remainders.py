"""What a site's gradients still hold that no pass has carried, rounding errors included."""

import torch
from torch import Tensor

from skerry.passes.sketched.descent import Descent
from skerry.tensors.addends import Values

CLIP = 4.0  # the largest gradient, in the site's recent typical ones: a huge one would fill a hundred passes


class Remainders:
    def __init__(self, descent: Descent, kept: float) -> None:
        self._descent, self._kept, self._typical_norm = descent, kept, 0.0
        self._unsent = [block.weights.new_zeros(block.shape) for block in descent.blocks]

    def values(self, gradients: dict[str, Tensor], rows: int) -> Values:
        """Adds gradients that are summed over this many rows, and gives the site's values for this pass."""
        parts, norm = [], float(torch.nn.utils.get_total_norm(list(gradients.values()))) / rows
        allowed = min(norm, CLIP * self._typical_norm or norm)
        self._typical_norm += (allowed - self._typical_norm) * (0.2 if self._typical_norm else 1)
        factor = (allowed / norm if norm else 1.0) / rows
        for block, unsent in zip(self._descent.blocks, self._unsent, strict=True):
            gradient = block.of(gradients[block.name]) if block.name in gradients else torch.zeros_like(unsent)
            unsent.mul_(self._kept).add_(gradient, alpha=factor)
            parts += block.sketch.project(unsent, *block.sides) if block.sketch else []
            if block.last_step:
                left, right = block.last_step
                parts.append(factor * (left @ gradient).flatten().dot(right.flatten()).view(1))
        values: Values = torch.cat(parts).cpu().numpy() / self._descent.units
        return values

    def remove(self, sent: Values) -> None:
        for block, unsent, parts in zip(self._descent.blocks, self._unsent, self._descent.split(sent), strict=True):
            if block.sketch:
                factors = block.sketch.factors([torch.from_numpy(part).to(unsent) for part in parts.values()])
                left, right = (side.restore(factor) for side, factor in zip(block.sides, factors, strict=True))
                unsent.addmm_(left.T, right, alpha=-1)
