"""Where a site's batches and its gradients for aligning come from: its task, or a user's loader and loss."""

from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, nullcontext
from functools import partial
from itertools import islice
from typing import Any

from skerry.fleet.bundle import Bundle
from skerry.learning.align.task_gradients import TaskGradients
from skerry.learning.retention import keeper
from skerry.learning.statistics.scales import UNJUDGED
from skerry.trainer.feed import Feed
from skerry.trainer.intake import Intake
from skerry.trainer.loss_check import LossCheck
from skerry.trainer.optimizers import OptimizerWatch
from skerry.trainer.own_loop import OwnLoop
from skerry.trainer.private_model import private_model
from skerry.trainer.reporter import Reporter
from skerry.trainer.trainee import Trainee
from skerry.validation.sample import JUDGING_SHARE, MOST_JUDGING

REFROZEN = (
    "the passes also train {}, which its loop has frozen. To hold a layer, freeze it in build_model(). If its outputs "
    "are targets, detach them in the loss"
)


class GradientSource:
    def __init__(
        self, bundle: Bundle, trainee: Trainee, intake: Intake, reporter: Reporter, watch: OptimizerWatch, loop: OwnLoop
    ) -> None:
        self._bundle, self._trainee, self._intake, self._reporter = bundle, trainee, intake, reporter
        self._watch, trainee.habits = watch, self
        self.loop: OwnLoop | None = loop  # None where a task trains
        self._gradients: TaskGradients | None = None
        self._check: LossCheck | None = None
        self._batches: Iterator[Any] = iter(())
        self._loader: Any = ()
        self._sampled: dict[str, Any] | None = None  # the feed's state after the sample's first batch
        self._is_sampling = False

    def take_gradients(self, gradients: TaskGradients | None) -> None:
        self._gradients = gradients
        if gradients:
            gradients.on_error = self._reporter.note_pass_error
            self._reporter.doubt = gradients.doubt

    def check_loss(self, on_problem: Callable[[str], None]) -> None:
        """From now on, unless the loop has stated its loss or the run has no passes."""
        if (loop := self.loop) and not (loop.states_its_loss or self._check) and self._bundle.plan.align:
            twin = partial(private_model, self._bundle, loop.task, self._trainee.model)
            self._check = LossCheck(self._trainee.model, twin, loop.loss, on_problem)

    def batches(self, loader: Any) -> Iterator[Any]:
        """Those to train on."""
        self._loader = loader
        self._batches = self._intake.batches(self._trainee.feed.batches(loader))
        return self._batches

    def watching(self, batch: Any) -> AbstractContextManager[None]:
        """Around the loop's work on each batch that trains."""
        if self.loop:
            keeper.see(self._trainee.model, batch)
            self._trainee.rows = self.loop.rows
        if self._gradients and self._gradients.is_stream:
            if not self._is_sampling:
                self._is_sampling, self._sampled = True, self._trainee.feed.state_dict()
            self._see(batch)
        return self._check.around(batch, self._trainee.steps) if self._check else nullcontext()

    def state_dict(self) -> dict[str, Any]:
        """What only training shows of a loop, and a program that is run again after the cutoff must still know."""
        bounds = self._watch.constraints.bounds
        state = {"found": [bool(self._watch.rivalry), bool(bounds.found)], "is_lenient": bounds.is_lenient}
        return state | {"sampled": self._sampled}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self._sampled = state["sampled"]
        has_rivals, has_constraints = state["found"]
        if has_rivals:
            self._watch.rivalry.note_found()
        bounds = self._watch.constraints.bounds
        bounds.is_lenient = state.get("is_lenient", True)
        if has_constraints and bounds.is_lenient and bounds.names:
            bounds.found = "its weights"

    def gradients(self) -> TaskGradients | None:
        trainee, reporter = self._trainee, self._reporter
        if trainee.refusal not in (None, UNJUDGED):
            return None
        trainee.suits = partial(self._intake.suits, self._batches)
        if self._watch.constraints.bounds.found:
            reporter.problem = "it takes no part in aligning: training constrains its weights, and has no `project`"
            return None
        if self.loop and not self._gradients:
            reporter.problem = reporter.problem or "it takes no part in aligning: its loop gave run.batches no loader"
        for name in trainee.frozen.since_the_start[:1]:
            reporter.problem = reporter.problem or REFROZEN.format(name)
        if not trainee.steps:
            self._intake.measure(self._batches)
        self._sample_again()
        return self._gradients

    def _see(self, batch: Any) -> None:
        assert self._gradients
        self._gradients.see(batch[1], self._bundle.plan.training.batch_size)  # after the rows' indexes

    def _sample_again(self) -> None:
        """From the same batches as before the restart, since earlier passes have trained on the others.

        A task that has lost its place with its disk takes its first batches.
        """
        if self._is_sampling or not (self._gradients and self._gradients.is_stream):
            return
        self._is_sampling, feed, end = True, Feed(exact=self._trainee.feed.exact), self._trainee.feed.drawn
        if (first := self._sampled) is not None:
            feed.load_state_dict(first | {"drawn": first["drawn"] - 1, "drawn_in_pass": first["drawn_in_pass"] - 1})
        else:
            end = max(end, round(MOST_JUDGING / JUDGING_SHARE))
        for batch in islice(feed.batches(self._loader), max(0, end - feed.drawn)):
            if self._gradients.sample.is_complete:
                break
            self._reporter.report_if_due()
            if not isinstance(batch, Exception):
                self._see(batch)
