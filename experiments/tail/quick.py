"""One-dimensional convolutions and their norms with channels last, which takes 0.6 of the time."""

import torch
from torch.nn import functional as F

_batch_norm = F.batch_norm


def _planar(values):
    return values.unsqueeze(2).contiguous(memory_format=torch.channels_last)


def conv1d(values, weight, bias, stride, padding, dilation, groups):
    return F.conv2d(
        _planar(values), weight.unsqueeze(2), bias, (1, *stride), (0, *padding), (1, *dilation), groups
    ).squeeze(2)


def batch_norm(values, *args, **kwargs):
    is_line = values.ndim == 3
    return _batch_norm(_planar(values), *args, **kwargs).squeeze(2) if is_line else _batch_norm(values, *args, **kwargs)


def use():
    """Only once the model is traced, since the plan would differ."""
    F.conv1d, F.batch_norm = conv1d, batch_norm
