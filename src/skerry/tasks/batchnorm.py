"""The conversion of BatchNorm layers that every loop gets, a user's own included.

It covers the one case that plain PyTorch refuses, and that a site with a handful of rows meets in every epoch: a batch
with one value for each channel. A task's sites also train on the fleet's statistics (`learning/statistics`).
"""

from functools import partial

from torch import Tensor, nn
from torch.nn.functional import batch_norm

BatchNorm = nn.BatchNorm1d | nn.BatchNorm2d | nn.BatchNorm3d


def accept_single_rows(model: nn.Module) -> None:
    """The model keeps its parameters, its state dict, and what it computes in eval mode."""
    for norm in model.modules():
        if isinstance(norm, BatchNorm) and is_standard(norm) and "forward" not in vars(norm):
            norm.forward = partial(_forward, norm)  # type: ignore[method-assign]


def is_standard(norm: BatchNorm) -> bool:
    return type(norm).forward is nn.BatchNorm1d.forward and norm.track_running_stats


def _forward(norm: BatchNorm, input: Tensor) -> Tensor:
    if norm.training and input.numel() == norm.num_features:
        return batch_norm(input, norm.running_mean, norm.running_var, norm.weight, norm.bias, eps=norm.eps)
    return type(norm).forward(norm, input)
