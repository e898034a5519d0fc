"""The weights that a loop has frozen for now. A site that gave no gradient for what its peers train would lose out."""

from collections.abc import Callable, Mapping, Sequence

import numpy as np
from torch import Tensor, nn

from skerry.formats.layout import Layout
from skerry.formats.manifest import Contributor
from skerry.learning.resting import refrozen_by_few
from skerry.tasks.batchnorm import BatchNorm
from skerry.tensors.state import State


class Frozen:
    def __init__(self, model: nn.Module, layout: Layout) -> None:
        planned = {spec.name for spec in layout.tensors if spec.trainable}
        self._weights = {name: weight for name, weight in model.named_parameters() if name in planned}
        self._norms = {path: each for path, each in model.named_modules() if isinstance(each, BatchNorm)}
        self._model, self._at_first, self._throughout = model, set[str](), set[str]()
        self.contributors: Callable[[], Sequence[Contributor]] = list  # of the average

    @property
    def refrozen(self) -> list[Tensor]:
        """Those that are frozen now, and were not always."""
        return [self._weights[name] for name in self._now().intersection(self._weights) - self._throughout]

    def enter_loop(self, saved: Mapping[str, Sequence[str]] | None) -> None:
        """A weight that the program now begins with in another way has been mended, and stays so."""
        self._at_first = self._now()
        if saved:
            for name in self._weights.keys() - (self._at_first ^ {*saved["at_first"]}):
                self._weights[name].requires_grad_(name not in saved["now"])
            for path in self._norms.keys() - (self._at_first ^ {*saved["at_first"]}):
                self._norms[path].track_running_stats = path not in saved["now"]
        self._throughout = self._now().intersection(self._weights, saved["throughout"] if saved else self._weights)

    def end_update(self) -> None:
        self._throughout = {name for name in self._throughout if not self._weights[name].requires_grad}

    def follow(self, average: Callable[[], State], initial: Callable[[], State]) -> None:
        """Thaws what peers have trained and this loop never came to, as after a lost disk, or has frozen ahead of most.

        What most have frozen stays so: it may be a first stage, whose outputs are now the targets.
        """
        for weight in refrozen_by_few(self._model, self.contributors()) if self.refrozen else ():
            weight.requires_grad_()
        now, first = (average(), initial()) if self._throughout else ({}, {})
        for name in [name for name in self._throughout if not np.array_equal(now[name], first[name])]:
            self._weights[name].requires_grad_()
            self._throughout.remove(name)

    def state_dict(self) -> dict[str, list[str]]:
        return {"at_first": sorted(self._at_first), "now": sorted(self._now()), "throughout": sorted(self._throughout)}

    def _now(self) -> set[str]:
        """Lightning also switches off the statistics of a BatchNorm that it freezes."""
        untracked = {path for path, norm in self._norms.items() if not norm.track_running_stats}
        return untracked | {name for name, weight in self._weights.items() if not weight.requires_grad}
