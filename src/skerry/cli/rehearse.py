"""`skerry rehearse`."""

import sys
from dataclasses import replace
from pathlib import Path

import click

from skerry.cli.options import budgets_option, duration_option, fleet_argument, json_option, out_option, seed_option
from skerry.cli.output import console, print_json, print_table
from skerry.fleet.config import load_fleet
from skerry.fleet.units import Budget, format_bytes
from skerry.formats.score import shown

SAMPLE_SITES = 16
BUDGET_FACTORS = (0.7, 1, 2)


@click.command()
@fleet_argument
@out_option
@budgets_option(help='A budget to try, such as "3 models". Repeat it. By default: 0.7, 1 and 2 times the fleet\'s own.')
@click.option("--sites", type=int, help=f"The size of the sample. By default, at most {SAMPLE_SITES}.")
@seed_option
@duration_option
@json_option
def command(
    fleet_path: Path,
    out: Path,
    budgets: tuple[Budget, ...],
    sites: int | None,
    seed: int | None,
    duration_s: float | None,
    as_json: bool,
) -> None:
    """Rehearse a few budgets on a sample of the sites, and plot the score against cost.

    Each rehearsal is squeezed into the shortest time in which this machine can take all of its steps.
    """
    fleet = load_fleet(fleet_path)
    sample = load_fleet(fleet_path, min(SAMPLE_SITES, len(fleet.sites)) if sites is None else sites, seed)
    own = fleet.run.budget
    budgets = budgets or tuple(replace(own, amount=own.amount * factor) for factor in BUDGET_FACTORS)
    from skerry.lab.rehearsal.budgets import PLOT_FILE, compare_budgets  # imports torch

    comparison = compare_budgets(sample, len(fleet.sites), budgets, out, duration_s, console(stderr=True))
    if as_json:
        print_json(comparison)
    else:
        best = comparison.baseline
        metrics = shown(best.score, best.metric)
        rows = [
            (
                f"{format_bytes(trial.budget_bytes)} ({trial.budget_bytes / comparison.model_bytes:.3g} models)",
                format_bytes(trial.max_bytes_sent) if trial.max_bytes_sent else "",
                "" if trial.bill is None else f"{trial.bill:,.2f} {comparison.currency}",
                *(metric.format(metric.of(trial.score), 2) for metric in metrics),
                trial.problem or "",
            )
            for trial in comparison.trials
        ]
        rows.append(("Centralized", "", "", *(metric.format(metric.of(best.score), 2) for metric in metrics), ""))
        print_table(rows, ("Budget", "Most sent", "Fleet's bill", *(metric.label for metric in metrics), ""))
        click.echo(f"\nThe plot is {out / PLOT_FILE}.")
    sys.exit(1 if any(trial.problem and trial.max_bytes_sent for trial in comparison.trials) else 0)
