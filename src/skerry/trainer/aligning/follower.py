"""Does what the daemon says from the average to the seal: takes the site's turns, and scores the fleet's models.

Between turns it only waits, and holds nothing but the model.
"""

from collections.abc import Callable

from msgspec.structs import replace

from skerry.daemon.folder import StateFolder
from skerry.fleet.bundle import Bundle
from skerry.formats.plan import AlignSchedule
from skerry.linux import release_freed_memory, uncontended_s
from skerry.merge.align.contradiction import Finding, Fit
from skerry.merge.align.dialogue import Again, Begin, End, Errand, Load, Offer, Order, Pass, Rest, Score, Totals
from skerry.passes.sketched.aligner import Aligner
from skerry.passes.sketched.feeder import Feeder
from skerry.passes.source.task_gradients import TaskGradients
from skerry.tensors import correction
from skerry.tensors.files import StoredState
from skerry.tensors.state import State
from skerry.trainer.aligning.current import is_due, keep_current
from skerry.trainer.aligning.judging import judge
from skerry.trainer.aligning.unmoved import unmoved_in
from skerry.trainer.aligning.visiting import Visitor
from skerry.trainer.initial import initial_weights
from skerry.trainer.stored_record import read_record, write_record
from skerry.trainer.trainee import Trainee


class Follower:
    """`exchange` sends an offer to the daemon, and waits for its order. It gives None once there is a final model.

    `report` tells the daemon that the trainer is at work, or a slow one would be taken to hang while it scores.
    """

    def __init__(
        self,
        bundle: Bundle,
        trainee: Trainee,
        exchange: Callable[[Offer], Order | None],
        report: Callable[[], None] = lambda: None,
    ) -> None:
        self._bundle, self._trainee, self._exchange, self._report = bundle, trainee, exchange, report
        self._schedule = bundle.plan.align
        self._aligner: Aligner | None = None
        self._feeder: Feeder | None = None
        self._visitor: Visitor | None = None
        self._fit: Fit | None = None
        self._record = read_record(bundle)
        trainee.mixer.pass_suspicion, trainee.is_barred = self._record.suspicion, self._record.is_barred

    @property
    def is_due(self) -> bool:
        """Whether the daemon may yet have work for it."""
        return self._schedule is not None

    def follow(self, gradients: TaskGradients | None) -> None:
        offer, self._visitor, self._feeder = Offer(), None, None
        gradients = gradients if self._bundle.plan.training.hides(self._trainee.rows) else None
        while (schedule := self._schedule) and (order := self._exchange(offer)):
            offer = self._obey(order, offer, schedule, gradients)
            is_awaited = isinstance(order, Load | Pass)
            del order
            if (offer.tag is None or offer.handover) and not is_awaited:
                self._rest()

    def finish(self) -> None:
        self._aligner = self._feeder = self._visitor = self._schedule = None

    def _rest(self) -> None:
        if self._aligner:
            self._aligner.rest()
        release_freed_memory()

    def _obey(self, order: Order, offer: Offer, schedule: AlignSchedule, gradients: TaskGradients | None) -> Offer:
        plan, trainee = self._bundle.plan, self._trainee
        if isinstance(order, Rest):
            return Offer()
        if isinstance(order, Errand):
            self._visitor = self._visitor or Visitor(self._bundle, trainee, self._average(), gradients)
            if isinstance(order, Pass):
                self._count(order.steering.left_out.get(self._bundle.index))
            with trainee.model.register_forward_hook(_Hook(self._report)):
                return self._visitor.obey(order, _timer)
        self._visitor = None
        if isinstance(order, Score):
            model = average = self._average()
            model = average if order.correction is None else correction.apply(average, order.correction, plan.layout)
            with trainee.model.register_forward_hook(_Hook(self._report)):
                sums = judge(
                    self._bundle, trainee.model, trainee.rows, gradients, average, model, adjusts=order.adjusts
                )
            return Offer(scores=self._record.counted(sums))
        aligner = self._aligner = self._aligner or self._start(schedule)
        match order:
            case Begin():
                trainee.model.zero_grad()
                aligner.expect_classes(any(trainee.classes.shares))
                aligner.begin(order.turn, order.correction, order.state)
                offer = Offer(order.tag)
            case Totals():
                aligner.apply(order.totals, order.progress, order.missed)
                trainee.mixer.pass_suspicion = aligner.suspicion or self._record.suspicion
                aligner.finding, aligner.present = order.finding, order.present
                offer = Offer(offer.tag, offer.passes + 1, order.lineage)
                if order.wanted and gradients and is_due(order.passes, schedule.sums.site_passes):
                    name = f"{offer.tag}-{order.lineage.hex()}"
                    with aligner.showing() as moved, trainee.model.register_forward_hook(_Hook(self._report)):
                        keep_current(self._bundle, trainee, gradients, name, order.passes, moved)
            case Again():
                offer = Offer(offer.tag, offer.passes, offer.lineage)
            case End():
                handover = aligner.end()
                return replace(
                    offer, addends=None, report=handover.report, handover=(handover.correction, handover.state)
                )
        if order.wanted and gradients and not aligner.done:
            self._feeder = self._feeder or Feeder(gradients)
            if aligner.finding:
                with trainee.model.register_forward_hook(_Hook(self._report)):
                    if self._feeder.clears(aligner, plan.training.least_rows):
                        self._fit = None  # which ends the daemon's finding too
            self._feeder.add_to(aligner, _timer(schedule.gradient_s))
            offer.addends = aligner.addends(gradients.withheld_loss)
            offer.has_failed = not offer.addends
            if not isinstance(order, Again):
                self._count(aligner.finding)
            if offer.addends and (number := aligner.fit_due()) is not None:
                self._fit = self._feeder.fit(number, plan.training.least_rows)
            offer.fit = self._fit
        return replace(offer, done=aligner.done, report=aligner.report())

    def _count(self, finding: Finding | None) -> None:
        mixer = self._trainee.mixer
        self._record.add(finding)
        mixer.pass_suspicion = self._record.suspicion or mixer.pass_suspicion
        self._trainee.is_barred = self._record.is_barred
        write_record(self._bundle, self._record)

    def _start(self, schedule: AlignSchedule) -> Aligner:
        plan, trainee = self._bundle.plan, self._trainee
        return Aligner(
            schedule.sums,
            trainee.model,
            self._average(),
            initial_weights(self._bundle),
            rows=trainee.rows,
            seed=plan.seed,
            sites=len(plan.sites),
            pretrained=plan.parent is not None,
            unmoved=unmoved_in(self._bundle),
        )

    def _average(self) -> State:
        return StoredState(StateFolder(self._bundle.state_dir).average)


class _Hook:
    """A loss or a metric may copy the model while it has this hook, and the copy's does nothing."""

    def __init__(self, call: Callable[[], None] = lambda: None) -> None:
        self._call = call

    def __call__(self, *_: object) -> None:
        self._call()

    def __reduce__(self) -> tuple[type["_Hook"], tuple[()]]:
        return _Hook, ()


def _timer(seconds: float) -> Callable[[], bool]:
    """Sites that share a machine do not take fewer rows for it. One that waits for its device or its disk does."""
    deadline_s = uncontended_s() + seconds
    return lambda: uncontended_s() < deadline_s
