"""The constraints that a task puts on its weights, inside its optimizer's step or inside its loss.

As with a loop's, they act on the weights at which a gradient is taken, and on those that are handed on.
"""

from contextlib import suppress
from itertools import islice

import torch

from skerry.data.batches import for_model
from skerry.learning.align.task_gradients import TaskGradients
from skerry.learning.optimizer import FleetSGD
from skerry.trainer.projections import keep_repeated, project
from skerry.trainer.trainee import Trainee


class TaskConstraints:
    def __init__(self, trainee: Trainee) -> None:
        self._model = trainee.model
        self._optimizers = [each for each in trainee.optimizers if not isinstance(each, FleetSGD)]
        self._passes, self._projects = 0, False

    def before_pass(self) -> None:
        """An optimizer that has never projected is tried ever more rarely. A loss acts by itself."""
        self._passes += 1
        if self._projects or self._passes.bit_count() == 1:
            self._project()

    def before_handover(self, gradients: TaskGradients) -> None:
        self._project()
        if (loss := gradients.objective.own_loss) is None:
            return
        weights = [weight for weight in self._model.parameters() if weight.requires_grad]
        before, results = [weight.detach().clone() for weight in weights], []
        with suppress(Exception), torch.enable_grad():
            for batch in islice(gradients.batches, 2):
                loss(self._model, for_model(batch, self._model))
                if all(map(torch.equal, weights, before)):
                    return
                results.append([weight.detach().clone() for weight in weights])
                for weight, values in zip(weights, before, strict=True):
                    weight.data.copy_(values)
        for weight, values in zip(weights, before, strict=True):
            weight.data.copy_(values)
        keep_repeated(weights, results)

    def _project(self) -> None:
        self._projects |= any([*map(project, self._optimizers)])
