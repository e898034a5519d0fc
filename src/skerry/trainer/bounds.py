"""Finds and refuses a constraint that training puts on the weights without a `project`. The passes would break it.

One that acts in an optimizer of the user's own, or after any step of the first batches, shows in what becomes of huge
`Shadows`, long before it is reached. One that the loop applies rarely, or behind an `if`, shows as a measure of a
tensor that it keeps changing to the same value.
"""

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
REPEATS_BY_LOT = 32
AGAIN = 0.25  # of the values that are made small. A bound on one side takes a half, by lot


class Bounds:
    def __init__(self, model: nn.Module) -> None:
        self.found: str | None = None  # the name of a weight that is held to one
        self.is_lenient = False  # in a run that began while constraints were still inferred
        trained = ((name, weight) for name, weight in model.named_parameters() if weight.requires_grad)
        self.names: dict[Tensor, str] = {} if Projection.on(model) else {weight: name for name, weight in trained}
        self._seen: dict[Tensor, tuple[Tensor, Tensor]] = {}  # what the loop last made of each measure, and how often
        self._left: dict[Tensor, Tensor] = {}  # all measures, after its last change
        self._goes_back = False  # to earlier weights, which in a lone value looks like a bound
        self._repeats = REPEATS
        self._batches, self._shrunk = 0, dict[Tensor, Tensor]()  # the values that were last made small
        self._shadows: Shadows | None = None
        self._open, self._random = ExitStack(), torch.Generator()

    def before_step(self, optimizer: Optimizer, *, moves: bool = True) -> None:
        if not self.names or isinstance(optimizer, FleetSGD):
            return
        is_due = self._batches < SHADOWED_BATCHES or (moves and _runs_users_code(optimizer))
        if is_due and _get_current_dispatch_mode() is None:  # the user's own would be left out of turn
            self._shadows = self._open.enter_context(Shadows(self.names, self._random))

    def after_step(self) -> None:
        if self._batches >= SHADOWED_BATCHES:
            self._close()

    def end_batch(self) -> None:
        self._batches += 1
        self._close()

    def _close(self) -> None:
        """A bound holds the same values again. A loop may reset some weights once, and others later."""
        self._open.close()
        shadows, self._shadows = self._shadows, None
        for weight, name in reversed(self.names.items()):
            if shadows and (shrunk := shadows.shrunk(weight.detach())).any():
                if weight in self._shrunk and (shrunk & self._shrunk[weight]).sum() > AGAIN * shrunk.sum():
                    self.found = name
                self._shrunk[weight] = shrunk

    def note_return(self, weight: Tensor, stepped: Tensor, unstepped: Tensor) -> None:
        """A loop that gives unlike values their last ones back undoes steps, and so hits an extreme by chance."""
        changed = (values := weight.detach()) != stepped
        if values[changed].equal(unstepped[changed]) and len(torch.unique(values[changed])) > 2:
            self._repeats = REPEATS_BY_LOT

    def note(self, before: Mapping[Tensor, Tensor]) -> None:
        """Takes the earlier values of the weights that the loop has just changed."""
        held = {}  # and whether all of it is as the loop last left it
        for weight, old in before.items():
            now, then = _measures(weight.detach()), _measures(old)
            last, repeats = self._seen.get(weight, (now * torch.nan, torch.zeros_like(now)))
            is_moved, is_same = ~now.isclose(then, 100 * SAME, 0), now.isclose(last, SAME, 0)
            repeats = torch.where(is_moved, (repeats + 1) * is_same, repeats)
            self._seen[weight] = torch.where(is_moved | last.isnan(), now, last), repeats
            is_back = weight in self._left and now.allclose(self._left[weight], SAME, 0)
            self._left[weight] = now
            if (is_moved & (repeats >= self._repeats)).any():
                held[self.names[weight]] = is_back
            self._goes_back |= is_back and bool(((weight > weight.min()) & (weight < weight.max())).any())
        self.found = next((name for name, is_back in held.items() if not (is_back and self._goes_back)), self.found)

    def check(self) -> None:
        if self.found and not self.is_lenient:
            raise unstated_constraint(self.found)


def _runs_users_code(optimizer: Optimizer) -> bool:
    is_torchs = type(optimizer).__module__.startswith("torch.optim")
    return not is_torchs or bool(optimizer._optimizer_step_pre_hooks or optimizer._optimizer_step_post_hooks)


def _measures(values: Tensor) -> Tensor:
    """The number of zeros. Then the extremes of the values, and of the sums and lengths of rows, columns and all."""
    rows = values.double().reshape(len(values) if values.ndim else 1, -1)
    parts = [rows, *(each for lines in (rows, rows.T, rows.view(1, -1)) for each in (lines.sum(1), lines.norm(dim=1)))]
    return torch.stack([(rows == 0).sum().double(), *(end for part in parts for end in part.aminmax())]).cpu()
