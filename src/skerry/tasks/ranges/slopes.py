"""How large a task's own loss is in the targets' units. The loss is called on made-up outputs, and never inspected."""

import math
from functools import partial
from typing import Any

import torch
from torch import Tensor, nn

from skerry.data.batches import for_model
from skerry.data.devices import tolerated
from skerry.data.nested import copied
from skerry.tasks.conversion import scalers_of
from skerry.tasks.objective import Objective
from skerry.tasks.scaling.last_layers import writing
from skerry.tasks.scaling.scaler import OutputScaler, channel_axis
from skerry.tasks.tracing.passes import trial_pass
from skerry.tensors.scales import is_identity

PLAIN_SLOPE = 4 / math.sqrt(math.pi)  # of a squared error between two standard normal values


def slopes_of(model: nn.Module, objective: Objective, batch: Any) -> dict[OutputScaler, Tensor]:
    """How hard the loss pulls at each scaled unit of a last layer whose outputs are off by about a spread.

    They add up to 1 for a plain squared error on standardised targets.
    """
    last = [x for x in scalers_of(model) if isinstance(x, OutputScaler) and not is_identity(x.values.numpy())]
    written = list[tuple[OutputScaler, Tensor]]()

    def made_up(scaler: OutputScaler, raw: Tensor) -> Tensor:
        written.append((scaler, outputs := torch.randn_like(raw).requires_grad_()))
        return outputs * scaler.values[1].view(scaler.shape) + scaler.values[0].view(scaler.shape)

    made = writing({each: partial(made_up, each) for each in last})
    found = dict[OutputScaler, Tensor]()
    if not (last and objective.own_loss):
        return found
    with trial_pass(model, training=True, is_made_up=False), made, tolerated(), torch.enable_grad():
        loss = objective.loss(model, for_model(copied(batch), model))
        slopes = torch.autograd.grad(loss, [outputs for _, outputs in written], materialize_grads=True)
        for (scaler, _), each in zip(written, slopes, strict=False):
            columns = each.movedim(channel_axis(scaler.layer), 0).reshape(scaler.scaling.size, -1)
            found[scaler] = found.get(scaler, 0) + columns.nan_to_num(0, 0, 0).abs().double().sum(1) / PLAIN_SLOPE
    return found
