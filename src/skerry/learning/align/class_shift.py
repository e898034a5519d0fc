"""Adjusts a classifier's loss during the passes, by a hook on its outputs, so that a user's own loop gets it too."""

from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import cached_property
from statistics import fmean

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn

from skerry.data.batches import Data, for_model, label_counts, shuffled
from skerry.learning.align.aligner import Aligner
from skerry.tasks.loading import SiteInfo, Task
from skerry.tasks.objective import class_axis
from skerry.whole.class_mix import ClassMix

LEAST_HELDOUT_ROWS = 16  # the mix of classes of fewer would tell their labels
MOST_WATCHED = 256  # outputs of a batch


class ClassShift:
    """It does nothing unless the task has a `site_heldout`, of which it reads only the labels, and no loss of its own.

    `task` loads the task when it is first needed. Without `data`, the site's rows are the task's.
    """

    def __init__(self, task: Callable[[], Task], model: nn.Module, site: SiteInfo, data: Data | None = None) -> None:
        self._task, self._model, self._data, self._site = task, model, data, site
        self._axis, self._is_wanted = 1, False
        self._leanings: list[float] | None = None

    def tell(self, aligner: Aligner) -> None:
        """Before each round's gradients: gives the aligner the site's evidence, and learns what the fleet decided."""
        aligner.class_mix, self._is_wanted = self._mix, aligner.adjusts

    def evidence(self, rows: int) -> tuple[float, ...]:
        """What whole passes decide by. Empty if the loss could not be adjusted."""
        return tuple(self._mix.evidence(rows).tolist()) if self._mix else ()

    def adjust(self, is_wanted: bool) -> NDArray[np.int64] | None:
        """Outside the passes. Returns the counts of the classes that the loss is then adjusted towards, if it is."""
        self._is_wanted = is_wanted
        return self._mix.heldout if is_wanted and self._mix else None

    def take_leaning(self) -> float | None:
        """That of `ClassMix`, over the outputs for the plain loss since the last call."""
        leanings, self._leanings = self._leanings, []
        return fmean(leanings) if leanings else None

    @contextmanager
    def applied(self) -> Iterator[None]:
        with ExitStack() as undo:
            if (self._is_wanted or self._leanings is not None) and self._mix:
                undo.enter_context(self._model.register_forward_hook(self._shifted if self._is_wanted else self._watch))
            yield

    def _watch(self, model: nn.Module, arguments: object, outputs: Tensor) -> None:
        assert self._mix is not None and self._leanings is not None
        with suppress(Exception):  # a loop may also call its model for other outputs
            if len(lines := outputs.detach().movedim(self._axis, -1).flatten(0, -2)[:MOST_WATCHED]):
                self._leanings.append(self._mix.leaning(lines.float().nan_to_num(0, 0, 0).cpu().numpy()))

    def _shifted(self, model: nn.Module, arguments: object, outputs: Tensor) -> Tensor:
        assert self._mix is not None
        shift = torch.from_numpy(self._mix.shift(outputs.shape[self._axis])).to(outputs)
        return outputs + shift.view(-1, *[1] * (outputs.ndim - 1 - self._axis))

    @cached_property
    def _mix(self) -> ClassMix | None:
        with suppress(Exception), torch.no_grad():  # aligning is best effort, and the plain loss is always there
            if (task := self._task()).loss is not None or not task.has_site_heldout:
                return None
            data = task.site_data(self._site) if self._data is None else self._data
            *features, labels = for_model(next(shuffled(data, 2, [0])), self._model)
            axis, heldout = class_axis(self._model(*features), labels), task.site_heldout(self._site)
            if axis is not None and heldout is not None:
                self._axis, own, wanted = axis, label_counts(data), label_counts(heldout)
                if own is not None and wanted is not None and own.any() and wanted.sum() >= LEAST_HELDOUT_ROWS:
                    return ClassMix(own.numpy(), wanted.numpy())
        return None
