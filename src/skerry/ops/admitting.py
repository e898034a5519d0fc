"""Rows that were added to the roster of a run that has begun. They change nothing of its plan, and do not train."""

import asyncio
import dataclasses
import time
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

import uvloop
from msgspec import UNSET
from msgspec.structs import replace

from skerry.errors import BadInput
from skerry.fleet.bundle import PLAN_FILE, Bundle
from skerry.fleet.config import Fleet
from skerry.fleet.units import list_names
from skerry.formats.messages import Trade
from skerry.formats.migration import read_plan
from skerry.formats.orders import Admit
from skerry.formats.plan import PLAN_VERSION, Plan, SitePlan
from skerry.ops.observer import observing
from skerry.ops.pinning import pinned, requested_sites, roster_differences
from skerry.ops.run_records import Inputs, Record, earlier_records, last_record
from skerry.ops.sites_word import ASKED_SITES
from skerry.planning.request import site_plan
from skerry.planning.serving import as_associate

Sites = tuple[SitePlan, ...]


def pinned_with_admissions(fleet: Fleet, observer: Path, inputs: Inputs) -> Record:
    """`observer` is where the observer's bundle is kept, which may know of more than a restored authority does."""
    plans = [each.plan for each in filter(None, [last_record(fleet)])]
    with suppress(BadInput):
        plans += [plan] if (plan := read_plan(observer / PLAN_FILE)).name == fleet.run.name else []
    drafts, listed = [each.plan for each in earlier_records(fleet, fleet.run.name)], {s.name for s in fleet.everyone}
    is_live = plans and plans[0].start_unix_s <= time.time() and plans[0].version == PLAN_VERSION
    is_planned = listed in map(_planned_names, (*plans, *drafts)) and not any(plan.admitted for plan in plans)
    if is_planned or not is_live or not listed >= _planned_names(plans[0]):
        return pinned(fleet, observer, inputs)
    planned = _planned_names(plans[0])
    sites, associates = (tuple(s for s in each if s.name in planned) for each in (fleet.sites, fleet.associates))
    record = pinned(dataclasses.replace(fleet, sites=sites, associates=associates), observer, inputs)
    plan, model_bytes = record.plan, record.plan.layout.model_bytes
    before = max((each.admitted or () for each in plans if each == plan), key=len, default=())
    added = (s for s in fleet.everyone if s.name not in planned)
    rows = {s.name: site_plan(s, model_bytes, "relays" if s.role == "relays" else "receives") for s in added}
    if rows.keys() != {site.name for site in before}:
        before = _corrected(fleet, plan, before, _admitted_by_the_sites(observer, plan))
    known = [rows.pop(site.name) for site in before if site.name in rows]
    if differences := list(roster_differences(known, requested_sites(before))):
        raise BadInput(
            f"{fleet.path}: an admission cannot be changed or taken back, but this differs from the last: "
            f"{list_names(differences)}. Nothing was written. Put each row back. To be rid of a site, stop its node"
        )
    admitted = (*before, *(_checked(fleet, plan, site) for site in rows.values()))
    if len(admitted) > len(plan.sites):
        raise BadInput(
            f"{fleet.path}: the {len(plan.sites):,} sites of this run can serve only as many admitted ones, and not "
            f"{len(admitted):,}. Nothing was written. Leave the others for the next run"
        )
    return dataclasses.replace(record, plan=replace(plan, admitted=admitted or UNSET))


def _admitted_by_the_sites(observer: Path, plan: Plan) -> dict[int, SitePlan]:
    """By index, as far as a few sites can be reached. A restored authority would give those indexes away again."""

    async def ask(bundle: Bundle) -> list[Trade | BaseException]:
        async with observing(bundle, ordering=True) as caller:
            sites = range(0, len(plan.sites), len(plan.sites) // ASKED_SITES + 1)
            return await asyncio.gather(*(caller.ask(site, Trade(), Trade) for site in sites), return_exceptions=True)

    with suppress(BadInput):
        if (bundle := Bundle.open(observer)).plan == plan:
            deeds = (order.deed for each in uvloop.run(ask(bundle)) if isinstance(each, Trade) for order in each.orders)
            return {deed.index: deed.site for deed in deeds if isinstance(deed, Admit)}
    return {}


def _corrected(fleet: Fleet, plan: Plan, recorded: Sites, heard: Mapping[int, SitePlan]) -> Sites:
    """The sites' word counts. A recorded site whose index they have given to another gets the next."""
    names, first = {site.name for site in heard.values()}, len(_planned_names(plan))
    others = [site for site in recorded if site.name not in names]
    for index, site in sorted(heard.items()):
        if index - first > len(others):
            raise BadInput(
                f"{fleet.path}: the sites have admitted {site.name}, after a site that the authority has no record of. "
                "Nothing was written. Start that site, or use a newer backup of the authority"
            )
        others.insert(index - first, site)
    return tuple(others)


def _checked(fleet: Fleet, plan: Plan, site: SitePlan) -> SitePlan:
    try:
        return as_associate(plan, site)
    except BadInput as error:
        raise BadInput(f"{fleet.path}: {error} Nothing was written.") from None


def _planned_names(plan: Plan) -> set[str]:
    return {site.name for site in (*plan.sites, *(plan.associates or ()))}
