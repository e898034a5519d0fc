"""Finds and refuses a constraint that training puts on the weights without a `project`. The passes would break it.

One that acts in or after a step shows in what becomes of huge `Shadows`, long before it is reached. One that acts
rarely, or behind an `if`, shows as a measure of a tensor that the loop keeps changing to the same value.
"""

from collections import Counter
from collections.abc import Mapping
from contextlib import ExitStack

import torch
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.utils._python_dispatch import _get_current_dispatch_mode

from skerry.learning.optimizer import FleetSGD
from skerry.tasks.projection import unstated_constraint
from skerry.tasks.tracing.rewrites import Projection
from skerry.trainer.shadows import Shadows

SHADOWED_BATCHES = 31
SAME, REPEATS = 1e-6, 3  # of a measure, which rounding may leave; and how often in a row it must come again
WIDEST = 1e4  # a wider bound only guards against an explosion


class Bounds:
    def __init__(self, model: nn.Module) -> None:
        self.found: str | None = None  # the name of a weight that is held to one
        self.is_lenient = False  # in a run that began while constraints were still inferred
        trained = ((name, weight) for name, weight in model.named_parameters() if weight.requires_grad)
        self.names: dict[Tensor, str] = {} if Projection.on(model) else {weight: name for name, weight in trained}
        self._seen: dict[Tensor, tuple[Tensor, Tensor]] = {}  # what the loop last made of each measure, and how often
        self._batches, self._shrunk = 0, Counter[Tensor]()
        self._shadows: Shadows | None = None
        self._open, self._random = ExitStack(), torch.Generator()

    def before_step(self, optimizer: Optimizer) -> None:
        is_due = self.names and self._batches < SHADOWED_BATCHES and not isinstance(optimizer, FleetSGD)
        if is_due and _get_current_dispatch_mode() is None:  # the user's own would be left out of turn
            self._shadows = self._open.enter_context(Shadows(self.names, self._random))

    def end_batch(self) -> None:
        """Once is no habit: a loop may load some weights."""
        self._open.close()
        shadows, self._shadows, self._batches = self._shadows, None, self._batches + 1
        if shadows:
            self._shrunk.update(each for each in self.names if (shadows.of(each.detach()).abs() < WIDEST).any())
            self.found = next((self.names[each] for each, times in self._shrunk.items() if times > 1), self.found)

    def note(self, before: Mapping[Tensor, Tensor]) -> None:
        """Takes the earlier values of the weights that the loop has just changed."""
        held, is_reloaded = [], False
        for weight, old in before.items():
            now, then = _measures(weight.detach()), _measures(old)
            last, repeats = self._seen.get(weight, (now * torch.nan, torch.zeros_like(now)))
            is_moved, is_same = ~now.isclose(then, 100 * SAME, 0), now.isclose(last, SAME, 0)
            repeats = torch.where(is_moved, (repeats + 1) * is_same, repeats)
            self._seen[weight] = torch.where(is_moved | last.isnan(), now, last), repeats
            held += [weight] * bool((is_moved & (repeats >= REPEATS)).any())
            is_reloaded |= bool(is_same.all()) and bool(((weight > weight.min()) & (weight < weight.max())).any())
        self.found = self.names[held[0]] if held and not is_reloaded else self.found

    def check(self) -> None:
        if self.found and not self.is_lenient:
            raise unstated_constraint(self.found)


def _measures(values: Tensor) -> Tensor:
    """The number of zeros. Then the extremes of the values, and of the sums and lengths of rows, columns and all."""
    rows = values.double().reshape(len(values) if values.ndim else 1, -1)
    parts = [rows, *(each for lines in (rows, rows.T, rows.view(1, -1)) for each in (lines.sum(1), lines.norm(dim=1)))]
    return torch.stack([(rows == 0).sum().double(), *(end for part in parts for end in part.aminmax())]).cpu()
