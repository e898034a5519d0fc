"""What the benchmarks that rehearse a whole fleet have in common."""

import dataclasses
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from msgspec.structs import replace

from skerry.fleet.config import Fleet
from skerry.formats.plan import Plan
from skerry.lab.rehearsal.capacity_check import HEADROOM
from skerry.lab.rehearsal.faults import Fault, Faults
from skerry.lab.rehearsal.survey import Survey, survey
from skerry.planning.gossip import DEFAULT_STEPS, gossip_bytes
from skerry.planning.planner import make_plan
from skerry.verify.verdict import Verdict

FLEET = Path(__file__).with_name("fleet.toml")
REAL_SIZE_FLEET = Path(__file__).with_name("real-size.toml")
REAL_SIZE_STEPS, LEAST_TRAINING_S = 4, 15.0


def surveyed_plan(fleet: Fleet) -> tuple[Plan, Survey]:
    surveyed = survey(fleet)
    return make_plan(fleet, surveyed.layout, surveyed.initial_digest, surveyed.parent), surveyed


def with_link(fleet: Fleet, rate_bytes_s: float | None, round_trip_s: float | None) -> Fleet:
    """None keeps the fleet's own."""
    link = fleet.link if round_trip_s is None else fleet.link.model_copy(update={"round_trip_s": round_trip_s})
    rates = {"up_bytes_s": rate_bytes_s, "down_bytes_s": rate_bytes_s} if rate_bytes_s else {}
    return dataclasses.replace(fleet, link=link, sites=tuple(dataclasses.replace(s, **rates) for s in fleet.sites))


def with_steps(plan: Plan, surveyed: Survey, steps: int, least_s: float = LEAST_TRAINING_S) -> Plan:
    """The same core and merge, after so many steps and their share of the gossip, in the time that those need here.

    What the other exchanges would have spent leaves the budget, so repairs get no extra.
    """
    gossip = replace(plan.gossip, rounds=plan.gossip.rounds * steps // (plan.training.steps or DEFAULT_STEPS))
    planned_bytes, sent_bytes = (gossip_bytes(each, plan.link.packet_overhead_bytes) for each in (plan.gossip, gossip))
    gossip_s = 3 * sent_bytes / min(site.up_bytes_s for site in plan.sites)
    cutoff_s = max(least_s, gossip_s, HEADROOM * surveyed.training_s(steps))
    return replace(
        plan,
        cutoff_s=cutoff_s,
        duration_s=plan.duration_s - plan.cutoff_s + cutoff_s,
        sites=tuple(replace(site, budget_bytes=site.budget_bytes - planned_bytes + sent_bytes) for site in plan.sites),
        training=replace(plan.training, steps=steps, updates=None),
        gossip=gossip,
    )


def with_passes(plan: Plan, passes: int | None) -> Plan:
    """The same commit, and then so many passes for each cell, and in any closing. 0 leaves aligning out."""
    if passes is None or not (align := plan.align):
        return plan
    if passes and align.visits:
        return replace(plan, align=replace(align, visits=replace(align.visits, laps=passes)))
    laps = min(1, align.sums.laps)
    sums = replace(align.sums, laps=laps, turn_passes=laps * passes, closing_passes=passes)
    return replace(plan, align=replace(align, sums=sums) if passes else None)


def faults_of(*faults: dict[str, object]) -> Faults:
    return Faults(faults=tuple(map(Fault.model_validate, faults)))


@contextmanager
def run_folder(out: Path | None = None) -> Iterator[Path]:
    with tempfile.TemporaryDirectory(prefix="skerry-benchmark-") as scratch:
        yield out or Path(scratch)


def is_verified(verdict: Verdict) -> bool:
    """The average was recomputed, and no check failed. Accuracy is left out, since a gap speaks for itself."""
    checks = {check.name: check.status for promise in verdict.promises for check in promise.checks}
    checks.pop("accuracy", None)
    return "failed" not in checks.values() and checks.get("average") == "passed"
