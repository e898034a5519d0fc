"""Reads a user's loss where every loop must show it: as its backward pass starts. PyTorch has no hook for that."""

import math
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any
from unittest.mock import patch

import torch
from torch import Tensor
from torch.amp import GradScaler


class LossWatch:
    def __init__(self) -> None:
        self._losses: list[Tensor] = []
        self._scale = 1.0

    def take(self) -> float:
        """The sum of the losses since the last call, or NaN if there were none."""
        losses, self._losses = self._losses, []
        return math.fsum(map(float, losses)) if losses else math.nan

    @contextmanager
    def watching(self) -> Iterator[None]:
        thread, plain_backward, plain_scale = threading.current_thread(), torch.autograd.backward, GradScaler.scale

        def backward(tensors: Any, grad_tensors: Any = None, *args: Any, **kwargs: Any) -> None:
            if threading.current_thread() is thread and isinstance(tensors, Tensor) and grad_tensors is None:
                self._losses.append(tensors.detach().float() / self._scale)
            plain_backward(tensors, grad_tensors, *args, **kwargs)

        def scale(scaler: GradScaler, outputs: Any) -> Any:
            scaled, self._scale = plain_scale(scaler, outputs), scaler.get_scale()
            return scaled

        with patch.object(torch.autograd, "backward", backward), patch.object(GradScaler, "scale", scale):
            yield
