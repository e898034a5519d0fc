"""What a model guesses for a loop's withheld rows, where the loop is seen to compare its outputs with their targets.

Otherwise there are no guesses, and models are judged by the loop's loss alone.
"""

import math
from collections.abc import Generator, Iterator
from contextlib import contextmanager
from typing import Any

from torch import Tensor, nn

from skerry.learning.align.judging import Tried
from skerry.tasks.comparisons import Comparisons
from skerry.tasks.objective import Objective, split
from skerry.tasks.scoring import prediction
from skerry.trainer.aligning.loop_gradients import LoopGradients


def loop_guesses(model: nn.Module, gradients: LoopGradients, objective: Objective) -> Generator[Any, None, Tried]:
    yield from gradients.drop_gaps(gradients.judging)
    calls: list[tuple[Tensor, Comparisons]] = []
    losses = yield from gradients.score(_watched(model, calls) if objective.kind else None)
    loss, guesses, later = sum(losses) / len(losses) if losses else math.nan, [], iter(calls)
    for batch in gradients.judging:
        parts = split(batch)
        matches = ((outputs, seen) for outputs, watch in later if parts and (seen := watch.of(outputs, parts[1])))
        if not (parts and (match := next(matches, None))):
            return loss, losses, []
        guesses.append(prediction(objective, match[0], parts[1], match[1]))
    return loss, losses, guesses


@contextmanager
def _watched(model: nn.Module, calls: list[tuple[Tensor, Comparisons]]) -> Iterator[None]:
    """Notes the outputs of each call of the model, with what is compared until the next."""

    def note(_: nn.Module, __: object, outputs: object) -> None:
        if isinstance(outputs, Tensor):
            calls.append((outputs.detach(), watch.afresh()))

    with (watch := Comparisons()), model.register_forward_hook(note):
        yield
