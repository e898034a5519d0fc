"""How much a site computes when the fleet file gives no `steps`.

The plan fixes the most updates of the weights, from the time and from the gossip that the budget affords: too many
between two exchanges let sites drift apart. A site with few rows makes fewer, or it would learn its rows by heart. A
site with many puts as many rows into each update as it needs to see all of them many times, or as many as its machine
has time for. So a faster machine only ever buys a less noisy gradient. See journal/compute.md.
"""

from skerry.formats.gossip import GossipPlan
from skerry.formats.plan import Plan

FEWEST_UPDATES, MOST_UPDATES = 2048, 8192
MOST_UPDATES_A_ROUND = 128
LEAST_UPDATE_S = 0.01
EPOCHS = 16  # over a site's rows, if it has the time
ROWS_FOR_AN_UPDATE = 8  # a site makes one update for each so many of its rows


def plan_updates(gossip: GossipPlan, cutoff_s: float) -> int:
    return max(FEWEST_UPDATES, min(MOST_UPDATES, MOST_UPDATES_A_ROUND * gossip.rounds, int(cutoff_s / LEAST_UPDATE_S)))


def site_updates(plan: Plan, rows: int) -> int | None:
    """None for a plan that trains flat out."""
    if (most := plan.training.updates) is None:
        return plan.training.steps
    return min(most, max(FEWEST_UPDATES, rows // ROWS_FOR_AN_UPDATE))


def rows_an_update(plan: Plan, rows: int) -> float:
    """What a site with that many rows would like in each update. It takes one batch at least."""
    return EPOCHS * rows / updates if plan.training.updates and (updates := site_updates(plan, rows)) else 0.0


def rows_drawn(plan: Plan, rows: int, batch_s: float) -> int:
    """How many rows a site trains on in the whole run, with repeats, if a batch takes that long."""
    training, in_time = plan.training, plan.cutoff_s / max(batch_s, 1e-9)
    batches_an_update = max(1, round(rows_an_update(plan, rows) / training.batch_size))
    updates = site_updates(plan, rows)
    return training.batch_size * int(in_time if updates is None else min(in_time, batches_an_update * updates))
