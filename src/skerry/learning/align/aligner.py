"""One site's side of aligning, as a passive object that the trainer drives.

Round 0 is the preview, and each later round is a pass. In a round the trainer runs `wanted_rows` rows through the model
and calls `add_gradient` after each batch, hands in the `addends`, and gives the fleet's totals to `apply`. Everything
that sites share is a function of the totals alone, so a site that is behind only calls `apply`.
"""

import math
from collections.abc import Callable, Mapping, Sequence

import numpy as np
import torch
from torch import Tensor, nn

from skerry.formats.align import AlignPlan, AlignReport
from skerry.learning.align.class_mix import NO_EVIDENCE, ClassMix
from skerry.learning.align.judge import Losses
from skerry.learning.align.remainders import Remainders
from skerry.learning.align.settings import AlignSettings
from skerry.learning.align.shared import SharedModel
from skerry.learning.align.sketch import TINY
from skerry.learning.align.slices import deal, gather
from skerry.tasks.model import state_of
from skerry.tensors.addends import Values
from skerry.tensors.state import State

WithheldLoss = Callable[[], tuple[float, int]]  # the summed loss of the site's withheld rows, and their number

LEAST_ROWS, MOST_ROWS = 16, 2048  # of one site in one pass
LARGEST_LOSS = 1e20  # stands for any that is not finite


class Aligner:
    """Build it while `model` holds the site's own last weights. From the first `apply` it holds the shared ones.

    `rows` is the site's weight. A site without a sound model of its own passes `sound=False`. Simulated sites save work
    by passing one `shared` model, on which they all take their gradients.
    """

    def __init__(
        self,
        plan: AlignPlan,
        model: nn.Module,
        initial: State,
        *,
        site: int,
        sites: int,
        rows: int,
        seed: int,
        sound: bool = True,
        shared: SharedModel | None = None,
    ) -> None:
        self.round = 0
        self._plan, self._rows = plan, rows
        self._shared = shared or SharedModel(plan, model, initial, seed, AlignSettings())
        self._own, self._sound = dict(state_of(model) if sound else initial), sound
        self._remainders: Remainders | None = None
        self._gradients: dict[str, Tensor] = {}
        self._gradient_rows, self._loss_sum = 0, 0.0
        self.class_mix: ClassMix | None = None  # for the glue to set, if the loss could be adjusted
        self._withheld_losses: dict[int, float] = {}

    @property
    def done(self) -> bool:
        return self._shared.done

    @property
    def adjusts(self) -> bool:
        """Whether the fleet has found that the loss should be adjusted for each site's `class_mix`."""
        return bool(self._shared.adjusts)

    @property
    def wanted_rows(self) -> int:
        """For this round's gradient. Fewer will do when time is short."""
        if not self.round or self.done:
            return 0
        share = math.ceil(self._shared.settings.fleet_rows * self._rows / self._shared.fleet_rows)
        return min(self._rows, MOST_ROWS, max(LEAST_ROWS, share))

    @torch.no_grad()
    def add_gradient(self, rows: int, loss: float = math.nan) -> bool:
        """Take the gradient of a batch's mean `loss` out of `.grad`. Returns False if it was refused as unsound."""
        gradients = {}
        for name, parameter in self._shared.parameters.items():
            if parameter.grad is not None:
                gradients[name], parameter.grad = parameter.grad.to_dense().float().contiguous(), None
        if not gradients or not torch.stack([each.norm() for each in gradients.values()]).isfinite().all():
            return False
        for name, gradient in gradients.items():
            earlier = self._gradients.get(name)
            self._gradients[name] = gradient * rows if earlier is None else earlier.add_(gradient, alpha=rows)
        self._gradient_rows, self._loss_sum = self._gradient_rows + rows, self._loss_sum + rows * loss
        return True

    @torch.no_grad()
    def addends(self, withheld_loss: WithheldLoss | None = None) -> list[bytes] | None:
        """One for each slice of this round, or None to sit it out. Call it at most once a round."""
        if not self.round:
            return self._shared.preview.addends(self._own, self._rows) if self._sound else None
        if self._remainders is None or not self._gradient_rows:
            return None
        shared, size = self._shared, self._plan.each_pass
        if shared.is_surveying:
            evidence = self.class_mix.evidence(self._rows) if self.class_mix else NO_EVIDENCE
            return deal([evidence] if shared.adjusts is None else [], shared.norms.take(), self._rows, size)
        values = self._remainders.values(self._gradients, self._gradient_rows)
        addends = deal([np.array(self._losses(withheld_loss), np.float32)], values, self._rows, size)
        self._remainders.remove(gather(addends, len(values)).rounded)
        return addends

    @torch.no_grad()
    def apply(self, totals: Sequence[bytes], progress: float) -> None:
        """Finish this round. `progress` is the agreed share of aligning that is then over."""
        shared = self._shared
        if shared.round == self.round:
            shared.apply(totals, progress)
        if not self.round and shared.descent:
            self._remainders = Remainders(shared.descent, shared.settings.kept)
            self._keep_difference(shared.best)
        self.round, self._gradients, self._gradient_rows, self._loss_sum = shared.round, {}, 0, 0.0

    def corrected(self) -> State:
        """The site's own model, plus the best pass less the preview."""
        state = dict(self._own)
        self._shared.norms.watch(False)
        for name, best in self._shared.best.items():
            combine = np.multiply if self._is_variance(name) else np.add
            state[name] = np.asarray(combine(state[name], self._values(name, best)), self._shared.dtypes[name])
        teachers = self._shared.teachers if self._shared.judge.best_pass else {}
        state |= {copy: state[name].astype(self._shared.dtypes[copy]) for copy, name in teachers.items()}
        return state

    def report(self) -> AlignReport:
        return self._shared.report()

    def _keep_difference(self, preview: Mapping[str, Tensor]) -> None:
        """From here on, `_own` holds the site's weights less the preview. That spares a copy of the preview."""
        if not self._sound:
            self._own = dict(state_of(self._shared.model))
        for name, values in preview.items():
            own, shared = self._own[name], self._values(name, values)
            self._own[name] = (own + TINY) / (shared + TINY) if self._is_variance(name) else own - shared

    def _is_variance(self, name: str) -> bool:
        """Those are corrected by a factor, so that they stay positive whichever sites the commit averages."""
        return name in self._shared.norms.statistics and name.endswith("running_var")

    def _values(self, name: str, matrix: Tensor) -> Values:
        return matrix.cpu().numpy().reshape(self._own[name].shape)

    def _losses(self, withheld_loss: WithheldLoss | None) -> Losses:
        shared, losses = self._shared, Losses()
        if math.isfinite(self._loss_sum):
            losses = Losses(has_training=1, training=min(self._loss_sum / self._gradient_rows, LARGEST_LOSS))
        if withheld_loss is None or not shared.is_judged:
            return losses
        passes = shared.judge.best_pass, self.round - 1
        for each in passes:
            if each not in self._withheld_losses:
                with shared.evaluating(best=each != passes[1]):
                    total, rows = withheld_loss()
                if not rows:
                    return losses
                self._withheld_losses[each] = total / rows if abs(total / rows) < LARGEST_LOSS else LARGEST_LOSS
        best, now = (self._withheld_losses[each] for each in passes)
        return losses._replace(has_withheld=1, withheld=now, gain=best - now)
