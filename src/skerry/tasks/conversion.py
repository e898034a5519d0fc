"""What skerry adds to a user's model while it trains, and how all of that is taken off again."""

from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager
from functools import partial
from typing import Any

import torch
from torch import Tensor, nn

from skerry.data.nested import tensors_by_place, with_tensors
from skerry.errors import BadInput
from skerry.formats.layout import Layout
from skerry.tasks.batchnorm import accept_single_rows
from skerry.tasks.contract import Contract, targets_last
from skerry.tasks.objective import Loss
from skerry.tasks.scaling.loss_scale import ATTRIBUTE, LossScale, with_gradient_times
from skerry.tasks.scaling.scaler import InputScaler, OutputScaler
from skerry.tasks.scaling.standardized import Standardized, clamp_first_input
from skerry.tensors.scales import is_identity

# Attributes of the model, so that a deep copy has them too.
_LAYOUT, _SCALERS, _GETS_INNER = "_skerry_layout", "_skerry_scalers", "_skerry_loss_gets_inner"
_HOOKS = ("_forward_pre_hooks", "_forward_hooks", "_load_state_dict_post_hooks")


def convert(model: nn.Module, layout: Layout) -> nn.Module:
    """In place. The model keeps its parameters, its state dict, and what it computes in eval mode."""
    vars(model)[_LAYOUT] = layout
    accept_single_rows(model)
    scalers = [(OutputScaler if each.outputs else InputScaler)(each, model) for each in layout.scalings]
    vars(model).update({_SCALERS: scalers, ATTRIBUTE: LossScale([x for x in scalers if isinstance(x, OutputScaler)])})
    note_release(model, layout)
    for scaler in scalers:
        for layer in scaler.layers:
            scaler.attach(layer)
    LossScale.of(model).heads.attach(model)
    return model


def converted_for(model: nn.Module) -> Layout | None:
    return vars(model).get(_LAYOUT)


def scalers_of(model: nn.Module) -> list[InputScaler | OutputScaler]:
    return list(vars(model).get(_SCALERS, ()))


def is_scaled(model: nn.Module) -> bool:
    return not all(is_identity(scaler.values.numpy()) for scaler in scalers_of(model))


@contextmanager
def without_planned_scales(model: nn.Module) -> Iterator[None]:
    """Meanwhile the model computes what it did when it was traced. A made-up batch is far outside those scales."""
    planned = [(scaler, scaler.values.clone()) for scaler in scalers_of(model) if scaler.scaling.planned]
    for scaler, _ in planned:
        scaler.values.copy_(torch.tensor(scaler.scaling.given or [[0.0], [1.0]]))
    try:
        yield
    finally:
        for scaler, values in planned:
            scaler.values.copy_(values)


def spreads_of(model: nn.Module) -> LossScale:
    return LossScale.of(model)


def in_spreads(model: nn.Module) -> AbstractContextManager[None]:
    """Meanwhile the default loss gives its value in the targets' spreads, if those are unlike."""
    return LossScale.of(model).in_spreads()


def note_release(model: nn.Module, planned: Layout) -> None:
    if any(each.modules == ("features",) and not each.raw_loss for each in planned.scalings):
        vars(model)[_GETS_INNER] = isinstance(model, Standardized)


def as_planned(loss: Loss, contract: Contract, model: nn.Module, batch: Any) -> Tensor:
    """Up to 0.14.0 a task's loss got the model inside a `Standardized`, and rows to match. Such a run goes on so."""
    if not (isinstance(model, Standardized) and vars(model).get(_GETS_INNER)) or targets_last(batch) is None:
        return loss(model, batch)
    rows = [batch] if isinstance(batch, Tensor) else list(batch)
    if (units := model.targets) is not None:
        if (place := contract.place_of_targets(batch)) is None:
            raise BadInput(
                "skerry.Standardized must know which tensor of a batch holds the targets. Give the task's contract a "
                "split that returns that very tensor, such as split=lambda batch: (batch[0], batch[1])."
            )
        targets = (tensors_by_place(rows)[place] - units.bias.view(units.shape)) / units.weight.view(units.shape)
        for scaler in (each for each in scalers_of(model) if each.scaling.outputs):
            means, spreads = scaler.values.to(targets.device).view(2, *units.shape)
            targets = (targets - means) / spreads
        rows = with_tensors(rows, {place: model.narrowed(targets)}) if len(rows) > 1 else rows
    rows[0] = model.inputs(rows[0])
    value = loss(model.model, rows[0] if isinstance(batch, Tensor) else rows)
    return with_gradient_times(value, LossScale.of(model).constant)  # which this loss does not need


def release(model: nn.Module) -> None:
    """Afterwards the model can be scripted, exported, or pickled and loaded without skerry."""
    for name in (_LAYOUT, _SCALERS, _GETS_INNER, ATTRIBUTE):
        vars(model).pop(name, None)
    for module in model.modules():
        if _is_ours(vars(module).get("forward")):
            del module.forward
        for hooks in (getattr(module, name) for name in _HOOKS):
            for key in [key for key, hook in hooks.items() if _is_ours(hook)]:
                del hooks[key]
                module._forward_pre_hooks_with_kwargs.pop(key, None)
                module._forward_hooks_always_called.pop(key, None)


def _is_ours(function: object) -> bool:
    function = function.func if isinstance(function, partial) else function
    return function is not clamp_first_input and str(getattr(function, "__module__", "")).startswith("skerry.")
