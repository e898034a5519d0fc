"""Adjusts a classifier's loss during the passes, by shifting its outputs.

It has two parts: the fleet's mix of classes, if the metric counts them alike, and how the site's differs from that, if
the task asks for it: see `passes.source.class_mix`. Both come from rows that train. The fleet's mix comes from the
contributors' records, and any other site adds its own classes to it during the passes.
"""

from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from functools import cached_property, partial
from itertools import zip_longest

import numpy as np
import torch
from msgspec.structs import replace
from torch import Tensor, nn

from skerry.data.batches import Data
from skerry.data.devices import tolerated
from skerry.formats.class_shares import FleetMix, Present, Unrecorded
from skerry.learning.statistics.balance import balancing
from skerry.passes.source.class_mix import ClassMix
from skerry.tasks.failures import describe_error
from skerry.tasks.loading import Task
from skerry.tasks.objective import Objective, shifted_outputs
from skerry.tasks.undo import random_state_kept
from skerry.tensors.scales import Floats

MOST_WATCHED = 256  # outputs of a batch


class ClassShift:
    """It does nothing for a task with a loss of its own.

    An error in reading what the loss needs fails the batch, and is not remembered, so that no site aligns on another
    loss than its peers.
    """

    def __init__(self, task: Task, model: nn.Module, data: Data) -> None:
        self._task, self._model, self._data = task, model, data
        self.is_drawn = False  # rare classes are drawn more often, which balances them already. Until `adjust`
        self.margins: Sequence[float] = ()  # by which each class must win in the loss. Likewise
        self._is_wanted = False
        self._present: Present = ()
        self._unrecorded: Unrecorded = ()
        self._leaning: float | None = None
        self._is_watching = False

    def adjust(self, is_wanted: bool, present: Present = (), unrecorded: Unrecorded = ()) -> Floats | None:
        """Returns the fleet's mix of classes, if the loss is then adjusted towards that."""
        self._is_wanted, self._present, self.is_drawn, self.margins = is_wanted, present, False, ()
        if unrecorded != self._unrecorded:
            self._unrecorded = unrecorded
            for stale in "_mix", "_own":
                vars(self).pop(stale, None)
        return self._own.fleet if not self.trouble and is_wanted and self._own else None

    @property
    def present(self) -> Present:
        """What is yet to be made up for. A site's own mix covers it all, and drawing covers a class that has rows."""
        return () if self._is_wanted else tuple(each for each in self._present if not (self.is_drawn and each[1]))

    @property
    def trouble(self) -> str | None:
        """Why the site cannot give the fleet's loss just now."""
        try:
            _ = self._is_wanted and self._own, self._balanced and self._mix
        except Exception as error:
            return f"it cannot count its classes, which the fleet's loss needs: {describe_error(error)}"
        return None

    def take_leaning(self) -> float | None:
        """That of `ClassMix`, on the first batch with the plain loss since the last call."""
        leaning, self._leaning, self._is_watching = self._leaning, None, True
        return leaning

    @contextmanager
    def applied(self) -> Iterator[None]:
        hooks: list[Callable[[Tensor], Tensor]] = []
        if self._is_wanted and self._own:
            hooks.append(partial(_without_own_mix, self._own))
        elif self._is_watching and self.vote:
            hooks.append(self._watch)
        if not self.is_drawn and self._balanced:
            hooks.append(partial(balancing, known=self._mix.shares, are_flags=self._balanced.kind == "flags"))
        if any(self.margins):
            hooks.append(partial(_less, self.margins))
        with shifted_outputs(self._model, hooks):
            yield

    def _watch(self, outputs: Tensor) -> Tensor:
        assert self._own
        if len(lines := outputs.detach().flatten(0, -2)[:MOST_WATCHED]):
            self._leaning = self._own.leaning(lines.float().nan_to_num(0, 0, 0).cpu().numpy())
            self._is_watching = False
        return outputs

    @cached_property
    def vote(self) -> ClassMix | None:
        """If the task asks. A site that cannot count its classes has no say, and follows the others."""
        with tolerated():
            return self._own if self._own and self._task.has_any_class_anywhere else None
        return None

    @cached_property
    def _mix(self) -> FleetMix:
        """Records are rounded to powers of 2, so a share changes only if they lack over half of it."""
        pairs = zip_longest((mix := self._task.fleet_mix()).shares, self._unrecorded, fillvalue=0.0)
        return replace(mix, shares=tuple(known + more if more > known else known for known, more in pairs))

    @property
    def _fleet(self) -> Floats:
        """What is left in the outputs once the site's own mix is out. Balancing then takes that out too."""
        return np.array(self._mix.shares) if self._balanced else self._mix.expected

    @cached_property
    def _own(self) -> ClassMix | None:
        if self._task.loss is not None or not self._fleet.any():
            return None
        with random_state_kept():
            own = self._task.objective(self._model, self._data).class_counts(self._data)
        return ClassMix(own.numpy(), self._fleet) if own is not None and own.any() else None

    @cached_property
    def _balanced(self) -> Objective | None:
        if not self._task.is_balanced:
            return None
        with random_state_kept():
            objective = self._task.objective(self._model, self._data)
        return objective if objective.kind in ("classes", "flags") else None


def _less(margins: Sequence[float], outputs: Tensor) -> Tensor:
    return outputs - torch.from_numpy(np.pad(margins, (0, outputs.shape[-1]))[: outputs.shape[-1]]).to(outputs)


def _without_own_mix(own: ClassMix, outputs: Tensor) -> Tensor:
    return outputs + torch.from_numpy(own.shift(outputs.shape[-1])).to(outputs)
