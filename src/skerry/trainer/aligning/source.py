"""Where a site's batches and its gradients for aligning come from: its task, or a user's loader and loss."""

from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, nullcontext
from functools import partial
from typing import Any

from skerry.fleet.bundle import Bundle
from skerry.passes.source.task_gradients import TaskGradients
from skerry.tasks.scaling.loss_scale import LossScale
from skerry.trainer.intake import Intake
from skerry.trainer.loss_check import LossCheck
from skerry.trainer.optimizers import OptimizerWatch
from skerry.trainer.own_loop import OwnLoop
from skerry.trainer.private_model import private_model
from skerry.trainer.reporter import Reporter
from skerry.trainer.trainee import Trainee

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

    def take_gradients(self, gradients: TaskGradients | None) -> None:
        self._gradients = gradients
        if gradients:
            gradients.on_error = self._reporter.note_pass_error
            self._reporter.doubt = gradients.doubt

    def check_loss(self, on_problem: Callable[[str], None]) -> None:
        """From now on, unless the loop has given its loss, or neither passes nor raw targets depend on it."""
        if not (loop := self.loop) or self._check or (loop.states_its_loss and not loop.differs_on_purpose):
            return
        aligns, may_differ = bool(self._bundle.plan.align), loop.differs_on_purpose
        if (aligns and not may_differ) or LossScale.of(self._trainee.model).is_needed:
            twin = partial(private_model, self._bundle, loop.task, model := self._trainee.model)
            self._check = LossCheck(model, twin, loop.loss, on_problem, aligns=aligns, may_differ=may_differ)

    def batches(self, loader: Any) -> Iterator[Any]:
        """Those to train on."""
        return self._intake.batches(self._trainee.feed.batches(loader))

    def watching(self, batch: Any) -> AbstractContextManager[None]:
        """Around the loop's work on each batch that trains."""
        if self.loop:
            self._trainee.rows = self.loop.rows
        return self._check.around(batch, self._trainee.steps) if self._check else nullcontext()

    def state_dict(self) -> dict[str, Any]:
        """What only training shows of a loop, and a program that is run again after the cutoff must still know."""
        bounds = self._watch.constraints.bounds
        return {"found": [bool(self._watch.rivalry), bool(bounds.found)], "is_lenient": bounds.is_lenient}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        has_rivals, has_constraints = state["found"]
        if has_rivals:
            self._watch.rivalry.note_found()
        bounds = self._watch.constraints.bounds
        bounds.is_lenient = state.get("is_lenient", True)
        if has_constraints and bounds.is_lenient and bounds.names:
            bounds.found = "its weights"

    def gradients(self) -> TaskGradients | None:
        trainee, reporter = self._trainee, self._reporter
        if trainee.refusal:
            return None
        if self._watch.constraints.bounds.found:
            reporter.problem = "it takes no part in aligning: training constrains its weights, and has no `project`"
            return None
        if self.loop and not self._gradients:
            reporter.problem = reporter.problem or "it takes no part in aligning: its loop gave run.batches no loader"
        for name in trainee.frozen.since_the_start[:1]:
            reporter.problem = reporter.problem or REFROZEN.format(name)
        return self._gradients
