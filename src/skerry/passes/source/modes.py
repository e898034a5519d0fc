"""The mode of each module during the passes."""

from torch import nn

from skerry.tasks.conversion import converted_for

_RANDOM = *(kind for name, kind in vars(nn).items() if "Dropout" in name), nn.MultiheadAttention


def set_modes(model: nn.Module, *, dropout: bool) -> None:
    """A module whose buffers training changes is in eval mode, so that the passes tune the function that is shipped.

    The others are in training mode, which is the only one that a user's loss is sure to work in.
    """
    layout = converted_for(model)
    specs = layout.tensors if layout and layout.structure and not layout.untraced else None
    changing = {name.rpartition(".")[0] for spec in specs or () if spec.changes for name in (spec.name, *spec.aliases)}
    for path, module in model.named_modules():
        has_buffers = next(module.buffers(recurse=False), None) is not None
        may_change = specs is None or path in changing or not next(module.children(), None)
        module.training = not (has_buffers and may_change) and (dropout or not isinstance(module, _RANDOM))
