"""The hooks that put one `Scaling` to work in a model."""

import math
from functools import partial
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from torch.autograd.graph import get_gradient_edge
from torch.nn.utils.rnn import PackedSequence

from skerry.formats.structure import Scaling
from skerry.tasks.scaling.meter import MOST_VALUES, Meter
from skerry.tasks.scaling.moments import Moments
from skerry.tasks.scaling.readings import Readings
from skerry.tasks.scaling.standardized import Units
from skerry.tasks.scaling.targets import ROOT, Nesting, Output, typical_spread
from skerry.tasks.scaling.units import LEARNED_WIDER, are_stale, in_parents_units
from skerry.tensors.scales import is_identity, shrinking

DEAD = 16.0  # of its parent's spreads: no layer trains beside a constant column that is further out
COARSEST_STEP = 0.25  # of a spread, between the neighbouring values of a type
WATCHED_BATCHES = 2  # an output that no loss has compared with a target by then holds no quantities


class Scaler:
    """`values` holds the means and the spreads in use, and is one of the layout's tensors.

    While it is `measuring`, each training batch adds to its own `meter`, which it uses while it `follows_own`.
    """

    _means: Tensor  # on the model's device, like the next three
    _spreads: Tensor
    _directions: Tensor
    _lost: Tensor

    def __init__(self, scaling: Scaling, readings: Readings) -> None:
        self.scaling, self._readings = scaling, readings
        self.meter = Meter(scaling.size, of_features=not scaling.outputs)
        self.stuck = np.zeros(scaling.size, bool)  # constant, and far from what the parent knew
        self.measuring = self.follows_own = False
        self._trains_in_eval = self._has_trained = self._had_trained = False  # in this batch, and in the last
        self._autocast: torch.dtype | None = None  # the type that its layer has computed in
        self.values = torch.stack([torch.zeros(scaling.size), torch.ones(scaling.size)]).float()
        self._cached_version, self._is_identity = self.values._version, True

    @property
    def fitting(self) -> Moments:
        """The moments to scale by."""
        return self.meter.measures.roomy

    def begin_batch(self) -> None:
        """A loop whose last batch had no pass in training mode trains in eval mode, and must be measured there."""
        self._trains_in_eval, self._has_trained = not self._had_trained, False

    def end_batch(self) -> None:
        self._trains_in_eval, self._had_trained = False, self._has_trained

    def _is_training(self, module: nn.Module) -> bool:
        """Aligning keeps each module with buffers in eval mode."""
        return module.training or self._trains_in_eval or isinstance(module, Units)

    def _note_mode(self, module: nn.Module, device: str) -> None:
        self._has_trained |= module.training
        if torch.is_autocast_enabled(device) and not isinstance(module, Units):
            self._autocast = torch.get_autocast_dtype(device)

    def forget(self) -> None:
        self.meter = Meter(self.scaling.size, of_features=self.meter.of_features)

    @property
    def is_too_coarse(self) -> bool:
        """Whether the layer's autocast will lose the readings once it meets them raw, as bfloat16 does 50 ± 0.05."""
        if self._autocast is None or is_identity(self.values.numpy()):
            return False
        usual = self.meter.measures.usual
        limits, size, spread = torch.finfo(self._autocast), np.abs(usual.mean), usual.spread
        is_blurred = (spread > 0) & (size * limits.eps > COARSEST_STEP * spread)
        return bool(is_blurred.any() or (size + 4 * spread).max() > limits.max)

    def adopt(self, moments: Moments) -> None:
        scales = moments.scales()
        if self.scaling.outputs and not self.scaling.shifts:
            scales = np.stack([np.zeros_like(scales[0]), np.hypot(*scales)])
        if self.scaling.given:
            given = np.array(self.scaling.given)
            is_new = np.isin(np.arange(self.scaling.size), self.scaling.new)
            scales = np.where(is_new | ((moments.spread > 0) & are_stale(scales, given)), scales, given)
            self.stuck = ~is_new & (
                (moments.mass > 0) & (moments.spread == 0) & (np.abs(moments.mean - given[0]) > DEAD * given[1])
            )
            scales[0] = np.where(self.stuck, moments.mean, scales[0])
        if not self.scaling.fixed:
            self.values.copy_(torch.from_numpy(scales))

    def refresh(self, device: torch.device) -> None:
        """Loading a state writes to `values`, so what is derived from them is made anew when they have changed."""
        if self._cached_version == self.values._version and (self._is_identity or self._means.device == device):
            return
        self._cached_version, self._is_identity = self.values._version, is_identity(self.values.numpy())
        means, spreads = self.values.double().numpy()
        directions, kept = shrinking(means, spreads, self.scaling.groups)
        with torch.inference_mode(False):
            self._means, self._spreads = self.values.to(device, copy=True)
            self._directions = torch.from_numpy(directions).float().to(device)
            self._lost = torch.from_numpy(directions * (1 - kept)).float().to(device)

    def _follow(self, device: torch.device) -> None:
        if self.follows_own:
            self.adopt(self.fitting)
            self.refresh(device)


class InputScaler(Scaler):
    @property
    def _is_kept(self) -> bool:
        return bool(self.scaling.given) and self._readings.keeps_classes

    @property
    def fitting(self) -> Moments:
        """A column that is still in its parent's unit keeps the scale that the weights were trained for."""
        roomy = self.meter.measures.roomy
        if not (self._is_kept and len(rows := self.meter.sample.rows)):
            return roomy
        given = np.array(self.scaling.given)
        keeps = (roomy.spread > 0) & are_stale(roomy.scales(), given)
        keeps[[*self.scaling.new]] = False
        keeps[keeps] = in_parents_units(rows[:, keeps], roomy.mean[keeps], roomy.spread[keeps], given[:, keeps])
        return Moments(roomy.mass, given[0], given[1] ** 2).where(keeps, roomy) if keeps.any() else roomy

    def attach(self, module: nn.Module, nesting: Nesting) -> None:
        module.register_forward_pre_hook(self._before, with_kwargs=True)
        self._shrunk_away: Tensor | None = None  # of the input that the layer is reading
        if self.scaling.inner_taps:
            module.register_forward_hook(self._add_inner_taps)

    def _before(self, module: nn.Module, args: tuple[Any, ...], kwargs: dict[str, Any]) -> tuple[Any, Any]:
        if not args:
            args, kwargs = (kwargs["input"],), {name: value for name, value in kwargs.items() if name != "input"}
        if isinstance(packed := args[0], PackedSequence):
            return (packed._replace(data=self._standardised(module, packed.data)), *args[1:]), kwargs
        return (self._standardised(module, args[0]), *args[1:]), kwargs

    def _standardised(self, module: nn.Module, raw: Tensor) -> Tensor:
        axis = channel_axis(module)
        if not torch.compiler.is_compiling():
            self._note_mode(module, raw.device.type)
            if self.measuring and self._is_training(module) and torch.is_grad_enabled():
                self._measure_readings(raw.detach().movedim(axis, -1).reshape(-1, self.scaling.size))
            self.refresh(raw.device)
            if self._is_kept and self._is_training(module) and torch.is_grad_enabled():
                gaps = (raw.detach().movedim(axis, -1) - (scales := self.values.to(raw.device))[0]).abs()
                self._readings.is_far |= bool((gaps > LEARNED_WIDER * scales[1]).any())
        if self._is_identity:
            return raw
        readings = raw.movedim(axis, -1)
        if self.scaling.shifts:
            scaled = (readings - self._means) / self._spreads
        else:
            grouped = (readings / self._spreads).reshape(*readings.shape[:-1], *self._directions.shape)
            scaled = (grouped - self._lost_of(grouped)).flatten(-2)
            if self.scaling.inner_taps:
                centred = ((readings - self._means) / self._spreads).reshape(grouped.shape)
                self._shrunk_away = self._lost_of(centred).flatten(-2).movedim(-1, axis)
        return scaled.movedim(-1, axis).contiguous()

    def _lost_of(self, grouped: Tensor) -> Tensor:
        return (grouped * self._directions).sum(-1, keepdim=True) * self._lost

    def _add_inner_taps(self, convolution: nn.modules.conv._ConvNd, _: object, output: Tensor) -> Tensor:
        lost, self._shrunk_away = self._shrunk_away, None
        if lost is None:
            return output
        is_inner = [tap in self.scaling.inner_taps for tap in range(math.prod(convolution.kernel_size))]
        mask = torch.tensor(is_inner, device=lost.device).view(convolution.kernel_size)
        return output + convolution._conv_forward(lost, convolution.weight * mask, None)

    def _measure_readings(self, rows: Tensor) -> None:
        """A row of nothing but zeros is padding, unless a row is a single number."""
        rows = rows[rows.any(1)] if rows.shape[1] > 1 and rows.any() else rows
        rows = rows[:: rows.numel() // MOST_VALUES | 1].clone()
        for start, end in self.scaling.learned:
            rows[:, start:end] = torch.nan
        self.meter.add(rows)
        self._follow(rows.device)


class OutputScaler(Scaler):
    """Also takes each output's spread out of its gradient, once it knows the `slopes` of the loss.

    So a plain squared or absolute error trains just as it would on standardised targets, under any optimizer.
    """

    def attach(self, module: nn.Module, nesting: Nesting) -> None:
        self.slopes: tuple[float, float] | None = None
        self._nesting, self.trained_batches, self._has_target = nesting, 0, False
        module.register_forward_hook(self._after)

    @property
    def fitting(self) -> Moments:
        return self.meter.measures.of_targets(are_real=self._readings.has_real_targets)

    def state_dict(self) -> dict[str, Any]:
        """What it has seen of the loss."""
        seen = {"slopes": self.slopes, "batches": self.trained_batches, "has_target": self._has_target}
        return seen | {"by_hand": list(self._nesting.by_hand)}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self.slopes, self.trained_batches, self._has_target = state["slopes"], state["batches"], state["has_target"]
        self._nesting.by_hand.update(state["by_hand"])

    def standardised(self, units: Units, targets: Tensor) -> Tensor:
        """For a loss that is given the model inside a `Standardized`."""
        if self.measuring and torch.is_grad_enabled():
            self.meter.add_to_columns(targets, torch.arange(self.scaling.size).view(units.shape))
            self._follow(targets.device)
        scales = self.values.to(targets.device).view(2, *units.shape)
        return (targets - scales[0]) / scales[1]

    def see_targets(self, targets: Tensor, units: Tensor, outputs: Tensor) -> Tensor:
        """Returns the outputs as they are under the scales that follow, so that not even the first step is huge."""
        self._has_target = True
        if not self.measuring:
            return outputs
        before = self.values.to(outputs.device, copy=True)[:, units]
        self.meter.add_to_columns(targets, units)
        self._follow(targets.device)
        after = self.values.to(outputs.device)[:, units]
        return outputs if after.equal(before) else (outputs - before[0]) / before[1] * after[1] + after[0]

    def _after(self, module: nn.Module, _: object, scaled: Tensor) -> Tensor:
        shape = (-1, *[1] * (-1 - channel_axis(module)))
        if not (is_compiling := torch.compiler.is_compiling()):
            self.refresh(scaled.device)
            self._note_mode(module, scaled.device.type)
        raw = scaled if self._is_identity else scaled * self._spreads.view(shape) + self._means.view(shape)
        if not (raw.requires_grad and self._is_training(module)):
            if raw.requires_grad and not (is_compiling or self._is_identity):  # a loop may train in eval mode
                raw.register_hook(lambda slopes: self._balanced(shape, slopes) if _learns(module) else slopes)  # type: ignore[no-untyped-call]
            return raw
        if is_compiling:  # where no hook can be registered
            return raw if self._is_identity else raw.detach() + self._balanced(shape, raw - raw.detach())
        is_watched = self.trained_batches < WATCHED_BATCHES or (self._has_target and self.measuring)
        is_watched &= not self._readings.has_logits
        if is_watched or not self._is_identity:
            raw.register_hook(partial(self._balanced, shape))  # type: ignore[no-untyped-call]
        if not is_watched:
            return raw
        raw.register_hook(self._count_batch)  # type: ignore[no-untyped-call]
        units = torch.arange(self.scaling.size, device=raw.device).view(shape).expand_as(raw).contiguous()
        return Output.watched(raw, self, units, self._nesting)

    def _count_batch(self, _: Tensor) -> None:
        """A forward pass alone, as in a check before training, shows nothing of the loss's slopes."""
        self.trained_batches += 1

    def _balanced(self, shape: tuple[int, ...], gradient: Tensor) -> Tensor:
        """A gradient that the loss itself takes, and goes on computing with, must stay in raw units."""
        if self._is_identity or not self.slopes or (torch.is_grad_enabled() and not torch.compiler.is_compiling()):
            return gradient
        is_root = tuple(self.slopes) == ROOT
        sizes = self._spreads / typical_spread(self._spreads) if is_root else self._spreads.clamp(*self.slopes)
        return (gradient / (self._spreads * sizes).view(shape)).to(gradient.dtype)


def _learns(module: nn.Module) -> bool:
    """Whether the backward pass that is under way is for its weights, and not for a derivative by its inputs."""
    try:
        nodes = (get_gradient_edge(weight).node for weight in module.parameters() if weight.requires_grad)
        return any(map(torch._C._will_engine_execute_node, nodes))
    except RuntimeError:  # `autograd.grad` was asked for that very weight
        return True


def channel_axis(module: nn.Module) -> int:
    if isinstance(module, Units):
        return module.axis
    return -1 - len(module.kernel_size) if isinstance(module, nn.modules.conv._ConvNd) else -1
