"""Whether a site's rows suit the scales that a fleet has trained on. It needs no peer."""

from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
import torch
from torch import nn

from skerry.data.batches import for_model
from skerry.data.devices import tolerated
from skerry.learning.statistics.panel import FAR_SPREADS, SMALLER_UNIT
from skerry.tasks.conversion import scalers_of
from skerry.tasks.objective import Objective
from skerry.tasks.scaling.moments import Moments
from skerry.tasks.scaling.readings import Readings
from skerry.tensors.scales import Scales, is_identity


def layers_readings(model: nn.Module, objective: Objective, batches: Sequence[Any]) -> dict[str, Moments]:
    """What the first and last layers of a spare model meet. Empty if raw features or targets reach none of them."""
    for scaler in (scalers := scalers_of(model.train())):
        scaler.measuring, scaler.follows_own = True, False
    for batch in batches:
        with tolerated(), torch.enable_grad(), torch.compiler.set_stance("force_eager"):
            objective.loss(model, for_model(batch, model))
    seen = [scaler for scaler in scalers if scaler.meter.all.mass.any()]
    columns = Readings(map(objective.readings, batches)).columns
    raw = {
        at == -1 and len(columns) > 1 for at, each in columns.items() if not is_identity(each.measures.usual.scales())
    }
    are_measured = raw <= {scaler.scaling.outputs for scaler in seen}
    return {scaler.scaling.name: scaler.meter.measures.usual for scaler in seen if are_measured}


def suit(readings: Mapping[str, Moments], scales: Scales) -> bool:
    """A column that is far smaller may only be quiet. But with no peers to tell, it is taken for another unit."""
    for name, own in readings.items():
        mean, spread = np.array(scales.get(name, [[0.0], [1.0]]))
        is_far = np.hypot(own.mean - mean, own.spread) > FAR_SPREADS * spread
        if ((own.mass > 0) & is_far | (own.spread > 0) & (spread > SMALLER_UNIT * own.spread)).any():
            return False
    return bool(readings)
