"""A model's outputs as the log odds of each class against all others, or of each flag being up."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

import torch
from torch import Tensor
from torch.nn import functional

from skerry.data.nested import leaves
from skerry.errors import BadInput
from skerry.tasks.outputs import are_chances, line_up

LEAST_CHANCE = 1e-7
SURELY_UP = 0.75  # a label, which may have been smoothed
LEAST_SPAN = 2.5  # between a typical row's highest and lowest logits
LEAST_LEAD = 0.25  # in the share of rows that the model gets right, of the labels over any other tensor
MOST_LEVELS = 5  # in one batch's flags, if they are smoothed, mixed and missing. More are quantities


@dataclass(frozen=True)
class Reading:
    """How outputs and labels are laid out. Each row has one or more places, such as the steps of a window.

    Odds and truths have the axes rows, places and classes.
    """

    has_flags: bool
    classes: int  # or flags
    axis: int  # of the classes, among the outputs'
    gives_chances: bool
    is_one_hot: bool  # the labels of classes have a column for each
    device: torch.device
    is_mirrored: bool = False  # its logits are those of each flag being down

    @classmethod
    def of(cls, outputs: Any, labels: Tensor) -> "Reading | None":
        """None unless the labels could be those of classes or flags. The outputs must have their graph."""
        if (scores := scores_in(outputs)) is None or len(scores) != len(labels):
            return None
        chances, width = bool(are_chances(scores)), scores.shape[-1] if scores.ndim > 1 else 1
        if line_up(scores, labels):
            is_one_hot = width > 1 and bool(((labels.reshape(-1, width).sum(1) - 1).abs() < 1e-3).all())
            return cls(not is_one_hot, width, -1, chances, is_one_hot, scores.device)
        for axis in (-1, 1) if scores.ndim > 1 else ():
            if line_up(scores.select(axis, 0), labels):
                return cls(False, scores.shape[axis], axis, chances, False, scores.device)
        return None

    def logits(self, outputs: Any) -> Tensor:
        scores = scores_in(outputs)
        assert scores is not None
        scores = (scores[:, None] if scores.ndim == 1 else scores.movedim(self.axis, -1)).float()
        if self.gives_chances:
            scores = scores.logit(LEAST_CHANCE) if self.has_flags else (scores + LEAST_CHANCE**4).log()
        return (-scores if self.is_mirrored else scores).reshape(len(scores), -1, scores.shape[-1])

    def odds(self, logits: Tensor) -> Tensor:
        if self.has_flags:
            return logits
        is_top = torch.zeros_like(logits, dtype=torch.bool).scatter_(-1, logits.argmax(-1, keepdim=True), True)
        logs = logits.log_softmax(-1).masked_fill(is_top, -torch.inf)
        rest = logits.masked_fill(is_top, -torch.inf).logsumexp(-1, keepdim=True)
        return torch.where(is_top, logits - rest, logs - (-logs.exp()).log1p())

    def truths(self, labels: Tensor) -> Tensor | None:
        """1 where a class is there, 0 where it is not, and NaN where the label is missing. None for quantities."""
        labels, shape = labels.to(self.device).float(), (len(labels), -1, self.classes)
        if (self.has_flags or self.is_one_hot) and len(torch.unique(labels[labels.isfinite()].half())) > MOST_LEVELS:
            return None
        labels = labels.reshape(shape).argmax(-1).float() if self.is_one_hot else labels
        is_missing = ~((labels >= 0) & (self.has_flags | (labels < self.classes)))
        known = labels.masked_fill(is_missing, 0)
        if self.has_flags:  # which may have been smoothed or mixed
            return None if known.max() > 1 else known.round().masked_fill(is_missing, torch.nan).reshape(shape)
        if (known != known.round()).any():
            return None
        truths = functional.one_hot(known.long(), self.classes).float()
        return truths.masked_fill(is_missing[..., None], torch.nan).reshape(shape)

    def is_refuted(self, labels: Tensor) -> bool:
        """Flags pass for one-hot labels while one is up in every row, and the others are down."""
        if not self.is_one_hot:
            return False
        is_up = labels.reshape(-1, self.classes) > SURELY_UP
        return bool(is_up.all(0).any() and (is_up.sum(1) > 1).any())

    def is_decided(self, logits: Tensor) -> bool:
        """Not where they come from a new layer, or stand for quantities, such as shares between 0 and 1."""
        spans = -2 * logits if self.has_flags else logits.amax(-1) - logits.amin(-1)
        return bool(spans.abs().nanmedian() > LEAST_SPAN)

    def is_right(self, odds: Tensor, truths: Tensor) -> Tensor:
        """For each row, in most of its places."""
        hits = (odds > 0) == truths if self.has_flags else truths.gather(-1, odds.argmax(-1, keepdim=True)) == 1
        return (hits.flatten(1).float().mean(1) > 0.5) & odds.flatten(1).isfinite().all(1)

    def loss(self, logits: Tensor, truths: Tensor) -> Tensor:
        """The cross-entropy of a row, added up over its flags."""
        known = truths.nan_to_num()
        if not self.has_flags:
            return -(known * logits.log_softmax(-1)).sum(-1).mean()
        losses = functional.binary_cross_entropy_with_logits(logits, known, reduction="none")
        return (losses * truths.isfinite()).sum(-1).mean()


def labels_in(batch: Any) -> Tensor | None:
    """The last tensor of several, unless the batch names its labels."""
    named, tensors = _named(batch), _tensors(batch)
    labels = named[0] if named else tensors[-1] if len(tensors) > 1 else None
    return labels if isinstance(labels, Tensor) and labels.ndim and labels.layout == torch.strided else None


def has_integers_before_labels(batch: Any) -> bool:
    others = (each for each in _before_labels(batch) if each.layout == torch.strided and not each.is_nested)
    return any(not (each.is_floating_point() and each.frac().any()) for each in others)


def reading_of(outputs: Any, batch: Any, call: Any) -> Reading | None:
    """None for quantities. Weights or a mask may follow the labels, so no other tensor must fit the outputs as well."""
    if (labels := labels_in(batch)) is None or not (reading := Reading.of(outputs, labels)):
        return None
    for other in _before_labels(batch):
        is_given = any(each.shape == other.shape and each.cpu().equal(other.cpu()) for each in _tensors(call))
        if is_given or not (other.ndim and (rival := Reading.of(outputs, other))):
            continue
        if (share := _share_right(rival, outputs, other)) is None:
            if rival.has_flags or rival.is_one_hot:
                return None
        elif share > (_share_right(reading, outputs, labels) or 0) - LEAST_LEAD:
            raise BadInput('more than one tensor of a batch could be its labels. Make it a dict with the key "labels"')
    return reading


def _share_right(reading: Reading, outputs: Any, labels: Tensor) -> float | None:
    if (truths := reading.truths(labels)) is None:
        return None
    return float(reading.is_right(reading.odds(reading.logits(outputs)), truths).float().mean())


def _named(batch: Any) -> list[Any]:
    keys = ("labels", "label", "target", "y") if isinstance(batch, Mapping) else ()
    return [batch[key] for key in keys if key in batch]


def _before_labels(batch: Any) -> list[Tensor]:
    """The tensors that could be the labels instead."""
    return [] if _named(batch) else _tensors(batch)[1:-1]


def _tensors(batch: Any) -> list[Tensor]:
    return [each for each in leaves(batch) if isinstance(each, Tensor)]


def scores_in(outputs: Any) -> Tensor | None:
    """Of several outputs, the first."""
    return next((each for each in leaves(outputs) if isinstance(each, Tensor) and each.ndim), None)
