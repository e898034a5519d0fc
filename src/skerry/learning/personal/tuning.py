"""Tunes the final model on one site's rows, while stand-ins hold it to what the fleet has taught it."""

import statistics
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from itertools import islice
from typing import Any, NamedTuple

import torch
from torch import Tensor, nn
from torch.nn.utils import get_total_norm

from skerry.data.batches import for_model, row_count
from skerry.data.devices import tolerated
from skerry.errors import BadInput
from skerry.learning.align.modes import set_modes
from skerry.learning.align.task_gradients import TaskGradients
from skerry.learning.personal.odds import Reading
from skerry.learning.personal.stand_ins import ClassStandIns, StandIns
from skerry.learning.personal.twin import Inputs, Twin
from skerry.learning.spectral_norms import SpectralNorms
from skerry.learning.whole import rows
from skerry.tasks.contract import Parts
from skerry.tasks.conversion import scalers_of
from skerry.tasks.projection import constrain

STEPS, WARM_UP_STEPS, BATCH_ROWS = 200, 10, 64
RATE = 0.0025  # of Adam, against a matrix's typical weight
SOURCE_ROWS = 128  # from which stand-ins are made
COUNTED_BATCHES, FEWEST_ROWS = 64, 40  # a class with fewer rows in so many batches is one that the site lacks
FEWEST_BALANCED = 8  # rows of a class, for it to be drawn as often as any other
LONGEST_S = 300.0  # of one try's steps. A slow machine takes fewer


class Hold(NamedTuple):
    weight: float  # of the stand-ins, against the real rows
    lift: float
    shares: tuple[float, ...]  # of the way from the final model to the tuned one, which are checked in turn


HOLDS = Hold(1.0, 0.5, (1.0, 0.7, 0.5)), Hold(4.0, 1.0, (1.0, 0.7, 0.5, 0.35, 0.25, 0.125))


def tune(model: nn.Module, final: nn.Module, gradients: TaskGradients, seed: int, *, balances: bool) -> str | None:
    """In place. Returns why the result must not be used, if so. `final` is a like model, which is given away."""
    batches, weights = _batches(gradients, seed, balances), [each for each in model.parameters() if each.requires_grad]
    source = for_model(next(rows.batches(gradients.training_rows, SOURCE_ROWS, [seed], None)), model)
    if not gradients.objective.kind:
        return "only the task's own loss knows what the outputs mean, so forgetting could not be checked"
    stand_ins = _stand_ins(model, final, parts := gradients.objective.parts(source), gradients, seed)
    if not (stand_ins and stand_ins.can_check):
        return "no stand-ins could be made for what the site lacks, so forgetting could not be checked"
    set_modes(model, dropout=False)
    gradients.backward(source)
    own = _take_length(model)
    torch.autograd.backward(stand_ins.plain_loss(parts.targets))
    size, starts = own / (_take_length(model) or 1), [each.detach().clone() for each in weights]
    for hold in HOLDS:
        _descend(model, weights, gradients, batches, partial(stand_ins.loss, hold.lift), size * hold.weight)
        ends = [each.detach().clone() for each in weights]
        for share in hold.shares:
            for weight, start, end in zip(weights, starts, ends, strict=True):
                weight.data.copy_(start.lerp(end, share))
            constrain(model)
            SpectralNorms(model).refit()
            if stand_ins.forgetting() <= 1:
                return None
        for weight, start in zip(weights, starts, strict=True):
            weight.data.copy_(start)
    return "the tuned model forgot what other sites had taught"


def _stand_ins(
    model: nn.Module, final: nn.Module, parts: Parts, gradients: TaskGradients, seed: int
) -> StandIns | None:
    objective, count = gradients.objective, len(parts.targets)
    real = Inputs((parts.args, parts.kwargs), count)[torch.arange(count)]  # a copy: a model may work in place
    twin, scales = Twin(final, model), [each.values for each in scalers_of(model) if not each.scaling.outputs]
    if gradients.objective.kind == "quantities":
        return None if objective.contract.outputs else StandIns(twin, real, scales, seed)
    reading = Reading.of(objective, twin.child(real))
    counts = torch.zeros(reading.classes, device=reading.device)
    for batch in islice(_batches(gradients, seed, balances=False), COUNTED_BATCHES):
        counts += reading.truths(objective.targets(batch)).nansum((0, 1))
    return ClassStandIns(twin, real, scales, seed, reading, counts < FEWEST_ROWS)


def _descend(
    model: nn.Module,
    weights: list[nn.Parameter],
    gradients: TaskGradients,
    batches: Iterator[Any],
    holding: Callable[[], Tensor],
    strength: float,
) -> None:
    sizes = {each: float(each.detach().float().square().mean().sqrt()) for each in weights if each.ndim > 1}
    usual, began_s = statistics.median(sizes.values() or [0.1]), time.monotonic()
    optimizer = torch.optim.Adam([{"params": [each]} for each in weights], eps=1e-8 * (strength or 1))
    spectral = SpectralNorms(model)
    for step, batch in enumerate(islice(batches, STEPS)):
        if (progress := max(step / STEPS, (time.monotonic() - began_s) / LONGEST_S)) >= 1:
            break
        for weight, group in zip(weights, optimizer.param_groups, strict=True):
            group["lr"] = RATE * sizes.get(weight, usual) * min((step + 1) / WARM_UP_STEPS, 1 - progress)
        with tolerated():  # a batch that fails is skipped, as in training
            gradients.backward(batch)
            torch.autograd.backward(strength * holding())
            if get_total_norm(_dense_gradients(model)).isfinite():
                optimizer.step()
                constrain(model)
                spectral.refit()
        model.zero_grad()


def _batches(gradients: TaskGradients, seed: int, balances: bool) -> Iterator[Any]:
    data, chances = gradients.training_rows, None
    if balances:
        with suppress(BadInput):  # flags, or several labels a row
            labels = rows.labels_of(data, gradients.objective).long()
            chances = (labels >= 0) / labels[labels >= 0].bincount().clamp(min=FEWEST_BALANCED)[labels]
    return (
        each for each in rows.batches(data, min(BATCH_ROWS, row_count(data)), [seed, 1], chances) if each is not None
    )


def _dense_gradients(model: nn.Module) -> list[Tensor]:
    for weight in model.parameters():
        weight.grad = None if weight.grad is None else weight.grad.to_dense()
    return [weight.grad for weight in model.parameters() if weight.grad is not None]


def _take_length(model: nn.Module) -> float:
    length = float(get_total_norm(_dense_gradients(model)).nan_to_num(0, 0))
    model.zero_grad()
    return length
