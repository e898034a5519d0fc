"""`skerry status`"""

from pathlib import Path

import click
import msgspec

from skerry.cli.options import bundle_argument, json_option
from skerry.cli.output import print_json, print_table
from skerry.daemon.inspection import STATUS
from skerry.daemon.snapshot import Snapshot
from skerry.fleet.bundle import Bundle
from skerry.fleet.units import format_bytes, format_duration, format_time
from skerry.formats.plan import OBSERVER
from skerry.ops.overview import Trend, is_overdue, overview_of, own_snapshot
from skerry.ops.status_rows import MOST_ROWS, figure, fleet_rows, site_rows, words


@click.command("status")
@bundle_argument
@click.option("--all", "every_site", is_flag=True, help="With the observer's bundle: list every site.")
@json_option
def command(bundle_path: Path, every_site: bool, as_json: bool) -> None:
    """Show a site's phase, progress and budget, and what it is waiting for.

    With the observer's bundle, ask every site and show the whole fleet. That costs each site a few kB.
    """
    bundle = Bundle.open(bundle_path)
    if bundle.index == OBSERVER:
        _show_fleet(bundle, every_site, as_json)
    else:
        _show_site(bundle, as_json)


def _show_site(bundle: Bundle, as_json: bool) -> None:
    plan, snapshot = bundle.plan, own_snapshot(bundle)
    if as_json:
        head = {"run": plan.name, "site": bundle.name, "phase": "not_started", "running": False}
        if snapshot:
            fields = msgspec.structs.asdict(snapshot)
            head |= fields | msgspec.structs.asdict(snapshot.site) | {"overdue": is_overdue(plan, snapshot)}
        print_json(head)
    elif snapshot:
        print_table(site_rows(plan, snapshot))
    else:
        click.echo(f'{bundle.name} has not started the run "{plan.name}", set for {format_time(plan.start_unix_s)}.')
        from skerry.daemon.site_model import leftover_models  # only this case reads tensor files

        if leftovers := leftover_models(bundle):
            click.echo(f"Warning: {leftovers}.")


def _show_fleet(bundle: Bundle, every_site: bool, as_json: bool) -> None:
    from skerry.ops.observer import inspect_associates, inspect_fleet  # a site's own status needs no network code

    members, silent = inspect_fleet(bundle, STATUS)
    fleet = overview_of(bundle.plan, members | inspect_associates(bundle, members.values()), silent, bundle.task_digest)
    if as_json:
        print_json(fleet)
        return
    print_table(fleet_rows(bundle.plan, fleet, None if every_site else MOST_ROWS))
    if fleet.trend:
        click.echo()
        name = next((each.trainer.metric.name for each in fleet.sites.values() if each.trainer.metric), "score")
        header = (
            "Up to",
            "Median loss",
            "Worst loss",
            "Median drift",
            "Worst drift",
            f"Median {name.replace('_', ' ')}",
        )
        print_table(map(_trend_line, fleet.trend), header)
    if fleet.sites and (every_site or len(bundle.plan.sites) <= MOST_ROWS):
        click.echo()
        print_table(map(_site_line, fleet.sites.values()), header=("Site", "Phase", "Steps", "Loss", "Drift", "Spent"))


def _trend_line(trend: Trend) -> list[str]:
    figures = trend.median_loss, trend.worst_loss, trend.median_drift, trend.worst_drift, trend.median_score
    return [format_duration(trend.elapsed_s), *map(figure, figures)]


def _site_line(snapshot: Snapshot) -> list[object]:
    site, trainer = snapshot.site, snapshot.trainer
    spent = f"{format_bytes(site.bytes_spent)} ({site.bytes_spent / site.budget_bytes:.0%})"
    return [site.site, words(site.phase), trainer.steps, figure(trainer.loss), figure(trainer.drift), spent]
