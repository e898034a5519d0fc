"""Lets the settings of an optimizer be mended in mid-run.

A checkpoint records them twice: as the program built them, and as training has left them. What the next program builds
differently is a mend, and wins.
"""

import copy
from collections.abc import Mapping
from typing import Any

from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from skerry.trainer.optimizers import nest_of


class Built:
    def __init__(self, optimizers: Mapping[str, Optimizer]) -> None:
        """The first optimizer has no name."""
        self._optimizers = optimizers
        self.record: dict[str, Any] = {
            name: {"kind": type(nest_of(each)[-1]).__name__, "groups": copy.deepcopy(settings_of(each))}
            for name, each in optimizers.items()
        }
        self._earlier: dict[str, Any] = {}

    def note_schedulers(self, items: Mapping[str, object]) -> None:
        states = {name: each.state_dict() for name, each in items.items() if isinstance(each, LRScheduler)}
        self.record |= copy.deepcopy(states)

    def mend_optimizers(self, saved: dict[str, Any]) -> None:
        """In what a checkpoint holds beside the weights."""
        self._earlier = saved.get("built", {})
        for name in self._optimizers.keys() & self._earlier.keys():
            holder, key = (saved["loop"]["extra"], name) if name else (saved, "optimizer")
            holder[key] = _mended(self._optimizers[name], holder[key], self._earlier[name], self.record[name])

    def mended_extra(self, name: str, saved: Any) -> Any:
        if name in self._optimizers or name not in self._earlier.keys() & self.record.keys():
            return saved
        return _with_rates(saved, _merged(saved, self._earlier[name], self.record[name]))


def _with_rates(saved: dict[str, Any], mended: dict[str, Any]) -> dict[str, Any]:
    """A schedule keeps its shape: many compute each rate from the last, and another shape can multiply it."""
    state = saved | {key: mended[key] for key in saved.keys() & {"base_lrs"}}
    if "_schedulers" in saved:
        state["_schedulers"] = list(map(_with_rates, saved["_schedulers"], mended["_schedulers"]))
    return state


def settings_of(optimizer: Optimizer) -> list[dict[str, Any]]:
    return [{key: value for key, value in group.items() if key != "params"} for group in optimizer.param_groups]


def _mended(optimizer: Optimizer, saved: Any, then: dict[str, Any], now: dict[str, Any]) -> Any:
    """Another kind of optimizer starts afresh. Either way, a rate keeps the share that its schedule has reached."""
    is_same_kind = then["kind"] == now["kind"]
    state = saved if is_same_kind else optimizer.state_dict()
    if "param_groups" not in state.keys() & saved.keys() or len(then["groups"]) != len(now["groups"]):
        return state
    for number, (old, new) in enumerate(zip(then["groups"], now["groups"], strict=True)):
        group, left = state["param_groups"][number], dict(saved["param_groups"][number])
        if is_same_kind:
            group.update(_merged(left, old, new))
        old_rate, new_rate = (each.get("initial_lr", each.get("lr")) for each in (old, new))
        if old_rate and new_rate and not (is_same_kind and old_rate == new_rate):
            group.update({key: left[key] / old_rate * new_rate for key in ("lr", "initial_lr") if key in left})
    return state


def _merged(saved: Any, then: Any, now: Any) -> Any:
    """`saved`, with each value that training has left alone as it is built now."""
    match saved, then, now:
        case dict(), dict(), dict() if then.keys() == now.keys():
            merged = copy.copy(saved)
            for key in saved.keys() & then.keys():
                merged[key] = _merged(saved[key], then[key], now[key])
            return merged
        case list(), list(), list() if len(saved) == len(then) == len(now):
            return list(map(_merged, saved, then, now))
    return now if repr(saved) == repr(then) != repr(now) else saved
