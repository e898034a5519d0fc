"""The bounds that a loop or an optimizer holds its weights to, and whether those outlast standardising.

Both act on the standardised weights, and the final model has others. A bound shows as a measure of a tensor, such as
its largest value or its sum, that the loop keeps changing to the same value. Decay does not do that. One that is set
inside a step, or has not been reached, shows in what becomes of huge `Shadows` from the step to the end of its batch.
"""

from contextlib import ExitStack

import torch
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.utils._python_dispatch import _get_current_dispatch_mode

from skerry.errors import BadInput
from skerry.formats.structure import Scaling
from skerry.learning.optimizer import FleetSGD
from skerry.tasks.conversion import scalers_of
from skerry.tasks.scaling.standardized import Standardized
from skerry.tensors.scales import is_identity
from skerry.trainer.shadows import Shadows

SAME, REPEATS = 1e-6, 3  # of a measure, which rounding may leave; and how often in a row it must come again
WIDEST = 1e4  # a wider bound only guards against an explosion


class Bounds:
    def __init__(self, model: nn.Module) -> None:
        self._scalers = [] if isinstance(model, Standardized) else scalers_of(model)
        scaled = {name for scaler in self._scalers for pair in scaler.scaling.weights for name in pair}
        trained = ((name, weight) for name, weight in model.named_parameters() if weight.requires_grad)
        self._names: dict[Tensor, str] = {weight: name for name, weight in trained if name in scaled}
        self._seen: dict[str, tuple[Tensor, Tensor]] = {}  # what the loop last made of each measure, and how often
        self._found: dict[str, bool] = {}  # whether more is held than signs and zeros
        self.is_watching = False
        self._shadows: Shadows | None = None
        self._open, self._random = ExitStack(), torch.Generator()

    def before_step(self, optimizer: Optimizer) -> None:
        if not (self.is_watching and self._scalings) or isinstance(optimizer, FleetSGD):
            return
        if _get_current_dispatch_mode() is None:  # the user's own would be left out of turn
            self._shadows = self._open.enter_context(Shadows(self._names, self._random))

    def end_batch(self) -> None:
        """Values that were copied in from elsewhere are the same in a weight and its shadow."""
        self._open.close()
        shadows, self._shadows = self._shadows, None
        if shadows is None:
            return
        for weight, name in self._names.items():
            shadow = shadows.of(values := weight.detach())
            if (is_held := (shadow.abs() < WIDEST) & ((shadow != values) | (shadow == 0))).any():
                self._found[name] = self._found.get(name, False) or bool(shadow[is_held].any())

    @property
    def _scalings(self) -> list[Scaling]:
        return [each.scaling for each in self._scalers if not is_identity(each.values.numpy())]

    def note(self, weight: Tensor, before: Tensor) -> None:
        if (name := self._names.get(weight)) is None:
            return
        now, then = _measures(weight.detach()), _measures(before)
        last, repeats = self._seen.get(name, (now * torch.nan, torch.zeros_like(now)))
        is_moved = ~now.isclose(then, 100 * SAME, 0)
        repeats = torch.where(is_moved, (repeats + 1) * now.isclose(last, SAME, 0), repeats)
        self._seen[name] = torch.where(is_moved, now, last), repeats
        if (is_held := is_moved & (repeats >= REPEATS)).any():
            self._found[name] = self._found.get(name, False) or bool((is_held & (now != 0))[1:].any())

    def check(self) -> None:
        """Signs and zeros outlast a factor for each column or row. They do not outlast a shift, or a mix of columns."""
        for scaling in self._scalings:
            for weight, bias in scaling.weights:
                keeps_signs = (scaling.shifts or scaling.outputs) and not self._found.get(weight)
                if name := bias if bias in self._found else weight if weight in self._found and not keeps_signs else "":
                    raise BadInput(
                        f"Training holds {name} to a bound, but skerry standardises that layer, so the final model "
                        "would break it. If the bound is meant for raw units, set standardize = false under "
                        "[training]. Otherwise wrap the model in skerry.Standardized, and bound the one inside."
                    )


def _measures(values: Tensor) -> Tensor:
    """The number of zeros. Then the extremes of the values, and of the sums and lengths of rows, columns and all."""
    rows = values.double().reshape(len(values) if values.ndim else 1, -1)
    parts = [rows, *(each for lines in (rows, rows.T, rows.view(1, -1)) for each in (lines.sum(1), lines.norm(dim=1)))]
    return torch.stack([(rows == 0).sum().double(), *(end for part in parts for end in part.aminmax())]).cpu()
