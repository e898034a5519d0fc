"""Tells whether a site's model computes the planned function, by what it makes of a made-up batch.

Floats differ between processors and devices, so results are compared within a tolerance, and a few may be far off.
Another activation, or layers in another order, moves nearly all of them.
"""

import random
from collections.abc import Mapping, Sequence
from contextlib import suppress
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from torch.nn import functional as F
from torch.overrides import TorchFunctionMode

from skerry.data.devices import is_device_error
from skerry.formats.structure import PROBE_TOLERANCE, Example, Probe
from skerry.tasks.conversion import without_planned_scales
from skerry.tasks.objective import Loss
from skerry.tasks.portable import PortableArithmetic
from skerry.tasks.tracing.passes import MODES, Call, calls_of, first_weight, floats_in, made_up, trial_pass
from skerry.tasks.tracing.recorder import DENSE
from skerry.tasks.undo import random_state_kept

VALUES = 32  # that are kept of each way of calling the model
ROUGH_TOLERANCE = 0.05  # in half precision, or on a GPU, which may multiply with 10 bits
DROPOUTS = {F.dropout, F.dropout1d, F.dropout2d, F.dropout3d, F.alpha_dropout, F.feature_alpha_dropout}


def make_probe(model: nn.Module, loss: Loss | None, example: Example, integers: Sequence[int]) -> Probe | None:
    """Leaves out each way of calling the model that fails, or that draws on chance which `_results` cannot fix."""
    results: dict[str, tuple[float, ...]] = {}
    for name, call, training in _ways(loss):
        if name.startswith("loss") and results:  # a site's own loop may have another loss
            break
        with suppress(Exception):
            values, again = (_results(model, call, training, example, integers, seed)[0] for seed in (0, 1))
            if len(values) and np.isfinite(values).all() and np.array_equal(values, again):
                results[name] = tuple(float(f"{value:.5g}") for value in values)
    return Probe(example, tuple(integers), results) if results else None


def difference(model: nn.Module, loss: Loss | None, probe: Probe) -> str | None:
    """How the model, which must hold the run's initial weights, departs from the planned one."""
    for name, call, training in _ways(loss):
        if name not in probe.results:
            continue
        mode = name.split()[-1]
        try:
            values, is_exact = _results(model, call, training, probe.example, probe.integers, 0)
        except Exception as error:
            if is_device_error(error):
                raise
            return f"while {mode}, it raises {type(error).__name__} on a made-up batch that the planned model takes"
        if (gap := probe.gap(name, values.tolist())) > (PROBE_TOLERANCE if is_exact else ROUGH_TOLERANCE):
            return f"while {mode}, its results on a made-up batch are off by {min(gap, 1):.1%}"
    return None


def _ways(loss: Loss | None) -> list[tuple[str, Call, bool]]:
    """The loss comes last."""
    calls = sorted(calls_of(loss).items(), key=lambda named: named[0] == "loss")
    return [(f"{name} {mode}", call, training) for name, call in calls for mode, training in MODES.items()]


def _results(
    model: nn.Module, call: Call, training: bool, example: Example, integers: Sequence[int], seed: int
) -> tuple[np.typing.NDArray[np.float64], bool]:
    """Values of the call's first result. A loss is too blunt, so there they are of all that layers computed.

    Also whether they were computed in full precision, which a model that turns on autocast by itself does not do.
    """
    batch, steady = made_up(example, integers, first_weight(model)), _Steady()
    with random_state_kept(), without_planned_scales(model), trial_pass(model, training=training), torch.no_grad():
        random.seed(seed)
        np.random.seed(seed)
        torch.default_generator.manual_seed(seed)
        with PortableArithmetic(0), steady:
            returned = floats_in(call(model, batch))
    tensors = returned[:1] if returned and returned[0].numel() > 1 else steady.computed[1:]
    values = torch.cat([tensor.detach().flatten().cpu().double() for tensor in tensors]).numpy()
    is_exact = all(each.is_cpu and each.element_size() >= 4 for each in (first_weight(model), *steady.computed))
    is_exact &= not torch.is_autocast_enabled("cpu")
    return values[np.random.Generator(np.random.PCG64(0)).permutation(len(values))[:VALUES]], is_exact


class _Steady(TorchFunctionMode):
    """Turns dropout off, and gives a layer that starts at zero some weights, since it would hide all before it."""

    def __init__(self) -> None:
        super().__init__()
        self.computed: list[Tensor] = []

    def __torch_function__(
        self, func: Any, types: Sequence[type], args: Sequence[Any] = (), kwargs: Mapping[str, Any] | None = None
    ) -> Any:
        if func in DROPOUTS:
            return args[0]
        if func not in DENSE or len(args) < 2:
            return func(*args, **(kwargs or {}))
        weight = args[1] if args[1].any() else torch.randn_like(args[1]) / args[1][0].numel() ** 0.5
        self.computed.append(result := func(args[0], weight, *args[2:], **(kwargs or {})))
        return result.clone()
