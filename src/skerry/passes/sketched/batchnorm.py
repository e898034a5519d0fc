"""Measures BatchNorm's statistics anew at the average, in the first turn, before the passes hold them fixed.

The average of the sites' statistics need not suit the average of their weights, least of all where sites had drifted
apart. A layer's statistics depend on those of the layers before it, so each round corrects only the first that is off.
"""

import weakref
from collections.abc import Container
from functools import partial

import numpy as np
import torch
from torch import Tensor, nn
from torch.utils.hooks import RemovableHandle

from skerry.passes.sketched.slices import spread
from skerry.tensors.addends import Values

CLOSE = 0.25  # a layer is left alone if its normalised values have about this near a mean of 0 and a square of 1
MOST_CHANGE = 8.0  # of a layer's scale in one round

Seen = dict[int, list[Tensor]]  # by layer: the two moments of each batch


class NormSurvey:
    """`statistics` has the running means and variances that are not `resting`, by their names in the state dict."""

    def __init__(self, model: nn.Module, resting: Container[str] = ()) -> None:
        self._norms = {
            f"{name}." if name else "": module
            for name, module in model.named_modules()
            if isinstance(module, nn.modules.batchnorm._BatchNorm)
            and module.running_mean is not None  # a loop may have switched their tracking off, at some sites only
            and f"{name}.running_mean".lstrip(".") not in resting
        }
        self.statistics: dict[str, Tensor] = {
            prefix + name: getattr(norm, name).float().clone()
            for prefix, norm in self._norms.items()
            for name in ("running_mean", "running_var")
        }
        self.size = sum(2 * norm.num_features for norm in self._norms.values())
        self._seen: Seen = {}
        self._hooks: list[RemovableHandle] = []
        weakref.finalize(self, remove_hooks, self._hooks)

    def watch(self, is_on: bool) -> None:
        remove_hooks(self._hooks)
        self._seen.clear()
        for index, norm in enumerate(self._norms.values()) if is_on else ():
            self._hooks.append(norm.register_forward_pre_hook(partial(_see, self._seen, index)))

    def take(self) -> Values:
        """Of the batches since the last call: each layer's mean normalised value, and its mean square less 1."""
        parts = [np.zeros(0, np.float32)]
        for index, norm in enumerate(self._norms.values()):
            moments = torch.stack(self._seen.pop(index, [torch.zeros(2, norm.num_features)])).mean(0)
            parts.append(moments.nan_to_num(0).clamp(-(MOST_CHANGE**2), MOST_CHANGE**2).flatten().cpu().numpy())
        return np.concatenate(parts)

    def correct(self, means: Values) -> bool:
        """Returns False if every layer's statistics were close already."""
        for prefix, norm in self._norms.items():
            moments, means = np.split(means, [2 * norm.num_features])
            if spread(moments) > CLOSE:
                mean, variance = (self.statistics[prefix + name] for name in ("running_mean", "running_var"))
                shift, square = torch.from_numpy(moments).to(mean).view(2, -1)
                mean += shift * (variance + norm.eps).sqrt()
                variance.add_(norm.eps).mul_((1 + square - shift**2).clamp_min(MOST_CHANGE**-2))
                return True
        return False


def _see(seen: Seen, index: int, norm: nn.modules.batchnorm._BatchNorm, arguments: tuple[Tensor, ...]) -> None:
    if torch.is_grad_enabled() and arguments and norm.running_mean is not None and norm.running_var is not None:
        values = arguments[0].detach().float().movedim(1, -1).flatten(0, -2) - norm.running_mean
        variance = norm.running_var + norm.eps
        moments = [values.mean(0) / variance.sqrt(), (values.square().mean(0) - norm.running_var) / variance]
        seen.setdefault(index, []).append(torch.stack(moments))


def remove_hooks(hooks: list[RemovableHandle]) -> None:
    while hooks:
        hooks.pop().remove()
