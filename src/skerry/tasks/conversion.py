"""What skerry adds to a user's model while it trains, and how all of that is taken off again."""

from collections.abc import Iterable
from contextlib import AbstractContextManager
from functools import partial
from typing import Any

import torch
from torch import Tensor, nn

from skerry.errors import BadInput
from skerry.formats.layout import Layout
from skerry.tasks.batchnorm import accept_single_rows
from skerry.tasks.contract import Contract, targets_last
from skerry.tasks.objective import Loss
from skerry.tasks.scaling.readings import Readings, tensors_by_place, with_tensors
from skerry.tasks.scaling.scaler import InputScaler, OutputScaler
from skerry.tasks.scaling.spreads import Spreads
from skerry.tasks.scaling.standardized import Standardized
from skerry.tasks.scaling.targets import Nesting
from skerry.tensors.scales import is_identity

# Attributes of the model, so that a deep copy has them too.
_LAYOUT, _SCALERS, _READINGS = "_skerry_layout", "_skerry_scalers", "_skerry_readings"
_SPREADS = "_skerry_spreads"
_HOOKS = ("_forward_pre_hooks", "_forward_hooks", "_load_state_dict_post_hooks")


def convert(model: nn.Module, layout: Layout) -> nn.Module:
    """In place. The model keeps its parameters, its state dict, and what it computes in eval mode."""
    vars(model)[_LAYOUT] = layout
    accept_single_rows(model)
    nesting, readings = Nesting(), Readings()
    scalers = [(OutputScaler if each.outputs else InputScaler)(each, readings) for each in layout.scalings]
    vars(model).update({_SCALERS: scalers, _READINGS: readings})
    vars(model)[_SPREADS] = Spreads([each for each in scalers if isinstance(each, OutputScaler)], nesting)
    for scaler in scalers:
        for path in scaler.scaling.modules:
            scaler.attach(model.get_submodule(path), nesting)
    if any(scaling.outputs for scaling in layout.scalings):
        model.register_forward_pre_hook(nesting.enter)
        model.register_forward_hook(nesting.leave, always_call=True)
    return model


def converted_for(model: nn.Module) -> Layout | None:
    return vars(model).get(_LAYOUT)


def scalers_of(model: nn.Module) -> list[InputScaler | OutputScaler]:
    return list(vars(model).get(_SCALERS, ()))


def is_scaled(model: nn.Module) -> bool:
    return not all(is_identity(scaler.values.numpy()) for scaler in scalers_of(model))


def scales_inputs(model: nn.Module) -> bool:
    return any(not (scaler.scaling.outputs or scaler.scaling.fixed) for scaler in scalers_of(model))


def readings_of(model: nn.Module) -> Readings:
    return vars(model).get(_READINGS) or Readings()


def spreads_of(model: nn.Module) -> Spreads:
    return vars(model).get(_SPREADS) or Spreads((), Nesting())


def in_spreads(model: nn.Module) -> AbstractContextManager[None]:
    """Meanwhile a plain loss gives its value in the targets' spreads. Only for use once the scales are final."""
    return spreads_of(model).counted(model)


def column_name(model: nn.Module, part: str, column: int) -> str:
    """`part` is the name of a scaling, or the place of a tensor in a batch."""
    for scaling in (scaler.scaling for scaler in scalers_of(model) if scaler.scaling.name == part):
        return f"{'target' if scaling.outputs else 'input'} {column} of the layer {scaling.modules[0] or 'itself'}"
    sizes = {scaler.scaling.size for scaler in scalers_of(model) if not scaler.scaling.outputs}
    return readings_of(model).name(int(part), column, sizes)


def measure_scales(model: nn.Module, loss: Loss, batches: Iterable[Any], *, adopt: bool = True) -> None:
    """Outside any fleet. No weight moves."""
    for scaler in scalers_of(model):
        scaler.measuring, scaler.follows_own = True, adopt
    for batch in batches:
        torch.autograd.backward(loss(model, batch))
    for scaler in scalers_of(model):
        scaler.measuring = False
    model.zero_grad()


def within_standardized(loss: Loss, contract: Contract, model: nn.Module, batch: Any) -> Tensor:
    """A task's loss may call any part of its model, so it gets the one inside the wrapper, and rows to match."""
    if not isinstance(model, Standardized) or targets_last(batch) is None:
        return loss(model, batch)
    rows = [batch] if isinstance(batch, Tensor) else list(batch)
    if (units := model.targets) is not None:
        if (place := contract.place_of_targets(batch)) is None:
            raise BadInput(
                "skerry.Standardized must know which tensor of a batch holds the targets. Give the task's contract a "
                "split that returns that very tensor, such as split=lambda batch: (batch[0], batch[1])."
            )
        targets = (tensors_by_place(rows)[place] - units.bias.view(units.shape)) / units.weight.view(units.shape)
        for scaler in scalers_of(model):
            targets = scaler.standardised(units, targets) if isinstance(scaler, OutputScaler) else targets
        rows = with_tensors(rows, {place: model.narrowed(targets)}) if len(rows) > 1 else rows
    rows[0] = model.narrowed(model.features(rows[0]))
    return loss(model.model, rows[0] if isinstance(batch, Tensor) else rows)


def release(model: nn.Module) -> None:
    """Afterwards the model can be scripted, exported, or pickled and loaded without skerry."""
    for name in (_LAYOUT, _SCALERS, _READINGS, _SPREADS):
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
    return str(getattr(function, "__module__", "")).startswith("skerry.")
