"""The weights that every site starts from: derived once, checked against the plan, and kept in the state folder."""

from collections.abc import Callable
from functools import partial
from itertools import zip_longest

from torch import nn

from skerry.daemon.checkpoints import Checkpoints
from skerry.daemon.folder import StateFolder
from skerry.errors import BadInput, RunFailed
from skerry.fleet.bundle import Bundle
from skerry.formats.class_shares import FleetMix
from skerry.formats.layout import Layout, TensorSpec
from skerry.storage.patience import patiently
from skerry.storage.records import Record
from skerry.tasks.conversion import convert, converted_for, release
from skerry.tasks.loading import SiteInfo, Task, load_task
from skerry.tasks.model import initial_state, layout_of, load_state, note_loss, state_of, unconverted_model
from skerry.tasks.observers import start_observers
from skerry.tasks.scaling.standardized import clamps_in
from skerry.tasks.tracing.probe import difference
from skerry.tasks.undo import random_state_kept
from skerry.tensors.files import read_manifest, write_state
from skerry.tensors.state import State, state_digest

_ADVICE = "Use the model that the run was planned with, or provision the run again."


def site_info(bundle: Bundle) -> SiteInfo:
    """In a salvage, the site keeps its place in the stuck run, and so its rows and those that it withheld."""
    stuck = bundle.settings.stuck
    index, count = (stuck.index, stuck.count) if stuck else (bundle.index, len(bundle.plan.sites))
    return SiteInfo(index, count, bundle.name, bundle.data, bundle.plan.seed)


def site_task(bundle: Bundle) -> Task:
    """With the kind of targets that the plan has taken, unless the task states its own."""
    bundle.check_task()
    task = load_task(bundle.task, check_names=False)
    task.planned = bundle.plan.layout
    task.state_kind(bundle.plan.training.loss)
    if task.kind is None or task.kind_source == "its loss and metrics":
        _take_planned_kind(bundle, task)
    task.targets.real, task.fleet_mix = bundle.settings.target_range, partial(_fleet_mix, bundle)
    task.recorded_without = partial(_recorded_without, bundle)
    task.aim_at(bundle.plan.training.metric)
    return task


def _take_planned_kind(bundle: Bundle, task: Task) -> None:
    layout = bundle.plan.layout
    planned = layout.form.predicts if layout.form else None
    task.own_rows, task.decides_for_all = partial(task.site_data, site_info(bundle)), planned is None
    if planned is None:
        _go_on_from_an_earlier_release(bundle, task)
    elif task.kind is None:
        task.kind, task.kind_source = bundle.plan.kind, "the plan"


def _go_on_from_an_earlier_release(bundle: Bundle, task: Task) -> None:
    """Up to 0.12.0 the sites voted on the kind. A task is refused if it might stop keeping its parent's classes."""
    inherited = bundle.plan.layout.inheritance
    if task.has_opaque_loss and not inherited.has_classes:
        task.kind = "other" if bundle.plan.parent is None or inherited.has_quantities else None
    else:
        folder = StateFolder(bundle.salvaged_state_dir or bundle.state_dir)
        task.kind = (Record(folder.targets, bundle.trained_stamp).read() or {}).get("kind")
        task.has_opaque_loss, task.kind_source = False, "the sites' vote"


def _fleet_mix(bundle: Bundle) -> FleetMix:
    average = patiently(lambda: read_manifest(bundle.average_path))
    return average.class_mix if average else FleetMix()


def _recorded_without(bundle: Bundle, site: str) -> int:
    average = patiently(lambda: read_manifest(bundle.average_path))
    weights = {each.site: each.weight for each in average.contributors} if average else {}
    return 0 if site in weights else sum(weights.values())


def has_begun(bundle: Bundle) -> bool:
    """Whether the site has trained in this run, or in the one that it salvages."""
    return bool(bundle.salvaged_state_dir or Checkpoints.of(bundle).last_patiently(weights_only=True))


def build_model(bundle: Bundle, task: Task) -> nn.Module:
    """The task's model. Afterwards the state folder holds the initial weights, which the daemon needs as well."""
    plan, folder = bundle.plan, StateFolder(bundle.state_dir)
    with random_state_kept():
        if (initial := folder.initial_weights(plan)) is None:
            model = planned_model(bundle, task)
            write_state(folder.initial, plan.layout, state_of(model))
            if folder.initial_weights(plan) is None:
                raise RunFailed(f"the initial weights that it wrote to {folder.initial.name} read back as other ones")
        else:
            model = unconverted_model(task, plan.seed)
            _convert_checked(bundle, task, model, f"{task.name}: the model", lambda: initial)
    return model


def planned_model(bundle: Bundle, task: Task) -> nn.Module:
    """The task's model with the run's initial weights, checked against the plan."""
    plan = bundle.plan
    model = unconverted_model(task, plan.seed)

    def initial() -> State:
        state = initial_state(model, plan.layout, bundle.init_from)
        if state_digest(plan.layout, state) == plan.initial_digest:
            return state
        source = bundle.init_from or f"build_model() in {task.name}"
        raise BadInput(
            f"{source} gives other initial weights than this run was planned with. "
            "Restore the planned version, or provision the run again."
        )

    _convert_checked(bundle, task, model, f"{task.name}: the model", initial)
    return model


def needs_the_seed(bundle: Bundle, task: Task, initial: State) -> bool:
    """Whether the model uses random values from outside its state dict, as plans before version 3 allowed."""
    if bundle.plan.version > 2 or not (probe := bundle.plan.layout.probe):
        return False
    model = convert(unconverted_model(task, bundle.plan.seed + 1), bundle.plan.layout)
    load_state(model, initial)
    return difference(model, task.traced_loss, probe) is not None


def adopt(bundle: Bundle, model: nn.Module) -> None:
    """Check the model of a user's own loop against the plan, and convert it. One from `build_model` needs neither."""
    if converted_for(model) == bundle.plan.layout:
        return
    task, folder = site_task(bundle), StateFolder(bundle.state_dir)

    def initial() -> State:
        return folder.initial_weights(bundle.plan) or state_of(planned_model(bundle, task))

    with random_state_kept():
        if bundle.plan.layout.has_clamp and not clamps_in(model):
            raise BadInput(
                "The task's model clamps its readings, but the one given to skerry.join does not. "
                "Build it with the task's build_model()."
            )
        _convert_checked(bundle, task, model, "The model given to skerry.join", initial)


def initial_weights(bundle: Bundle) -> State:
    folder = StateFolder(bundle.state_dir)
    while (state := folder.initial_weights(bundle.plan)) is None:
        build_model(bundle, site_task(bundle))
    return state


def check_layout(model: nn.Module, planned: Layout, place: str) -> None:
    for ours, theirs in zip_longest(layout_of(model).plain.tensors, planned.plain.tensors):
        if ours != theirs:
            raise BadInput(f"{place} has {_describe(ours)} where the run's plan has {_describe(theirs)}. {_ADVICE}")


def _convert_checked(bundle: Bundle, task: Task, model: nn.Module, place: str, initial: Callable[[], State]) -> None:
    layout = bundle.plan.layout
    release(model)
    check_layout(start_observers(model), layout, place)
    state = initial()
    load_state(convert(model, layout), state)
    note_loss(task, model)
    if layout.probe and (problem := difference(model, task.traced_loss, layout.probe)):
        release(model)
        raise BadInput(f"{place} at {bundle.name} computes another function than the planned one: {problem}. {_ADVICE}")


def _describe(tensor: TensorSpec | None) -> str:
    if tensor is None:
        return "no more tensors"
    tied = f", tied to {', '.join(tensor.aliases)}" if tensor.aliases else ""
    return f"{tensor.name} ({list(tensor.shape)}, {tensor.dtype}, {'trained' if tensor.trainable else 'frozen'}{tied})"
