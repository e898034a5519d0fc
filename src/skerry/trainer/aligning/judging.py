"""Has a site's task, or a user's loop, judge a candidate."""

import sys
from collections.abc import Generator
from contextlib import suppress
from functools import partial
from typing import Any

from torch import nn

from skerry.fleet.bundle import Bundle
from skerry.formats.withheld import LACKS, Withheld
from skerry.learning.align.judging import Judging
from skerry.learning.align.parents_classes import Maker, with_made_rows
from skerry.learning.align.task_gradients import TaskGradients
from skerry.tasks.loading import Task
from skerry.tasks.objective import Objective
from skerry.tensors.state import State
from skerry.trainer.aligning.loop_gradients import LoopGradients
from skerry.trainer.aligning.loop_guesses import loop_guesses
from skerry.trainer.evidence import keep_evidence
from skerry.trainer.initial import site_task
from skerry.trainer.private_model import private_model
from skerry.trainer.scoring import parents_state, scores_parent, site_info

Gradients = TaskGradients | LoopGradients


def judge(
    bundle: Bundle,
    model: nn.Module,
    rows: int,
    gradients: Gradients | None,
    average: State,
    candidate: State,
    *,
    adjusts: bool = False,
) -> Generator[Any, None, Withheld]:
    """Yields batches to a user's loop, which alone knows its loss. The states are in the units that sites train in."""
    if not gradients:
        return Withheld(rows, 1)
    states = {"average": average} | ({} if candidate is average else {"final": candidate})
    states |= parents_state(bundle)
    site, training = site_info(bundle), bundle.plan.training
    judging = Judging(site, rows, training, model, states, adjusts, bundle.index, not scores_parent(bundle))
    steps = _scores(bundle, judging, gradients)
    if "parent" in states:
        steps = with_made_rows(steps, maker_of(bundle, model), model, gradients, {"final": average, **states})
    sums = yield from steps
    for lack, cause in judging.lacks.items():
        with suppress(OSError):
            print(f"skerry: judging the correction, this site {LACKS[lack]}: {cause!r}", file=sys.stderr)
    keep_evidence(bundle, judging.judged, states.get("final"))
    return sums


def maker_of(bundle: Bundle, model: nn.Module) -> Maker:
    def spare_model() -> nn.Module | None:
        return private_model(bundle, site_task(bundle), model)

    def meaning(batch: Any) -> Objective:
        return site_task(bundle).objective_for(batch)

    return Maker(bundle.index, bundle.plan.layout, spare_model, lambda: bundle.readable_parent(), meaning)


def _scores(bundle: Bundle, judging: Judging, gradients: Gradients) -> Generator[Any, None, Withheld]:
    task, objective = _meaning(bundle, judging, gradients)
    if isinstance(gradients, TaskGradients):
        return judging.by_task(gradients)
    guesses = partial(loop_guesses, judging.model, gradients, objective)
    return (yield from judging.by_loop(gradients, task, objective, guesses))


def _meaning(bundle: Bundle, judging: Judging, gradients: Gradients) -> tuple[Task | None, Objective]:
    if isinstance(gradients, TaskGradients):
        return gradients.task, gradients.objective
    task, objective = None, Objective(None)
    with judging.noting("task"):
        data = (task := site_task(bundle)).site_data(judging.site)
        with judging.noting("guesses"):
            objective = task.objective(judging.model, data)
    return task, objective
