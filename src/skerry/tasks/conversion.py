"""What skerry adds to a user's model while it trains, and how all of that is taken off again."""

from functools import partial

from torch import nn

from skerry.formats.layout import Layout
from skerry.tasks.batchnorm import BatchNorm, accept_single_rows

_LAYOUT = "_skerry_layout"  # an attribute of the model, so that a deep copy has it too
_HOOKS = ("_forward_pre_hooks", "_forward_hooks", "_load_state_dict_post_hooks")


def convert(model: nn.Module, layout: Layout) -> nn.Module:
    """In place. The model keeps its parameters, its state dict, and what it computes in eval mode."""
    vars(model)[_LAYOUT] = layout
    accept_single_rows(model)
    return model


def converted_for(model: nn.Module) -> Layout | None:
    return vars(model).get(_LAYOUT)


def release(model: nn.Module) -> None:
    """Afterwards the model can be scripted, exported, or pickled and loaded without skerry."""
    vars(model).pop(_LAYOUT, None)
    for module in model.modules():
        if isinstance(module, BatchNorm) and _is_ours(vars(module).get("forward")):
            del module.forward
        for hooks in (getattr(module, name) for name in _HOOKS):
            for key in [key for key, hook in hooks.items() if _is_ours(hook)]:
                del hooks[key]


def _is_ours(function: object) -> bool:
    function = function.func if isinstance(function, partial) else function
    return str(getattr(function, "__module__", "")).startswith("skerry.")
