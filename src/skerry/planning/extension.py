"""What the time and bytes of `skerry extend` buy. They come on top of what the plan had left over of either."""

from statistics import median_low

from skerry.formats.orders import Purchase, Terms
from skerry.formats.plan import AlignSchedule, Plan
from skerry.planning.forecast import forecast

SPARE_SHARE = 0.5  # of the time that the plan keeps for faults
MOST_SITE_PASSES = 50_000


def bought(plan: Plan, terms: Terms) -> Purchase:
    if not (plan.align and terms.is_extended):
        return Purchase()
    align, cells, expected = plan.align, len(plan.cells), forecast(plan)
    metered = [site for site in plan.sites if not site.is_unmetered]
    more_bytes = median_low([terms.cap_bytes(site) - site.budget_bytes for site in metered] or [0])
    more_s = terms.by_s + SPARE_SHARE * max(0.0, plan.duration_s - plan.cutoff_s - expected.window_s)
    sums, (each_bytes, each_s) = align.sums, _pass_costs(align, cells)
    unspent = min(expected.unspent_bytes / each_bytes, terms.by_s / each_s)  # that the plan may have had no time for
    passes = site_passes = int(min(more_bytes / each_bytes + unspent, more_s / each_s, MOST_SITE_PASSES))
    if align.visits:
        passes *= cells
    elif sums.laps:
        laps, closing_passes = divmod(site_passes, sums.turn_passes + sums.handover_passes)
        passes = int(laps * (cells // sums.width) * sums.turn_passes + closing_passes)
    return Purchase(more_bytes, more_s, site_passes, passes, max(0.0, more_bytes / each_bytes * each_s - more_s))


def added_s(plan: Plan, terms: Terms) -> float:
    """How long the passes that were bought take."""
    return bought(plan, terms).site_passes * _pass_costs(plan.align, len(plan.cells))[1] if plan.align else 0.0


def _pass_costs(align: AlignSchedule, cells: int) -> tuple[float, float]:
    """The bytes and the time for each pass that a site takes part in."""
    if align.visits:
        return align.visits.visit_bytes, cells * align.visits.visit_s
    if (sums := align.sums).laps:
        return align.pass_bytes, cells / sums.width * (align.pass_s + align.handover_s / sums.turn_passes)
    return align.pass_bytes, align.closing_pass_s
