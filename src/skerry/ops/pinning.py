"""Which plan a fleet file stands for. Before the start, that is the plan that a first `provision` would make,
unless only the rows have changed a little.

A run that has begun keeps its plan while the files ask for the same, even if today's planner would choose another, and
whatever rows can be read here today.
"""

import dataclasses
import logging
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from skerry.errors import BadInput
from skerry.fleet.bundle import PLAN_FILE
from skerry.fleet.cells import deal
from skerry.fleet.config import Fleet
from skerry.fleet.units import format_time, list_names
from skerry.formats.migration import read_plan
from skerry.formats.plan import PLAN_VERSION, Plan, SitePlan
from skerry.ops.run_records import Inputs, Record, earlier_records, last_record
from skerry.ops.sites_word import copied_plan, has_begun
from skerry.planning.planner import make_plan, plan_for
from skerry.planning.request import PlanRequest, request_of

log = logging.getLogger(__name__)

_KEYS = {
    "seed": "run.seed",
    "start_unix_s": "run.start",
    "duration_s": "run.duration",
    "round_trip_s": "link.round_trip",
    "packet_overhead_bytes": "link.packet_overhead",
    "offline": "link.offline",
    "outage_s": "link.outage",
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
_ROUGHLY_SHOWN = {"relays", "gossip_bytes", "align_s", "outage_s"}
_SITE_KEYS = {
    "role": "role",
    "region": "region",
    "budget_bytes": "budget",
    "up_bytes_s": "link.up",
    "down_bytes_s": "link.down",
}


def pinned(fleet: Fleet, observer: Path, inputs: Inputs | None = None) -> Record:
    """Refuses a new plan for a run that may have begun. `observer` is where the observer's bundle is kept."""
    from skerry.tasks.model import describe_run  # imports torch
    from skerry.validation.checks import check_fleets_cuts

    last, found, copied = last_record(fleet), _found_in(observer, fleet), copied_plan(fleet)
    known = [*filter(None, [last]), *earlier_records(fleet, fleet.run.name)]
    is_unknown = found and found.plan.digest not in {each.plan.digest for each in known}
    if found and (not last or (is_unknown and found.may_have_begun)):
        known.insert(0, found)  # the authority is from a backup, so whatever it has planned since is not the sites'
    differences, draft = list[str](), known[0] if known else None
    compare = partial(_differences, fleet, found=found, inputs=inputs)
    for record in sorted(known, key=lambda each: each.plan != copied):
        if record.may_have_begun or known[0].may_have_begun or record.plan == copied:
            edited, doubted = compare(record)
            if not edited:
                return _kept(record, doubted, observer if record is found else None)
            differences = edited if record is known[0] else differences
        elif not any(settings_differences(fleet, record)):
            draft = record
            break
    if known and known[0].may_have_begun:
        raise _refusal(fleet, known[0].plan, differences)
    if draft and (delay_s := fleet.run.start.delay_s) is not None and delay_s == draft.delay_s:
        start = dataclasses.replace(fleet.run.start, unix_s=draft.plan.start_unix_s)
        fleet = dataclasses.replace(fleet, run=fleet.run.model_copy(update={"start": start}))
    plan = make_plan(fleet, *describe_run(fleet))
    check_fleets_cuts(fleet)
    if draft and _still_serves(fleet, draft, inputs, plan):
        return draft
    # The clock here may be behind. An edit of the settings could be undone, but a new release or other rows cannot.
    is_replanned = known and plan != known[0].plan and not any(settings_differences(fleet, known[0]))
    if is_replanned and has_begun(known[0].plan, observer):
        edited, doubted = compare(known[0])
        if edited:
            raise _refusal(fleet, known[0].plan, edited)
        return _kept(known[0], doubted, None)
    if found and not last and plan != found.plan:
        log.warning("The plan in %s has changed, so every site needs its new bundle.", observer)
    return Record(plan, fleet.run.start.delay_s, _request(fleet, plan))


def _still_serves(fleet: Fleet, draft: Record, inputs: Inputs | None, anew: Plan) -> bool:
    """Whether only the rows have changed, and show nothing new. Logs grow, and a sample may be unmounted."""
    from skerry.ops.model_changes import model_differences, shows_more  # imports torch

    if not (inputs and (old := draft.inputs) and old.has_task_of(inputs)) or any(settings_differences(fleet, draft)):
        return False
    if (old.release, old.parent) != (inputs.release, inputs.parent) or shows_more(anew.layout, draft.plan.layout):
        return False
    if any(model_differences(fleet, draft.plan, is_edited=False)):
        return False
    return make_plan(fleet, draft.plan.layout, draft.plan.initial_digest, draft.plan.parent) == draft.plan


def _differences(
    fleet: Fleet, record: Record, found: Record | None, inputs: Inputs | None
) -> tuple[list[str], list[str]]:
    """What the files ask for that a run under this plan cannot take, and what it only goes without."""
    from skerry.ops.model_changes import model_differences, scale_differences  # imports torch

    edited, doubted = _unlike_plan(record) if record is found else ([], [])
    edited += settings_differences(fleet, record)
    is_edited = not (record.inputs and inputs and record.inputs.has_task_of(inputs))
    edited = edited or [*model_differences(fleet, record.plan, is_edited=is_edited)]
    if is_edited and not edited:
        edited, scales = scale_differences(fleet, record.plan)
        if not record.inputs or record.inputs.target_range == fleet.training.target_range:  # today's rows may be mild
            edited, scales = [], edited + scales
        doubted += scales
    return list(dict.fromkeys(edited)), doubted


def _kept(record: Record, doubted: list[str], found_in: Path | None) -> Record:
    if found_in:
        log.warning("The authority had no record of this run, so it keeps the plan in %s.", found_in)
        if record.delay_s is not None:
            log.warning("That plan starts at %s, whatever run.start says.", format_time(record.plan.start_unix_s))
    if doubted:
        log.warning("A new plan would differ in %s. To get one, give the run a new name.", ", ".join(doubted))
    return record


def _refusal(fleet: Fleet, plan: Plan, differences: list[str]) -> BadInput:
    return BadInput(
        f'{fleet.path}: the run "{plan.name}" began at {format_time(plan.start_unix_s)}, so its plan cannot change, '
        f"but this differs from it: {list_names(differences)}. Nothing was written. "
        "Undo that to go on with the run, or give it a new name to start afresh"
    )


def requested_sites(sites: Iterable[SitePlan]) -> tuple[SitePlan, ...]:
    return tuple(replace(site, budget_bytes=site.billed_budget_bytes, stated_budget_bytes=None) for site in sites)


def _request(fleet: Fleet, plan: Plan) -> PlanRequest:
    return request_of(fleet, plan.layout, plan.initial_digest, plan.parent)


def _found_in(observer: Path, fleet: Fleet) -> Record | None:
    """Settings that are not named here are copied from the fleet file, so `_unlike_plan` must compare them."""
    with suppress(BadInput):
        if (plan := read_plan(observer / PLAN_FILE)).name == fleet.run.name:
            shows_offline = plan.layout.form and plan.layout.form.keeps_rows  # both are from 0.14.0 on
            request = dataclasses.replace(
                _request(fleet, plan),
                sites=requested_sites(plan.sites),
                associates=requested_sites(plan.associates or ()),
                seed=plan.seed,
                start_unix_s=plan.start_unix_s,
                duration_s=plan.duration_s,
                round_trip_s=plan.link.round_trip_s,
                packet_overhead_bytes=plan.link.packet_overhead_bytes,
                offline=(plan.link.offline or 0.0) if shows_offline else fleet.link.offline,
                billing=plan.link.billing,
                steps=plan.training.steps,
                batch_size=plan.training.batch_size,
            )
            return Record(plan, fleet.run.start.delay_s, request)
    return None


def _unlike_plan(found: Record) -> tuple[list[str], list[str]]:
    """The keys in which the fleet file asks for another plan, and those in which another planner may be the cause."""
    asked, shown, in_effect = found.request, _shown(found.plan), _in_effect(found.plan)
    anew = dict[str, object]()
    with suppress(BadInput):
        anew = _shown(plan_for(asked))
    defaults = {field.name: field.default for field in dataclasses.fields(asked)}
    odd = [name for name in shown if getattr(asked, name) not in (shown[name], in_effect.get(name, shown[name]))]
    odd = [name for name in odd if not anew or anew[name] != shown[name]]
    stated = [_KEYS[name] for name in odd if name not in _ROUGHLY_SHOWN and getattr(asked, name) != defaults[name]]
    chosen = [_KEYS[name] for name in odd if anew]
    return (stated, []) if stated else ([], chosen)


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
        "outage_s": plan.align and plan.align.visits and plan.align.visits.absence_s,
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
