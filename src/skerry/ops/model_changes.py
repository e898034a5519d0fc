"""How today's task differs from the model that a plan holds. Imports torch."""

from collections.abc import Iterator
from contextlib import suppress
from functools import partial

import numpy as np
from torch import nn

from skerry.errors import BadInput, RunFailed
from skerry.fleet.config import Fleet
from skerry.formats.layout import Layout
from skerry.formats.lineage import Form
from skerry.formats.plan import Plan
from skerry.formats.structure import Scaling
from skerry.tasks.conversion import convert
from skerry.tasks.loading import FleetInfo, Task, fleets_site, fleets_task
from skerry.tasks.model import describe_run, initial_state, layout_of, load_state, parent_of, unconverted_model
from skerry.tasks.planned_scales import STALE
from skerry.tasks.tracing.probe import difference
from skerry.tasks.weights import with_stated
from skerry.tensors.state import state_digest

NEAR = 0.5  # of a spread: scales that differ by less train alike


def model_differences(fleet: Fleet, plan: Plan, *, is_edited: bool) -> Iterator[str]:
    """A task that is as it was provisioned needs only to pass as a site would check it."""
    task, layout, init_from = fleets_task(fleet), plan.layout, fleet.training.init_from
    model = unconverted_model(task, plan.seed)
    if layout_of(model).plain != layout.plain:
        yield f"the tensors of the model in {task.name}"
        return
    if is_edited:
        yield from _stated_differences(fleet, plan, task, model)
    if ((parent := parent_of(model, init_from)) and parent.name) != plan.parent:
        yield "training.init_from"
    elif state_digest(layout, state := initial_state(model, layout, init_from)) != plan.initial_digest:
        yield "training.init_from" if parent else f"the initial weights of the model in {task.name}"
    elif layout.probe:
        load_state(convert(model, layout), state)
        if difference(model, task.traced_loss, layout.probe):
            yield f"what the model or the loss in {task.name} computes"


def _stated_differences(fleet: Fleet, plan: Plan, task: Task, model: nn.Module) -> Iterator[str]:
    """In what the plan has copied from the task. The manifest and the passes would go on with that copy."""
    if not (form := plan.layout.form):
        return
    for read in (
        partial(task.site_data, fleets_site(fleet, 0)),
        partial(task.heldout, FleetInfo(len(fleet.sites), plan.seed)),
    ):
        with suppress(BadInput, RunFailed):  # it tells the names even where it finds no file
            if form.names and form.names not in task.names:
                read()
    if form.names and task.names and form.names not in task.names:
        yield f"the features or classes that {task.name} reads"
    if form.predicts is None:  # that release had no contracts
        return
    contract, stated = task.contract, with_stated(layout_of(model), task.contract, model).tensors
    are_same = {
        "kind of targets": not (contract.predicts and plan.kind) or contract.predicts.kind == plan.kind,
        "names of the outputs": contract.names == form.outputs,
        "retired": contract.retired == form.retired,
        "may_miss": contract.may_miss == form.may_miss,
        "weights": [each.stated for each in stated] == [each.stated for each in plan.layout.own_tensors],
    }
    yield from (f"the contract's {name}" for name, is_same in are_same.items() if not is_same)


def scale_differences(fleet: Fleet, plan: Plan) -> tuple[list[str], list[str]]:
    """Those with which the run would learn little, and those that are only worth a warning."""
    planned, grown = plan.layout.scalings, plan.layout.inheritance
    is_measured = any(each.is_measured for each in planned)
    if not (is_measured or grown.added or grown.outputs):
        return [], []
    try:
        anew = describe_run(fleet)[0].scalings
    except BadInput:  # what would refuse a new plan must not stop a mend
        return [], ["its scales, for all that can be told here"] * is_measured
    if not is_measured:
        return [], ["the scales of its new columns"] * (anew != planned)
    pairs = [(old, new) for old in planned for new in anew if old.name == new.name]
    ratios = [(old, _scales(old)[1] / _scales(new)[1]) for old, new in pairs if old.is_measured and new.is_measured]
    if any(old.outputs and (ratio > STALE).any() for old, ratio in ratios):
        return ["the scale of the targets, which was measured on far larger ones"], []
    return [], ["its scales"] * any((np.maximum(ratio, 1 / ratio) > STALE).any() for _, ratio in ratios)


def shows_more(today: Layout, planned: Layout) -> bool:
    """Whether today's rows tell something that those of the plan did not, or call for clearly other scales."""
    if today.plain != planned.plain or (planned.untraced and not today.untraced):
        return True
    new, old = today.form or Form(), planned.form or Form()
    if new.predicts not in ("open", old.predicts) or new.names not in (None, old.names):
        return True
    known = {each.name: each for each in planned.scalings if each.is_measured}
    for scaling in (each for each in today.scalings if each.is_measured):
        if scaling.name not in known:
            return True
        (means, spreads), (old_means, old_spreads) = _scales(scaling), _scales(known[scaling.name])
        if (np.hypot(means - old_means, spreads - old_spreads) > NEAR * np.minimum(spreads, old_spreads)).any():
            return True
    return False


def _scales(scaling: Scaling) -> np.ndarray:
    return np.array(scaling.planned or scaling.given or [[0.0], [1.0]])
