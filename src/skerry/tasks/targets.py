"""A task's targets: where a batch holds them, which rows `target_range` leaves out, and whether any are far without it.

No statistic tells a faulty target from a rare and real one, so the user must say. See journal/rows-as-they-are.md.
"""

from collections.abc import Callable, Iterable
from dataclasses import replace
from functools import cached_property, partial
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from skerry.data.batches import Data, Rows, for_model, take
from skerry.data.devices import on_host, tolerated
from skerry.data.nested import tensors_by_place, with_parts, with_tensors
from skerry.data.skipping import Guarded
from skerry.errors import BadInput, QuotingError
from skerry.formats.target_range import LINE_TO_ADD, TargetRange
from skerry.tasks.objective import Objective
from skerry.tasks.scaling.far import MOST_COLUMNS, TRIMMED, Flags, Range, Sample, Values, are_codes
from skerry.tasks.undo import buffers_kept, random_state_kept

LEAST_FAR_ROWS, LEAST_FAR_SHARE = 3, 0.001  # fewer do not stop a site that is training: clipping absorbs them
WHOLE_BATCH = 16  # values, from which a batch has a range of its own
MANY_TARGETS = 8
MASKED_BATCHES = 8  # a loss that has masked the far targets of so many is taken to mask all


class Targets:
    """`meaning` gives the task's objective, whose kind may still be open."""

    def __init__(
        self, build_model: Callable[[], nn.Module], meaning: Callable[[], Objective], real: TargetRange = None
    ) -> None:
        self._build_model, self.meaning, self.real = build_model, meaning, real

    @property
    def has_limits(self) -> bool:
        return isinstance(self.real, tuple)

    def place_in(self, batch: Any) -> int | None:
        return self.meaning().contract.place_of_targets(batch)

    def outside(self, batch: Any) -> Tensor:
        """Whether each row has a target outside the limits. NaN and infinity are gaps, which a loss may mask."""
        if (parts := self.meaning().split(batch)) is None:
            raise BadInput(
                "training.target_range is set, but a row is not (features, targets). Say where the targets are in the "
                'task\'s contract, as with split=lambda batch: (batch["x"], batch["y"]).'
            )
        targets = parts.targets.detach().cpu()
        targets = targets.reshape(len(targets), -1, targets.shape[-1] if targets.ndim > 1 else 1)
        low, high = torch.tensor(self.real, dtype=targets.dtype if targets.is_floating_point() else torch.float64).T
        if len(low) not in (1, targets.shape[-1]):
            counts = f"{len(low)} ranges, but the targets have {targets.shape[-1]} column(s)"
            raise BadInput(f"training.target_range has {counts}. Give one range, or one for each column.")
        return torch.any((((targets < low) | (targets > high)) & targets.isfinite()).flatten(1), 1)

    def guarded(self, data: Data, place: str) -> Data:
        """Rows keep their numbers, and those outside the limits are left out of every batch."""
        if not self.has_limits or (isinstance(data, Rows) and not self.outside((data.features, data.labels)).any()):
            return data
        if not isinstance(guarded := data, Guarded):  # a Table, which has no gaps
            guarded = Guarded(data, place, None, bool)
            guarded.take_all = partial(take, data)
        guarded.outside = self.outside
        return guarded

    def cut(self, data: Data, place: str) -> Data:
        """Arrays lose such rows outright, since a task's own `metrics` get them whole."""
        if self.has_limits and isinstance(data, Rows) and (kept := ~self.outside((data.features, data.labels))).any():
            return Rows(data.features[kept], data.labels[kept])
        return self.guarded(data, place)

    def within(self, batch: Any) -> tuple[Any, int]:
        """For a user's loop: the batch, or None if no row is left, and how many rows were left out.

        Its other rows take their places, since a loop may count on its batches' size.
        """
        if not self.has_limits or not (outside := self.outside(batch)).any():
            return batch, 0
        if not len(kept := (~outside).nonzero()[:, 0]):
            return None, len(outside)
        order = torch.arange(len(outside))
        order[outside] = kept[torch.arange(count := int(outside.sum())) % len(kept)]
        return _reordered(batch, order), count

    def slopes(self, batch: Any, place: int) -> Tensor | None:
        """Of the loss by each value of one tensor. They are 0 where it is masked, and None if autograd cannot tell."""
        with tolerated(), on_host(), torch.inference_mode(False), torch.enable_grad(), random_state_kept():
            batch = for_model(with_tensors(batch, {place: _as_floats(tensors_by_place(batch)[place])}), self._model)
            copies = {at: each.detach().clone() for at, each in tensors_by_place(batch).items()}
            source = copies[place].requires_grad_()
            with buffers_kept(self._model):
                loss = self.meaning().loss(self._model, with_tensors(batch, copies | {place: source.clone()}))
            return torch.autograd.grad(loss, source, allow_unused=True)[0]
        return None

    @cached_property
    def _model(self) -> nn.Module:
        """One of its own, so that trying a loss leaves no mark."""
        with random_state_kept():
            return self._build_model().cpu()


class FarTargets:
    """Counts the rows with a target that is far from a site's others and is not masked, if no range is set."""

    def __init__(self, targets: Targets, usual: Iterable[Any] = (), trimmed: float = TRIMMED) -> None:
        """The `usual` batches show the range, and are not counted. Over the `trimmed` share, far ones are usual."""
        self._trimmed = trimmed
        self.rows = self.far_rows = 0
        self.example: float | None = None  # which must stay at the site
        self.targets, self._masked_batches = targets, 0
        self._sample: Sample | None = None
        self._range: Range | None = None
        self._ranged_rows = 0
        for values in map(self._values, usual):
            if values is not None:
                self._take(values)

    @property
    def are_many(self) -> bool:
        return self.far_rows >= max(LEAST_FAR_ROWS, LEAST_FAR_SHARE * self.rows)

    def refusal(self, site: str) -> BadInput:
        found = f"{self.far_rows:,} of the {self.rows:,} rows that were read at {site} have a target"
        rest = f"far from the others. Faulty ones would ruin the model. {LINE_TO_ADD}."
        if self.targets.meaning().kind:
            rest += " If one value stands for a missing target, give it to the contract: Quantities(missing=...)."
        return QuotingError(f"{found}, such as {self.example:.7g}, that is {rest}", f"{found} that is {rest}")

    def see(self, batch: Any) -> None:
        if (values := self._values(batch)) is None:
            return
        far, self.rows = self._take(values), self.rows + len(values)
        if far.any() and len(rows := values.reshape(-1, far.shape[1]).numpy()) >= WHOLE_BATCH:
            far &= are_codes(rows) | Range.of(rows, self._trimmed).far(
                rows
            )  # a log in order of time may have entered a new state
        cells = torch.from_numpy(far).view(values.shape)
        if cells.any() and not self.far_rows and (meaning := self.targets.meaning()).own_loss and not meaning.kind:
            found = None if (place := self.targets.place_in(batch)) is None else self.targets.slopes(batch, place)
            cells &= meaning.targets(batch).is_floating_point() if found is None else (found != 0).view(cells.shape)
            self._masked_batches += not cells.any()
        if cells.any():
            self.far_rows += int(cells.reshape(len(cells), -1).any(1).sum())
            self.example = float(values[cells][0])

    def _values(self, batch: Any) -> Tensor | None:
        meaning = self.targets.meaning()
        if (
            self.targets.real is not None
            or self._masked_batches >= MASKED_BATCHES
            or meaning.kind in ("classes", "flags")
        ):
            return None
        if (parts := meaning.split(batch)) is None or (values := parts.targets).layout != torch.strided:
            return None
        may_be_amounts = values.is_floating_point() or meaning.own_loss is not None
        is_plain = values.ndim and not values.is_nested and values.numel()
        return values.detach().float().cpu() if may_be_amounts and is_plain else None

    def _take(self, values: Tensor) -> Flags:
        """Which are far. The range is found anew when the rows have doubled, and before any value counts as far."""
        columns = values.shape[-1] if values.ndim > 1 and values.shape[-1] <= MOST_COLUMNS else 1
        if self._sample is None or self._sample.rows.shape[1] not in (1, columns):
            self._sample, self._range = Sample(columns if self._sample is None else 1), None
        self._sample.add(rows := values.reshape(-1, self._sample.rows.shape[1]).numpy())
        if self._range is None or self._sample.seen >= 2 * self._ranged_rows or self._range.far(rows).any():
            self._range, self._ranged_rows = _range_of(self._sample.rows, self._trimmed), self._sample.seen
        return self._range.far(rows)


def _as_floats(values: Tensor) -> Tensor:
    return values if values.is_floating_point() else values.float()


def _range_of(rows: Values, trimmed: float) -> Range:
    """Many targets are mostly of one kind, as the turbines of a farm are. One that is quiet may do as the others do."""
    found = Range.of(rows, trimmed)
    if rows.shape[1] < MANY_TARGETS:
        return found
    return replace(found, width=np.fmax(found.width, np.median(np.nan_to_num(found.width))))


def _reordered(batch: Any, order: Tensor) -> Any:
    """Tensors and arrays with an entry for each row, and lists of as many names, as a DataLoader makes them."""
    if isinstance(batch, Tensor | np.ndarray) and batch.shape[:1] == order.shape:
        return batch[order.numpy()]
    if isinstance(batch, list | tuple) and len(batch) == len(order) and all(isinstance(x, str) for x in batch):
        return type(batch)(batch[index] for index in order.tolist())
    if isinstance(batch, Tensor) and batch.ndim:
        raise BadInput("training.target_range cannot leave a row out of a batch whose tensors differ in length.")
    return with_parts(batch, lambda part: _reordered(part, order))
