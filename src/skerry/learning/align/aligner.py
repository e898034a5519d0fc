"""One site's side of aligning, as a passive object that the trainer drives.

Round 0 is the preview, and each later round is a pass. In a round the trainer runs `wanted_rows` rows through the model
and calls `add_gradient` after each batch, hands in the `addends`, and gives the fleet's totals to `apply`. Everything
that sites share is a function of the totals alone, so a site that is behind only calls `apply`.
"""

import math
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager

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
from skerry.tensors.state import State

WithheldLoss = Callable[[], tuple[float, int]]  # the summed loss of the site's withheld rows, and their number

LEAST_ROWS, MOST_ROWS = 16, 2048  # of one site in one pass
LARGEST_LOSS = 1e20  # stands for any that is not finite


@contextmanager
def _plain_arithmetic() -> Iterator[None]:
    """A user's loop may have turned on autocast around everything."""
    with torch.no_grad(), torch.autocast("cpu", enabled=False), torch.autocast("cuda", enabled=False):
        yield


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
        rows: int,
        seed: int,
        sound: bool = True,
        pretrained: bool = False,
        shared: SharedModel | None = None,
    ) -> None:
        self.round = 0
        self._plan, self._rows = plan, rows
        self._shared = shared or SharedModel(plan, model, initial, seed, AlignSettings(), pretrained=pretrained)
        self._own = state_of(model) if sound else None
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
        share = math.ceil(self._shared.pass_rows * self._rows / self._shared.fleet_rows)
        return min(self._rows, MOST_ROWS, max(LEAST_ROWS, share))

    @_plain_arithmetic()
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

    def unscored_passes(self) -> Iterator[int]:
        """Those whose withheld loss this round still needs. The model holds each in turn, in eval mode."""
        shared, last = self._shared, self.round - 1
        for each in (shared.judge.best_pass, last) if shared.is_judged and not shared.is_surveying else ():
            if each not in self._withheld_losses:
                with shared.evaluating(best=each != last):
                    yield each

    def add_withheld_loss(self, of_pass: int, total: float, rows: int) -> None:
        if rows:
            self._withheld_losses[of_pass] = total / rows if abs(total / rows) < LARGEST_LOSS else LARGEST_LOSS

    @_plain_arithmetic()
    def addends(self, withheld_loss: WithheldLoss | None = None) -> list[bytes] | None:
        """One for each slice of this round, or None to sit it out. Call it at most once a round."""
        if not self.round:
            return self._shared.preview.addends(self._own, self._rows) if self._own else None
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

    @_plain_arithmetic()
    def apply(self, totals: Sequence[bytes], progress: float) -> None:
        """Finish this round. `progress` is the agreed share of aligning that is then over."""
        shared = self._shared
        if shared.round == self.round:
            shared.apply(totals, progress)
        if not self.round and shared.descent:
            self._remainders = Remainders(shared.descent, shared.settings.kept)
        self.round, self._gradients, self._gradient_rows, self._loss_sum = shared.round, {}, 0, 0.0

    def corrected(self, *, in_preview: bool) -> State:
        """The site's contribution. If no pass did any good, that is its own model.

        Where the preview holds the site's model, the best pass has counted it already, and is the contribution. Another
        site adds the correction, which is the best pass less the preview, to its own model.
        """
        shared = self._shared
        shared.norms.watch(False)
        if self._own and not shared.judge.best_pass:
            return self._own
        with shared.evaluating(best=True):
            state = dict(state_of(shared.model))
        if in_preview or not self._own:
            return state
        for name, preview in shared.start.items():
            own, best = self._own[name].astype(np.float32), state[name].astype(np.float32)
            with np.errstate(invalid="ignore"):
                # A variance is corrected by a factor, so that it stays positive.
                moved = best * (own + TINY) / (preview + TINY) if name.endswith("running_var") else best + own - preview
            state[name] = np.where(own == preview, best, moved).astype(state[name].dtype)
        return state

    def report(self) -> AlignReport:
        return self._shared.report()

    def _losses(self, withheld_loss: WithheldLoss | None) -> Losses:
        shared, losses = self._shared, Losses()
        if math.isfinite(self._loss_sum):
            losses = Losses(has_training=1, training=min(self._loss_sum / self._gradient_rows, LARGEST_LOSS))
        if withheld_loss:
            for each in self.unscored_passes():
                self.add_withheld_loss(each, *withheld_loss())
        best, now = (self._withheld_losses.get(each) for each in (shared.judge.best_pass, self.round - 1))
        # A loss that was not finite even at the best pass comes from a bad row, which must not veto every pass.
        if not shared.is_judged or best is None or now is None or best == LARGEST_LOSS:
            return losses
        return losses._replace(has_withheld=1, withheld=now, gain=best - now)
