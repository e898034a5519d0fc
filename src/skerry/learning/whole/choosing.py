"""Between visits, a member scores many rows with its last view, and chooses those for its next gradient.

Once a model is good, a few rows make nearly all of the gradient. So a row's chance goes by its error, and its weight
undoes that: the gradient is the pool's own, with less noise. This costs no bytes.

A classifier learns faster still if its near misses count for more. So their weights at first undo only a part of the
choice, and all of it by the end. A row that is missed by far may have a wrong label, and always counts as it would
unchosen. journal/chosen-rows.md has what each part gains.
"""

from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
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
from skerry.tasks.objective import shifted_outputs
from skerry.whole.losses import Loss

POOL = 6  # rows that are scored for each that is chosen. That takes about as long as two gradients
LEAST_POOL = 1.5  # with fewer there is little to choose
UNIFORM = 0.1  # of the draws, since the next view may get other rows wrong
LEANING = 0.75  # the power of its chance by which a near miss counts at first
FAR_LOSS = 3.7  # of a row whose class gets a chance of one in forty
PROBED, ALIKE = 8, 0.02  # rows that are scored again in other company, and how far their losses may then differ

Floats = NDArray[np.float64]


class Batch(NamedTuple):
    numbers: Tensor  # of its rows
    weights: Tensor


class Pool(NamedTuple):
    numbers: Tensor
    losses: Floats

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
        pool = cls(torch.cat(numbers)[is_sound], losses[is_sound].numpy())
        worst = np.argsort(-pool.losses)[:PROBED]
        company = np.pad(worst, (0, max(0, len(numbers[0]) - PROBED)), constant_values=worst[0])
        again, before = row_losses(take(data, pool.numbers[company]))[:PROBED].double().cpu(), pool.losses[worst]
        return pool if before[0] > 0 and np.allclose(again, before, rtol=ALIKE, atol=0) else None

    @property
    def loss(self) -> Loss:
        return Loss(float(self.losses.sum()), len(self.losses))

    def chosen(self, batches: int, rows: int, seed: tuple[int, ...], kind: Kind | None, progress: float) -> list[Batch]:
        """Each batch is a fair sample by itself, since the member may lack the time for all."""
        if len(self.losses) < LEAST_POOL * (count := batches * rows):
            return []
        # About the length of the loss's gradient by the outputs. A wrong label's is no more than any missed one's.
        errors = np.sqrt(self.losses) if kind == "quantities" else -np.expm1(-self.losses)
        chances = _chances((1 - UNIFORM) * errors / errors.mean() + UNIFORM, count)
        random = np.random.default_rng(seed)
        places = np.searchsorted(chances.cumsum()[:-1], np.arange(count) + random.random())  # no row twice
        places = random.permutation(places).reshape(batches, rows)
        leanings = LEANING * (1 - progress**4) * (kind == "classes") * (self.losses[places] < FAR_LOSS)
        weights = torch.from_numpy((count / len(chances) / chances[places]) ** (1 - leanings)).float()
        return [*map(Batch, self.numbers[places], weights)]


def weighted(model: nn.Module, weights: Tensor) -> AbstractContextManager[None]:
    """Meanwhile the default loss has its usual value, and a gradient in which each row counts by its weight."""
    return shifted_outputs(model, [partial(_weigh, weights)])


def _weigh(weights: Tensor, outputs: Tensor) -> Tensor:
    """A batch that has lost a row since it was chosen counts its others alike."""
    if outputs.requires_grad and len(outputs) == len(weights):
        column = weights.to(outputs.device, outputs.dtype).view(-1, *[1] * (outputs.ndim - 1))
        outputs.register_hook(column.mul)  # type: ignore[no-untyped-call]
    return outputs


def _chances(sizes: Floats, count: int) -> Floats:
    """They add up to `count`, and go by these sizes as far as none is over 1."""
    falling = np.sort(sizes)[::-1]
    scales = (count - np.arange(count)) / falling[::-1].cumsum()[::-1][:count]
    return np.asarray(np.minimum(1, sizes * scales[np.argmax(scales * falling[:count] <= 1)]))


def _readable(data: Data, numbers: Tensor) -> Tensor:
    if (batch := take(data, numbers)) is None:
        return numbers[:0]
    if len(numbers) in (1, rows_in(batch)):
        return numbers
    return torch.cat([_readable(data, some) for some in numbers.chunk(16)])
