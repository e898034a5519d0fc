"""Steps a loop's rate schedulers, so that each goes through its stated length once over the run.

The number of batches depends on the site and its machine, so a schedule that the loop stepped would end sooner on a
faster one. skerry therefore ignores the loop's calls of `step`, and moves each scheduler to `run.progress` times its
length. That length is stated, either to `skerry.join` or in the arguments of one of torch's schedulers.
See journal/stated-schedules.md.
"""

import copy
import math
import warnings
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from functools import wraps
from numbers import Integral
from typing import Any
from unittest.mock import patch

from torch.optim import Optimizer, lr_scheduler
from torch.optim.lr_scheduler import LRScheduler

from skerry.data.nested import leaves
from skerry.errors import BadInput
from skerry.tasks.failures import UnfitTraining

Schedule = tuple[LRScheduler, int] | Sequence[tuple[LRScheduler, int]]

AHEAD_SHARE = 1 / 16  # of its length. A scheduler that is further ahead of the run was stepped by another length
SPENT = 1e-3  # of the highest rate so far
LASTING, REFUSED, WARNED = 1 / 32, 1 / 16, 1 / 2  # of the run: how long a rate stays spent, and from before when
_FORM = (
    "Write schedule=(scheduler, length), with one of torch's LRScheduler and its number of steps, or a list of those."
)
_LATE = (
    "its loop built a scheduler in mid-run ({}), which neither follows the run nor is in a checkpoint. Build all "
    "stages of the schedule before skerry.join, in one SequentialLR"
)


class Schedules:
    """Build it before the schedulers are restored from a checkpoint, since it notes how they start."""

    def __init__(self, lengths: Mapping[LRScheduler, int], on_problem: Callable[[str], None] = lambda _: None) -> None:
        self.lengths, self._on_problem = dict(lengths), on_problem
        self._first_states = [(each, _state_of(each)) for each in with_parts(lengths)]
        self._optimizers = list({each.optimizer: None for each in lengths})
        self._first_rates = [(group, copy.deepcopy(group["lr"])) for group in self._groups()]
        self._counts: dict[LRScheduler, int] = {}  # of the steps of those in `replayed`, since this program started
        self._is_stepping, self._peak = False, max((float(rate) for _, rate in self._first_rates), default=0.0)
        self._spent_at: float | None = None  # the progress since which the rate has stayed spent

    @property
    def replayed(self) -> list[LRScheduler]:
        """Those with a `step` of their own, whose place nobody else can read. A restart takes their steps again."""
        return [each for each in self.lengths if not all(map(_has_torchs_step, with_parts([each])))]

    def step_at(self, scheduler: LRScheduler, progress: float) -> int | None:
        length = self.lengths.get(scheduler)
        return length and min(length - 1, int(progress * length + 1e-6))

    @contextmanager
    def held(self) -> Iterator[None]:
        """Meanwhile `step` does nothing. Their classes are changed, since an attribute would enter their state."""
        held = with_parts(self.lengths)

        def unless_held(step: Callable[..., None]) -> Callable[..., None]:
            @wraps(step)
            def guarded(scheduler: LRScheduler, *given: Any, **named: Any) -> None:
                if self._is_stepping or scheduler not in held:
                    step(scheduler, *given, **named)

            return guarded

        with ExitStack() as undo:
            for kind in {type(each) for each in held}:
                undo.enter_context(patch.object(kind, "step", unless_held(kind.step)))
            yield

    def begin(self) -> None:
        """Once the checkpoint has been restored."""
        if self.replayed:
            self._rewind()

    def follow(self, progress: float) -> None:
        """Before each batch."""
        due = self._due(progress)
        if any(-steps > 1 + AHEAD_SHARE * self.lengths[each] for each, steps in due.items()):
            self._rewind()
            due = self._due(progress)
        if any(steps > 0 for steps in due.values()):
            self._advance(due)
            self._check_rates(progress)

    def _due(self, progress: float) -> dict[LRScheduler, int]:
        places = {each: self._counts[each] if each in self._counts else _place(each) for each in self.lengths}
        return {each: (self.step_at(each, progress) or 0) - place for each, place in places.items()}

    def _advance(self, due: Mapping[LRScheduler, int]) -> None:
        self._is_stepping = True
        try:
            with warnings.catch_warnings(action="ignore"):  # that the optimizer has not stepped since
                for scheduler, steps in due.items():
                    if steps > 1 and type(scheduler) is lr_scheduler.LambdaLR:  # its place alone gives its rate
                        scheduler._step_count += steps - 1
                        scheduler.last_epoch, steps = scheduler.last_epoch + steps - 1, 1
                    for _ in range(steps):
                        scheduler.step()
                    if scheduler in self._counts:
                        self._counts[scheduler] += max(0, steps)
        finally:
            self._is_stepping = False

    def _rewind(self) -> None:
        for scheduler, state in self._first_states:
            vars(scheduler).update({name: _copied(value) for name, value in state.items()})
        for group, rate in self._first_rates:
            group["lr"] = copy.deepcopy(rate)
        self._counts = dict.fromkeys(self.replayed, 0)

    def _check_rates(self, progress: float) -> None:
        rates = [float(group["lr"]) for group in self._groups()]
        self._peak = max(self._peak, *rates)
        if min(rates) < -SPENT * self._peak:
            raise UnfitTraining(
                f"The schedule gives a negative rate at {progress:.0%} of the run, so its length is shorter than the "
                "one that was stated. Mend that length, and start again."
            )
        since = self._spent_at = None if max(rates) >= SPENT * self._peak else (self._spent_at or progress)
        if since is None or since >= WARNED or progress - since < LASTING:
            return
        length = math.ceil(since * max(self.lengths.values()))
        problem = (
            f"Its rate has been under a thousandth of its peak since {since:.0%} of the run. Check its schedule's "
            f"length, which looks more like {length}"
        )
        if since < REFUSED:
            raise UnfitTraining(
                f"{problem}: schedule=(scheduler, {length}), or with Lightning schedule_length={length}."
            )
        self._on_problem(problem)
        warnings.warn(problem, stacklevel=1)
        self._spent_at, self._peak = None, 0.0

    def _groups(self) -> list[dict[str, Any]]:
        return [group for optimizer in self._optimizers for group in optimizer.param_groups]


@contextmanager
def latecomers_named(optimizers: Collection[Optimizer], on_problem: Callable[[str], None]) -> Iterator[None]:
    """Warns of a scheduler that is built for one of these optimizers while the loop runs."""
    build = LRScheduler.__init__

    def noting(scheduler: LRScheduler, optimizer: Optimizer, *given: Any, **named: Any) -> None:
        if optimizer in optimizers:
            on_problem(problem := _LATE.format(type(scheduler).__name__))
            warnings.warn(problem, stacklevel=3)
        build(scheduler, optimizer, *given, **named)

    with patch.object(LRScheduler, "__init__", noting):
        yield


def stated_lengths(schedule: Schedule | None) -> dict[LRScheduler, int]:
    """What `skerry.join` was given. Accelerate wraps a scheduler in an object of its own."""
    if not isinstance(given := [] if schedule is None else schedule, tuple | list):
        raise BadInput(f"skerry.join's schedule has no length. {_FORM}")
    lengths = {}
    for pair in [given] if given and not isinstance(given[0], tuple | list) else given:
        wrapped, length = pair if isinstance(pair, tuple | list) and len(pair) == 2 else (None, None)
        scheduler = wrapped if isinstance(wrapped, LRScheduler) else getattr(wrapped, "scheduler", None)
        if not (isinstance(scheduler, LRScheduler) and isinstance(length, Integral) and int(length) > 0):
            raise BadInput(f"skerry.join cannot follow its schedule. {_FORM}")
        if follows_a_metric(scheduler):
            raise BadInput("A ReduceLROnPlateau has no length. Leave it out of `schedule`, and step it yourself.")
        lengths[scheduler] = int(length)
    return lengths


def all_lengths(
    found: Iterable[LRScheduler], stated: Mapping[LRScheduler, int], updates: int
) -> dict[LRScheduler, int]:
    """Refuses a scheduler among those `found` whose length nobody has stated. The site will make so many `updates`."""
    parts = with_parts([*found, *stated])
    nested = {child for each in parts for child in children(each)}
    unstated = [each for each in parts if not (each in nested or each in stated or follows_a_metric(each))]
    sharing = Counter(each.optimizer for each in (*unstated, *stated))
    lengths = dict(stated)
    for each in unstated:
        if sharing[each.optimizer] > 1:
            names = sorted(type(it).__name__ for it in (*unstated, *stated) if it.optimizer is each.optimizer)
            raise UnfitTraining(
                f"One optimizer has several schedulers ({', '.join(names)}), and skerry steps schedulers itself. "
                "Join them in a SequentialLR if they take turns, or in a ChainedScheduler if they act together. "
                f"Then add schedule=(scheduler, {updates}) to skerry.join, with its number of steps."
            )
        if not (length := length_of(each)):
            raise UnfitTraining(_refusal(each, updates))
        lengths[each] = length
    return lengths


def _refusal(scheduler: LRScheduler, updates: int) -> str:
    opening = (
        f"skerry spreads a schedule over the run, and does not know how many steps your {type(scheduler).__name__} has."
    )
    for name in "total_steps", "T_max", "max_steps", "num_training_steps":
        if isinstance(length := getattr(scheduler, name, None), int):
            return f"{opening} If its {name} is that number, add schedule=(scheduler, {length}) to skerry.join."
    if (
        type(scheduler) in (lr_scheduler.StepLR, lr_scheduler.ExponentialLR)
        and 0 < (gamma := vars(scheduler)["gamma"]) < 1
    ):
        length = math.ceil(math.log(SPENT) / math.log(gamma)) * getattr(scheduler, "step_size", 1)
        if length < updates:
            return (
                f"{opening} Add schedule=(scheduler, {length}) to skerry.join, by which step its rate has fallen to "
                "a thousandth. If you would have stepped it fewer times, put that number in its place."
            )
    return (
        f"{opening} Add schedule=(scheduler, {updates}) to skerry.join, which steps it once for each of this site's "
        f"updates. If it is written for another number of steps, or for epochs, put that number in place of {updates}."
    )


def length_of(scheduler: LRScheduler) -> int | None:
    """The length that one of torch's own schedulers has been given. That of a warm-up is not the schedule's."""
    kind, state = type(scheduler), vars(scheduler)
    if kind is lr_scheduler.SequentialLR:
        last = length_of(children(scheduler)[-1])
        return last and max(state["_milestones"], default=0) + last
    if kind is lr_scheduler.ChainedScheduler and all(map(is_torchs_formula, children(scheduler))):
        return max(filter(None, map(length_of, children(scheduler))), default=None)
    if kind is lr_scheduler.LinearLR:
        return int(state["total_iters"]) if state["end_factor"] < state["start_factor"] else None
    names: dict[type, str] = {
        lr_scheduler.CosineAnnealingLR: "T_max",
        lr_scheduler.OneCycleLR: "total_steps",
        lr_scheduler.PolynomialLR: "total_iters",
    }
    return int(state[names[kind]]) if kind in names else None


def is_torchs_formula(scheduler: LRScheduler) -> bool:
    """Whether it calls no code of the user's. It then has no end, unless `length_of` gives one."""
    return all(
        type(each).__module__ == lr_scheduler.__name__ and not hasattr(each, "lr_lambdas")
        for each in with_parts([scheduler])
    )


def follows_a_metric(scheduler: object) -> bool:
    return isinstance(scheduler, lr_scheduler.ReduceLROnPlateau)


def children(scheduler: LRScheduler) -> list[LRScheduler]:
    return [each for each in leaves(vars(scheduler)) if isinstance(each, LRScheduler)]


def with_parts(schedulers: Iterable[LRScheduler]) -> Collection[LRScheduler]:
    found = list(dict.fromkeys(schedulers))
    for each in found:
        found.extend(child for child in children(each) if child not in found)
    return dict.fromkeys(found)


def _has_torchs_step(scheduler: LRScheduler) -> bool:
    return type(scheduler).step.__module__ == lr_scheduler.__name__


def _place(scheduler: LRScheduler) -> int:
    return int(getattr(scheduler, "last_epoch", None) or max(map(_place, children(scheduler)), default=0))


def _state_of(scheduler: LRScheduler) -> dict[str, Any]:
    return {name: _copied(value) for name, value in vars(scheduler).items()}


def _copied(value: Any) -> Any:
    """Only a list or the like is copied. The schedulers and the optimizer in it stay the same objects."""
    return copy.copy(value) if isinstance(value, list | dict | set) else value
