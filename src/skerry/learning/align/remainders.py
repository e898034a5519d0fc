"""What a site's gradients still hold that no pass has carried, rounding errors included."""

import torch
from torch import Tensor

from skerry.learning.align.descent import Descent
from skerry.tensors.addends import Values

CLIP = 4.0  # the largest gradient, in the site's recent typical ones


class Remainders:
    def __init__(self, descent: Descent, kept: float) -> None:
        self._descent, self._kept, self._typical_norm = descent, kept, 0.0
        self._unsent = {name: torch.zeros_like(track.weights) for name, track in descent.tracks.items()}

    def values(self, gradients: dict[str, Tensor], rows: int) -> Values:
        """Adds gradients that are summed over this many rows, and gives the site's values for this pass."""
        parts, factor = [], self._clipping(gradients, rows) / rows
        for name, track in self._descent.tracks.items():
            unsent = self._unsent[name].mul_(self._kept)
            if (gradient := gradients.pop(name, None)) is not None:
                unsent.add_(gradient.view_as(unsent), alpha=factor)
            parts += track.sketch.project(unsent) if track.sketch else []
            if track.last_step is not None:
                slope = unsent.new_zeros(()) if gradient is None else gradient.view(-1).dot(track.last_step.view(-1))
                parts.append(slope.view(1) * factor)
        values: Values = torch.cat(parts).cpu().numpy() / self._descent.units
        return values

    def remove(self, sent: Values) -> None:
        for name, parts in self._descent.split(sent).items():
            if sketch := self._descent.tracks[name].sketch:
                unsent = self._unsent[name]
                sketch.add_to(unsent, [torch.from_numpy(part).to(unsent.device) for part in parts.values()], -1.0)

    def _clipping(self, gradients: dict[str, Tensor], rows: int) -> float:
        """One huge gradient would otherwise fill the site's addends for a hundred passes."""
        norm = float(torch.nn.utils.get_total_norm(list(gradients.values()))) / rows
        allowed = min(norm, CLIP * self._typical_norm or norm)
        self._typical_norm += (allowed - self._typical_norm) * (0.2 if self._typical_norm else 1)
        return allowed / norm if norm else 1.0
