"""Everything that training changes, and its way into a checkpoint and back."""

import gc
from collections.abc import Callable, Collection, Iterable, Mapping
from functools import partial
from typing import Any, NamedTuple, Protocol

import torch
from msgspec.structs import replace
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from skerry.daemon.checkpoints import Checkpoint, Label
from skerry.errors import BadInput
from skerry.fleet.cells import Topology, majority
from skerry.formats.manifest import FULL_TRAINING
from skerry.formats.plan import Plan
from skerry.formats.traces import Meeting
from skerry.learning.gossip.mixer import Greeting, Mixer
from skerry.learning.optimizer import FleetSGD
from skerry.learning.resting import Unmoved
from skerry.learning.shocks import Shocks
from skerry.planning.compute import site_updates
from skerry.planning.gossip import partner
from skerry.tasks.checks.readings import spike_note
from skerry.tasks.conversion import scalers_of
from skerry.tasks.model import load_state, state_of
from skerry.tasks.scaling.scaler import OutputScaler
from skerry.tasks.undo import random_state, set_random_state
from skerry.tensors.state import State
from skerry.trainer.class_counter import ClassCounter
from skerry.trainer.feed import Feed
from skerry.trainer.frozen import Frozen
from skerry.trainer.left_out import LeftOut
from skerry.trainer.mending import Built, settings_of
from skerry.trainer.optimizers import wrapped_by
from skerry.trainer.overwriting import overwrites
from skerry.trainer.param_groups import add_saved_groups, group_names, with_later_groups
from skerry.trainer.schedules import children
from skerry.trainer.soundness import Soundness
from skerry.trainer.tree import flatten, unflatten
from skerry.trainer.unplanned import check_buffers

LEAST_PROGRESS = 1 / 256  # the codec limits how far any contribution is coarsened
FEW_ROWS = "its loop has trained on fewer than {} rows, so peers could read one from what it sent (training.least_rows)"


class Stateful(Protocol):
    def state_dict(self) -> Any: ...

    def load_state_dict(self, state: Any, /) -> object: ...


class Position(NamedTuple):
    steps: int
    feed: dict[str, Any]
    random: dict[str, Any] | None  # only where resuming is exact


class Trainee:
    """`steps` counts the steps that are in the weights, so it goes back whenever they do."""

    steps: int

    def __init__(
        self,
        plan: Plan,
        model: nn.Module,
        optimizer: Optimizer,
        rows: int,
        extra: Mapping[str, Stateful],
        initial: Callable[[], State],
        site: int = 0,
    ) -> None:
        self.model, self.rows = model, rows
        self._site = site
        self.earlier_refusal: str | None = None  # by a release up to 0.13.0, or at the cutoff
        self.feed = Feed(
            exact=plan.training.steps is not None and not plan.gossip.rounds, planned_updates=site_updates(plan, rows)
        )
        self.batch_rows: int | None = None  # of a user's loop
        self.classes = ClassCounter()
        self.left_out, self.shocks = LeftOut(), Shocks(model)
        self._plan, self._optimizer, self._initial = plan, optimizer, initial
        self._extra, self.frozen = dict(extra), Frozen(model, plan.layout)
        self._built = Built(self._named_optimizers())
        self._devices = _devices(model)
        self._before_update: Position | None = None
        self.habits: Stateful | None = None  # what has been seen of the user's loop
        self.is_barred: bool | None = None  # as in its status
        self.has_frozen = False  # it has resumed from the checkpoint that was made at the cutoff
        self._loop_state: dict[str, Any] | None = None
        self._peers: dict[int, Meeting] = {}
        self._met: dict[int, float] = {}  # as an earlier release noted them
        self._first_extra = flatten({})  # what a rollback returns to before there is a checkpoint
        self._reset()

    @property
    def refusal(self) -> str | None:
        """Why the site must train no shared weight, as when its rows are too few."""
        return self.earlier_refusal or (
            FEW_ROWS.format(self._plan.training.least_rows) if self.may_show_a_row else None
        )

    @property
    def may_show_a_row(self) -> bool:
        return bool(self.steps and self.batch_rows and not self._plan.training.hides(self.steps * self.batch_rows))

    def weigh(self, rows: int) -> None:
        """A loop's rows are known only once it has named its loader."""
        self.rows = rows
        self.feed.plan_for(site_updates(self._plan, rows))
        self.mixer.weigh(rows)

    def notes(self) -> list[str]:
        return [*self.left_out.notes(), *filter(None, [spike_note(self.model)])]

    @property
    def is_mid_update(self) -> bool:
        """Whether batches have been counted whose gradients are not in the weights yet. No checkpoint counts those."""
        return self._before_update is not None

    @property
    def updated_steps(self) -> int:
        return self._before_update.steps if self._before_update else self.steps

    def begin_batch(self) -> None:
        self._before_update = self._before_update or self._position()

    def end_update(self) -> None:
        """One without a step has not begun, so a restart makes up for the batches of data that had gone."""
        self.unmoved.end_update()
        if self._before_update and self.steps > self._before_update.steps:
            self._before_update = None

    def drop_open_update(self) -> None:
        self.steps = self.updated_steps

    def capture(self, clock_progress: float, *, at_cutoff: bool = False) -> Checkpoint:
        """A copy. Call it between steps. Raises `BadInput` rather than copy what the merge could not afford.

        Early weights have changed little, so they would be rounded on a fine grid, which would enlarge the sums.
        They therefore count as light. Steps are no guide: a late site has few, and all of its peers' change.
        """
        self.check_buffers()
        mixer, (steps, feed, random) = self.mixer, self._before_update or self._position()
        typical_weight = mixer.typical_weight / max(clock_progress, LEAST_PROGRESS) ** 0.5
        done = self.feed.updates / planned if (planned := site_updates(self._plan, self.rows)) else clock_progress
        done = 1 if self._plan.training.is_skipped else done
        age = mixer.age  # without gossip that is only time, which counts if the site keeps up with the smallest ones
        if not self._plan.gossip.rounds and (fewest := site_updates(self._plan, 0)):
            age = min(age, self.feed.updates / fewest)
        label = Label(
            steps=steps,
            weight=self.rows,
            typical_weight=typical_weight,
            behind=not mixer.may_contribute_at(clock_progress),
            progress=clock_progress,
            age=mixer.age,
            training=round(FULL_TRAINING * min(1, max(age, done))),
            peers=dict(self._peers),
        )
        label = replace(label, refused=self.refusal, classes=self.classes.shares, met=dict(self._met))
        unmoved = self.unmoved.encode()
        label = replace(label, left_out=self.left_out.rows, unmoved=unmoved)
        rest = {
            "optimizer": self._optimizer.state_dict(),
            "built": self._built.record,
            "mixer": None if at_cutoff else mixer.state_dict(),
            "soundness": self.soundness.scale,
            "feed": feed,
            "habits": self.habits and self.habits.state_dict(),
            "readings": [each.state_dict() for each in self._readings()],
            "loop": {
                "random": random or random_state(),
                "extra": self._extra_state(),
                "frozen": self.frozen.state_dict(),
            },
            "groups": {name: group_names(each, self.model) for name, each in self._named_optimizers().items()},
        }
        return Checkpoint(label, state_of(self.model), flatten(rest))

    def check_state(self) -> None:
        """Raises `BadInput` for what no checkpoint could hold, or no peer change. Call it after an update."""
        unflatten(flatten([self._optimizer.state_dict(), self._extra_state()]))
        for optimizer in self.optimizers if self._plan.gossip.rounds or self._plan.align else ():
            if not isinstance(optimizer, FleetSGD) and overwrites(optimizer):
                raise BadInput(
                    f"{type(optimizer).__name__} computes the weights from its own state, and so would undo all that "
                    "comes from other sites. If it keeps master copies, train in float32 under torch.autocast, or "
                    "begin its step with master.add_(weight - master.to(weight.dtype))."
                )

    def check_buffers(self) -> None:
        check_buffers(self._plan, self.model, self._initial)

    def resume(self, checkpoint: Checkpoint) -> None:
        rest = self._load(checkpoint)
        self.has_frozen = not rest.get("mixer")
        if rest:
            self.feed.load_state_dict(rest["feed"])
            self.recall_readings(rest)
            if self.habits and rest.get("habits"):
                self.habits.load_state_dict(rest["habits"])
            self._loop_state = {**rest["loop"], "settings": settings_of(self._optimizer)}
            self._built.show_first_rates()

    def recall_readings(self, rest: Mapping[str, Any]) -> None:
        for each, state in zip(self._readings(), rest.get("readings", ()), strict=False):
            each.load_state_dict(state)

    def enter_loop(
        self, position: Callable[[LRScheduler], int | None] = lambda _: None, unsaved: Collection[LRScheduler] = ()
    ) -> None:
        """Finish resuming. This waits for the loop, because until then a program may build schedulers and draw lots.

        `position` says where a schedule is to be, if it follows the run. Checkpoints leave out the `unsaved`.
        """
        if self._plan.gossip.rounds and _devices(self.model) != self._devices:
            raise BadInput("The model has moved to another device since skerry.join. Move it before you call join.")
        for name, optimizer in self._named_optimizers().items():
            found = _schedulers_of(optimizer, self._extra.values())
            self._extra |= {f"{name}/{kind}" if name else kind: each for kind, each in found.items()}
        self._extra = {name: each for name, each in self._extra.items() if not any(each is it for it in unsaved)}
        self._first_extra = flatten(self._extra_state())  # also refuses now what a checkpoint could not hold
        self._built.note_schedulers(self._extra)
        self.frozen.enter_loop((self._loop_state or {}).get("frozen"))
        if (saved := self._loop_state) is not None:
            self._loop_state = None
            replayed, reached = self._built.replay_mended(saved["extra"], position)
            for name in self._extra.keys() & (saved["extra"].keys() - replayed):
                _restore(self._extra[name], self._built.mended_extra(name, saved["extra"][name]))
            for optimizer, settings in ({self._optimizer: saved["settings"]} | reached).items():
                _apply(settings, optimizer)
            set_random_state(saved["random"])

    @property
    def optimizers(self) -> list[Optimizer]:
        """Those that the loop named."""
        return list(self._named_optimizers().values())

    def schedulers(self) -> list[LRScheduler]:
        """Of every optimizer that the loop named."""
        return [scheduler for optimizer in self.optimizers for scheduler in _find_schedulers(optimizer)]

    def roll_back(self, checkpoint: Checkpoint | None, others: Iterable[Optimizer] = ()) -> None:
        """The data, the random state and the rates go on, or the same steps would only go wrong in the same way.

        `others` are optimizers that have stepped the model. Those that no checkpoint holds start afresh.
        """
        optimizers = {*self.optimizers, *others}
        settings = {optimizer: settings_of(optimizer) for optimizer in optimizers}
        self.model.zero_grad()
        for optimizer in optimizers:
            optimizer.state.clear()
            optimizer.zero_grad()
        self._reset()
        extra = unflatten({name: array.copy() for name, array in self._first_extra.items()})
        if checkpoint is not None and (rest := self._load(checkpoint)):
            extra |= rest["loop"]["extra"]
        for name, item in self._extra.items():
            if name in extra and not isinstance(item, LRScheduler):
                _restore(item, extra[name])
        for optimizer, values in settings.items():
            _apply(values, optimizer)

    def _reset(self) -> None:
        load_state(self.model, self._initial())
        self.steps = 0
        self._before_update = None
        self.soundness, self.unmoved = Soundness(self.model, self._plan.layout), Unmoved(self.model)
        if isinstance(self._optimizer, FleetSGD):
            self._optimizer.before_step = self.unmoved.before_step
        plan, others, site = self._plan, self._extra.values(), self._site
        self.mixer = Mixer(
            plan.gossip,
            plan.seed,
            self.model,
            self._optimizer,
            self.rows,
            others,
            plan.learning,
            site=site,
            is_quorum=partial(_is_quorum, Topology(plan.cells), site),
        )
        self.mixer.on_mix = self._meet
        if plan.align:
            self.mixer.classes = lambda: self.classes.shares

    def _meet(self, number: int, greeting: Greeting) -> None:
        if (peer := partner(self._plan, number, self._site)) is not None:
            self._peers[peer] = Meeting(round(greeting.rows), self.mixer.age, greeting.classes)

    def _load(self, checkpoint: Checkpoint) -> dict[str, Any]:
        self._peers, self._met = checkpoint.label.peers | self._peers, checkpoint.label.met | self._met
        load_state(self.model, checkpoint.weights)
        self.unmoved.resume(checkpoint.label.unmoved)
        self.steps, self.earlier_refusal = checkpoint.label.steps, checkpoint.label.refused
        if not checkpoint.rest:
            return {}
        if (checkpoint.label.refused or "").startswith(FEW_ROWS.partition("{")[0]):  # more rows may follow
            self.earlier_refusal = None
        rest: dict[str, Any] = unflatten(checkpoint.rest)
        if self._plan.version == 1:  # it guessed its core, so the optimizer's state and gossip's may fit no other
            if rest["mixer"]:
                self.mixer.load_state_dict({"tally": rest["mixer"]["tally"]})
            return rest
        try:
            self._built.mend_optimizers(rest)
            for name, optimizer in self._named_optimizers().items():
                add_saved_groups(optimizer, self.model, rest.get("groups", {}).get(name, ()))
            _restore(self._optimizer, rest["optimizer"])
        except (ValueError, KeyError) as error:
            raise BadInput(f"The optimizer does not fit this site's checkpoint ({error}). Use the same one.") from error
        if rest["mixer"]:
            self.mixer.load_state_dict(rest["mixer"])
        self.soundness.resume(rest["soundness"], self.steps)
        return rest

    def _named_optimizers(self) -> dict[str, Optimizer]:
        return {"": self._optimizer} | {name: each for name, each in self._extra.items() if isinstance(each, Optimizer)}

    def _position(self) -> Position:
        return Position(self.steps, self.feed.state_dict(), random_state() if self.feed.exact else None)

    def _readings(self) -> list[Stateful]:
        """What has been learned of the data and the loss, which no rollback undoes."""
        scalers = (each for each in scalers_of(self.model) if isinstance(each, OutputScaler))
        return [self.left_out, *scalers, self.classes, self.shocks]

    def _extra_state(self) -> dict[str, Any]:
        return {name: item.state_dict() for name, item in self._extra.items()}


def _is_quorum(topology: Topology, site: int, peers: Collection[int]) -> bool:
    """Whether a site and these neighbours are a majority of its cell, and in a majority of cells."""
    cells, members = [topology.cell_of(each) for each in (site, *peers)], topology.members(site)
    return cells.count(cells[0]) >= majority(len(members)) and len(set(cells)) >= majority(len(topology.cells))


def _devices(model: nn.Module) -> list[torch.device]:
    return [parameter.device for parameter in model.parameters()]


def _restore(item: Stateful, state: Any) -> None:
    """An optimizer keeps its groups, which it may share with one that it wraps, and the types of its state."""
    groups = list(getattr(item, "param_groups", ()))
    item.load_state_dict(with_later_groups(item, state) if isinstance(item, Optimizer) else state)
    if isinstance(item, Optimizer):
        for group, loaded in zip(groups, item.param_groups, strict=True):
            group.update(loaded)
        item.param_groups[:] = groups
        for weight, saved in _saved_states(item, state):
            for key, values in saved.items():
                loaded = item.state[weight].get(key)
                if isinstance(values, Tensor) and isinstance(loaded, Tensor) and values.dtype != loaded.dtype:
                    item.state[weight][key] = values.to(loaded.device)


def _saved_states(optimizer: Optimizer, state: Any) -> list[tuple[Tensor, dict[str, Any]]]:
    """By weight. Empty for an optimizer whose state dict has a form of its own."""
    match state:
        case {"state": dict(by_number), "param_groups": list(groups)}:
            numbers = (number for group in groups for number in group["params"])
            weights = (weight for group in optimizer.param_groups for weight in group["params"])
            pairs = zip(weights, map(by_number.get, numbers), strict=False)
            return [(weight, saved) for weight, saved in pairs if isinstance(saved, dict) and weight in optimizer.state]
    return []


def _apply(settings: list[dict[str, Any]], optimizer: Optimizer) -> None:
    for group, values in zip(optimizer.param_groups, settings, strict=True):
        group.update(values)


def _find_schedulers(optimizer: Optimizer) -> list[LRScheduler]:
    """An optimizer does not know its schedulers.

    Listing all objects would also take hold of tuples that other threads are still building, which makes those fail.
    """
    optimizers = optimizer, *wrapped_by(optimizer)
    holders = gc.get_referrers(*optimizers)
    holders += gc.get_referrers(*(holder for holder in holders if type(holder) is dict))
    found = [holder for holder in holders if issubclass(type(holder), LRScheduler)]
    return [scheduler for scheduler in found if getattr(scheduler, "optimizer", None) in optimizers]


def _schedulers_of(optimizer: Optimizer, named: Iterable[object]) -> dict[str, Stateful]:
    """A scheduler that is left out of a checkpoint would silently start over.

    They are known by their class, so two of one class must be `named` by the user. Those are left out here.
    """
    ours = _find_schedulers(optimizer)
    nested = [child for scheduler in ours for child in children(scheduler)]
    covered = set(map(id, (*nested, *named)))
    return {type(scheduler).__name__: scheduler for scheduler in ours if id(scheduler) not in covered}
