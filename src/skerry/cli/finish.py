"""`skerry finish`"""

import shlex
from pathlib import Path

import click
import uvloop

from skerry.cli.options import bundle_argument, json_option
from skerry.cli.output import print_json
from skerry.fleet.bundle import Bundle
from skerry.fleet.units import format_duration, list_names
from skerry.ops.finish import order_finish
from skerry.planning.forecast import forecast


@click.command("finish")
@bundle_argument
@click.option("--quick", is_flag=True, help="Also skip aligning, which costs accuracy.")
@click.option("--anyway", is_flag=True, help="Finish although sites have yet to agree on a buffer.")
@click.option("--give-up", is_flag=True, help="After --quick: drop the passes that the sites cannot write or judge.")
@json_option
def command(bundle_path: Path, quick: bool, anyway: bool, give_up: bool, as_json: bool) -> None:
    """End training now, and merge. It takes the observer's bundle, and cannot be undone.

    Sites that answer get a signed order, and pass it on to the rest. With --quick, or as the run's first order
    while the fleet aligns, it ends aligning too, and the fleet judges the passes that it has made so far.
    While the passes wait for absent or slow sites, an order without --quick does not end them.
    """
    bundle = Bundle.open(bundle_path)
    ordered = uvloop.run(order_finish(bundle, quick=quick, anyway=anyway, gives_up=give_up))
    if as_json:
        print_json(ordered)
        return
    left_s = ordered.cutoff_s - ordered.elapsed_s
    when = f"ends in {format_duration(left_s)}" if left_s > 0 else f"ended {format_duration(-left_s)} ago"
    click.echo(f"Training {when}{'' if ordered.is_new else ', as was already settled'}.")
    if ordered.told:
        click.echo(f"The order is with {list_names(ordered.told)}, and spreads from there.")
    takes = f"{format_duration(ordered.merge_s or 0)} if all sites are up"
    if ordered.awaited:
        silent = list_names(ordered.awaited)
        click.echo(f"The merge needs a majority of every cell, so its time is unknown. No answer came from {silent}.")
    elif give_up:
        click.echo("The fleet seals without the passes that are not yet written or scored. `verify` fails if none is.")
    elif ordered.quick:
        click.echo(f"The fleet aligns no further, and seals what it has. That takes about {takes}.")
        click.echo("Any passes that were made need sites to write and score them. `skerry status` names any wait.")
        click.echo("--give-up drops the passes. Use it only if the sites to write or score them cannot come back.")
    elif bundle.plan.align:
        average = format_duration(forecast(bundle.plan).commit_window_s)
        click.echo(f"The merge takes about {takes}. The average exists after {average}, and --quick stops there.")
    else:
        click.echo(f"The merge takes about {takes}.")
    click.echo(f"Next: skerry fetch {shlex.quote(str(bundle_path))} --out result --wait")
