"""Reads a scheduler of the user's own class as a function of its step, which is how a `LambdaLR`'s end is found."""

import copy
from contextlib import suppress
from functools import lru_cache
from types import FunctionType, SimpleNamespace
from typing import Any

import numpy as np
from torch import Tensor
from torch.optim.lr_scheduler import LRScheduler

from skerry.data.nested import leaves
from skerry.trainer.factors import Factor, span_of

PLAIN = int, float, str, type(None), np.generic, np.ndarray, Tensor, FunctionType


@lru_cache(64)
def factor_of(scheduler: Any) -> Factor | None:
    """Only if its rates follow from its step alone. The function works on a copy, which has no last rate to read."""
    kind = type(scheduler)
    if getattr(kind, "step", None) is not LRScheduler.step or kind.get_lr.__module__.startswith("torch."):
        return None
    state = {name: each for name, each in vars(scheduler).items() if name not in ("optimizer", "_last_lr")}
    if not all(isinstance(each, PLAIN) for each in leaves(state)):
        return None

    def factor(step: int) -> float:
        twin.last_epoch, twin._step_count = step, step + 1
        rates = twin.get_lr()
        return float(lowest if (lowest := min(rates)) < 0 else max(rates)) / peak

    try:
        twin, peak = object.__new__(kind), float(max(scheduler.base_lrs)) or 1.0
        groups = [{key: each[key] for key in each.keys() - {"lr"}} for each in scheduler.optimizer.param_groups]
        vars(twin).update(copy.deepcopy(state), optimizer=SimpleNamespace(param_groups=groups))
        twin._get_lr_called_within_step = True
        return factor if [*map(factor, range(4))] == [*map(factor, range(3, -1, -1))][::-1] else None
    except Exception:
        return None


@lru_cache(64)
def own_end(scheduler: Any) -> int | None:
    if not (factor := factor_of(scheduler)):
        return None
    try:
        second, span = factor(1), span_of([factor])
        if not span or factor(1) != second:  # it keeps a state of its own
            return None
        with suppress(IndexError):  # a list of rates may run out, but it must not go on from the last rate
            factor(span.length + 1)
    except Exception:
        return None
    return span.length


def only_rises(scheduler: Any, length: int) -> bool:
    """Whether that length is a warm-up's."""
    if not (factor := factor_of(scheduler)):
        return False
    try:
        values = [factor(length * part // 64) for part in range(65)]
    except Exception:
        return False
    return values == sorted(values) and values[0] < values[-1]
