"""`skerry baseline`: the scores of centralized training on a fleet's pooled rows."""

from pathlib import Path

import click

from skerry.cli.options import fleet_argument, json_option, seed_option
from skerry.cli.output import console, print_json, print_table
from skerry.fleet.config import load_fleet
from skerry.formats.score import IN_POINTS, Metric, describe_scores, shown


@click.command("baseline")
@fleet_argument
@click.option("--sites", type=int, help="Pool this many sites, chosen as `local` does.")
@seed_option
@click.option("--threads", type=click.IntRange(1), help="The most cores to use.")
@json_option
def command(fleet_path: Path, sites: int | None, seed: int | None, threads: int | None, as_json: bool) -> None:
    """Train the same model on the pooled data.

    Tries Muon, AdamW and SGD, with and without the sites' logit adjustment, trains the best until they stop
    improving, and reports the highest held-out scores. Every site's data must be readable on this machine.
    """
    fleet = load_fleet(fleet_path, sites, seed)
    from skerry.lab.rehearsal.baseline import Attempt, train_baseline  # imports torch

    with console(stderr=True).status("Pooling the sites' rows") as status:

        def show(at: Attempt, metric: Metric) -> None:
            status.update(f"{at.setting}: {metric.format(metric.of(at.score), 2)} after {at.steps:,} steps")

        baseline = train_baseline(fleet, threads, show)
    if as_json:
        print_json(baseline)
        return
    metrics = shown(baseline.score, baseline.metric)
    print_table(
        [(at.setting, f"{at.steps:,}", *(m.format(m.of(at.score), 2) for m in metrics)) for at in baseline.attempts],
        ("Setting", "Steps", *(metric.label for metric in metrics)),
    )
    console().print(
        f"\nCentralized, on the {baseline.rows:,} rows of {baseline.sites} sites: "
        + describe_scores(baseline.score, baseline.metric),
        markup=False,
    )
    if (gain := baseline.last_doubling) is not None:
        metric = baseline.metric
        size = f"{gain:.2f} points" if metric.name in IN_POINTS else f"{gain:.3g}"
        console().print(f"The last doubling of its steps gained {size} of {metric.words}.", markup=False)
