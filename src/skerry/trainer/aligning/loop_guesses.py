"""What a model guesses for a loop's withheld rows, where the loop is seen to compare its outputs with their targets.

Otherwise there are no guesses, and models are judged by the loop's loss alone.
"""

import math
from collections.abc import Generator
from typing import Any

from torch import nn

from skerry.learning.align.judging import Tried
from skerry.tasks.objective import Objective
from skerry.tasks.scoring import prediction
from skerry.trainer.aligning.loop_gradients import LoopGradients
from skerry.trainer.aligning.loop_outputs import LoopOutputs


def loop_guesses(
    model: nn.Module, gradients: LoopGradients, objective: Objective, batches: list[Any]
) -> Generator[Any, None, Tried]:
    watch = LoopOutputs()
    losses = yield from gradients.score(batches, watch.watching(model) if objective.kind else None)
    guesses = [prediction(objective, *each) for each in watch.of(batches, objective)]
    return sum(losses) / len(losses) if losses else math.nan, losses, guesses
