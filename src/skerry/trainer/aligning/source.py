"""Where a site's gradients for aligning come from: its task, or a user's loop, which is watched while it trains."""

from collections.abc import Iterator
from contextlib import AbstractContextManager, nullcontext
from functools import partial
from itertools import islice
from typing import Any

from skerry.fleet.bundle import Bundle
from skerry.learning.align.class_shift import ClassShift
from skerry.learning.align.task_gradients import TaskGradients
from skerry.learning.retention import keeper
from skerry.learning.statistics.scales import UNJUDGED
from skerry.tasks.objective import Loss
from skerry.trainer.aligning.admission import contributors_of
from skerry.trainer.aligning.judging import Gradients
from skerry.trainer.aligning.loop_gradients import Loop, LoopGradients
from skerry.trainer.aligning.loop_losses import StandIn
from skerry.trainer.aligning.loop_rows import WithheldBatches, is_shuffled, split_loader
from skerry.trainer.feed import Batch, Feed, Loader
from skerry.trainer.initial import site_task
from skerry.trainer.intake import Intake
from skerry.trainer.optimizers import OptimizerWatch
from skerry.trainer.reporter import Reporter
from skerry.trainer.scoring import site_info, withholding_of
from skerry.trainer.trainee import Trainee
from skerry.validation.sample import JUDGING_SHARE, MOST_JUDGING, BatchSample, fewest_rows


class GradientSource:
    def __init__(
        self,
        bundle: Bundle,
        trainee: Trainee,
        intake: Intake,
        reporter: Reporter,
        watch: OptimizerWatch,
        loss: Loss | None,
    ) -> None:
        self._bundle, self._trainee, self._intake, self._reporter = bundle, trainee, intake, reporter
        self._watch, trainee.habits = watch, self
        self.loop: Loop | None = Loop(trainee.model, watch, loss, is_running=False)  # None where a task trains
        self._task_gradients: TaskGradients | None = None
        self._stand_in, self._sample = StandIn(partial(site_task, bundle), trainee.model), BatchSample(trainee.rows)
        self._batches: Iterator[Any] = iter(())
        self._loader: Loader[Any] = ()
        self._sampled: dict[str, Any] | None = None  # the feed's state after the sample's first batch
        self._is_sampling = self._is_shuffled = False
        self._withheld: WithheldBatches | BatchSample = BatchSample(0)

    def take_task(self, gradients: TaskGradients | None) -> None:
        self.loop, self._task_gradients = None, gradients
        if gradients:
            gradients.on_error = self._reporter.note_pass_error
            self._reporter.doubt = gradients.doubt

    def batches(self, loader: Loader[Batch]) -> Iterator[Any]:
        """Those to train on, which the passes go on with. A loop's rows are split here, and a task's already are."""
        plan = self._bundle.plan
        self._trainee.size.take_loader(loader)
        self._is_shuffled = is_shuffled(loader)
        if plan.align and self.loop:
            loader, withheld = split_loader(loader, withholding_of(self._bundle))
            if withheld:
                self._reporter.doubt, self._trainee.size.withheld_share = withheld.doubt, withheld.share
                withheld.in_range = self._intake.in_range
            self._withheld = self._sample if withheld is None else withheld
        self._loader = loader
        self._batches = self._intake.batches(self._trainee.feed.batches(loader, self._trainee.rows))
        return self._batches

    def watching(self, batch: Any) -> AbstractContextManager[None]:
        """Around the loop's work on each batch that trains."""
        if self.loop:
            keeper.see(self._trainee.model, batch)
        if self._samples:
            if not self._is_sampling:
                self._is_sampling, self._sampled = True, self._trainee.feed.state_dict()
            self._see(batch)
        lacks_loss = self._bundle.plan.align and self.loop and not self.loop.loss
        return self._stand_in.comparing(batch) if lacks_loss else nullcontext()

    def state_dict(self) -> dict[str, Any]:
        """What only training shows of a loop, and a program that is run again after the cutoff must still know."""
        bounds = self._watch.constraints.bounds
        state = {"found": [bool(self._watch.rivalry), bool(bounds.found)], "is_lenient": bounds.is_lenient}
        return state | {"has_matched": self._stand_in.has_matched, "sampled": self._sampled}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self._stand_in.has_matched, self._sampled = state["has_matched"], state["sampled"]
        has_rivals, has_constraints = state["found"]
        if has_rivals:
            self._watch.rivalry.note_found()
        bounds = self._watch.constraints.bounds
        bounds.is_lenient = state.get("is_lenient", True)
        if has_constraints and bounds.is_lenient and bounds.names:
            bounds.found = "its weights"

    def gradients(self, *, loop_is_running: bool) -> Gradients | None:
        bundle, trainee, reporter = self._bundle, self._trainee, self._reporter
        if trainee.may_show_a_row or trainee.refusal not in (None, UNJUDGED):
            return None
        trainee.suits = partial(self._intake.suits, self._batches)
        trainee.frozen.contributors = partial(contributors_of, bundle)
        if self._watch.constraints.bounds.found:
            reporter.problem = "it takes no part in aligning: training constrains its weights, and has no `project`"
            return None
        if not trainee.steps:
            self._intake.measure(self._batches)
        if (loop := self.loop) is None:
            self._sample_again()
            return self._task_gradients
        loop.is_running = loop_is_running
        if not (loop_is_running or loop.loss or loop.watch.rivalry):
            loop.loss = self._stand_in.loss(self._batches)
        self._sample_again()
        schedules = trainee.schedulers(loop.watch.optimizers)
        shift = ClassShift(partial(site_task, bundle), trainee.model, site_info(bundle))
        gradients = LoopGradients(loop, self._batches, self._withheld, schedules, shift, reporter.note_pass_error)
        gradients.task = partial(site_task, bundle) if self._is_shuffled else None
        if gradients.absence:
            reporter.problem = reporter.problem or f"it takes no part in aligning: {gradients.absence}"
        return gradients

    @property
    def _samples(self) -> bool:
        """Whether a sample of the batches that train stands in for withheld rows."""
        return self._withheld is self._sample or bool(self._task_gradients and self._task_gradients.is_stream)

    def _see(self, batch: Any) -> None:
        if self._task_gradients:
            self._task_gradients.see(batch[1], self._bundle.plan.training.batch_size)  # after the rows' indexes
        else:
            self._sample.see(batch, fewest_rows(batch, getattr(self._loader, "batch_size", None)))

    def _sample_again(self) -> None:
        """From the same batches as before the restart, since earlier passes have trained on the others.

        A task that has lost its place with its disk takes its first batches.
        """
        if self._is_sampling or not self._samples:
            return
        self._is_sampling, feed, end = True, Feed(exact=self._trainee.feed.exact), self._trainee.feed.drawn
        if (first := self._sampled) is not None:
            feed.load_state_dict(first | {"drawn": first["drawn"] - 1, "drawn_in_pass": first["drawn_in_pass"] - 1})
        elif self.loop:
            return
        else:
            end = max(end, round(MOST_JUDGING / JUDGING_SHARE))
        feed.on_replay = self._reporter.report_if_due
        sample = self._task_gradients.sample if self._task_gradients else self._sample
        for batch in islice(feed.batches(self._loader, self._trainee.rows), max(0, end - feed.drawn)):
            if sample.is_complete:
                break
            self._reporter.report_if_due()
            if not isinstance(batch, Exception):
                for each in self._intake.in_range([batch]) if self.loop else [batch]:
                    self._see(each)
