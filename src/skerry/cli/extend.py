"""`skerry extend`"""

from functools import partial
from pathlib import Path

import click
import uvloop

from skerry.cli.options import amount, bundle_argument, json_option
from skerry.cli.steering import report
from skerry.errors import BadInput
from skerry.fleet import units
from skerry.fleet.bundle import Bundle
from skerry.fleet.units import Budget, format_bytes, format_duration
from skerry.formats.orders import Extend, Terms
from skerry.ops import steering
from skerry.ops.orders import give_order
from skerry.planning.extension import bought


@click.command("extend")
@bundle_argument
@click.option(
    "--by", "by_s", type=amount(units.parse_duration), metavar="TIME", help="How long after the plan's deadline to end."
)
@click.option(
    "--budget", type=amount(units.parse_budget), metavar="SIZE", help='Each site\'s new total, such as "8 models".'
)
@json_option
def command(bundle_path: Path, by_s: float | None, budget: Budget | None, as_json: bool) -> None:
    """Give a live run more time, more bytes, or both, which buy more passes. It cannot be undone.

    It takes the observer's bundle. Both amounts are totals, so repeating the command changes nothing.
    """
    plan = (bundle := Bundle.open(bundle_path)).plan
    budget_bytes = budget.to_bytes(plan.layout.model_bytes) if budget else None
    if not (by_s or budget) or budget_bytes == 0:
        raise BadInput("give --by, --budget or both, each of more than 0")
    given = uvloop.run(give_order(bundle, partial(steering.extend, plan, by_s, budget_bytes)))
    deed = given.deed
    assert isinstance(deed, Extend)
    deadline_s, more = steering.deadline_s(plan, given.before) + deed.by_s, bought(plan, Terms.of([deed]))
    budgets = f", and each site may spend {format_bytes(deed.budget_bytes)} in all" * bool(deed.budget_bytes)
    lines = [f"The run may last {format_duration(deadline_s)}{budgets}{'' if given.is_new else ', as was settled'}."]
    if not plan.align:
        lines.append("This run makes no passes, so that only leaves more room for faults.")
    elif more.passes:
        lines.append(
            f"That buys about {more.passes:,} passes beyond the plan's {plan.align.passes(len(plan.cells)):,}."
        )
    elif not more.lacking_s:
        lines.append("The plan spends its bytes in time, so more passes need --budget too.")
    if more.lacking_s:
        lines.append(f"To spend all of its bytes, the run needs --by {format_duration(deed.by_s + more.lacking_s)}.")
    fields = {"by_s": deed.by_s, "deadline_s": deadline_s, "budget_bytes": deed.budget_bytes or None}
    report(given, lines, fields | {"more_passes": more.passes, "lacking_s": more.lacking_s}, as_json=as_json)
