"""What skerry adds to a user's model while it trains, and how all of that is taken off again."""

from functools import partial

from torch import nn

from skerry.formats.layout import Layout
from skerry.tasks.batchnorm import BatchNorm, accept_single_rows
from skerry.tasks.scaling.scaler import InputScaler, OutputScaler
from skerry.tasks.scaling.targets import Nesting

_LAYOUT, _SCALERS = "_skerry_layout", "_skerry_scalers"  # attributes of the model, so that a deep copy has them too
_HOOKS = ("_forward_pre_hooks", "_forward_hooks", "_load_state_dict_post_hooks")


def convert(model: nn.Module, layout: Layout) -> nn.Module:
    """In place. The model keeps its parameters, its state dict, and what it computes in eval mode."""
    vars(model)[_LAYOUT] = layout
    accept_single_rows(model)
    nesting, scalers = Nesting(), [(OutputScaler if each.outputs else InputScaler)(each) for each in layout.scalings]
    vars(model)[_SCALERS] = scalers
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


def release(model: nn.Module) -> None:
    """Afterwards the model can be scripted, exported, or pickled and loaded without skerry."""
    vars(model).pop(_LAYOUT, None)
    vars(model).pop(_SCALERS, None)
    for module in model.modules():
        if isinstance(module, BatchNorm) and _is_ours(vars(module).get("forward")):
            del module.forward
        for hooks in (getattr(module, name) for name in _HOOKS):
            for key in [key for key, hook in hooks.items() if _is_ours(hook)]:
                del hooks[key]
                module._forward_pre_hooks_with_kwargs.pop(key, None)
                module._forward_hooks_always_called.pop(key, None)


def _is_ours(function: object) -> bool:
    function = function.func if isinstance(function, partial) else function
    return str(getattr(function, "__module__", "")).startswith("skerry.")
