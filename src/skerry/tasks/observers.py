"""Gives the buffers of PyTorch's quantization observers a start from which they can be averaged.

They begin as infinities, or with no shape until the first batch.
"""

import sys
from typing import Any

import torch
from torch import nn

WEIGHTS = "weight_fake_quant"


def start_observers(model: nn.Module) -> nn.Module:
    """In place. Each weight is observed once. Other ranges start at 0, which a quantized range always holds."""
    if (observers := sys.modules.get("torch.ao.quantization.observer")) is None:
        return model
    with torch.no_grad():
        for module in model.modules():
            if isinstance(quantize := getattr(module, WEIGHTS, None), nn.Module):
                quantize(module.weight)
                if not getattr(quantize, "fake_quant_enabled", True):  # it has sized these, and not filled them
                    quantize.get_buffer("scale").fill_(1)
                    quantize.get_buffer("zero_point").zero_()
        for module in model.modules():
            for bound in module.buffers(recurse=False) if isinstance(module, observers.ObserverBase) else ():
                bound.nan_to_num_(posinf=0, neginf=0)
    return model


def quantizers_in(model: nn.Module) -> dict[str, Any]:
    """By path: torch's own, with an observer that keeps nothing but a range."""
    if (own := sys.modules.get("torch.ao.quantization")) is None:
        return {}
    found = {path: each for path, each in model.named_modules() if isinstance(each, own.FakeQuantize)}
    observers = own.MinMaxObserver, own.PerChannelMinMaxObserver
    return {path: each for path, each in found.items() if isinstance(each.activation_post_process, observers)}
