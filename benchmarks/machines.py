"""A reference fleet, spread over several machines.

    python -m benchmarks.machines deal run HOST... --sites 600    # then copy `run` to every machine
    python -m benchmarks.machines run run HOST                    # on each, for the sites at its address
    python -m benchmarks.machines summarise run                   # with every sites/NAME copied back

In place of `deal`, `roster` writes a sites.csv for `skerry provision`. benchmarks/dress_rehearsal has such a fleet.

Sites end by themselves once they have lingered. `skerry verify run` needs each site's state/shelf.db* to recompute the
average; its checkpoints can stay behind. Each machine also samples the kernel's counters into run/samples, with `ss`
of iproute2. `benchmarks.time_table` makes the tables of where the time went from those.
"""

import itertools
import shutil
import sys
import tempfile
from dataclasses import replace
from functools import partial
from pathlib import Path

import click

from benchmarks.accuracy import gaps, stored_baseline
from benchmarks.figures import passes_option, rate_option, round_trip_option
from benchmarks.rehearsals import (
    FLEET,
    REAL_SIZE_FLEET,
    REAL_SIZE_STEPS,
    surveyed_plan,
    with_link,
    with_passes,
    with_steps,
)
from benchmarks.samples import record_samples, sent_bytes
from skerry.cli.local import print_summary
from skerry.cli.options import budget_option, seed_option, sites_option
from skerry.cli.output import console
from skerry.fleet.bundle import Bundle
from skerry.fleet.config import load_fleet, with_budget
from skerry.fleet.units import Budget, Span, parse_duration, parse_span
from skerry.lab.rehearsal.baseline import Baseline
from skerry.lab.rehearsal.faults import Faults
from skerry.lab.rehearsal.forks import Job, in_fork
from skerry.lab.rehearsal.launcher import Launcher, Setup
from skerry.lab.rehearsal.links import Links
from skerry.lab.rehearsal.progress import Display
from skerry.lab.rehearsal.rehearsal import conclude
from skerry.ops.provision import observer_folder, write_bundles
from skerry.verify import record

OUTER_SHARE = 1 / 4
REGIONS = ("north", "east", "south", "west")
REAL_TRAINING_S = 60.0

folder_argument = click.argument("folder", type=click.Path(exists=True, file_okay=False, path_type=Path))


@click.group()
def main() -> None:
    """One fleet on several machines."""


@main.command()
@click.argument("folder", type=click.Path(path_type=Path))
@click.argument("hosts", nargs=-1, required=True)
@sites_option
@seed_option
@budget_option
@rate_option
@round_trip_option
@passes_option
@click.option("--task", help="In place of the reference workload.")
@click.option("--align-time", type=parse_span, help="As under [merge].")
@click.option("--turns", type=click.Choice(["auto", "whole", "sketch", "none"]), default="auto", help="As there.")
@click.option("--cell-size", type=int, help="As there.")
@click.option("--real-size", is_flag=True, help="The merge of 50M parameters, after a few steps.")
@click.option("--apart", is_flag=True, help="Give each host sites of cells that work at different times.")
@click.option("--duration", "duration_s", type=parse_duration, help="Shortens the training. The links stay as slow.")
@click.option("--start-in", "start_in_s", type=parse_duration, default="90s", show_default=True)
@click.option("--linger", "linger_s", type=parse_duration, default="2min", show_default=True)
@click.option("--first-port", type=int, default=7400, show_default=True)
def deal(
    folder: Path,
    hosts: tuple[str, ...],
    sites: int | None,
    seed: int | None,
    budget: Budget | None,
    rate_bytes_s: float | None,
    round_trip_s: float | None,
    passes: int | None,
    task: str | None,
    align_time: Span | None,
    turns: str,
    cell_size: int | None,
    real_size: bool,
    apart: bool,
    duration_s: float | None,
    start_in_s: float,
    linger_s: float,
    first_port: int,
) -> None:
    """Write bundles for sites dealt evenly to the hosts. The last quarter of the hosts are the region "outer"."""
    fleet = with_link(load_fleet(REAL_SIZE_FLEET if real_size else FLEET, sites, seed), rate_bytes_s, round_trip_s)
    fleet, dealt = with_budget(fleet, budget) if budget else fleet, []
    for index, site in enumerate(fleet.sites):
        host = index * len(hosts) // len(fleet.sites)
        region = "outer" if host >= (1 - OUTER_SHARE) * len(hosts) else "inner"
        dealt.append(replace(site, address=(hosts[host], first_port + index), region=region))
    run = fleet.run.model_copy(
        update={"duration_s": duration_s or fleet.run.duration_s, "task": task or fleet.run.task}
    )
    align_time = align_time or fleet.merge.align_time
    merge = fleet.merge.model_copy(update={"linger_s": linger_s, "align_time": align_time, "turns": turns})
    merge = merge.model_copy(update={"cell_size": cell_size}) if cell_size else merge
    fleet = replace(fleet, sites=tuple(dealt), run=run, merge=merge)
    plan, surveyed = surveyed_plan(fleet)
    if real_size:
        plan = with_steps(plan, replace(surveyed, cores=surveyed.sites), REAL_SIZE_STEPS, least_s=REAL_TRAINING_S)
    if apart:
        hosts_of = dict(zip(itertools.chain(*plan.cells), itertools.cycle(hosts), strict=False))
        moved = (replace(site, address=(hosts_of[index], first_port + index)) for index, site in enumerate(dealt))
        fleet = replace(fleet, sites=tuple(moved))
    plan = with_passes(plan, passes)
    plan = write_bundles(fleet, plan, folder.absolute(), start_in_s=start_in_s)
    click.echo(
        f"start_unix_s={plan.start_unix_s:.0f} cutoff_s={plan.cutoff_s:.0f} {plan.gossip} {plan.merge} {plan.align}"
    )


@main.command()
@click.argument("hosts", nargs=-1, required=True)
@click.option("--sites", type=click.IntRange(1), default=600, show_default=True)
@click.option("--first-port", type=int, default=7400, show_default=True)
def roster(hosts: tuple[str, ...], sites: int, first_port: int) -> None:
    """Print a sites.csv with four regions, which spreads each cell evenly over the hosts."""
    click.echo("name,address,region")
    for index in range(sites):
        host, region = (each[index * len(each) // sites] for each in (hosts, REGIONS))
        click.echo(f"site-{index:04},{host}:{first_port + index},{region}")


@main.command()
@folder_argument
@click.argument("host")
@click.option("--faults", "faults_path", type=click.Path(path_type=Path), help="The same file on every machine.")
@click.option("--real-delay", is_flag=True, help="The network has the planned round trip, so do not emulate it.")
@click.option("--trainer", type=click.Choice(["thread", "process"]), default="thread")
def run(folder: Path, host: str, faults_path: Path | None, real_delay: bool, trainer: str) -> None:
    """Run the sites that were dealt to this host. Run it again after a power cut, and they resume."""
    observer = Bundle.open(observer_folder(folder))
    plan, here = observer.plan, [site for site, address in enumerate(observer.addresses) if address[0] == host]
    injections = Faults.read(faults_path).injections(plan) if faults_path else []
    setup = Setup(folder.absolute(), plan, here, injections, trainer == "process")

    def run_sites() -> int:
        links = Links(plan, emulate_delay=not real_delay)
        return Launcher(setup, links, Display(console(stderr=True))).run(lambda: plan)

    with tempfile.TemporaryDirectory() as scratch:
        ended = Path(scratch, "ended")
        names = [plan.sites[site].name for site in here]
        with Job(partial(record_samples, folder, host, names, until=ended)) as watcher:
            peak_bytes = in_fork(run_sites)
            ended.touch()
            click.echo(f"peak_memory_bytes={peak_bytes} daemon_peak_bytes={watcher.result()}")


@main.command()
@folder_argument
@click.option("--lost", multiple=True, metavar="NAME", help="A site whose machine was lost for good. Repeat it.")
@click.option("--baseline", type=click.Path(exists=True, path_type=Path), help="In place of a stored one.")
def summarise(folder: Path, lost: tuple[str, ...], baseline: Path | None) -> None:
    """Write summary.json for the gathered sites. Join the machines' faults.jsonl into one first, if they have any."""
    observer = Bundle.open(observer_folder(folder))
    record.write_json(folder / record.PLAN_FILE, observer.plan)
    for initial in sorted(folder.glob(f"sites/*/state/{record.INITIAL_FILE}"))[:1]:
        shutil.copyfile(initial, folder / record.INITIAL_FILE)
    sites = record.RunRecord(folder).sites
    for site in sites:
        if site.name in lost:
            record.write_json(site.folder / record.LAUNCH_FILE, record.Launch(lost=True))
    summary = conclude(folder, observer.task, sum(site.launch.peak_memory_bytes for site in sites))
    print_summary(summary)
    counted = sent_bytes(folder, observer.plan.link.packet_overhead_bytes)
    click.echo(" ".join(f"{name}={value}" for name, value in counted.items()))
    if baseline := baseline or stored_baseline(observer.task, summary.sites, summary.seed):
        shutil.copyfile(baseline, folder / record.BASELINE_FILE)
        figures = gaps(summary, record.read_json(baseline, Baseline))
        click.echo(" ".join(f"{name}={value:.2f}" for name, value in figures.items()))
    sys.exit(0 if summary.succeeded else 1)


if __name__ == "__main__":
    main()
