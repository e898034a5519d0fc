"""`skerry baseline`: the accuracy of centralized training on a fleet's pooled rows."""

from pathlib import Path

import click

from skerry.cli.options import fleet_argument, json_option, seed_option
from skerry.cli.output import console, print_json, print_table
from skerry.fleet.config import load_fleet


@click.command("baseline")
@fleet_argument
@click.option("--sites", type=int, help="Pool this many sites, chosen as `local` does.")
@seed_option
@click.option("--threads", type=click.IntRange(1), help="The most cores to use.")
@json_option
def command(fleet_path: Path, sites: int | None, seed: int | None, threads: int | None, as_json: bool) -> None:
    """Train the same model on the pooled data.

    Tries several optimizer settings, with and without the sites' logit adjustment, trains the best until they stop
    improving, and reports the highest held-out scores. Every site's data must be readable on this machine.
    """
    fleet = load_fleet(fleet_path, sites, seed)
    from skerry.rehearsal.baseline import train_baseline  # imports torch

    with console(stderr=True).status("Pooling the sites' rows") as status:
        baseline = train_baseline(
            fleet, threads, lambda at: status.update(f"{at.setting}: {at.accuracy:.2f} after {at.steps:,} steps")
        )
    if as_json:
        print_json(baseline)
        return
    print_table(
        [
            (at.setting, f"{at.steps:,}", f"{at.accuracy:.2f}", f"{at.balanced_accuracy:.2f}")
            for at in baseline.attempts
        ],
        ("Setting", "Steps", "Accuracy", "Balanced"),
    )
    console().print(
        f"\nCentralized, on the {baseline.rows:,} rows of {baseline.sites} sites: "
        f"accuracy {baseline.accuracy:.2f}, balanced accuracy {baseline.balanced_accuracy:.2f}"
    )
