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
from skerry.data.nested import copied
from skerry.errors import BadInput
from skerry.learning.spectral_norms import SpectralNorms
from skerry.passes.source import rows
from skerry.passes.source.modes import set_modes
from skerry.passes.source.task_gradients import TaskGradients
from skerry.tasks.projection import constrain
from skerry.trainer.personal.stand_ins import STAND_IN_ROWS, StandIns

STEPS, WARM_UP_STEPS, BATCH_ROWS = 200, 10, 64
RATE = 0.0025  # of Adam, against a matrix's typical weight
COUNTED_BATCHES, FEWEST_ROWS = 64, 40  # a class with fewer rows in so many batches is one that the site lacks
FEWEST_BALANCED = 8  # rows of a class, for it to be drawn as often as any other
LONGEST_S = 300.0  # of one try's steps. A slow machine takes fewer


class Hold(NamedTuple):
    weight: float  # of the stand-ins, against the real rows
    lift: float
    shares: tuple[float, ...]  # of the way from the final model to the tuned one, which are checked in turn


HOLDS = Hold(1.0, 0.5, (1.0, 0.7, 0.5)), Hold(4.0, 1.0, (1.0, 0.7, 0.5, 0.35, 0.25, 0.125))


def tune(model: nn.Module, gradients: TaskGradients, seed: int, *, balances: bool) -> str | None:
    """In place. Returns why the result must not be used, if so."""
    batches, weights = _batches(gradients, seed, balances), [each for each in model.parameters() if each.requires_grad]
    objective, draws = gradients.objective, rows.batches(gradients.training_rows, STAND_IN_ROWS, [seed], None)
    if not objective.kind:
        return "only the task's own loss knows what the outputs mean, so forgetting could not be checked"
    set_modes(model, dropout=False)
    source = for_model(next(draws), model)
    stand_ins = StandIns(model, objective, draws, _lacking(model, gradients, source, seed), seed)
    if not stand_ins.can_check:
        return (
            "no stand-ins could be made for some of what the site lacks, so forgetting could not be checked. "
            "List any spare output in the contract, as in Classes(retired=[7])"
        )
    gradients.backward(source)
    own = _take_length(model)
    torch.autograd.backward(stand_ins.plain_loss(objective.parts(source)))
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


@torch.no_grad()
def _lacking(model: nn.Module, gradients: TaskGradients, source: Any, seed: int) -> Tensor | None:
    """Marks the classes or flags that the site has too few rows of. None for quantities."""
    if (objective := gradients.objective).kind == "quantities":
        return None
    outputs = objective.outputs(model, objective.parts(copied(source)))
    width, batches = outputs.shape[-1] if outputs.ndim > 1 else 1, _batches(gradients, seed, balances=False)
    targets = torch.cat([objective.targets(each).flatten() for each in islice(batches, COUNTED_BATCHES)])
    if objective.kind == "flags":
        counts = targets.round().view(-1, width).nansum(0)
    else:
        counts = targets[targets >= 0].bincount(minlength=width)[:width]
    return (counts < FEWEST_ROWS).to(outputs.device)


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
