"""A new run that merges what is left of a run whose merge can never finish.

The new run has the stuck one's model, seed and initial weights, so each site's last checkpoint is a valid
contribution to it. Nobody trains or gossips, and the fleet averages, aligns and seals as usual. It has its own name,
plan, votes and budget, and the stuck run's files are only read: that run never gets a final model that its manifest
could not justify.

All of it follows from the stuck run's record, since the fleet file and the task may be next month's by now. Only
addresses are taken from today's roster.
"""

import dataclasses
import logging
import math
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from skerry.errors import BadInput
from skerry.fleet.bundle import PLAN_FILE, Bundle
from skerry.fleet.cells import FEWEST_SITES
from skerry.fleet.config import Fleet, Start
from skerry.fleet.schema import site_index
from skerry.fleet.task_folder import content_digest
from skerry.fleet.units import Budget, format_time, list_names
from skerry.formats.migration import read_plan
from skerry.formats.plan import Plan, SitePlan
from skerry.ops.pinning import settings_differences
from skerry.ops.provision import as_salvage, observer_folder, present_run, salvaged_in, unrecorded_salvage
from skerry.ops.run_records import UNKNOWN_DELAY_S, Record, authority_folder, earlier_records, last_record
from skerry.planning.core import with_core_of
from skerry.planning.gossip import gossip_bytes
from skerry.planning.planner import plan_for
from skerry.planning.request import LEAST_TRAINING_SHARE, PlanRequest, request_of

log = logging.getLogger(__name__)

Sites = tuple[SitePlan, ...]
_KEPT_TABLES = "training.", "merge."
_RESTORED = "If it comes from a backup, first provision the stuck run again, which keeps the sites' plan"
LOWER_BITS = (4.0, 3.0, 2.0)  # what a small budget may bring the precision down to


def plan_salvage(
    fleet: Fleet, out: Path, name: str, start: Start, budget: Budget | None, without: Sequence[str]
) -> Record:
    """`fleet` names the stuck run. The new run is as short as its merge allows."""
    stuck = _stuck_record(fleet, out)
    assert stuck.inputs
    if name in (stuck.plan.name, fleet.run.name):
        raise BadInput(f'--name: "{name}" is the stuck run; give the new run a name of its own')
    sites, associates = _sites(fleet, stuck, without)
    edited = [key for key in dict.fromkeys(settings_differences(fleet, stuck)) if key.startswith(_KEPT_TABLES)]
    edited += ["training.target_range"] * (fleet.training.target_range != stuck.inputs.target_range)
    if edited:
        log.warning("A salvage keeps the stuck run's settings, so it ignores the change to %s.", ", ".join(edited))
    rosters = _with_budgets(stuck.plan, sites, budget)
    inputs, last = as_salvage(stuck.inputs, fleet, stuck.plan, sites), last_record(fleet, name)
    if (last := last or unrecorded_salvage(fleet, out, name)) and last.delay_s == UNKNOWN_DELAY_S:
        last = dataclasses.replace(last, delay_s=start.delay_s)
    for known in (*filter(None, [last]), *earlier_records(fleet, name)):
        is_of_this_run = known.inputs is None or known.inputs.salvages == inputs.salvages
        is_alike = known.request.sites in rosters and (known.may_have_begun or known.request.associates == associates)
        if is_of_this_run and is_alike and known.starts_at(start):
            return dataclasses.replace(known, inputs=inputs)
    if last and last.may_have_begun:
        raise BadInput(
            f'--name: a run "{name}" began at {format_time(last.plan.start_unix_s)}. Repeat its options to write '
            "its bundles again, or give this salvage a name of its own"
        )
    request, plan = _best(requests := [_request(fleet, stuck, name, start, each, associates) for each in rosters])
    if stuck.request.turns == "whole" and plan.align and not plan.align.visits:
        try:
            request, plan = _best([dataclasses.replace(each, turns="whole") for each in requests])
        except BadInput:
            log.warning("The sites and the budget that are left allow no whole passes, so the salvage sketches them.")
    if stuck.plan.align and not plan.align:
        log.warning("The budget does not pay for aligning, so the salvage ends with the average. See --budget.")
    return Record(plan, start.delay_s, request, inputs)


def _stuck_record(fleet: Fleet, out: Path) -> Record:
    """Of the run that trained, if the stuck one is itself a salvage."""
    if (record := last_record(fleet) or unrecorded_salvage(fleet, out, fleet.run.name)) is None:
        raise BadInput(
            f'{authority_folder(fleet)} has no record of a run "{fleet.run.name}"; use its fleet file. {_RESTORED}'
        )
    if unlike := _unlike_bundles(record, out):
        raise BadInput(
            f'--out: the bundles in {out} have {unlike} of "{record.plan.name}" than {authority_folder(fleet)} has '
            f"recorded. Nothing was written. {_RESTORED}. If the sites never got those bundles, choose another --out"
        )
    salvages = record.inputs and record.inputs.salvages
    if trained := salvages[0] if salvages else salvaged_in(out, record.plan):
        return _stuck_record(dataclasses.replace(fleet, run=fleet.run.model_copy(update={"name": trained})), out)
    if record.inputs:
        return record
    if (present := present_run(fleet, out)).plan != record.plan:  # an earlier release recorded only the plan
        raise BadInput(f"{fleet.path} is not as it was when the stuck run was provisioned; undo the changes")
    return present


def _unlike_bundles(record: Record, out: Path) -> str | None:
    """A salvage of a draft would find no checkpoint, and would overwrite the last copy here of the sites' plan."""
    with suppress(BadInput):
        if (plan := read_plan(observer_folder(out) / PLAN_FILE)) != record.plan:
            return "another plan" if plan.name == record.plan.name else None
        listed = Bundle.open(observer_folder(out)).settings.task_files
        files = record.inputs.task_files if record.inputs else {}
        if listed and files and listed != {name: content_digest(content) for name, content in files.items()}:
            return "another task"
    return None


def _sites(fleet: Fleet, stuck: Record, without: Sequence[str]) -> tuple[Sites, Sites]:
    """The stuck run's members, and the associates, among which its admitted sites stay.

    New sites of the roster only make up the number, since they have nothing to contribute.
    """
    plan, planned = stuck.plan, {site.name: site for site in stuck.request.sites}
    today = request_of(fleet, plan.layout, plan.initial_digest, plan.parent)
    listed = {site.name: site for site in today.sites}
    names = list(planned | listed | {site.name: site for site in today.associates})
    gone = {names[site_index(each, names, "--without")] for each in without}
    if unlisted := [name for name in planned if name not in listed and name not in gone]:
        raise BadInput(
            f"{fleet.path}: the stuck run has {list_names(unlisted)}, which the roster lacks. "
            "Put each back, or leave its work out with --without"
        )
    sites = [site for name, site in planned.items() if name not in gone]
    spares = [site for name, site in listed.items() if name not in planned and name not in gone]
    sites += spares[: max(0, FEWEST_SITES - len(sites))]
    if len(sites) < FEWEST_SITES:
        raise BadInput(f"--without: that leaves {len(sites)} sites, and a run needs {FEWEST_SITES}; add a spare site")
    admitted = {site.name for site in plan.admitted or ()} - {site.name for site in sites}
    joining = (replace(site, role="receives") for site in spares if site.name in admitted)
    return tuple(sites), tuple(site for site in (*today.associates, *joining) if site.name not in gone)


def _with_budgets(stuck: Plan, sites: Sites, budget: Budget | None) -> list[Sites]:
    """The cheaper first. With the stuck run's whole budget, aligning would also take what that one gave to gossip."""
    if budget:
        return [tuple(replace(site, budget_bytes=budget.to_bytes(stuck.layout.model_bytes)) for site in sites)]
    gossiped_bytes = gossip_bytes(stuck.gossip, stuck.link.packet_overhead_bytes)
    own_bytes = {site.name: int(stuck.budget.share(site.budget_bytes) * gossiped_bytes) for site in stuck.sites}
    cheaper = (replace(site, budget_bytes=site.budget_bytes - own_bytes.get(site.name, 0)) for site in sites)
    return [tuple(cheaper), sites]


def _request(fleet: Fleet, stuck: Record, name: str, start: Start, sites: Sites, associates: Sites) -> PlanRequest:
    plan = stuck.plan
    structure = plan.layout.structure and replace(plan.layout.structure, held=())  # sites have agreed on those
    core_values = plan.gossip.core_values or None
    is_planned = with_core_of(plan.layout, plan.gossip) == plan.layout  # early releases left the core to each site
    form, gone = plan.layout.form, {site.name for site in plan.sites} - {site.name for site in sites}
    if form:
        form = replace(
            form, went_without=tuple(sorted({*form.went_without, *gone})), salvaged=(plan.name, *form.salvaged)
        )
    return dataclasses.replace(
        stuck.request,
        name=name,
        start_unix_s=start.unix_s,
        sites=sites,
        associates=associates,
        relays=len(fleet.overlay.relays) if fleet.overlay else 0,
        packet_overhead_bytes=fleet.link.packet_overhead_bytes if fleet.overlay else plan.link.packet_overhead_bytes,
        layout=replace(plan.layout, structure=structure, form=form),
        least_rows=plan.training.least_rows,
        standardize=plan.training.standardize,
        gossip_method="none",
        gossip_bytes=None,
        trained_core_values=core_values if is_planned and any(spec.core for spec in plan.layout.tensors) else None,
        split=dataclasses.replace(stuck.request.split, least_width=plan.gossip.least_width or None),
        align=plan.align is not None,
        turns="auto" if stuck.request.turns == "whole" else stuck.request.turns,  # what is left may not allow them
        align_s=plan.align.duration_s if plan.align else None,
        linger_s=None if plan.merge.stays_until_told else plan.merge.linger_s,
    )


def _best(requests: list[PlanRequest]) -> tuple[PlanRequest, Plan]:
    """The first that gets all that it asks for, or else the last."""
    for request in requests[:-1]:
        with suppress(BadInput):
            if (plan := _shortest(request)).align or not request.align:
                return request, plan
    return requests[-1], _plan(requests[-1])


def _plan(request: PlanRequest) -> Plan:
    refusal = None
    for precision in (request.precision, *(LOWER_BITS if request.precision is None else ())):
        try:
            plan = _shortest(dataclasses.replace(request, precision=precision))
        except BadInput as error:
            refusal = error
            continue
        if refusal:
            log.warning("The budget pays for only %g bits a value, which may cost accuracy.", precision)
        return plan
    raise BadInput(str(refusal).replace("run.budget", "--budget"))


def _shortest(request: PlanRequest) -> Plan:
    roomy = plan_for(request)
    duration_s = math.ceil((roomy.duration_s - roomy.cutoff_s) / (1 - LEAST_TRAINING_SHARE)) + 1
    plan = plan_for(dataclasses.replace(request, duration_s=duration_s))
    commit_s = plan.duration_s - plan.cutoff_s - (plan.align.duration_s if plan.align else 0)
    idle_s = max(0, math.floor(plan.cutoff_s - LEAST_TRAINING_SHARE * commit_s) - 1)  # there is nothing to train
    merge = replace(plan.merge, linger_s=roomy.merge.linger_s)
    return replace(plan, cutoff_s=plan.cutoff_s - idle_s, duration_s=plan.duration_s - idle_s, merge=merge)
