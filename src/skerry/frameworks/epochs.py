"""A run's batches, cut into the epochs that a framework's trainer expects."""

import math
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack
from typing import Any

from torch.utils.data import DataLoader

from skerry.data.batches import row_count
from skerry.errors import BadInput
from skerry.formats.manifest import Manifest
from skerry.formats.plan import Plan
from skerry.planning.compute import FEWEST_UPDATES, rows_an_update, site_updates
from skerry.trainer.own_loop import checked_loader, dataset_of
from skerry.trainer.run import Run

ENDLESS = 2**31 - 1  # steps or epochs
SHOWN = {"dataset", "sampler", "batch_sampler", "batch_size", "collate_fn", "drop_last"}  # as the loader's own


def run_length(plan: Plan, loader: DataLoader[Any]) -> tuple[int, float]:
    """The updates that the plan gives the site, and the passes over its loader in which it wants to make them."""
    updates = site_updates(plan, rows := row_count(dataset_of(loader))) or FEWEST_UPDATES
    return updates, max(updates / max(1, len(loader)), updates * rows_an_update(plan, rows) / rows)


class Epochs(ExitStack):
    """Joins once the first batch is wanted, when the trainer has placed the model and built its optimizers.

    It has a length, or Lightning would read one batch ahead, and the run would take each step for that of the next.
    Before each batch, `go_on` is told how many the whole training will have, and whether it is already over.
    """

    def __init__(
        self,
        loader: DataLoader[Any],
        join: Callable[[], AbstractContextManager[Run]],
        go_on: Callable[[int, bool], None],
        stop: Callable[[], None],
    ) -> None:
        super().__init__()
        self._loader, self._join, self._go_on, self._stop = checked_loader(loader), join, go_on, stop
        self._run: Run | None = None
        self._batches: Iterator[Any] = iter(())

    def __len__(self) -> int:
        return max(1, len(self._loader))

    def __getattr__(self, name: str) -> Any:
        """For a module or a callback that looks at the trainer's loader."""
        return getattr(self._loader, name) if name in SHOWN else object.__getattribute__(self, name)

    def __iter__(self) -> Iterator[Any]:
        if self._run is None:
            self._run = self.enter_context(self._join())
            self._batches = self._run.batches(self._loader)
        for _ in range(len(self)):
            try:
                batch = next(self._batches)
            except StopIteration:
                return self._stop()
            run = self._run
            self._go_on(max(run.least_steps, math.floor(run.steps / (run.progress or 1))), run.progress >= 1)
            yield batch

    def finish(self) -> Manifest:
        """Waits for the merge, and loads the final model."""
        if self._run is None:
            raise BadInput("The trainer ended before it asked for a batch, so this site has not joined the run.")
        self._run.final_model()
        assert self._run.manifest
        return self._run.manifest
