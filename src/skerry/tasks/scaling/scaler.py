"""The hooks that put one `Scaling` to work in a model."""

import math
from typing import Any

import torch
from torch import Tensor, nn
from torch.nn.utils.rnn import PackedSequence

from skerry.formats.structure import Scaling
from skerry.tasks.scaling.standardized import Clamp, Units
from skerry.tensors.scales import is_identity, shrinking

SPIKE_SPREADS = 64.0  # from the mean
COARSEST_STEP = 0.25  # of a spread, between the neighbouring values of a type

Slopes = tuple[float, float]  # the slope of a loss is the size of its error, held between these limits
SQUARED: Slopes = 0.0, math.inf
_ROOT = 0.0, 50.0  # marks the root of a squared error in checkpoints up to 0.13.0


class Scaler:
    """`values` holds the means and the spreads in use, and is one of the layout's tensors."""

    _means: Tensor  # on the model's device, like the next three
    _spreads: Tensor
    _directions: Tensor
    _lost: Tensor

    def __init__(self, scaling: Scaling, model: nn.Module) -> None:
        self.scaling, self.layers = scaling, [*map(model.get_submodule, scaling.modules)]
        self.layer = self.layers[0]  # the others are its frozen copies
        self.values = torch.stack([torch.zeros(scaling.size), torch.ones(scaling.size)]).float()
        self._cached_version, self._is_identity = -1, True
        self._autocast: torch.dtype | None = None  # the type that its layer has computed in
        self._far: Tensor | None = None  # for each column
        self.far_columns = set[int]()  # since this program started

    def has_met_far(self) -> bool:
        """Since it was last asked."""
        far, self._far = self._far, None
        if far is None or not far.any():
            return False
        columns = {*far.nonzero()[:, 0].tolist()}.difference(*(range(*span) for span in self.scaling.learned))
        self.far_columns |= columns
        return bool(columns)

    @property
    def is_too_coarse(self) -> bool:
        """Whether the layer's autocast will lose the readings once it meets them raw, as bfloat16 does 50 ± 0.05."""
        if self._autocast is None or self._is_identity:
            return False
        limits, size, spread = torch.finfo(self._autocast), self.values[0].abs(), self.values[1]
        is_blurred = (spread != 1) & (size * limits.eps > COARSEST_STEP * spread)  # a constant has a spread of 1
        return bool(is_blurred.any() or (size + 4 * spread).max() > limits.max)

    def refresh(self, device: torch.device) -> None:
        """Loading a state writes to `values`, so what is derived from them is made anew when they have changed."""
        if torch.is_autocast_enabled(device.type) and not isinstance(self.layer, Units):
            self._autocast = torch.get_autocast_dtype(device.type)
        if self._cached_version == self.values._version and self._means.device == device:
            return
        self._cached_version, self._is_identity = self.values._version, is_identity(self.values.numpy())
        means, spreads = self.values.double().numpy()
        directions, kept = shrinking(means, spreads, self.scaling.groups)
        with torch.inference_mode(False):
            self._means, self._spreads = self.values.to(device, copy=True)
            self._directions = torch.from_numpy(directions).float().to(device)
            self._lost = torch.from_numpy(directions * (1 - kept)).float().to(device)


class InputScaler(Scaler):
    def __init__(self, scaling: Scaling, model: nn.Module) -> None:
        super().__init__(scaling, model)
        self.reads_steps = isinstance(self.layer, nn.RNNCellBase)  # of windows, so that a row of zeros is padding

    def attach(self, module: nn.Module) -> None:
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
        if raw.layout == torch.strided and not raw.is_nested and not torch.compiler.is_compiling():
            self.refresh(raw.device)
            if torch.is_grad_enabled() and self.scaling.size in (1, raw.shape[axis]):  # a 0 may be a mask
                rows = raw.detach().movedim(axis, -1).reshape(-1, raw.shape[axis])
                is_table = raw.ndim == 2 and raw.shape[1] > 1 and not self.reads_steps
                counts = (rows != 0) | (~rows.any(1, keepdim=True) & is_table)
                far = (((rows - self._means).abs() > SPIKE_SPREADS * self._spreads) & counts).any(0)
                self._far = far if self._far is None else far | self._far.to(far.device)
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


class OutputScaler(Scaler):
    """The task's loss gives the `slopes` if it is one of torch's. Any other has the `gain` that the plan has."""

    def __init__(self, scaling: Scaling, model: nn.Module) -> None:
        super().__init__(scaling, model)
        self.shape = (-1, *[1] * (-1 - channel_axis(self.layer)))
        self.slopes: Slopes | None = None if scaling.gain else SQUARED
        self.gain, self._earlier = scaling.gain or 1.0, dict[str, Any]()

    def attach(self, module: nn.Module) -> None:
        module.register_forward_hook(self._after)

    def state_dict(self) -> dict[str, Any]:
        return self._earlier

    def load_state_dict(self, state: dict[str, Any]) -> None:
        """Up to 0.13.0 a site found the slopes by watching its loss, and a run that goes on keeps them."""
        if state.get("has_target"):
            self._earlier, self.slopes = state, state["slopes"] and tuple(state["slopes"])
            if self.slopes == _ROOT:
                self.slopes, self.gain = SQUARED, float(self.values[1].double().square().mean() ** -0.5)

    def _after(self, module: nn.Module, _: object, scaled: Tensor) -> Tensor:
        if not torch.compiler.is_compiling():
            self.refresh(scaled.device)
        return scaled if self._is_identity else scaled * self._spreads.view(self.shape) + self._means.view(self.shape)


def channel_axis(module: nn.Module) -> int:
    if isinstance(module, Units | Clamp):
        return module.axis
    return -1 - len(module.kernel_size) if isinstance(module, nn.modules.conv._ConvNd) else -1
