"""If a site's readings do not suit the plan, the observer's `doctor` gathers all sites' ranges and prints the line."""

import asyncio
from contextlib import suppress

import msgspec

from skerry.daemon.calling import Caller
from skerry.daemon.inspection import RANGES, readable
from skerry.fleet.units import list_names
from skerry.formats.plan import Plan
from skerry.formats.ranges import SiteRanges
from skerry.net.transport import Unreachable
from skerry.ops.finding import Finding


async def check_ranges(caller: Caller, answering: list[int], refused: list[int]) -> list[Finding]:
    async def ask(site: int) -> SiteRanges | None:
        with suppress(Unreachable), readable():
            return msgspec.json.decode(await caller.ask_among_many(site, RANGES), type=SiteRanges | None)
        return None

    if not refused:
        return []
    answers = dict(zip(answering, await asyncio.gather(*map(ask, answering)), strict=True))
    found = {site: each for site, each in answers.items() if each}
    return [Finding("ranges", "failed", await asyncio.to_thread(_advice, caller.plan, found, refused))]


def _advice(plan: Plan, found: dict[int, SiteRanges], refused: list[int]) -> str:
    from skerry.tasks.ranges.advice import line_for, pooled  # imports torch

    def names(sites: list[int]) -> str:
        return list_names([plan.sites[site].name for site in sites])

    ranges, places = pooled(list(found.values()))
    far = [list(found)[place] for place in places]
    advice = [f"the plan's scales do not suit the readings at {names(refused)}, which would not train"]
    if far:
        advice.append(f"Check the units at {names(far)}, whose readings are far from the other sites'")
    if plan.parent:
        advice.append(
            "A run from a parent needs the units that the parent knew. A new sensor needs stated ranges, or rows that "
            "`plan` can read"
        )
    if {*refused} - {*far}:
        line = line_for(ranges, plan.layout)
        covered = f"{len(found) - len(far):,} of the {len(plan.sites):,} sites"
        advice.append(f"Add the ranges of {covered} to the task, and provision again. {line}")
    if far:
        line = line_for(pooled(list(found.values()), covers_far=True)[0], plan.layout)
        advice.insert(2, f"If those are right, these ranges cover them too. {line}")
    return ". ".join(advice)
