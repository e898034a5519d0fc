"""Between visits, a member scores many rows with its last view, and chooses those for its next gradient.

Once a model is good, a few rows make nearly all of the gradient. So a row's chance goes by its error, and its weight
undoes that: the gradient is the pool's own, with less noise. This costs no bytes.

A classifier learns faster still if its near misses count for more. So they do at first, and ever less towards the end.
That is the same at every site, however many rows it has to spare or has time for. A row that is missed by far may have
a wrong label, and always counts as it would unchosen.

A task's own loss is taken as it is. The contract gives each row's error, and the loss is called once for each weight.
journal/chosen-rows.md has what each part gains.
"""

import math
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import replace
from functools import partial
from itertools import islice
from typing import Any, NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn

from skerry.data.batches import Data, take
from skerry.data.nested import rows_in
from skerry.data.sifting import Drawn
from skerry.formats.plan import Kind
from skerry.merge.align.whole.losses import Loss
from skerry.passes.source.task_gradients import TaskGradients
from skerry.tasks.objective import Loss as OwnLoss
from skerry.tasks.objective import shifted_outputs

POOL = 6  # rows that are scored for each that is chosen. That takes about as long as two gradients
UNIFORM = 0.1  # of the draws, since the next view may get other rows wrong
OWN_UNIFORM = 0.5  # in its place for a task's own loss, which may have terms that the errors say nothing of
LEANING = 0.75  # a near miss counts at first by this power of its chance in a full pool
FAR_LOSS = 3.7  # of a row whose class gets a chance of one in forty
PROBED, ALIKE = 8, 0.02  # rows that are scored again in other company, and how far their losses may then differ

Floats = NDArray[np.float64]


class Batch(NamedTuple):
    numbers: Tensor  # of its rows
    weights: Tensor


class Pool(NamedTuple):
    numbers: Tensor
    losses: Floats
    has_gaps: bool = False  # rows without a target or a finite loss were left out

    @classmethod
    def scored(
        cls,
        data: Data,
        draws: Iterator[tuple[Drawn, Any]],
        row_losses: Callable[[Any], Tensor],
        batches: int,
        has_time: Callable[[], bool],
    ) -> "Pool | None":
        """Of so many batches, if there is time. None unless each row has a loss of its own, whatever its batch."""
        numbers, parts = [], []
        for drawn, batch in islice(draws, batches):
            numbers.append(drawn.numbers if rows_in(batch) == len(drawn.numbers) else _readable(data, drawn.numbers))
            parts.append(row_losses(batch).double().cpu())
            if parts[-1].shape != numbers[-1].shape:
                return None
            if not has_time():
                break
        is_sound = (losses := torch.cat(parts)).isfinite()
        pool = cls(torch.cat(numbers)[is_sound], losses[is_sound].numpy(), not is_sound.all())
        worst = np.argsort(-pool.losses)[:PROBED]
        company = np.pad(worst, (0, max(0, len(numbers[0]) - PROBED)), constant_values=worst[0])
        again, before = row_losses(take(data, pool.numbers[company]))[:PROBED].double().cpu(), pool.losses[worst]
        return pool if before[0] > 0 and np.allclose(again, before, rtol=ALIKE, atol=0) else None

    @property
    def loss(self) -> Loss:
        return Loss(float(self.losses.sum()), len(self.losses))

    def chosen(
        self, batches: int, rows: int, seed: tuple[int, ...], kind: Kind | None, progress: float, is_own: bool = False
    ) -> list[Batch]:
        """Each batch is a fair sample by itself, since the member may lack the time for all."""
        if not (count := batches * (rows := min(rows, len(self.losses) // batches))):
            return []
        # About the length of the loss's gradient by the outputs. A wrong label's is no more than any missed one's.
        errors = np.sqrt(self.losses) if kind == "quantities" else -np.expm1(-self.losses)
        uniform = OWN_UNIFORM if is_own else UNIFORM
        sizes = (1 - uniform) * errors / errors.mean() + uniform
        chances, random = _chances(sizes, count), np.random.default_rng(seed)
        places = np.searchsorted(chances.cumsum()[:-1], np.arange(count) + random.random())  # no row twice
        places = random.permutation(places).reshape(batches, rows)
        weights = count / len(chances) / chances[places]
        if is_own:  # to the nearest powers of 2, so that few differ, and at random, so that they stay fair
            lower = np.exp2(np.floor(np.log2(weights)))
            weights = lower * (1 + (random.random(weights.shape) < weights / lower - 1))
        elif kind == "classes":
            in_full_pool = POOL * _chances(sizes, len(sizes) / POOL)
            weights *= in_full_pool[places] ** (LEANING * (1 - progress**4) * (self.losses[places] < FAR_LOSS))
        return [*map(Batch, self.numbers[places], torch.from_numpy(weights).float())]


@contextmanager
def weighted(gradients: TaskGradients, model: nn.Module, weights: Tensor) -> Iterator[None]:
    """Meanwhile each row counts by its weight in the loss's gradient."""
    if (objective := gradients.objective).own_loss is None:
        with shifted_outputs(model, [partial(_weigh, weights)]):
            yield
        return
    gradients.objective = replace(objective, own_loss=partial(_by_groups, objective.own_loss, weights))
    try:
        yield
    finally:
        gradients.objective = objective


def is_mean_of_rows(scored: Callable[[Any], float], drawn: Drawn, weights: Tensor) -> bool:
    """Whether a loss of chosen rows is the mean of their groups' losses, as `weighted` takes it to be.

    It is not if it compares rows, takes a root, or divides by the sum of its own weights.
    """
    parts = sum(share * scored(batch) for _, share, batch in _groups(drawn, weights))
    return math.isclose(parts, scored(drawn.batch), rel_tol=ALIKE)


def _by_groups(loss: OwnLoss, weights: Tensor, model: nn.Module, batch: Any) -> Tensor:
    if rows_in(batch) != len(weights):  # it has lost a row since it was chosen
        return loss(model, batch)
    groups = _groups(Drawn.of_batch(batch), weights)
    return torch.stack([weight * share * loss(model, some) for weight, share, some in groups]).sum()


def _groups(drawn: Drawn, weights: Tensor) -> Iterator[tuple[float, float, Any]]:
    """Each weight, the share of the rows that have it, and their batch."""
    for weight in {*weights.tolist()}:
        others = drawn.numbers[weights != weight].tolist()
        yield weight, 1 - len(others) / len(weights), drawn.without(others).batch


def _weigh(weights: Tensor, outputs: Tensor) -> Tensor:
    """A batch that has lost a row since it was chosen counts its others alike."""
    if outputs.requires_grad and len(outputs) == len(weights):
        column = weights.to(outputs.device, outputs.dtype).view(-1, *[1] * (outputs.ndim - 1))
        outputs.register_hook(column.mul)  # type: ignore[no-untyped-call]
    return outputs


def _chances(sizes: Floats, count: float) -> Floats:
    """They add up to `count`, and go by these sizes as far as none is over 1."""
    if count == len(sizes):
        return np.ones_like(sizes)
    falling, most = np.sort(sizes)[::-1], math.ceil(count)
    scales = (count - np.arange(most)) / falling[::-1].cumsum()[::-1][:most]
    return np.asarray(np.minimum(1, sizes * scales[np.argmax(scales * falling[:most] <= 1)]))


def _readable(data: Data, numbers: Tensor) -> Tensor:
    if (batch := take(data, numbers)) is None:
        return numbers[:0]
    if len(numbers) in (1, rows_in(batch)):
        return numbers
    return torch.cat([_readable(data, some) for some in numbers.chunk(16)])
