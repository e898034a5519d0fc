"""A new run that merges what is left of a run whose merge can never finish.

The new run has the stuck one's model, seed and initial weights, so each site's last checkpoint is a valid
contribution to it. Nobody trains or gossips, and the fleet averages, aligns and seals as usual. It has its own name,
plan, votes and budget, and the stuck run's files are only read: that run never gets a final model that its manifest
could not justify.
"""

import dataclasses
import math
from collections.abc import Sequence

from msgspec.structs import replace

from skerry.errors import BadInput
from skerry.fleet.cells import FEWEST_SITES
from skerry.fleet.config import Fleet, GossipTable, Start
from skerry.fleet.schema import site_index
from skerry.fleet.units import Budget, Span
from skerry.formats.plan import Plan
from skerry.ops.run_records import authority_folder, pinned_plan, recorded_plan
from skerry.planning.gossip import gossip_bytes
from skerry.planning.options import LEAST_TRAINING_SHARE


def plan_salvage(
    fleet: Fleet, name: str, start: Start, budget: Budget | None, without: Sequence[str]
) -> tuple[Fleet, Plan]:
    """`fleet` is the stuck run's. The new run is as short as its merge allows."""
    stuck = recorded_plan(fleet)
    if stuck is None:
        raise BadInput(f'{authority_folder(fleet)} has no record of a run "{fleet.run.name}"; use its fleet file')
    if name == stuck.name:
        raise BadInput(f'--name: "{name}" is the stuck run; give the new run a name of its own')
    gone = {site_index(each, [site.name for site in fleet.sites], "--without") for each in without}
    gossiped_bytes = gossip_bytes(stuck.gossip, stuck.link.packet_overhead_bytes)  # or aligning would take these too
    sites = [
        dataclasses.replace(
            site, budget=budget or Budget(site.budget.to_bytes(stuck.layout.model_bytes) - gossiped_bytes)
        )
        for index, site in enumerate(fleet.sites)
        if index not in gone
    ]
    if len(sites) < FEWEST_SITES:
        raise BadInput(f"--without: that leaves {len(sites)} sites, and a run needs {FEWEST_SITES}; add a spare site")

    structure = stuck.layout.structure and replace(stuck.layout.structure, held=())  # sites have agreed on those
    layout = replace(stuck.layout, structure=structure)

    align_time = Span(stuck.align.duration_s) if stuck.align else None
    merge = {"align": align_time is not None, "align_time": align_time, "linger_s": stuck.merge.linger_s}

    def planned(duration_s: float) -> tuple[Fleet, Plan]:
        run = {"name": name, "start": start, "seed": stuck.seed, "duration_s": duration_s}
        salvage = dataclasses.replace(
            fleet,
            run=fleet.run.model_copy(update=run),
            gossip=GossipTable(method="none"),
            merge=fleet.merge.model_copy(update=merge),
            sites=tuple(sites),
        )
        return salvage, pinned_plan(salvage, layout, stuck.initial_digest, stuck.parent)

    _, roomy = planned(stuck.duration_s)
    salvage, plan = planned(math.ceil((roomy.duration_s - roomy.cutoff_s) / (1 - LEAST_TRAINING_SHARE)) + 1)
    commit_s = plan.duration_s - plan.cutoff_s - (plan.align.duration_s if plan.align else 0)
    idle_s = max(0, math.floor(plan.cutoff_s - LEAST_TRAINING_SHARE * commit_s) - 1)  # there is nothing to train
    return salvage, replace(plan, cutoff_s=plan.cutoff_s - idle_s, duration_s=plan.duration_s - idle_s)
