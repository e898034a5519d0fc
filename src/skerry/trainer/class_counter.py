"""Counts the classes or flags in the batches that a site trains on, whether they are a task's or a loop's."""

from typing import Any

import numpy as np
import torch

from skerry.data.batches import IGNORED
from skerry.formats.class_shares import MOST_CLASSES, PLACES, QUANTITIES, UNNAMED, encode_shares
from skerry.learning.retention.odds import MOST_LEVELS, has_integers_before_labels, labels_in


class ClassCounter:
    """Unnamed labels are taken to be the last tensor. The seal looks at the counts only if they are such."""

    def __init__(self) -> None:
        self._counts, self._labels = np.zeros(PLACES), 0
        self._has_fractions = self._are_quantities = False  # flags that are smoothed or mixed have fractions too
        self._may_be_weights = False  # those fractions, which then follow the classes

    @property
    def shares(self) -> bytes:
        if self._has_fractions or self._are_quantities:
            return UNNAMED if self._may_be_weights else QUANTITIES * self._are_quantities
        return encode_shares(self._counts / max(1, self._labels))

    def see(self, batch: Any, *, has_flags: bool = False, has_numbers: bool = False) -> None:
        """Whole numbers are classes, unless the model has an output for each: then it `has_flags` or `has_numbers`."""
        self._count(batch, has_flags=has_flags, has_numbers=has_numbers)
        is_open = self._has_fractions and not (has_flags or has_numbers)
        self._may_be_weights = is_open and has_integers_before_labels(batch)

    def _count(self, batch: Any, *, has_flags: bool, has_numbers: bool) -> None:
        last = None if self._are_quantities else labels_in(batch)
        if last is None or last.is_nested or last.is_complex() or not last.numel():
            return
        labels = last.detach().reshape(len(last), -1).float().nan_to_num().cpu().numpy()
        may_be_flags = has_flags or last.is_floating_point() or last.dtype == torch.bool
        if may_be_flags and ((labels <= 0) | (labels == 1)).all():
            found, count = np.nonzero(labels == 1)[1], len(labels)
        elif last.is_floating_point() and (labels != labels.round()).any():
            self._has_fractions = True
            self._are_quantities = len(np.unique(labels.astype(np.float64).round(3))) > MOST_LEVELS
            return
        else:
            found = labels[labels != IGNORED].clip(0, 1 << 24).astype(np.int64)
            count = len(found)
        counts = np.bincount(found % MOST_CLASSES, minlength=len(self._counts)).astype(np.float64)
        counts[: len(self._counts)] += self._counts
        self._counts = counts
        self._labels += count
        self._are_quantities = has_numbers and int(np.count_nonzero(counts[2:])) > 1  # one may mark a missing flag

    def forget(self) -> None:
        self._counts, self._labels = np.zeros(PLACES), 0

    def state_dict(self) -> dict[str, Any]:
        return {"counts": self._counts.copy(), "labels": self._labels}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self._counts, self._labels = np.array(state["counts"]), state["labels"]
