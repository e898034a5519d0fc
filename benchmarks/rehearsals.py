"""What the benchmarks that rehearse a whole fleet have in common."""

import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from msgspec.structs import replace

from skerry.fleet.config import Fleet
from skerry.formats.gossip import GossipPlan
from skerry.formats.plan import Plan
from skerry.planning.gossip import gossip_bytes
from skerry.planning.planner import make_plan
from skerry.rehearsal.faults import Fault, Faults
from skerry.rehearsal.survey import Survey, survey
from skerry.verify.verdict import Verdict

FLEET = Path(__file__).with_name("fleet.toml")
REAL_SIZE_FLEET = Path(__file__).with_name("real-size.toml")
SHORT_STEPS, REAL_SIZE_STEPS, LEAST_TRAINING_S = 2, 4, 15.0


def surveyed_plan(fleet: Fleet) -> tuple[Plan, Survey]:
    surveyed = survey(fleet)
    return make_plan(fleet, surveyed.layout, surveyed.initial_digest, surveyed.parent), surveyed


def merge_only(plan: Plan, surveyed: Survey, steps: int = SHORT_STEPS, passes: int | None = None) -> Plan:
    """The same merge after a few steps. What gossip would have spent leaves the budget, so repairs get no extra.

    With few steps, the correction is most of every contribution. So they are as alike as after gossip, and their sum is
    as large.
    """
    cutoff_s = max(LEAST_TRAINING_S, 2 * surveyed.training_s(steps))
    unspent_bytes = gossip_bytes(plan.gossip, plan.link.packet_overhead_bytes)
    if (align := plan.align) and passes:
        cut_bytes = max(0, align.sums.passes - passes) * align.pass_bytes
        sums = replace(align.sums, passes=min(passes, align.sums.passes))
        align = replace(align, sums=sums, allowance_bytes=align.allowance_bytes - cut_bytes)
        plan = replace(plan, align=align, budget=replace(plan.budget, align_bytes=plan.budget.align_bytes - cut_bytes))
        unspent_bytes += cut_bytes
    return replace(
        plan,
        cutoff_s=cutoff_s,
        duration_s=plan.duration_s - plan.cutoff_s + cutoff_s,
        sites=tuple(replace(site, budget_bytes=site.budget_bytes - unspent_bytes) for site in plan.sites),
        training=replace(plan.training, steps=steps),
        gossip=GossipPlan(),
    )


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
