"""What stays ashore beside the fleet file: the authority's key, and the plan of each run that was provisioned."""

import math
from dataclasses import replace
from pathlib import Path

import msgspec
from msgspec import UNSET, Struct

from skerry.fleet.config import Fleet, Start
from skerry.formats.documents import read_json
from skerry.formats.layout import Layout
from skerry.formats.plan import Plan
from skerry.planning.gossip import gossip_bytes
from skerry.planning.planner import make_plan
from skerry.planning.request import PlanRequest, request_of
from skerry.storage.files import write_atomically

AUTHORITY_DIR = "authority"


class _Provisioned(Struct):
    plan: Plan
    delay_s: float | None
    request: PlanRequest | None = None  # releases up to 0.2.0 kept none


def authority_folder(fleet: Fleet) -> Path:
    """It serves every run of the fleet, and lies outside all that is copied to sites."""
    return fleet.path.parent / AUTHORITY_DIR


def record_run(fleet: Fleet, plan: Plan) -> None:
    earlier = _read(fleet)
    if earlier and earlier.plan == plan and not earlier.request:
        return  # today's request, with today's defaults, may not be the one that it was planned for
    request = replace(request_of(fleet, plan.layout, plan.initial_digest, plan.parent), start_unix_s=plan.start_unix_s)
    write_atomically(_path(fleet), msgspec.json.encode(_Provisioned(plan, fleet.run.start.delay_s, request)))
    (authority_folder(fleet) / ".gitignore").write_text("*\n")


def recorded_plan(fleet: Fleet) -> Plan | None:
    """The plan under which a run of this name was last provisioned."""
    record = _read(fleet)
    return record.plan if record else None


def pinned_plan(fleet: Fleet, layout: Layout, initial_digest: str, parent: str | None) -> Plan:
    """A run keeps its plan while the fleet asks for the same, even if today's planner would choose another.

    A start such as "in 10 min" counts from the first time.
    """
    record, delay_s = _read(fleet), fleet.run.start.delay_s
    if not record:
        return make_plan(fleet, layout, initial_digest, parent)
    if delay_s is not None and delay_s == record.delay_s:
        fleet = replace(fleet, run=fleet.run.model_copy(update={"start": Start(record.plan.start_unix_s, delay_s)}))
    request = request_of(fleet, layout, initial_digest, parent)
    if record.request:
        is_unchanged = request == record.request
    else:  # from when no VPN was assumed
        is_unchanged = _could_be_for(
            request if fleet.states_overhead else replace(request, packet_overhead_bytes=0), record.plan
        )
    return record.plan if is_unchanged else make_plan(fleet, layout, initial_digest, parent)


def _could_be_for(request: PlanRequest, plan: Plan) -> bool:
    """For a record without its request. The plan does not tell which of its choices were the planner's."""
    link, training, gossip, merge = plan.link, plan.training, plan.gossip, plan.merge
    repeated = "name", "seed", "start_unix_s", "duration_s", "sites", "cells", "layout", "initial_digest", "parent"
    chosen = (
        (request.precision, merge.bits or "lossless"),
        (request.checkpoint_every_s, training.checkpoint_every_s),
        (request.grace_s, merge.grace_s),
        (request.linger_s, merge.linger_s),
    )
    return (
        all(getattr(request, name) == getattr(plan, name) for name in repeated)
        and (request.round_trip_s, request.congestion) == (link.round_trip_s, link.congestion)
        and request.packet_overhead_bytes == link.packet_overhead_bytes
        and (request.steps, request.batch_size) == (training.steps, training.batch_size)
        and all(asked in (None, planned) for asked, planned in chosen)
        and gossip.method in (request.gossip_method, "none")
        and (gossip.core_values is UNSET or bool(gossip.core_values) == request.gossip_core)
        and gossip_bytes(gossip, link.packet_overhead_bytes) <= (request.gossip_bytes or math.inf)
    )


def _read(fleet: Fleet) -> _Provisioned | None:
    return read_json(_path(fleet), _Provisioned) if _path(fleet).exists() else None


def _path(fleet: Fleet) -> Path:
    return authority_folder(fleet) / "runs" / f"{fleet.run.name}.json"
