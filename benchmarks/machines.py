"""One provisioned fleet, spread over several machines.

    skerry provision fleet.toml --out run                         # then copy `run` to every machine
    python -m benchmarks.machines run run --first 0 --count 10    # on each, for the sites at its address
    python -m benchmarks.machines summarise run                   # with every sites/NAME copied back

Sites end by themselves once they have lingered, so give the fleet a short `linger`. `skerry verify run` needs each
site's state/shelf.db* to recompute the average; its checkpoints can stay behind.
"""

import shutil
import sys
from pathlib import Path

import click

from skerry.cli.local import print_summary
from skerry.cli.output import console
from skerry.fleet.bundle import Bundle
from skerry.lab.conductor import Cast, Conductor
from skerry.lab.faults import Faults
from skerry.lab.forks import in_fork
from skerry.lab.links import Links
from skerry.lab.progress import Display
from skerry.lab.rehearsal import conclude
from skerry.ops.provision import observer_folder
from skerry.report import record

folder_argument = click.argument("folder", type=click.Path(exists=True, file_okay=False, path_type=Path))


@click.group()
def main() -> None:
    """One fleet on several machines."""


@main.command()
@folder_argument
@click.option("--first", type=int, required=True, help="The index of this machine's first site.")
@click.option("--count", type=int, required=True)
@click.option("--faults", "faults_path", type=click.Path(path_type=Path), help="The same file on every machine.")
@click.option("--real-delay", is_flag=True, help="The network has the planned round trip, so do not emulate it.")
@click.option("--trainer", type=click.Choice(["thread", "process"]), default="thread")
def run(folder: Path, first: int, count: int, faults_path: Path | None, real_delay: bool, trainer: str) -> None:
    """Run a range of the sites here. Run it again after a power cut, and they resume."""
    plan = Bundle.open(observer_folder(folder)).plan
    strikes = Faults.read(faults_path).strikes(plan) if faults_path else []
    cast = Cast(folder.absolute(), plan, range(len(plan.sites))[first : first + count], strikes, trainer == "process")

    def conduct() -> int:
        links = Links(plan, emulate_delay=not real_delay)
        return Conductor(cast, links, Display(console(stderr=True))).run(lambda: plan)

    click.echo(f"peak_memory_bytes={in_fork(conduct)}")


@main.command()
@folder_argument
@click.option("--lost", multiple=True, metavar="NAME", help="A site whose machine was lost for good. Repeat it.")
def summarise(folder: Path, lost: tuple[str, ...]) -> None:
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
    sys.exit(0 if summary.succeeded else 1)


if __name__ == "__main__":
    main()
