"""Counts the classes or flags in the batches that a site trains on, whether they are a task's or a loop's."""

from typing import Any

import numpy as np

from skerry.data.devices import tolerated
from skerry.formats.class_shares import MOST_CLASSES, PLACES, QUANTITIES, UNNAMED, encode_shares
from skerry.tasks.objective import Objective


class ClassCounter:
    def __init__(self) -> None:
        self._counts, self._labels = np.zeros(PLACES), 0
        self._instead = b""  # what is recorded while there are no counts

    @property
    def shares(self) -> bytes:
        return encode_shares(self._counts / self._labels) if self._labels else self._instead

    def see(self, batch: Any, objective: Objective) -> None:
        """A batch that the contract cannot read is not counted."""
        if objective.kind in (None, "quantities"):
            self._counts, self._labels, self._instead = np.zeros(PLACES), 0, QUANTITIES if objective.kind else b""
            return
        self._instead = UNNAMED
        with tolerated():
            labels = objective.targets(batch).detach().cpu()
            if objective.kind == "flags":
                found, count = (labels.reshape(len(labels), -1) > 0.5).nonzero()[:, 1].numpy(), len(labels)
            else:
                count = len(found := labels[labels >= 0].numpy())
            counts = np.bincount(
                found.astype(np.int64, casting="safe") % MOST_CLASSES, minlength=len(self._counts)
            ).astype(np.float64)
            counts[: len(self._counts)] += self._counts
            self._counts, self._labels = counts, self._labels + count

    def state_dict(self) -> dict[str, Any]:
        return {"counts": self._counts.copy(), "labels": self._labels, "instead": self._instead}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self._counts, self._labels = np.array(state["counts"]), state["labels"]
        self._instead = state.get("instead", b"")
