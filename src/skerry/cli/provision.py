"""`skerry provision`"""

import shlex
import time
from pathlib import Path

import click

from skerry.cli.importing import import_torch
from skerry.cli.options import fleet_argument, json_option, out_option
from skerry.cli.output import print_json
from skerry.fleet.bundle import IDENTITY_DIR
from skerry.fleet.config import Fleet, load_fleet
from skerry.fleet.units import format_duration, format_time, list_names
from skerry.formats.plan import Plan
from skerry.ops.overlay import CONFIG_FILE
from skerry.ops.provision import observer_folder, present_run, provision, provisioned_task, relay_folder, site_folder
from skerry.ops.run_records import Record, authority_folder, last_record

MENDED = (
    "The task has changed from version {} to {}, so every site needs its new bundle. Once one site has it, the others "
    "add nothing to the model until they have it too. If the edit is not for this run, undo it and provision again."
)
ADMITTED = (
    "Admitted to the run: {}. Each gets the final model, and can train only from the next run on. Start each with its "
    "bundle, and it tells the other sites, which need no new one. Copy the observer's bundle again, and back up the "
    "authority."
)
KEPT = " Sites keep what they have learned. If the model is now to learn something else, give the run a new name."


@click.command("provision")
@fleet_argument
@out_option
@click.option("--replace", metavar="SITE", multiple=True, help="Give this site a new key, and retire its old one.")
@json_option
def command(fleet_path: Path, out: Path, replace: tuple[str, ...], as_json: bool) -> None:
    """Write a bundle for each site, and one for the observer.

    The authority's key is kept in authority/, beside the fleet file. Provisioning the same fleet again gives the
    same plan and the same keys, and leaves every site's state as it is. Once a run has begun, its plan cannot change,
    but a new row of the roster admits that site to it.
    """
    fleet = load_fleet(fleet_path)
    import_torch()
    earlier, record = last_record(fleet), present_run(fleet, out)
    plan, before = record.plan, provisioned_task(out, record.plan)
    provision(fleet, record, out, replace)
    print_provisioned(fleet, plan, out, as_json)
    if before and (after := provisioned_task(out, plan)) and after.digest != before.digest:
        click.echo(MENDED.format(before.digest, after.digest) + KEPT * record.may_have_begun, err=True)
    warn_of_change(earlier, plan)
    if new := (plan.admitted or ())[len((earlier and earlier.plan.admitted) or ()) :]:
        click.echo(ADMITTED.format(list_names([site.name for site in new])), err=True)
    elif plan.start_unix_s + plan.cutoff_s < time.time():
        click.echo("This run is past its cutoff. To train afresh, give it a new name in the fleet file.", err=True)
    if replace:
        click.echo(
            f"New keys for {', '.join(replace)}. A peer refuses the old key once it has met the new one, "
            f"or has restarted with its new bundle. Back up {authority_folder(fleet)} again.",
            err=True,
        )


def warn_of_change(earlier: Record | None, plan: Plan) -> None:
    """Going back to an earlier plan takes the word of the sites that answer, or of one site's copy."""
    if earlier is None or earlier.plan == plan:
        return
    click.echo(
        "The plan has changed back to an earlier plan of a run that has begun. If `skerry status` now says that the "
        "sites have another plan, undo this edit before you copy a bundle or salvage the run."
        if earlier.may_have_begun
        else "The plan has changed, so every site needs its new bundle. "
        "A node that waits for the start takes it up by itself. One that has begun takes it only under a new name.",
        err=True,
    )


def print_provisioned(fleet: Fleet, plan: Plan, out: Path, as_json: bool) -> None:
    bundles = {site.name: site_folder(out, site.name) for site in plan.everyone}
    if as_json:
        print_json(
            {
                "run": plan.name,
                "plan": plan.digest,
                "start": format_time(plan.start_unix_s),
                "sites": bundles,
                "observer": observer_folder(out),
                "authority": authority_folder(fleet),
            }
        )
        return
    wait_s = plan.start_unix_s - time.time()
    when = f"starts in {format_duration(wait_s)}" if wait_s > 0 else f"started {format_duration(-wait_s)} ago"
    example = shlex.quote(str(bundles[plan.sites[0].name]))
    click.echo(
        f"Wrote {len(bundles)} bundles to {site_folder(out, 'NAME')}, and the observer's to {observer_folder(out)}.\n"
        f'The run "{plan.name}" (plan {plan.digest[:12]}) {when}, at {format_time(plan.start_unix_s)}.\n'
        f"Keep {authority_folder(fleet)} here, and back it up. Copy each site only its own bundle.\n"
        f"On the site {plan.sites[0].name}, for example, run:\n"
        f"  skerry doctor {example}\n"
        f"  skerry node {example}"
    )
    if fleet.overlay:
        click.echo(
            f"First start Nebula on every machine, with the {IDENTITY_DIR}/{CONFIG_FILE} in its bundle. "
            f"The relays' bundles are in {relay_folder(out, 1).parent}."
        )
