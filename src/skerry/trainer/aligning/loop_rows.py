"""Withholds rows from a user's `DataLoader`, as a task's are withheld, so that the fleet can judge its passes."""

import itertools
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from functools import cache, partial
from typing import Any

from torch import Tensor
from torch.utils.data import (
    BatchSampler,
    DataLoader,
    IterableDataset,
    RandomSampler,
    SequentialSampler,
    Subset,
    SubsetRandomSampler,
    WeightedRandomSampler,
)

from skerry.data.batches import row_count
from skerry.trainer.feed import Batch, Loader, is_plain, one_epoch, rebuilt
from skerry.validation.split import Withholding

MOST_EPOCHS = 8  # of a sampler, in which a row must come up to judge


class WithheldBatches:
    """Gives those that steer the passes. `judging` gives those for the seal."""

    def __init__(self, loader: DataLoader[Any], steering: "_Only", judging: "_Only", doubt: str, share: float) -> None:
        self._steering, self._judging = (
            rebuilt(loader, batch_sampler=each, persistent_workers=False) for each in (steering, judging)
        )
        self._judged, self.doubt, self.share = judging, doubt, share  # that is of all rows, with the gaps
        self.in_range: Callable[[Iterable[Any]], Iterator[Any]] = iter  # leaves out the rows outside `target_range`

    def __iter__(self) -> Iterator[Any]:
        return self.in_range(one_epoch(self._steering))

    def judging(self) -> Iterator[Any]:
        return self.in_range(one_epoch(self._judging))

    @property
    def repeats(self) -> float:
        """Rows come again to fill a batch."""
        counts = Counter(index for batch in self._judged for index in batch).values()
        return sum(count * count for count in counts) / sum(counts) if counts else 1.0


def is_shuffled(loader: Loader[Any]) -> bool:
    """Whether it is known to be. Rows in the order of time can be of one calm night, in which nothing shows."""
    sampler = getattr(getattr(loader, "batch_sampler", None), "sampler", None)
    return isinstance(sampler, RandomSampler | SubsetRandomSampler | WeightedRandomSampler)


def split_loader(loader: Loader[Batch], withholding: Withholding) -> tuple[Loader[Batch], WithheldBatches | None]:
    """The batches to train on, and those withheld. All have sizes that the loader itself gives.

    Only a DataLoader that cuts its sampler's indexes into batches is known well enough. Any other withholds none,
    and nor does one that has no whole batch to spare.
    """
    if not is_plain(loader):
        return loader, None
    data, batches = loader.dataset, loader.batch_sampler
    if type(batches) is not BatchSampler or isinstance(data, IterableDataset) or not hasattr(data, "__len__"):
        return loader, None
    rows, size = row_count(data), batches.batch_size
    # Without shuffling, one batch may carry on from the last, row by row. So only whole batches go.
    together = size if isinstance(batches.sampler, SequentialSampler) else 1
    drawn = sorted(set(map(int, batches.sampler.indices))) if type(batches.sampler) is SubsetRandomSampler else None
    cut = withholding.cut(data if drawn is None else Subset(data, drawn), together)
    if together > 1 and not len(cut.evenly):
        return loader, None
    steering, judging, untrained = (
        {row if drawn is None else drawn[row] for row in each.tolist()}
        for each in (cut.steering, cut.evenly, cut.untrained)
    )
    training = BatchSampler(_Without(batches.sampler, untrained, size), size, batches.drop_last)
    steers = _Only(partial(_drawn, batches.sampler, steering, rows), min(size, rows))
    judges = _Only(partial(_each_once, batches.sampler, judging, rows), min(size, rows))
    return rebuilt(loader, batch_sampler=training), WithheldBatches(
        loader, steers, judges, cut.doubt, len(untrained) / max(1, rows)
    )


class _Without:
    """A sampler's other indexes. A few come twice to keep the last batch's size, as a lone row fails in BatchNorm."""

    def __init__(self, sampler: Iterable[int], left_out: set[int], batch_rows: int) -> None:
        self.sampler, self.generator = sampler, getattr(sampler, "generator", None)  # which checkpoints look for
        self._left_out, self._batch_rows = left_out, batch_rows

    def __iter__(self) -> Iterator[int]:
        first: list[int] = []
        missing = 0
        for index in self.sampler:
            if _number(index) in self._left_out:
                missing += 1
                continue
            if len(first) < self._batch_rows:
                first.append(index)
            yield index
        yield from itertools.islice(itertools.cycle(first), missing % self._batch_rows)


class _Only:
    """The same full batches every time."""

    def __init__(self, draw: Callable[[], list[int]], batch_rows: int) -> None:
        self._draw, self._batch_rows = cache(draw), batch_rows

    def __iter__(self) -> Iterator[list[int]]:
        indexes = itertools.cycle(self._draw())
        return (list(itertools.islice(indexes, self._batch_rows)) for _ in self._draw()[:: self._batch_rows])


def _number(index: Any) -> Any:
    """A sampler over a tensor yields tensors, which a set tells apart by identity."""
    return index.item() if isinstance(index, Tensor) and index.numel() == 1 else index


def _drawn(sampler: Iterable[int], wanted: set[int], rows: int) -> list[int]:
    """As often as one epoch draws them, so that their loss is the one that the loop lowers."""
    return [index for index in itertools.islice(map(_number, sampler), rows) if index in wanted]


def _each_once(sampler: Iterable[int], wanted: set[int], rows: int) -> list[int]:
    """A score is of the site's rows as they are, but for those that the sampler never draws."""
    found: dict[int, None] = {}
    for _ in range(MOST_EPOCHS):
        if len(found) < len(wanted):
            found |= dict.fromkeys(_drawn(sampler, wanted, rows))
    return list(found)
