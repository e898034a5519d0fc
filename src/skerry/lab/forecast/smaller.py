"""A smaller copy of the task stands in for a model that is too large to simulate. See journal/size.md."""

from dataclasses import dataclass, replace
from pathlib import Path

from msgspec import structs

from skerry.errors import BadInput
from skerry.fleet.config import Fleet
from skerry.fleet.units import Budget
from skerry.formats.plan import Plan
from skerry.lab.rehearsal.likeness import Planner


@dataclass(frozen=True)
class Smaller:
    task: Path
    share: float  # of the real model's bytes
    planner: Planner

    def following(self, fleet: Fleet, plan: Plan) -> tuple[Fleet, Plan]:
        """As many models of budget, time for as many passes, and as many rows in a pass for each weight."""
        if self.share >= 1:
            raise BadInput(f"--smaller: the model of {self.task} is no smaller than the fleet's.")
        if not (plan.align and (real := plan.align.visits)):
            raise BadInput("--smaller needs a plan with whole passes. Forecast this fleet without it.")
        budgets = (Budget(site.budget_bytes * self.share) for site in plan.sites)
        sites = tuple(replace(site, budget=budget) for site, budget in zip(fleet.sites, budgets, strict=True))
        merge = fleet.merge.model_copy(update={"turns": "whole", "cell_size": len(plan.sites) // len(plan.cells)})
        fleet = replace(with_task(fleet, self.task), sites=sites, merge=merge)
        try:
            small = self.planner(fleet)
        except BadInput as refusal:
            raise BadInput(f"--smaller: use a larger copy than {self.task}, which has no plan. {refusal}") from None
        assert small.align and small.align.visits
        visits = small.align.visits
        duration_s = min(visits.duration_s, visits.visit_s * real.duration_s / real.visit_s)
        rows = max(1, round(real.rows * self.share))
        visits = structs.replace(visits, laps=min(visits.laps, real.laps), duration_s=duration_s, rows=rows)
        return fleet, structs.replace(small, align=structs.replace(small.align, visits=visits))

    def note(self, plan: Plan) -> str:
        assert plan.align
        return (
            f"The scores are those of {self.task.name}, with {100 * self.share:.2g}% of the weights and "
            f"{plan.align.passes(len(plan.cells)):,} passes. The real model's gap may be larger (docs/rehearsing.md)."
        )


def with_task(fleet: Fleet, task: Path) -> Fleet:
    if fleet.training.init_from:
        raise BadInput("--smaller cannot start from init_from, since a smaller model does not fit the parent.")
    return replace(fleet, run=fleet.run.model_copy(update={"task": str(task.absolute())}))
