"""Which plan a fleet file stands for. A run keeps its plan while the file asks for the same.

That holds even if today's planner would choose another, and whatever rows can be read here today: the model counts as
the same if a site would take it for the planned one.
"""

import dataclasses
import logging
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from importlib.metadata import version
from pathlib import Path

from msgspec.structs import replace

from skerry.errors import BadInput
from skerry.fleet.bundle import PLAN_FILE, Bundle
from skerry.fleet.cells import deal
from skerry.fleet.config import Fleet
from skerry.fleet.units import format_time, list_names
from skerry.formats.migration import read_plan
from skerry.formats.plan import PLAN_VERSION, Plan, SitePlan
from skerry.ops.run_records import Record, earlier_records, last_record
from skerry.planning.planner import make_plan, plan_for
from skerry.planning.request import PlanRequest, request_of

log = logging.getLogger(__name__)

_KEYS = {
    "seed": "run.seed",
    "start_unix_s": "run.start",
    "duration_s": "run.duration",
    "round_trip_s": "link.round_trip",
    "packet_overhead_bytes": "link.packet_overhead",
    "congestion": "link.congestion",
    "billing": "link.billing",
    "relays": "overlay.relays",
    "steps": "training.steps",
    "batch_size": "training.batch_size",
    "metric": "training.metric",
    "least_rows": "training.least_rows",
    "withhold": "training.withhold",
    "standardize": "training.standardize",
    "loss": "training.loss",
    "keep_outliers": "training.keep_outliers",
    "personalise": "training.personalise",
    "checkpoint_every_s": "training.checkpoint_every",
    "gossip_method": "gossip.method",
    "gossip_bytes": "gossip.budget",
    "gossip_core": "gossip.core",
    "precision": "merge.precision",
    "align": "merge.align",
    "turns": "merge.turns",
    "align_s": "merge.align_time",
    "cell_size": "merge.cell_size",
    "grace_s": "merge.grace",
    "linger_s": "merge.linger",
}
_COMPARED_APART = {"name", "sites", "associates", "layout", "initial_digest", "parent"}
_PLANNERS_OWN = {"split", "most_passes", "trained_core_values"}
_ROUGHLY_SHOWN = {"relays", "gossip_bytes", "align_s"}
_SITE_KEYS = {
    "role": "role",
    "region": "region",
    "budget_bytes": "budget",
    "up_bytes_s": "link.up",
    "down_bytes_s": "link.down",
}


def pinned(fleet: Fleet, observer: Path, task_files: Mapping[str, bytes] | None = None) -> Record:
    """Refuses a new plan for a run that may have begun. `observer` is where the observer's bundle is kept."""
    from skerry.tasks.model import describe_run  # imports torch
    from skerry.validation.checks import check_fleets_cuts

    last, found = last_record(fleet), _found_in(observer, fleet)
    known = [*filter(None, [last]), *earlier_records(fleet, fleet.run.name)]
    is_unknown = found and found.plan.digest not in {each.plan.digest for each in known}
    if found and (not last or (is_unknown and found.may_have_begun)):
        known.insert(0, found)  # the authority is from a backup, so whatever it has planned since is not the sites'
    differences = []
    for record in known:
        edited, doubted = _unlike_plan(record, observer) if record is found else ([], [])
        edited += settings_differences(fleet, record)
        differences.append(list(dict.fromkeys(edited or _model_differences(fleet, record.plan))))
        is_edited = record.inputs and record.inputs.task_files != task_files
        if not differences[-1] and is_edited and not record.may_have_begun:  # the edit may let a trace see more
            traced, planned = describe_run(fleet)[0], record.plan.layout
            differences[-1] = ["the model's structure"] * (traced.structure not in (None, planned.structure))
            if traced.form and planned.form and traced.form.predicts not in ("open", planned.form.predicts):
                differences[-1].append("what the task predicts")
            if traced.form and traced.form.may_miss != record.plan.may_miss:
                differences[-1].append("may_miss")
        if not differences[-1]:
            grown, scalings = record.plan.layout.inheritance, record.plan.layout.scalings
            if is_edited and (grown.added or grown.outputs) and not any(each.is_measured for each in scalings):
                with suppress(BadInput):  # what would refuse a new plan must not stop a mend
                    doubted += ["the scales of its new columns"] * (describe_run(fleet)[0].scalings != scalings)
            if record is found:
                log.warning("The authority had no record of this run, so it keeps the plan in %s.", observer)
                if record.delay_s is not None:
                    log.warning(
                        "That plan starts at %s, whatever run.start says.", format_time(record.plan.start_unix_s)
                    )
            if doubted:
                log.warning("A new plan would differ in %s. To get one, give the run a new name.", ", ".join(doubted))
            return record
    if known and known[0].may_have_begun:
        raise BadInput(
            f'{fleet.path}: the run "{fleet.run.name}" began at {format_time(known[0].plan.start_unix_s)}, so its plan '
            f"cannot change, but this differs from it: {list_names(differences[0])}. Nothing was written. "
            "Undo that to go on with the run, or give it a new name to start afresh"
        )
    if known and (delay_s := fleet.run.start.delay_s) is not None and delay_s == known[0].delay_s:
        start = dataclasses.replace(fleet.run.start, unix_s=known[0].plan.start_unix_s)
        fleet = dataclasses.replace(fleet, run=fleet.run.model_copy(update={"start": start}))
    plan = make_plan(fleet, *describe_run(fleet))
    check_fleets_cuts(fleet)
    if found and not last:
        log.warning(
            "The plan in %s has changed in %s, so every site needs its new bundle.",
            observer,
            list_names(differences[0]),
        )
    return Record(plan, fleet.run.start.delay_s, _request(fleet, plan))


def requested_sites(sites: Iterable[SitePlan]) -> tuple[SitePlan, ...]:
    return tuple(replace(site, budget_bytes=site.billed_budget_bytes, stated_budget_bytes=None) for site in sites)


def _request(fleet: Fleet, plan: Plan) -> PlanRequest:
    return request_of(fleet, plan.layout, plan.initial_digest, plan.parent)


def _found_in(observer: Path, fleet: Fleet) -> Record | None:
    """Settings that are not named here are copied from the fleet file, so `_unlike_plan` must compare them."""
    with suppress(BadInput):
        if (plan := read_plan(observer / PLAN_FILE)).name == fleet.run.name:
            request = dataclasses.replace(
                _request(fleet, plan),
                sites=requested_sites(plan.sites),
                associates=requested_sites(plan.associates or ()),
                seed=plan.seed,
                start_unix_s=plan.start_unix_s,
                duration_s=plan.duration_s,
                round_trip_s=plan.link.round_trip_s,
                packet_overhead_bytes=plan.link.packet_overhead_bytes,
                billing=plan.link.billing,
                steps=plan.training.steps,
                batch_size=plan.training.batch_size,
            )
            return Record(plan, fleet.run.start.delay_s, request)
    return None


def _unlike_plan(found: Record, observer: Path) -> tuple[list[str], list[str]]:
    """The keys in which the fleet file asks for another plan, and those in which another planner may be the cause."""
    asked, shown, in_effect = found.request, _shown(found.plan), _in_effect(found.plan)
    anew, may_replan = dict[str, object](), False
    with suppress(BadInput):
        anew = _shown(plan_for(asked))
        may_replan = Bundle.open(observer).settings.skerry_version == version("skerry") and not found.may_have_begun
    defaults = {field.name: field.default for field in dataclasses.fields(asked)}
    odd = [name for name in shown if getattr(asked, name) not in (shown[name], in_effect.get(name, shown[name]))]
    odd = [name for name in odd if not anew or anew[name] != shown[name]]
    stated = [_KEYS[name] for name in odd if name not in _ROUGHLY_SHOWN and getattr(asked, name) != defaults[name]]
    chosen = [_KEYS[name] for name in odd if anew]
    return (stated or chosen, []) if stated or may_replan else ([], chosen)


def _shown(plan: Plan) -> dict[str, object]:
    """What a plan has made of each setting that `_found_in` does not take from it."""
    training, merge = plan.training, plan.merge
    return {
        "least_rows": training.least_rows,
        "align": plan.align is not None,
        "congestion": plan.link.congestion,
        "metric": training.metric,
        "withhold": training.withhold or None,
        "standardize": training.standardize,
        "loss": training.loss,
        "keep_outliers": training.keep_outliers,
        "personalise": bool(training.personalise),
        "checkpoint_every_s": training.checkpoint_every_s,
        "gossip_method": plan.gossip.method,
        "gossip_core": plan.gossip.core_values != 0,
        "precision": "lossless" if merge.bits is None else merge.bits or None,
        "turns": _in_effect(plan).get("turns"),
        "grace_s": merge.grace_s,
        "linger_s": None if merge.stays_until_told else merge.linger_s,
        "cell_size": plan.cells,
        "relays": plan.link.overlay_bytes,
        "gossip_bytes": plan.gossip.rounds * plan.gossip.round_bytes,
        "align_s": plan.align and plan.align.duration_s,
    }


def settings_differences(fleet: Fleet, record: Record) -> Iterator[str]:
    asked, recorded, in_effect = _request(fleet, record.plan), record.request, _in_effect(record.plan)
    if record.starts_at(fleet.run.start):
        asked = dataclasses.replace(asked, start_unix_s=recorded.start_unix_s)
    for field in dataclasses.fields(asked):
        if field.name not in _COMPARED_APART | _PLANNERS_OWN:
            before = getattr(recorded, field.name)
            if getattr(asked, field.name) not in (before, in_effect.get(field.name, before)):
                yield _KEYS.get(field.name, field.name)
    if not asked.align and record.plan.align:  # after a restore, 0.8.0 recorded edits beside a plan that lacks them
        yield _KEYS["align"]
    if (asked.least_rows or 0) > record.plan.training.least_rows:
        yield _KEYS["least_rows"]
    yield from roster_differences(*((*each.sites, *each.associates) for each in (asked, recorded)))


def roster_differences(asked: Iterable[SitePlan], recorded: Iterable[SitePlan]) -> Iterator[str]:
    ours, theirs = ({site.name: site for site in each} for each in (asked, recorded))
    if odd := sorted(ours.keys() ^ theirs.keys()):
        yield f"the roster's {list_names(odd, 3)}"
        return
    for attribute, key in _SITE_KEYS.items():
        if odd := [name for name in ours if getattr(ours[name], attribute) != getattr(theirs[name], attribute)]:
            yield f"{key} of {list_names(odd, 3)}"
    if list(ours) != list(theirs) and all(site.role == theirs[name].role for name, site in ours.items()):
        yield "the roster's order"


def _in_effect(plan: Plan) -> dict[str, object]:
    """Settings that say what a plan does anyway. An upgrade may advise them, where a default has changed."""
    settings: dict[str, object] = {"align": False} if plan.align is None else {}
    settings |= {"least_rows": plan.training.least_rows}
    if plan.cells == deal(
        [site.region for site in plan.sites]
    ):  # earlier releases recorded that size if none was stated
        settings |= {"cell_size": None}
    if plan.align:
        settings |= {"turns": "whole" if plan.align.visits else "sketch" if plan.align.sums.laps else "none"}
    if plan.version < PLAN_VERSION:
        settings |= {"standardize": bool(plan.layout.scalings)}
        settings |= {} if plan.merge.stays_until_told else {"linger_s": plan.merge.linger_s}
    return settings


def _model_differences(fleet: Fleet, plan: Plan) -> Iterator[str]:
    from skerry.tasks.conversion import convert
    from skerry.tasks.loading import fleets_task
    from skerry.tasks.model import initial_state, layout_of, load_state, parent_of, unconverted_model
    from skerry.tasks.tracing.probe import difference
    from skerry.tensors.state import state_digest

    task, layout, init_from = fleets_task(fleet), plan.layout, fleet.training.init_from
    model = unconverted_model(task, plan.seed)
    if layout_of(model).plain != layout.plain:
        yield f"the tensors of the model in {task.name}"
    elif ((parent := parent_of(model, init_from)) and parent.name) != plan.parent:
        yield "training.init_from"
    elif state_digest(layout, state := initial_state(model, layout, init_from)) != plan.initial_digest:
        yield "training.init_from" if parent else f"the initial weights of the model in {task.name}"
    elif layout.probe:
        load_state(convert(model, layout), state)
        if difference(model, task.traced_loss, layout.probe):
            yield f"what the model or the loss in {task.name} computes"
