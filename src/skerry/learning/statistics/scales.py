"""The fleet's means and spreads of its readings and targets, pooled by gossip.

Each site measures its first batches, and two sites that meet both take the pooled moments. So all tend to the moments
of all rows. A site offers them while its scales are still moving, and now and then afterwards. A site whose readings
need no scaling offers nothing. One whose model is too young to be averaged takes its peer's moments with the weights.

The weights stay as they are when the scales move. They mean the same at every site, whatever its scales are so far.
"""

import sys
from typing import Any

import numpy as np
import torch
from torch import nn

from skerry.learning import coding
from skerry.tasks.conversion import scalers_of
from skerry.tasks.scaling.moments import Moments
from skerry.tensors.scales import Floats, is_identity

LEAST_BATCHES = 32
MEASURED_SHARE = 0.1  # of the run, since a loader may be in the order of time
AGREEMENT = 0.005  # in spreads
AGREEMENTS = 3  # a site has settled once this many peers in a row agreed with it
REMIND_EVERY = 8  # greetings of a settled site, for peers that were cut off
ASKING = b"?"


class FleetScales:
    def __init__(self, model: nn.Module, rows: float) -> None:
        self._scalers = [scaler for scaler in scalers_of(model) if not scaler.scaling.fixed]
        self._rows, self._batches, self._greetings, self._agreements = rows, 0, 0, 0
        self._agreed, self._is_eager = self._scales(), False
        self._is_copied = False  # from an older model's site, so this site's own rows must not move them
        for scaler in self._scalers:
            scaler.moments, scaler.batch_mass = Moments.none(scaler.scaling.size), 0.0

    def before_step(self, progress: float) -> None:
        is_measuring = self._batches < LEAST_BATCHES or progress < MEASURED_SHARE
        for scaler in self._scalers:
            scaler.batch_mass = self._rows if is_measuring and not self._is_copied else 0.0
        self._run_eagerly(bool(self._scalers) and self._batches < LEAST_BATCHES)

    def after_step(self, progress: float) -> None:
        self._batches += 1
        self.before_step(progress)

    def stop(self) -> None:
        """No batch moves the scales any more."""
        self._run_eagerly(False)
        for scaler in self._scalers:
            scaler.batch_mass = 0.0

    def offer(self) -> bytes:
        self._greetings += 1
        if self._scalers and not (self._batches or self._is_copied):
            return ASKING
        scales = self._scales()
        if _gap(scales, self._agreed) > AGREEMENT:
            self._agreements = 0
        is_due = self._agreements < AGREEMENTS or self._greetings % REMIND_EVERY == 0
        return self.encode() if is_due and not is_identity(scales) else b""

    def encode(self) -> bytes:
        return self._table().astype(np.float32).tobytes()

    def merge(self, encoded: bytes, *, copy: bool) -> None:
        if encoded in (b"", ASKING):
            return
        ours, before = self._table(), self._scales()
        table = coding.floats(encoded, ours.size, most=1e37).astype(np.float64).reshape(ours.shape)
        if not table[0].any():
            return
        for scaler, theirs in zip(self._scalers, self._moments(table), strict=True):
            scaler.adopt(theirs if copy else scaler.moments.pooled(theirs, 0.5))
            scaler.batch_mass *= not copy
        self._is_copied |= copy
        self._agreed = self._scales()
        self._agreements = self._agreements + 1 if _gap(before, self._agreed) <= AGREEMENT / 2 else 0

    def state_dict(self) -> dict[str, Any]:
        return {"moments": self._table(), "batches": self._batches, "copied": self._is_copied}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self._batches, self._is_copied = state["batches"], state["copied"]
        for scaler, moments in zip(self._scalers, self._moments(np.asarray(state["moments"])), strict=True):
            scaler.adopt(moments)

    def _table(self) -> Floats:
        """A row each for the masses, the means and the deviations."""
        each = (scaler.moments for scaler in self._scalers)
        return np.hstack([np.zeros((3, 0)), *([m.mass, m.mean, np.sqrt(m.variance)] for m in each)])

    def _moments(self, table: Floats) -> list[Moments]:
        parts = np.hsplit(table, np.cumsum([scaler.scaling.size for scaler in self._scalers], dtype=int))[:-1]
        return [Moments(np.abs(mass), mean, deviation**2) for mass, mean, deviation in parts]

    def _scales(self) -> Floats:
        return np.hstack([np.zeros((2, 0)), *(scaler.values.double().numpy() for scaler in self._scalers)])

    def _run_eagerly(self, is_eager: bool) -> None:
        """Compiled code can neither measure readings nor find targets, so compiling waits for the first steps."""
        if is_eager != self._is_eager and "torch._dynamo" in sys.modules:
            torch.compiler.set_stance("force_eager" if is_eager else "default")
            self._is_eager = is_eager


def _gap(a: Floats, b: Floats) -> float:
    return float(np.max(np.abs(a - b) / a[1], initial=0))
