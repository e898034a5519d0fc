"""Keeps in checkpoints which weights a loop has frozen for now, so that a restart goes on with the same ones."""

from collections.abc import Mapping, Sequence

from torch import nn

from skerry.formats.layout import Layout
from skerry.tasks.batchnorm import BatchNorm


class Frozen:
    def __init__(self, model: nn.Module, layout: Layout) -> None:
        planned = {spec.name for spec in layout.tensors if spec.trainable}
        self._weights = {name: weight for name, weight in model.named_parameters() if name in planned}
        self._norms = {path: each for path, each in model.named_modules() if isinstance(each, BatchNorm)}
        self._at_first = set[str]()

    @property
    def since_the_start(self) -> list[str]:
        """The weights that the loop began to train, and has frozen since."""
        return sorted(self._now().intersection(self._weights) - self._at_first)

    def enter_loop(self, saved: Mapping[str, Sequence[str]] | None) -> None:
        """A weight that the program now begins with in another way has been mended, and stays so."""
        self._at_first = self._now()
        if saved:
            for name in self._weights.keys() - (self._at_first ^ {*saved["at_first"]}):
                self._weights[name].requires_grad_(name not in saved["now"])
            for path in self._norms.keys() - (self._at_first ^ {*saved["at_first"]}):
                self._norms[path].track_running_stats = path not in saved["now"]

    def state_dict(self) -> dict[str, list[str]]:
        return {"at_first": sorted(self._at_first), "now": sorted(self._now())}

    def _now(self) -> set[str]:
        """Lightning also switches off the statistics of a BatchNorm that it freezes."""
        untracked = {path for path, norm in self._norms.items() if not norm.track_running_stats}
        return untracked | {name for name, weight in self._weights.items() if not weight.requires_grad}
