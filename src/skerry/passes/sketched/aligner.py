"""One site's side of aligning, as a passive object that the trainer drives.

A turn runs from `begin` to `end`. In each of its passes the trainer runs `wanted_rows` rows through the model and calls
`add_gradient` after each batch, hands in the `addends`, and gives the members' totals to `apply`. Everything that they
share is a function of the hand-over and the totals alone, so a site that is behind only calls `begin` and `apply`.
"""

import math
from collections.abc import Callable, Collection, Container, Iterator, Sequence
from contextlib import contextmanager

import numpy as np
import torch
from torch import Tensor, nn

from skerry.fleet.cells import CELL_SIZE
from skerry.formats.align import AlignPlan, Turn, TurnReport
from skerry.formats.class_shares import Present, Unrecorded
from skerry.learning.influence.gauge import FIRST_LOSS, logarithm
from skerry.learning.influence.readings import PassGauge
from skerry.learning.masks import size_of
from skerry.merge.align.contradiction import FIRST_PROGRESS, Finding
from skerry.passes.sketched.judge import JUDGE_EVERY, Losses
from skerry.passes.sketched.remainders import Remainders
from skerry.passes.sketched.shared import AVERAGE, START, Handover, SharedModel
from skerry.passes.sketched.slices import deal, gather
from skerry.tensors.addends import Values, decode
from skerry.tensors.state import State

WithheldLoss = Callable[[], tuple[float, int]]  # the summed loss of the site's withheld rows, and their number

LEAST_ROWS, MOST_ROWS = 16, 2048  # of one site in one pass
ROWS_POWER = 0.25  # a batch's gradient falls with the root of its rows if it is all noise, and not at all if none is
LARGEST = 1e20
WILD = 1000.0  # times the average's loss: a site abstains from judging such a pass, and if all do, it is not kept


@contextmanager
def _plain_arithmetic() -> Iterator[None]:
    """A user's loop may have turned on autocast around everything."""
    with torch.no_grad(), torch.autocast("cpu", enabled=False), torch.autocast("cuda", enabled=False):
        yield


class Aligner:
    """Build it once, and keep it between turns: it remembers how the site's rows scored then. `begin` sets `model`.

    `rows` is the site's weight, and `sites` the fleet's size. Simulated sites save work by passing one `shared` model,
    on which they all take their gradients.
    """

    def __init__(
        self,
        plan: AlignPlan,
        model: nn.Module,
        average: State,
        initial: State,
        *,
        rows: int,
        seed: int,
        sites: int = 0,
        pretrained: bool = False,
        unmoved: Collection[str] = (),
        shared: SharedModel | None = None,
    ) -> None:
        self.round = 0  # the passes of this turn that have been applied
        self._plan, self._rows, self._is_sharing = plan, rows, shared is not None
        self._shared = shared or SharedModel(
            plan, model, average, initial, seed, sites=sites, pretrained=pretrained, unmoved=unmoved
        )
        self.showing = self._shared.showing
        self._remainders: Remainders | None = None
        self._sent: list[bytes] = []
        self._has_sent_gradients = self._has_sent_reading = False
        self._gradients: dict[str, Tensor] = {}
        self._gradient_rows, self._loss_sum = 0, 0.0
        self.asks_to_adjust = False  # for the glue to set, if the task has any class anywhere
        self.finding: Finding | None = None  # likewise: why the site is to add no gradient and no loss
        self.present: Present = ()  # likewise
        self.own_unrecorded: Unrecorded = ()  # likewise
        self._scored_with: Unrecorded = ()
        self._measured: int | None = None
        self._withheld_losses: dict[int, float] = {}  # by pass of this turn
        self._earlier_losses: tuple[float, float] | None = None
        self._gauge = PassGauge(self._shared.parameters, pretrained)

    @property
    def suspicion(self) -> str | None:
        """Why the site has had to hold its gradients to those of the other members."""
        return self._gauge.suspicion

    def expect_classes(self, has_classes: bool) -> None:
        """More can be told from the size of a classifier's loss than from another's."""
        self._gauge.has_classes = has_classes

    @property
    def turn(self) -> Turn:
        return self._shared.turn

    @property
    def done(self) -> bool:
        return self._shared.done

    @property
    def adjusts(self) -> bool:
        """Whether the fleet's loss is adjusted for each site's mix of classes."""
        return bool(self._shared.notes.adjusts)

    @property
    def unrecorded(self) -> Unrecorded:
        return self._shared.notes.unrecorded

    @property
    def wanted_rows(self) -> int:
        """For this pass's gradient. Fewer will do when time is short."""
        if self.done:
            return 0
        shared = self._shared
        weight = shared.weight or shared.notes.fleet_rows * self.turn.share or self._rows * CELL_SIZE
        return min(self._rows, MOST_ROWS, max(LEAST_ROWS, math.ceil(shared.pass_rows * self._rows / weight)))

    @_plain_arithmetic()
    def begin(self, turn: Turn, correction: Sequence[bytes] = (), state: Sequence[bytes] = ()) -> None:
        """From what the turn before handed over, or from the average. It may be called at any time, to start anew."""
        losses, self._remainders, self._sent = self._withheld_losses, None, []
        if 0 in losses and self.round:
            self._earlier_losses = losses[0], losses[max(losses)]
        self._withheld_losses = {each: losses[each] for each in (AVERAGE, START) if each in losses}
        self._gauge.forget()
        self.present = ()
        if not self._is_sharing:
            self._shared.begin(turn, correction, state)
        self._remainders = Remainders(self._shared.descent, self._plan.settings.kept)
        self.round, self._gradients, self._gradient_rows, self._loss_sum = 0, {}, 0, 0.0

    @_plain_arithmetic()
    def add_gradient(self, rows: int, loss: float = math.nan) -> bool:
        """Take the gradient of a batch's mean `loss` out of `.grad`. Returns False if it was refused as unsound."""
        gradients = {}
        self._shared.resting.drop_gradients()
        for name, parameter in self._shared.parameters.items():
            if parameter.grad is not None:
                gradients[name], parameter.grad = parameter.grad.to_dense().float().contiguous(), None
        if not gradients or not math.isfinite(size_of(gradients.values())) or self._shared.has_exploded:
            return False
        was_correcting = self._gauge.is_correcting
        self._gauge.hold(gradients, loss, rows**ROWS_POWER)
        self._forget_if_new(was_correcting)
        for name, gradient in gradients.items():
            earlier = self._gradients.get(name)
            self._gradients[name] = gradient.mul_(rows) if earlier is None else earlier.add_(gradient, alpha=rows)
        self._gradient_rows, self._loss_sum = self._gradient_rows + rows, self._loss_sum + rows * loss
        return True

    def fit_due(self) -> int | None:
        """Not None if the site is to measure its `Fit` in this pass. Members that do so together get one number."""
        turn, every = self.turn, max(JUDGE_EVERY, math.ceil(FIRST_PROGRESS * self._plan.site_passes))
        progress = turn.start + (turn.end - turn.start) * self.round / turn.passes
        number = turn.number << 16 | self.round // every
        if number == self._measured or progress < FIRST_PROGRESS or self._shared.notes.is_surveying:
            return None
        self._measured = number
        return number

    def unscored_passes(self) -> Iterator[int]:
        """Those whose withheld loss this pass still needs. The model holds each in turn, in eval mode."""
        shared = self._shared
        if self._scored_with != self.unrecorded:  # the loss has changed
            self._scored_with, self._withheld_losses, self._earlier_losses = self.unrecorded, {}, None
        for each in (START, AVERAGE, shared.judge.best_pass, self.round) if shared.is_judged else ():
            if each not in self._withheld_losses:
                with shared.evaluating(each):
                    yield each

    def add_withheld_loss(self, of_pass: int, total: float, rows: int) -> None:
        if rows and not self._shared.has_exploded:
            self._withheld_losses[of_pass] = total / rows
            if of_pass == START:
                self._gauge.reading[FIRST_LOSS] = logarithm(total / rows)

    @_plain_arithmetic()
    def addends(self, withheld_loss: WithheldLoss | None = None) -> list[bytes] | None:
        """One for each slice of this pass, or None to sit it out. Call it at most once a pass."""
        if self._remainders is None or not self._gradient_rows:
            return None
        shared, size = self._shared, self._plan.each_pass
        self._has_sent_gradients, self._has_sent_reading = not shared.notes.is_surveying, False
        if shared.notes.is_surveying:
            asks = np.array([self.asks_to_adjust], np.float32)
            exact = [self._with_reading(asks)] if shared.notes.adjusts is None else []
            self._sent = deal(exact, shared.norms.take(), self._rows, size)
            return self._sent
        if self.finding:
            self._remainders, self._gradients = Remainders(shared.descent, self._plan.settings.kept), {}
        values = self._remainders.values(self._gradients, self._gradient_rows)
        self._gradients = {}
        if shared.is_judged:
            exact = [self._with_reading(np.array(self._losses(withheld_loss), np.float32))]
        else:
            own = np.array(self.own_unrecorded[: shared.counted_classes], np.float32) / self._rows
            exact = [np.concatenate([shared.ranges.take(shared.notes.steps), own])]
        addends = self._sent = deal(exact, values, self._rows, size)
        self._remainders.remove(gather(addends, len(values)).rounded)
        return addends

    @_plain_arithmetic()
    def apply(self, totals: Sequence[bytes], progress: float, missed: Container[int] = ()) -> None:
        """Finish this pass. `progress` is the agreed share of this turn that is then over.

        The site's addends for the `missed` slices are not in the totals, and go back into its remainders.
        """
        shared, sent, self._sent = self._shared, self._sent, []
        if self._remainders and sent and missed and self._has_sent_gradients:
            unsent = [addend if number in missed else b"" for number, addend in enumerate(sent)]
            self._remainders.remove(-gather(unsent, len(shared.descent.units)).rounded)
        if sent and self._has_sent_reading and (total := decode(totals[0])):
            was_correcting = self._gauge.is_correcting
            self._gauge.take(total.exact[-self._gauge.size :], holds_own=0 not in missed)
            self._forget_if_new(was_correcting)
        if shared.round == self.round:
            shared.apply(totals, progress)
        self.round, self._gradients, self._gradient_rows, self._loss_sum = shared.round, {}, 0, 0.0

    @_plain_arithmetic()
    def end(self) -> Handover:
        """Stops, and rounds what the model holds. Members' chunks may differ in a few places."""
        self._remainders = None
        return self._shared.end()

    def rest(self) -> None:
        """Frees the memory of a turn that has ended, or is given up. Only `begin` may follow."""
        self._remainders, self._sent, self._gradients = None, [], {}
        self._shared.rest()

    def report(self) -> TurnReport:
        """Of this turn so far."""
        return self._shared.report()

    def _with_reading(self, exact: Values) -> Values:
        """Each site's reading counts alike, whatever its weight."""
        size, reading = self._plan.each_pass, self._gauge.addend() / self._rows
        self._has_sent_reading = (
            exact.nbytes + reading.nbytes < min(size.addend_bytes, size.total_bytes) / size.slices / 2
        )
        return np.concatenate([exact, reading]) if self._has_sent_reading else exact

    def _forget_if_new(self, was_correcting: bool) -> None:
        """What a fault has left in the remainders could fill a hundred passes."""
        if self._remainders and self._gauge.is_correcting and not was_correcting:
            self._remainders = Remainders(self._shared.descent, self._plan.settings.kept)

    def _losses(self, withheld_loss: WithheldLoss | None) -> Losses:
        shared, losses = self._shared, Losses(sites=1 / self._rows)
        if withheld_loss:
            for each in self.unscored_passes():
                self.add_withheld_loss(each, *withheld_loss())
        if self.finding or (self._gauge.has_other_units and self._gauge.is_correcting):
            return losses
        judged = shared.judge.best_pass, self.round, AVERAGE
        best, now, average = (self._withheld_losses.get(each, math.nan) for each in judged)
        known = [abs(each) for each in (average, shared.judge.average_loss) if each and abs(each) < LARGEST]
        limit, training = min(WILD * max(known, default=math.inf), LARGEST), self._loss_sum / self._gradient_rows
        if abs(training) < limit:
            losses = losses._replace(has_training=1, training=training)
        if not all(abs(each) < limit for each in (best, now, average)):
            return losses
        losses = losses._replace(has_withheld=1, withheld=now, best=best - now, average=average - now)
        if (earlier := self._earlier_losses) and all(abs(each) < limit for each in earlier):
            return losses._replace(has_earlier=1, earlier_in=earlier[0] - now, earlier_out=earlier[1] - now)
        return losses
