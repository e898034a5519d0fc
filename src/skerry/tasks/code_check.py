"""Refuses rows whose unmasked code would blind a feature, before a run. See `far_codes`."""

import copy
from collections.abc import Iterator
from contextlib import suppress
from itertools import islice
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from skerry.data.batches import Data, for_model, shuffled
from skerry.data.nested import leaves, with_leaves
from skerry.data.skipping import Guarded
from skerry.errors import BadInput, RunFailed
from skerry.fleet.config import Fleet
from skerry.tasks.conversion import column_name, measure_scales, scalers_of, scales_inputs, screen_of
from skerry.tasks.loading import Task, fleets_site
from skerry.tasks.objective import Loss
from skerry.tasks.scaling.far_codes import FarCode, far_codes
from skerry.tasks.scaling.screen import ERROR_CODES, Flags, Screen
from skerry.tasks.undo import random_state_kept

BATCHES, BATCH_ROWS = 32, 32


def check_fleets_codes(fleet: Fleet, task: Task, model: nn.Module) -> None:
    """On a few sites' rows, if they can be read here. A code that one of them lacks is a dead sensor."""
    count, problems = len(fleet.sites), []
    for index in sorted({0, count // 2, count - 1}) if scales_inputs(model) else ():
        site, problem = fleets_site(fleet, index), None
        with suppress(BadInput, RunFailed), random_state_kept():
            if not isinstance(data := task.site_data(site), Guarded):  # whose own code may be slow, or use rows up
                problem = code_problem(task, model, data, site.name)
        if problem is None:
            return
        problems.append(problem)
    if problems:
        raise BadInput(problems[0])


def code_problem(task: Task, model: nn.Module, data: Data, site: str) -> str | None:
    """It quotes the code, so it must stay on this machine. `model` is a converted one, and is left as it is."""
    with suppress(BadInput), task.blamed("looking for codes"), random_state_kept(), torch.enable_grad():
        screen = Screen()
        screen.has_room = True
        for batch in _batches(data, model) if scales_inputs(model) else ():
            screen(batch)
        if not any(each.codes and each.blinded.any() for each in screen.columns.values()):
            return None
        trial = copy.deepcopy(model).train()
        (screen := screen_of(trial)).has_own_loss = task.loss is not None
        measure_scales(trial, loss := task.objective(model, data).loss, _batches(data, trial))
        for far in far_codes(screen, scalers_of(trial)):
            for code, has_it in (columns := screen.columns[far.place]).codes.items():
                suspects = far.columns & has_it & (columns.reach_far | ~far.usual)  # not 999 for "never"
                if abs(code) not in ERROR_CODES or not suspects.any():
                    continue  # it may be a real reading, such as a rated cap or a timeout
                suspects &= np.any([_learns_from(trial, loss, each, far, code) for each in _batches(data, trial)], 0)
                if suspects.any():
                    column = int(suspects.argmax()) if far.part == str(far.place) else far.column
                    return _refusal(task, column_name(trial, far.part, column), code, site)
    return None


def _refusal(task: Task, feature: str, code: float, site: str) -> str:
    return (
        f"{task.name}: {feature} is {code:.7g} in many rows of {site}. That is so far from its other readings that no "
        f'model could learn from both. Pass missing_values=[{code:.7g}], missing="drop" to read_rows, or mask it in '
        f"the model: x = torch.where(x == {code:.7g}, 0, x). If your own loop masks it, move that mask into the model."
    )


def _batches(data: Data, model: nn.Module) -> Iterator[Any]:
    return (for_model(batch, model) for batch in islice(shuffled(data, BATCH_ROWS, [0]), BATCHES))


def _learns_from(model: nn.Module, loss: Loss, batch: Any, far: FarCode, code: float) -> Flags:
    """In which columns. A mask may also follow the first layer, and a model may read only a window's last steps."""
    given = list(leaves(batch))
    readings = [leaf for leaf in given if isinstance(leaf, Tensor)][far.place]
    watched = readings.clone().requires_grad_()
    batch = with_leaves(batch, (watched.clone() if leaf is readings else leaf for leaf in given))
    [gradient] = torch.autograd.grad(loss(model, batch), watched)
    teaches = (readings == code) & (gradient != 0)
    return np.asarray(teaches.reshape(-1, len(far.columns)).any(0).cpu())
