"""The model that every site starts from, and its state as the torch-free parts see it."""

import logging
import math
import random
import threading
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from functools import cache, partial
from pathlib import Path
from typing import Any

import ml_dtypes
import numpy as np
import torch
from msgspec import UNSET
from msgspec.structs import replace
from numpy.typing import NDArray
from torch import Tensor, nn
from torch.overrides import TorchFunctionMode

from skerry.data.batches import Data, shuffled
from skerry.data.devices import tolerated
from skerry.errors import BadInput, RunFailed
from skerry.fleet.config import Fleet
from skerry.formats.layout import Layout, TensorSpec
from skerry.formats.lineage import Form, Names
from skerry.tasks.checks.losses import unstated_refusal
from skerry.tasks.checks.readings import plan_refusal
from skerry.tasks.conversion import convert, converted_for, is_scaled, release, scalers_of
from skerry.tasks.data_check import check_fleets_rows
from skerry.tasks.defaults import UnclearKind
from skerry.tasks.lineage.fingerprint import Inputs, fingerprint_of, made_up_state
from skerry.tasks.lineage.inheritance import Heir
from skerry.tasks.lineage.parent import Parent
from skerry.tasks.lineage.sensors import row_shape
from skerry.tasks.loading import FleetInfo, SiteInfo, Task, fleets_site, fleets_task, load_task
from skerry.tasks.observers import WEIGHTS, quantizers_in, start_observers
from skerry.tasks.overlaps import check_no_overlaps
from skerry.tasks.planned_scales import Sample, covering, frozen, has_new_scale, measured, samples, stated, within_clamp
from skerry.tasks.portable import PortableArithmetic
from skerry.tasks.ranges.slopes import constant_of
from skerry.tasks.scaling.scaler import OutputScaler
from skerry.tasks.scaling.standardized import Standardized, Units, clamps_in
from skerry.tasks.switching import check_modes_keep_weights
from skerry.tasks.tracing.layout import traced
from skerry.tasks.tracing.passes import ROWS, first_weight, made_up
from skerry.tasks.tracing.probe import difference, make_probe
from skerry.tasks.tracing.scalings import stated_scalings
from skerry.tasks.undo import modes_kept, random_state_kept
from skerry.tasks.weights import check_patterns, with_stated
from skerry.tensors.scales import fold, unfold
from skerry.tensors.state import State, state_digest

FLOATS = (torch.float64, torch.float32, torch.float16, torch.bfloat16)
INTEGERS = (torch.int64, torch.int32, torch.int16, torch.int8, torch.uint8, torch.bool)
TRIED_SITES = 8
UNLIKE = "init_from: this run does not surely start as its parent: %s. It will not be compared with the parent."
NO_KEPT_ROWS = (
    "init_from: no site kept rows when %s was made, so the model will forget any fault or season that this month "
    "lacks. Include earlier months' files in site_data once."
)

_IF_QUANTISED = "Hold quantised weights as plain integers, or quantise the final model."

log = logging.getLogger(__name__)
_seeding = threading.Lock()  # the generators that `build_model` may draw on belong to the whole process


def initial_model(
    task: Task,
    seed: int,
    init_from: str | Path | None = None,
    site: SiteInfo | None = None,
    standardize: bool = True,
    others: Sequence[SiteInfo] = (),
) -> nn.Module:
    """The same weights at every site, traced and ready to train in a fleet.

    Tracing may look at the rows of `site`. Those of `others` may show what the task predicts, and set the scales.
    """
    model, site = unconverted_model(task, seed), site or SiteInfo(0, 1, "site-0", "", seed)
    heldout, own = partial(task.heldout, FleetInfo(site.count, seed)), partial(task.site_data, site)
    sources: list[Callable[[], Data | None]] = [cache(heldout), cache(own)]
    twin, parent = build_seeded(task, seed + 1), parent_of(model, init_from)
    check_patterns(task.contract, model, task.name)
    if parent:
        _check_contract_goes_on(task, parent)
    all_sources = sources[::-1]
    all_sources += (partial(task.site_data, each) for each in others)
    _settle_kind(task, twin, all_sources)
    loaded = _loaded_weights(model, twin)
    if parent:
        load_state(model, parent.state(layout_of(model)))
    layout = replace(with_stated(layout_of(model), task.contract, model), has_clamp=bool(clamps_in(model)) or UNSET)
    readers = [partial(_first_batch, source) for source in sources]
    layout = traced(
        layout, model, task.traced_loss, [*readers, partial(_named_batch, task)], parent.form.copies if parent else ()
    )
    _check_state_suffices(task, model, twin, layout)
    layout = layout if standardize or isinstance(model, Standardized) else layout.unscaled
    if parent:
        heir = Heir(
            parent, twin, partial(load_state, twin), Inputs.of(twin, layout.probe), partial(_any_batch, task, sources)
        )
        layout = replace(layout, inherited=heir.inheritance())
    read = samples(task, all_sources if standardize or layout.scalings else ())
    layout, sample = _with_scales(task, model, layout, parent, loaded, read)
    state = _state_in(layout, model, parent)
    _load(task, model, layout, state)
    tried = sample or ([made_up(probe.example, probe.integers, first_weight(model))] if (probe := layout.probe) else [])
    if tried and task.has_opaque_loss and (gain := constant_of(model, task.meaning, tried[0])):
        layout = layout.with_scalings(replace(each, gain=gain * each.outputs) for each in layout.scalings)
        _load(task, model, layout, state)
    if parent and parent.growth and (probe := layout.probe):  # it was traced before the weights had their places
        layout = replace(layout, probe=make_probe(model, task.traced_loss, probe.example, probe.integers))
        _load(task, model, layout, state)
    if standardize and sample and (refusal := plan_refusal(model, task.meaning, sample, task.name)):
        raise refusal
    return model


def _with_scales(
    task: Task, model: nn.Module, layout: Layout, parent: Parent | None, loaded: set[str], read: Iterator[Sample]
) -> tuple[Layout, Sample]:
    """Also returns the batches that they suit. Weights that were trained in unknown scales get measured ones."""
    own, inherited = stated(model, layout), parent.scales_for(layout) if parent else {}
    found, sample = measured(task, convert(model, layout), read)
    only_new = bool((layout.inheritance.added or layout.inheritance.outputs) and not (sample or found))
    is_clamped = clamps_in(model) and not isinstance(getattr(model, "features", None), Units)
    if is_clamped and (only_new or not parent) and (inputs := Inputs.of(model, layout.probe)):
        inputs = inputs.shaped(model, task.shapes[:1] or [row_shape(names) for names in task.names][:1])
        ranged = within_clamp(model, task.contract, inputs)
        found = covering(found, ranged) if sample else found | ranged
    release(model)
    given = own | {name: each for name, each in inherited.items() if parent and parent.records(name)}
    given = {name: found.get(name, ()) for name in inherited} | given
    if inherited and parent and not parent.scales:
        loaded = {each.weights[0][0] for each in layout.scalings}
    is_unlike = bool(layout.inheritance.unlike)
    news = {x.name: parent.news_in(layout, x) if parent else () for x in layout.scalings}
    scalings = (frozen(x, given, found, news[x.name], is_unlike, only_new=only_new) for x in layout.scalings)
    layout = layout.with_scalings(x for x in scalings if x.given or not (x.name in given or x.weights[0][0] in loaded))
    if parent and not is_unlike and any(has_new_scale(x, news[x.name]) for x in layout.scalings):
        unlike = "a column that the parent knew only at rest has a new scale"
        layout = replace(layout, inherited=replace(layout.inheritance, unlike=unlike))
    return layout, sample


def _state_in(layout: Layout, unconverted: nn.Module, parent: Parent | None) -> State:
    """New weights count as standardised already, so the planned scales take effect without changing any."""
    given = {each.name: each.given for each in layout.scalings if each.given}
    state = parent.state(layout) if parent else unfold(layout, state_of(unconverted), given)
    for scaling in stated_scalings(unconverted) if parent and isinstance(unconverted, Standardized) else ():
        news = [*parent.news_in(layout, scaling)] if parent else []  # whose ranges are in the scales, and not in these
        state[scaling.weights[0][0]][news], state[scaling.weights[0][1] or ""][news] = 1, 0
    return {**state, **{each.name: np.array(each.planned, np.float32) for each in layout.scalings if each.planned}}


def _load(task: Task, model: nn.Module, layout: Layout, state: State) -> None:
    release(model)
    load_state(convert(model, layout), state)
    note_loss(task, model)


def note_loss(task: Task, converted: nn.Module) -> None:
    for scaler in scalers_of(converted):
        if isinstance(scaler, OutputScaler) and scaler.slopes:
            scaler.slopes = task.slopes


def _settle_kind(task: Task, model: nn.Module, sources: Iterable[Callable[[], Data | None]]) -> None:
    """By the first of these rows that show it. It stays open if none can be read here."""
    unclear = None
    for read in sources if task.kind is None else ():
        data = None
        with suppress(BadInput, RunFailed), random_state_kept():
            data = read()
        try:
            if data is not None:
                task.objective(model, data)
                return
        except UnclearKind as error:
            unclear = error
        except BadInput:
            raise
        except Exception:  # each site says what else is wrong with its rows
            continue
    if task.kind is None and task.has_opaque_loss and task.loss:
        raise unstated_refusal(task.loss, task.contract, model, None, task.name)
    if unclear:
        raise unclear


def _check_contract_goes_on(task: Task, parent: Parent) -> None:
    may_have_classes = not parent.has_quantities and parent.form.predicts not in ("quantities", "other")
    if may_have_classes and task.kind == "other" and not task.contract.predicts:
        task.kind = None  # so that it is refused, since it could forget some
    ours, theirs = task.contract.names, parent.form.outputs
    if len(ours) >= len(theirs) and (
        moved := [name for at, name in enumerate(theirs) if name in ours and ours[at] != name]
    ):
        raise BadInput(
            f'init_from: "{moved[0]}" is another output of {parent.name} than of this task. '
            f"Keep the parent's order, and put new ones last: {list(theirs)}."
        )


def parent_of(unconverted: nn.Module, init_from: str | Path | None) -> Parent | None:
    return None if init_from is None else Parent(Path(init_from), layout_of(unconverted), state_of(unconverted))


def initial_state(unconverted: nn.Module, layout: Layout, init_from: str | Path | None) -> State:
    if parent := parent_of(unconverted, init_from):
        scalings = (replace(each, given=parent.scales[each.name]) if each.fixed else each for each in layout.scalings)
        layout = layout.with_scalings(scalings)
    return _state_in(layout, unconverted, parent)


def restore(model: nn.Module) -> None:
    """Makes a converted model a plain one that computes the same."""
    raw = fold(layout_of(model), state_of(model))[0] if is_scaled(model) else None
    release(model)
    if raw is not None:
        load_state(model, raw)


def unconverted_model(task: Task, seed: int) -> nn.Module:
    """The user's own model, with the weights that the seed gives."""
    # Only the state comes from the portable build, so that tensors kept outside it are what plain PyTorch gives.
    model = build_seeded(task, seed)
    layout_of(model)
    with PortableArithmetic(seed):
        state = build_seeded(task, seed).state_dict()
    model.load_state_dict(state)
    return model


def model_with_scales(task: Task, layout: Layout, seed: int) -> nn.Module:
    """With new weights and the plan's scales, for a trial at a site that may not have the parent yet."""
    model = unconverted_model(task, seed)
    scales = {
        each.name: np.array(values, np.float32) for each in layout.scalings if (values := each.planned or each.given)
    }
    _load(task, model, layout, {**unfold(layout, state_of(model), stated(model, layout)), **scales})
    return model


def tried_sites(count: int) -> range:
    return range(0, count, math.ceil(count / TRIED_SITES))


def fleets_model(fleet: Fleet, task: Task) -> nn.Module:
    training = fleet.training
    first, *others = (fleets_site(fleet, index) for index in tried_sites(len(fleet.sites)))
    return initial_model(task, fleet.run.seed, training.init_from, first, training.standardize, others)


def describe_run(fleet: Fleet) -> tuple[Layout, str, str | None]:
    model = fleets_model(fleet, task := fleets_task(fleet))
    if fleet.training.keep_outliers and scalers_of(model) and not clamps_in(model):
        raise BadInput(
            "training.keep_outliers needs a model that clamps its readings, or those sites would ruin it. Delete the "
            "line, and give ranges that cover all sites: return skerry.clamped(model, features=[(low, high), ...])"
        )
    if fleet.training.steps == 0 and (structure := layout_of(model).structure) and structure.copies:
        raise BadInput(
            "training.steps = 0: only steps show whether {} follows {} as a moving average does, so a refresh could "
            "leave it behind. Delete that line, and train as usual.".format(*structure.copies[0])
        )
    check_fleets_rows(fleet, task)
    return _described(task, model, fleet.training.init_from)


def describe(
    task_ref: str | Path, seed: int, init_from: str | Path | None = None, site: SiteInfo | None = None
) -> tuple[Layout, str, str | None]:
    """What a plan needs to know of the model: its layout, its initial digest, and the run that it came from."""
    return _described(task := load_task(task_ref), initial_model(task, seed, init_from, site), init_from)


def _described(task: Task, model: nn.Module, init_from: str | Path | None) -> tuple[Layout, str, str | None]:
    layout, state = layout_of(model), state_of(model)
    for name, values in state.items():
        if np.isnan(values).any():
            raise BadInput(f"{init_from or task.name}: the initial {name} holds NaN. Start from finite weights.")
    if (parent := parent_of(task.build_model(), init_from) if init_from else None) and parent.changes:
        log.warning("%s", parent.changes)
    if parent and parent.ancestors[-1].is_unsealed:
        log.warning("init_from: %s is unsealed, so no fleet has judged it. Prefer its run's final model.", init_from)
    if unlike := layout.inheritance.unlike:
        log.warning(UNLIKE, unlike)
    if parent and not parent.form.keeps_rows:
        log.warning(NO_KEPT_ROWS, parent.name)
    idle, scaled = parent.idle_scales(layout) if parent else {}, tuple(each.name for each in layout.scalings)
    with random_state_kept(), modes_kept(model):
        check_modes_keep_weights(build_seeded(task, 0))
        form = replace(_form(task, layout, state), scaled=scaled, idle_scales=idle)
        form = replace(form, predicts=task.kind or "open", outputs=task.contract.names, may_miss=task.contract.may_miss)
        has_plain_parent = bool(parent and not (parent.taught.rows or unlike))
        form = replace(form, keeps_rows=True, retired=task.contract.retired, has_plain_parent=has_plain_parent)
        copies = layout.structure.copies if layout.structure else ()
        form = replace(form, inherits_rows=bool(parent) and task.contract.earlier_rows, copies=copies)
    load_state(model, state)  # those spoil their own models, which may share a part with this one
    return replace(layout, form=form), state_digest(layout, state), parent.name if parent else None


def _form(task: Task, layout: Layout, initial: State) -> Form:
    names = next(iter(task.names), None)
    with tolerated(), random_state_kept():  # the next run then says what it could not check
        if inputs := Inputs.of(model := build_seeded(task, 0), layout.probe):
            load_state(model, made_up_state(initial))
            shapes = task.shapes or [*map(row_shape, task.names[:1])]
            return Form(names, fingerprint_of(model, inputs.shaped(model, shapes)))
    return Form(names)


def layout_of(model: nn.Module) -> Layout:
    """The layout that the model was converted for, or else its state dict, with each tied tensor once."""
    if (planned := converted_for(model)) is not None:
        return planned
    for name in (name for name, weight in model.named_parameters() if getattr(weight, "quant_state", None) is not None):
        raise BadInput(f"The model's {name} is packed by bitsandbytes, and cannot be loaded again. {_IF_QUANTISED}")
    tied: dict[object, tuple[Tensor, list[str]]] = {}
    for name, tensor in model.state_dict(keep_vars=True).items():
        if nn.parameter.is_lazy(tensor):
            raise BadInput(f"The model's {name} has no shape yet. Pass one batch through it inside build_model().")
        is_plain = isinstance(tensor, Tensor) and type(tensor).__torch_dispatch__ is Tensor.__torch_dispatch__
        if not is_plain or tensor.dtype not in FLOATS + INTEGERS or tensor.layout != torch.strided:
            raise BadInput(
                f"The model's {name} cannot be averaged. Keep only dense, real tensors in its state dict. "
                f"{_IF_QUANTISED}"
            )
        memory = (tensor.data_ptr(), tensor.shape, tensor.stride(), tensor.dtype) if tensor.numel() else name
        tied.setdefault(memory, (tensor, []))[1].append(name)
    check_no_overlaps(model.state_dict(keep_vars=True))
    if not any(tensor.requires_grad for tensor, _ in tied.values()):
        raise BadInput("The model has nothing to train. Give it at least one parameter that requires a gradient.")
    tensors = tuple(
        TensorSpec(name, tuple(each.shape), str(each.dtype).removeprefix("torch."), each.requires_grad, tuple(aliases))
        for each, (name, *aliases) in tied.values()
    )
    zero_points = (f"{path}.zero_point" for path in quantizers_in(model) if not path.endswith(WEIGHTS))
    return Layout(tensors, zero_points=tuple(zero_points) or UNSET)


def tensors_of(model: nn.Module) -> dict[str, Tensor]:
    """Every tensor of the model's layout by name. Writing to one changes the model."""
    return model.state_dict() | {scaler.scaling.name: scaler.values for scaler in scalers_of(model)}


def state_of(model: nn.Module) -> State:
    """A copy, which later steps do not change."""
    tensors = tensors_of(model)
    return {spec.name: to_numpy(tensors[spec.name]) for spec in layout_of(model).tensors}


def load_state(model: nn.Module, state: State) -> None:
    load_tensors(model, {spec.name: to_torch(state[spec.name]) for spec in layout_of(model).tensors})


def load_tensors(model: nn.Module, tensors: Mapping[str, Tensor]) -> None:
    for scaler in scalers_of(model):
        scaler.values.copy_(tensors[scaler.scaling.name])
    specs = layout_of(model).own_tensors
    with _ThroughData():
        model.load_state_dict({name: tensors[spec.name] for spec in specs for name in (spec.name, *spec.aliases)})


class _ThroughData(TorchFunctionMode):
    """A user's loop may hold a forward pass open, whose backward pass would raise if autograd saw the copies."""

    def __torch_function__(self, func: Any, types: object, args: tuple[Any, ...] = (), kwargs: Any = None) -> Any:
        return func(*((args[0].data, *args[1:]) if func is Tensor.copy_ else args), **(kwargs or {}))


def to_numpy(tensor: Tensor) -> NDArray[Any]:
    copy = tensor.to("cpu", copy=True, memory_format=torch.contiguous_format)
    return copy.view(torch.int16).numpy().view(ml_dtypes.bfloat16) if copy.dtype == torch.bfloat16 else copy.numpy()


def to_torch(values: NDArray[Any]) -> Tensor:
    values = np.require(values, requirements=["C", "W"])
    if values.dtype == ml_dtypes.bfloat16:
        return torch.from_numpy(values.view(np.int16)).view(torch.bfloat16)
    return torch.from_numpy(values)


def _check_state_suffices(task: Task, model: nn.Module, twin: nn.Module, layout: Layout) -> None:
    """A user will build the model anew, with any seed, and load the final file into it."""
    if probe := layout.probe:
        twin.load_state_dict(model.state_dict())
        in_use = replace(probe, results={way: each for way, each in probe.results.items() if "evaluating" in way})
        if difference(twin, task.traced_loss, in_use) and not difference(model, task.traced_loss, in_use):
            raise BadInput(
                f"{task.name}: build_model() draws random values that are not in the model's state dict, so the "
                "final model could not be loaded. Keep them with register_buffer, or draw them with a fixed seed."
            )


def _loaded_weights(model: nn.Module, twin: nn.Module) -> set[str]:
    """Those that `build_model` does not draw at random. It has loaded them, so they expect the units that they know."""
    ours, others = dict(model.named_parameters()), twin.state_dict()
    return {name for name, values in ours.items() if values.equal(others[name]) and values.any()}


def _any_batch(task: Task, sources: Sequence[Callable[[], Data | None]]) -> tuple[object, Names | None]:
    """None where no rows can be read. The task may have told its names all the same."""
    batch = None
    for read in reversed(sources):
        with tolerated(), random_state_kept():
            batch = _first_batch(read) if batch is None else batch
    return batch, next(iter(task.names), None)


def _first_batch(read: Callable[[], Data | None]) -> object:
    return None if (data := read()) is None else next(shuffled(data, ROWS, [0]))


def _named_batch(task: Task) -> list[Tensor]:
    return [torch.zeros(ROWS, *row_shape(task.names[0]))]


def build_seeded(task: Task, seed: int) -> nn.Module:
    with _seeding:
        random.seed(seed)
        np.random.seed(seed % 2**32)
        torch.manual_seed(seed)
        return start_observers(task.build_model())
