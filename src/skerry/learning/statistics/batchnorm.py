"""BatchNorm that trains on the fleet's statistics, as if each batch were a small part of one from all sites.

A site that normalises by its own batches takes out just what sets its classes apart from the others. So sites average,
over recent batches and by gossip, the four means that the layer takes over a batch: of its values and their squares on
the way forward, and of the gradients and their products with the values on the way back (compare FedTAN, Wang et al.
2023). Summed over sites, the gradients are then nearly those of one large batch.

These means lag, and a peer's belong to slightly other weights. So they are kept in terms that hardly depend on the
weights of the layer before: as the mean of that layer's *inputs*, and as the variance for weights of unit length. A
BatchNorm that does not directly follow a linear layer or a convolution has no such terms, and keeps to its batch.
"""

from functools import partial
from typing import Any

import numpy as np
import torch
from msgspec.msgpack import encode
from torch import Tensor, nn

from skerry.learning import coding
from skerry.learning.statistics.shared import choose_within
from skerry.learning.structure import Layer, followed_by
from skerry.tasks.batchnorm import BatchNorm, is_standard

MEMORY_STEPS = 50
VARIANCE_MEMORY_STEPS = 10
FORGETTING = 4  # until then, a batch counts for this many of those before it
LEAK = 0.02  # of the fleet's variance towards the site's, at each exchange, so that lost turns leave no lasting error
LEAST_VARIANCE = 0.25  # of the fleet, against the site's
LOUDEST = 30.0  # a batch with more than this many times the fleet's variance is scaled down to that
FINENESS = 1 / 16  # of the usual rounding, whose errors would add up over the exchanges
BITS = coding.ROUNDED_BITS + 4


class FleetNorms:
    """Converts the model in place. It keeps its state dict, and what it computes in eval mode."""

    def __init__(self, model: nn.Module) -> None:
        pairs = followed_by(model, BatchNorm)
        self._norms = [
            FleetNorm(layer, norm) for layer, norm in pairs if isinstance(layer, Layer) and is_standard(norm)
        ]

    def encode(self, room_bytes: float, random: np.random.Generator) -> bytes:
        chosen = choose_within(room_bytes, [norm.encoded_bytes for norm in self._norms], random)
        return encode([norm.encode() if is_sent else b"" for norm, is_sent in zip(self._norms, chosen, strict=True)])

    def merge(self, encoded: bytes, pull: float) -> None:
        for norm, theirs in zip(self._norms, coding.decode(encoded, list[bytes]), strict=False):
            norm.merge(theirs, pull)

    def state_dict(self) -> list[dict[str, Any]]:
        return [norm.state_dict() for norm in self._norms]

    def load_state_dict(self, states: list[dict[str, Any]]) -> None:
        for norm, state in zip(self._norms, states, strict=False):
            norm.load_state_dict(state)


class FleetNorm:
    """One BatchNorm and the layer before it. A batch that is not finite leaves its means as they were.

    The fleet's variance follows every change in the site's own at once, and gossip settles the gap between the two.
    """

    _inputs: Tensor
    _variance: Tensor
    _own_variance: Tensor
    _slopes: Tensor  # the two means of the way back

    def __init__(self, layer: Layer, norm: BatchNorm) -> None:
        self._layer, self._norm, self._plain_forward = layer, norm, norm.forward
        self._passed: tuple[Tensor, Tensor, int] | None = None  # the layer's input, and its output at which version
        self._start_over()
        self.encoded_bytes = sum(map(len, self._shared())) * BITS / 8
        layer.register_forward_hook(self._see)
        norm.register_load_state_dict_post_hook(self._start_over)  # type: ignore[no-untyped-call]
        norm.forward = self._forward  # type: ignore[method-assign]

    def encode(self) -> bytes:
        return coding.pack_centred([each.cpu().numpy() for each in self._shared()], FINENESS) if self._steps else b""

    def merge(self, encoded: bytes, pull: float) -> None:
        if not (encoded and self._steps):
            return
        means = coding.unpack_centred(encoded, [tuple(each.shape) for each in self._shared()])
        inputs, logs, *slopes = (torch.from_numpy(each).to(self._inputs) for each in means)
        self._inputs, self._slopes = self._inputs.lerp(inputs, pull), self._slopes.lerp(torch.stack(slopes), pull)
        self._variance = _blend(self._variance, logs.exp(), pull).lerp(self._own_variance, LEAK)

    def state_dict(self) -> dict[str, Any]:
        return {"steps": self._steps, "means": [self._inputs, self._variance, self._own_variance, self._slopes]}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self._steps, device = state["steps"], self._inputs.device
        self._inputs, self._variance, self._own_variance, self._slopes = (each.to(device) for each in state["means"])

    def _shared(self) -> list[Tensor]:
        return [self._inputs, self._variance.log(), *self._slopes]

    def _start_over(self, *_: object) -> None:
        """Also whenever other weights are loaded, as in a rollback."""
        weight, groups = self._layer.weight, getattr(self._layer, "groups", 1)
        self._steps = 0
        self._inputs = torch.zeros(weight.shape[1] * groups, device=weight.device)
        self._variance = self._own_variance = torch.ones(len(weight), device=weight.device)
        self._slopes = torch.zeros(2, len(weight), device=weight.device)

    def _see(self, layer: Layer, arguments: tuple[Tensor, ...], output: Tensor) -> None:
        is_training = self._norm.training and not torch.is_inference_mode_enabled()  # whose tensors have no version
        makes_channels = len(arguments) == 1 and output.ndim == layer.weight.ndim
        self._passed = (arguments[0].detach(), output, output._version) if is_training and makes_channels else None

    def _forward(self, input: Tensor) -> Tensor:
        norm, passed, self._passed = self._norm, self._passed, None
        if passed is None or input is not passed[1] or input._version != passed[2]:
            return self._plain_forward(input)
        values = self._normalise(passed[0], input.float())
        if values.requires_grad:
            values.register_hook(partial(self._backward, values.detach()))  # type: ignore[no-untyped-call]
        if norm.affine:
            return torch.addcmul(_spread(norm.bias, values), values, _spread(norm.weight, values)).to(input.dtype)
        return values.to(input.dtype, copy=True)  # the next layer may work in place

    def _normalise(self, inputs: Tensor, outputs: Tensor) -> Tensor:
        """Also keeps the running statistics at what it normalises by."""
        self._steps += 1
        mean_inputs = self._inputs.lerp(_means(inputs.float()), self._rate(MEMORY_STEPS))
        mean = _means(self._layer.forward(_spread(mean_inputs.to(inputs), inputs).expand_as(inputs[:1])).float())
        centred = outputs - _spread(mean, outputs)
        squared_lengths = self._layer.weight.float().flatten(1).square().sum(1) + coding.TINY

        with torch.no_grad():
            squares = _means(centred.square()) / squared_lengths + coding.TINY
            quiet = (LOUDEST * self._variance.sum() / squares.sum()).clamp(max=1)
            own = _blend(self._own_variance, quiet * squares, self._rate(VARIANCE_MEMORY_STEPS))
            self._variance = (self._variance - self._own_variance + own).maximum(LEAST_VARIANCE * own)
            self._inputs, self._own_variance = _blend(self._inputs, mean_inputs, quiet.sqrt()), own
            for running, now in (
                (self._norm.running_mean, mean),
                (self._norm.running_var, self._variance * squared_lengths),
            ):
                assert running is not None
                running.data.copy_(now.where(now.isfinite(), running))
        return centred * _spread((self._variance * squared_lengths + self._norm.eps).rsqrt() * quiet.sqrt(), outputs)

    def _backward(self, values: Tensor, gradient: Tensor) -> Tensor:
        slopes = torch.stack([_means(gradient), _means(gradient * values)]).detach()
        shift, stretch = self._slopes = _blend(self._slopes, slopes, self._rate(MEMORY_STEPS))
        return torch.addcmul(gradient - _spread(shift, values), values, _spread(stretch, values), value=-1)

    def _rate(self, memory_steps: int) -> float:
        return max(1 / memory_steps, FORGETTING / (FORGETTING + self._steps - 1))


def _blend(old: Tensor, new: Tensor, share: Tensor | float) -> Tensor:
    blend = old * (1 - share) + new * share
    return blend.where(blend.isfinite(), old)


def _means(values: Tensor) -> Tensor:
    """For each channel."""
    return values.reshape(*values.shape[:2], -1).mean(0).mean(1)


def _spread(channels: Tensor, like: Tensor) -> Tensor:
    return channels.view(1, -1, *[1] * (like.ndim - 2))
