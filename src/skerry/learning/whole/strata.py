"""Where one class has most rows, a batch holds many of the others, weighted down to their true share.

The loss stays the plain one. But few rows make nearly all of its gradient, which is then far less noisy.
journal/rare-rows-in-passes.md has what that gains.
"""

from collections.abc import Iterator, Sequence
from typing import Any

import torch
from torch import Tensor, nn
from torch.nn.modules.batchnorm import _BatchNorm

from skerry.data.batches import Rows, Table, for_model, shuffled
from skerry.data.devices import tolerated
from skerry.data.sifting import Drawn
from skerry.learning.align.modes import set_modes
from skerry.learning.align.task_gradients import TaskGradients
from skerry.learning.retention.keeper import census_of
from skerry.learning.whole.rows import labels_of
from skerry.tasks.objective import Objective
from skerry.tasks.undo import buffers_kept, modes_kept, random_state_kept

MOST_RARE = 1 / 3  # of the fleet's rows, and of the site's. Up to half of a batch is theirs


class Strata:
    """`parts` has the numbers of the rare rows that train, and of the common ones."""

    def __init__(
        self, gradients: TaskGradients, model: nn.Module, parts: Sequence[Tensor], rows: int, seed: int
    ) -> None:
        self._gradients, self._model = gradients, model
        self._shares = [len(each) / sum(map(len, parts)) for each in parts]
        sizes = (rare := min(len(parts[0]), rows // 2)), rows - rare
        self._draws = [self._drawn(each, size, seed) for each, size in zip(parts, sizes, strict=True)]

    @staticmethod
    def of(gradients: TaskGradients, model: nn.Module, rows: int, seed: int) -> "Strata | None":
        """For batches of that many rows. None unless each row's loss is its own, and the labels are quick to read."""
        table, task = gradients.judging_rows.dataset, gradients.task
        sees_batches = task.loss is not None or census_of(model) is not None
        sees_batches |= any(isinstance(each, _BatchNorm) for each in model.modules())
        if sees_batches or not isinstance(table, Table) or rows < 2:
            return None
        with tolerated():  # plain draws have the same mean
            shares = task.fleet_mix().shares
            if gradients.objective.kind == "classes" and max(shares, default=0) >= 1 - MOST_RARE:
                labels, trains = labels_of(table, gradients.objective), torch.ones(len(table), dtype=torch.bool)
                trains[gradients.cut.untrained] = False
                is_rare = labels != shares.index(max(shares))
                parts = [(trains & each).nonzero()[:, 0] for each in (is_rare, ~is_rare)]
                if labels.min() >= 0 and 0 < len(parts[0]) <= MOST_RARE * trains.sum():
                    is_exact = _keeps_rows_apart(
                        gradients.objective, model, table, [each[: min(8, rows // 2)] for each in parts]
                    )
                    return Strata(gradients, model, parts, rows, seed) if is_exact else None
        return None

    def next_gradient(self) -> tuple[float | None, int]:
        """As that of `TaskGradients`."""
        sums, total, skipped = dict[nn.Parameter, Tensor](), 0.0, 0
        for draws, share in zip(self._draws, self._shares, strict=True):
            loss, faults = self._gradients.next_gradient(draws)
            total, skipped = total + share * (loss or 0.0), skipped + faults
            for weights in self._model.parameters():
                if (gradient := weights.grad) is not None:
                    gradient, weights.grad = gradient.mul_(share), None
                    sums[weights] = sums[weights].add_(gradient) if weights in sums else gradient
        for weights, gradient in sums.items():
            weights.grad = gradient
        return total if sums else None, skipped

    def _drawn(self, numbers: Tensor, size: int, seed: int) -> Iterator[tuple[Drawn, Any]]:
        for some, _ in shuffled(Rows(numbers, numbers), size, [seed]):
            yield (drawn := Drawn.of(self._gradients.judging_rows.dataset, some)), drawn.batch


def _keeps_rows_apart(objective: Objective, model: nn.Module, table: Table, parts: list[Tensor]) -> bool:
    """Whether these rows have the same outputs in one batch as in their own. Any doubt leaves the plain draws."""
    with torch.no_grad(), modes_kept(model), buffers_kept(model), random_state_kept():
        set_modes(model, dropout=False)
        batches = (for_model(table.take(each), model) for each in (torch.cat(parts), *parts))
        together, *apart = (objective.contract.scores(objective.parts(each).run(model)) for each in batches)
    return bool((together - torch.cat(apart)).abs().max() <= 0.01 * together.std(0).max())
