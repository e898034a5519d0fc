"""Whether a model can learn from some rows at all, found out before training begins."""

from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import replace
from functools import partial
from typing import Any

import torch
from torch import Tensor, nn

from skerry.data.batches import Data, Rows, for_model, label_counts, labels_of, shuffled
from skerry.data.skipping import Guarded
from skerry.errors import BadInput, QuotingError
from skerry.tasks.loading import FleetInfo, SiteInfo, Task
from skerry.tasks.objective import Objective, class_axis, has_flags, split

TRIED_ROWS, TRIED_BATCHES = 2, 64
SHAPED_ROWS, MOST_RAGGED = 512, 2


def check_fit(task: Task, model: nn.Module, data: Data, place: str) -> Objective:
    """Raises BadInput unless the model can learn from these rows. `place` names them, as in "the data of north-1"."""
    with task.blamed(f"running the model on {place}"), _on_trial(model):
        _check_shapes(data, f"{task.name}: {place}")
        objective, batches = Objective.of(task.loss, model, data), shuffled(data, TRIED_ROWS, [0])
        for tried in range(TRIED_BATCHES):  # training skips rows that give NaN, so any that do not are enough
            batch = for_model(next(batches), model)
            if task.loss is None and not tried:
                _check_labels(model, batch, data, f"{task.name}: {place}")
            loss = objective.loss(model, batch)
            if not isinstance(loss, Tensor) or loss.numel() != 1:
                raise BadInput(f"{task.name}: loss() must return a tensor with one value. Take the batch's mean.")
            if loss.isfinite():
                return objective
    raise BadInput(f"{task.name}: the rows of {place} give NaN or infinity. Drop or fill such values.")


def fleets_objective(task: Task, site: SiteInfo, own: Objective) -> Objective:
    """An idle turbine's power is all 0, and looks like flags. The held-out rows tell what other sites' labels are."""
    if own.kind == "flags" and own.own_loss is None and not own.gives_chances:
        for read in (partial(task.site_heldout, site), partial(task.heldout, FleetInfo(site.count, site.seed))):
            with suppress(BadInput):
                if (heldout := read()) is not None and not has_flags(heldout):
                    return replace(own, kind="quantities")
    return own


@contextmanager
def _on_trial(model: nn.Module) -> Iterator[None]:
    """As in training, since a loss may take gradients, or exist only then. The model is left as it was."""
    modes = [(module, module.training) for module in model.modules()]
    buffers = {name: buffer.clone() for name, buffer in model.named_buffers()}
    try:
        with torch.random.fork_rng(devices=[]), torch.enable_grad():
            model.train()
            yield
    finally:
        for module, training in modes:
            module.training = training
        for name, buffer in model.named_buffers():
            if name in buffers:
                buffer.data = buffers[name]


def _check_shapes(data: Data, place: str) -> None:
    """A rare row of another shape is damaged, and is skipped. Many such rows are meant to be so."""
    if isinstance(data, Guarded) and data.collate is None:
        before = data.ragged_rows
        next(shuffled(data, min(SHAPED_ROWS, len(data)), [0]))
        if data.ragged_rows - before > MOST_RAGGED:
            raise BadInput(f"{place} has rows of different shapes. Define collate(rows), which makes a batch of them.")


def _check_labels(model: nn.Module, batch: Any, data: Data, place: str) -> None:
    if (parts := split(batch)) is None:
        raise BadInput(f"{place} has rows that are not (features, label). Define loss(model, batch).")
    output, labels = model(*parts[0]), parts[1]
    if not isinstance(output, Tensor):
        raise BadInput(f"{place}: the model returns {type(output).__name__}. Define loss(model, batch).")
    if (axis := class_axis(output, labels)) is not None:
        return _check_classes(output.shape[axis], data.labels if isinstance(data, Rows) else labels, data, place)
    if output.numel() == labels.numel():
        return
    shapes = f"of shape {list(labels.shape[1:])}, and the model returns {list(output.shape[1:])} for a row"
    if labels_of(batch) is None:
        raise BadInput(f"{place} has no labels, but features {shapes}. Define loss(model, batch), or give labels.")
    if labels.is_floating_point():
        raise BadInput(f"{place} has float labels {shapes}. Make class labels integers, or define loss(model, batch).")
    raise BadInput(f"{place} has labels {shapes}. Return one score for each class, or define loss(model, batch).")


def _check_classes(classes: int, seen: Tensor, data: Data, place: str) -> None:
    counts = label_counts(data)
    if counts is None or len(counts) > classes:
        wrong = len(counts) - 1 if counts is not None else "below 0" if seen.min() < 0 else "out of range"
        rest = f"but the model has {classes} classes. Number them from 0 to {classes - 1}."
        raise QuotingError(f"{place} has a label {wrong}, {rest}", f"{place} has a label out of range, {rest}")
