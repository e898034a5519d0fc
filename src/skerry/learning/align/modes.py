"""The mode of each module during the passes."""

from torch import nn

_RANDOM = *(kind for name, kind in vars(nn).items() if "Dropout" in name), nn.MultiheadAttention


def set_modes(model: nn.Module, *, dropout: bool) -> None:
    """A module with buffers is in eval mode, so that they stay fixed and the passes tune the function that is shipped.

    The others are in training mode, which is the only one that a user's loss is sure to work in.
    """
    for module in model.modules():
        has_buffers = next(module.buffers(recurse=False), None) is not None
        module.training = not has_buffers and (dropout or not isinstance(module, _RANDOM))
