"""Lets the settings of an optimizer or a scheduler be mended in mid-run.

A checkpoint records them twice: as the program built them, and as training has left them. What the next program builds
differently is a mend, and wins.
"""

import copy
import warnings
from collections.abc import Callable, Mapping
from typing import Any

from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler, ReduceLROnPlateau

from skerry.trainer.optimizers import nest_of
from skerry.trainer.schedules import children

# Neither a scheduler's place, nor a setting that only bears on later steps, calls for a replay.
_NO_SHAPE = {"last_epoch", "_step_count", "_last_lr", "base_lrs", "lr_lambdas", "gamma", "step_size", "milestones"}
_SHAPE_IN_GROUPS = "max_lr", "min_lr", "max_momentum", "base_momentum"


class Built:
    def __init__(self, optimizers: Mapping[str, Optimizer]) -> None:
        """The first optimizer has no name."""
        self._optimizers = optimizers
        self.record: dict[str, Any] = {
            name: {"kind": type(nest_of(each)[-1]).__name__, "groups": copy.deepcopy(settings_of(each))}
            for name, each in optimizers.items()
        }
        self._earlier: dict[str, Any] = {}
        self._left: dict[str, list[float]] = {}  # each optimizer's rates in the checkpoint
        self._schedulers: dict[str, dict[str, LRScheduler]] = {}  # by optimizer and name; none that follows a metric

    def show_first_rates(self) -> None:
        """Until the loop begins, so that a scheduler that is built meanwhile starts as it did at first."""
        for group, built in zip(self._optimizers[""].param_groups, self.record[""]["groups"], strict=False):
            group.update(copy.deepcopy({key: built[key] for key in built.keys() & {"lr"}}))

    def note_schedulers(self, items: Mapping[str, object]) -> None:
        states = {name: each.state_dict() for name, each in items.items() if isinstance(each, LRScheduler)}
        self.record |= copy.deepcopy(states)
        for name, optimizer in self._optimizers.items():
            own = self._schedulers[name] = {
                key: each
                for key, each in items.items()
                if isinstance(each, LRScheduler)
                and not isinstance(each, ReduceLROnPlateau)
                and getattr(each, "optimizer", None) in nest_of(optimizer)
            }
            groups = optimizer.param_groups[: len(self.record[name]["groups"])]
            self.record[name]["shapes"] = {key: _shape(states[key]) for key in own}
            self.record[name]["peaks"] = repr([list(map(group.get, _SHAPE_IN_GROUPS)) for group in groups if own])
            self.record[name]["rates"] = [float(group["lr"]) for group in groups if own]  # at a schedule's start

    def replay_mended(
        self, saved: Mapping[str, Any], position: Callable[[LRScheduler], int | None]
    ) -> tuple[set[str], dict[Optimizer, list[dict[str, Any]]]]:
        """Steps schedules of another shape from their start to their place: torch computes each rate from the last.

        Returns their names, and the settings that their optimizers have reached.
        """
        replayed, reached = set[str](), {}
        for name, optimizer in self._optimizers.items():
            then, now, own = self._earlier.get(name, {}), self.record[name], self._schedulers[name]
            parts = (each for outer in own.values() for each in (outer, *children(outer)))
            if not (then and all(type(each).__module__.startswith("torch.optim.") for each in parts)):
                continue
            shapes = {key: _shape(self._earlier[key]) for key in own.keys() & self._earlier.keys()}  # of 0.9.0
            if (then.get("shapes", shapes), then.get("peaks", now["peaks"])) == (now["shapes"], now["peaks"]):
                continue
            places = {each: _place(saved[key]) for key, each in own.items() if key in saved and _place(saved[key])}
            cuts = self._cuts(name, places)
            _replay(optimizer, {each: position(each) or place for each, place in places.items()})
            replayed, reached[optimizer] = replayed | own.keys(), settings_of(optimizer)
            for settings, rate, cut in zip(reached[optimizer], _rates(optimizer, now), cuts, strict=False):
                settings["lr"] = 0 * settings["lr"] + rate * cut
            for key in own.keys() & saved.keys():
                _add_base_rates(own[key], saved[key])
        return replayed, reached

    def _cuts(self, name: str, places: Mapping[LRScheduler, int]) -> list[float]:
        """Each group's saved rate, against what the old schedule alone makes of it. A plateau may have cut it."""
        optimizer, then, own = self._optimizers[name], self._earlier[name], self._schedulers[name]
        sets_rates = any("max_lr" in group for group in optimizer.param_groups)  # anew at each step, so no cut lasts
        are_alike = all(_kind(self._earlier.get(key, {})) == _kind(self.record[key]) for key in own)
        if sets_rates or not (own and are_alike and own.keys() == then.get("shapes", own).keys()):
            return []
        settings = copy.deepcopy(settings_of(optimizer))
        for key, each in own.items():
            each.load_state_dict(copy.deepcopy(self._earlier[key]))
        first = then.get("rates") or min(each.get_last_lr() for each in own.values())
        for group, rate in zip(optimizer.param_groups, first, strict=False):
            group["lr"] = copy.deepcopy(rate)
        _replay(optimizer, places)
        alone = _rates(optimizer, then)
        for key, each in own.items():
            each.load_state_dict(copy.deepcopy(self.record[key]))
        for group, values in zip(optimizer.param_groups, settings, strict=True):
            group.update(values)
        return [left / rate if left and rate else 1.0 for left, rate in zip(self._left[name], alone, strict=False)]

    def mend_optimizers(self, saved: dict[str, Any]) -> None:
        """In what a checkpoint holds beside the weights."""
        self._earlier = saved.get("built", {})
        for name in self._optimizers.keys() & self._earlier.keys():
            holder, key = (saved["loop"]["extra"], name) if name else (saved, "optimizer")
            self._left[name] = [float(group.get("lr") or 0) for group in holder[key].get("param_groups", ())]
            holder[key] = _mended(self._optimizers[name], holder[key], self._earlier[name], self.record[name])

    def mended_extra(self, name: str, saved: Any) -> Any:
        if name in self._optimizers or name not in self._earlier.keys() & self.record.keys():
            return saved
        mended = _merged(saved, self._earlier[name], self.record[name])
        scheduler = next((own[name] for own in self._schedulers.values() if name in own), None)
        return mended if scheduler is None else _in_shape(scheduler, saved, mended)


def _replay(optimizer: Optimizer, places: Mapping[LRScheduler, int]) -> None:
    """Without the groups that were added after the schedulers were built."""
    due = {each: place - _place(each.state_dict()) for each, place in places.items()}
    groups = list(optimizer.param_groups)
    del optimizer.param_groups[min((len(each.get_last_lr()) for each in due), default=len(groups)) :]
    with warnings.catch_warnings(action="ignore"):  # that the optimizer has not stepped
        for step in range(max(due.values(), default=0)):
            for each in (each for each, steps in due.items() if step < steps):
                each.step()
    optimizer.param_groups[:] = groups


def _rates(optimizer: Optimizer, built: Mapping[str, Any]) -> list[float]:
    """A group that was added has no first rate to replay from, so the first group's stands for it."""
    groups = optimizer.param_groups
    return [float(groups[at if at < len(built["groups"]) else 0]["lr"]) for at in range(len(groups))]


def _add_base_rates(scheduler: LRScheduler, saved: dict[str, Any]) -> None:
    """Those that the loop gave it for such groups."""
    if hasattr(scheduler, "base_lrs"):
        scheduler.base_lrs += saved.get("base_lrs", [])[len(scheduler.base_lrs) :]
    for child, state in zip(children(scheduler), saved.get("_schedulers", ()), strict=False):
        _add_base_rates(child, state)


def _in_shape(scheduler: LRScheduler, saved: dict[str, Any], mended: dict[str, Any]) -> dict[str, Any]:
    """Without a replay, a schedule of torch's keeps its shape, since another one can multiply the rate."""
    if not type(scheduler).get_lr.__module__.startswith("torch.optim."):
        return mended
    state = saved | {key: mended[key] for key in saved.keys() & _NO_SHAPE}
    if len(saved.get("_schedulers", ())) == len(nested := children(scheduler)) > 0:
        state["_schedulers"] = list(map(_in_shape, nested, saved["_schedulers"], mended["_schedulers"]))
    return state


def _shape(state: dict[str, Any]) -> str:
    own = {key: value for key, value in state.items() if key not in _NO_SHAPE}
    return repr(own | {"_schedulers": list(map(_shape, state.get("_schedulers", ())))})


def _kind(state: dict[str, Any]) -> list[Any]:
    return [set(state), *map(_kind, state.get("_schedulers", ()))]


def _place(state: dict[str, Any]) -> int:
    return int(state.get("last_epoch") or max(map(_place, state.get("_schedulers", ())), default=0))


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
