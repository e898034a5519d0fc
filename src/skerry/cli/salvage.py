"""`skerry salvage`"""

from pathlib import Path

import click

from skerry.cli.options import fleet_argument, json_option, out_option
from skerry.cli.provision import print_provisioned, warn_of_change
from skerry.fleet.config import Start, load_fleet, parse_start
from skerry.fleet.schema import parse_name
from skerry.fleet.units import Budget, parse_budget
from skerry.ops.provision import provision
from skerry.ops.run_records import last_record
from skerry.ops.salvage import plan_salvage


@click.command("salvage")
@fleet_argument
@out_option
@click.option(
    "--start",
    required=True,
    type=parse_start,
    metavar="TIME",
    help='When every site will be running its new bundle, such as "in 2 h".',
)
@click.option("--without", metavar="SITE", multiple=True, help="Leave out a site that is gone for good.")
@click.option(
    "--budget", type=parse_budget, metavar="SIZE", help="The new run's budget. [default: at most the stuck run's]"
)
@click.option("--name", type=parse_name, metavar="NAME", help="The new run's name. [default: the old one + -salvage]")
@json_option
def command(
    fleet_path: Path,
    out: Path,
    start: Start,
    without: tuple[str, ...],
    budget: Budget | None,
    name: str | None,
    as_json: bool,
) -> None:
    """Start a new run from the checkpoints of one whose merge can never finish.

    FLEET names the stuck run, and gives the sites' addresses. All else is as that run was provisioned. Copy each new
    bundle over the site's old one, and restart its node. No site trains: each contributes its last checkpoint, and the
    stuck run stays unfinished. If sites have its average, `fetch` that first: it has the work of sites that are gone.
    """
    fleet = load_fleet(fleet_path)
    record = plan_salvage(fleet, out, name or f"{fleet.run.name}-salvage", start, budget, without)
    earlier = last_record(fleet, record.plan.name)
    provision(fleet, record, out)
    print_provisioned(fleet, record.plan, out, as_json)
    warn_of_change(earlier, record.plan)
