"""`skerry forecast`: what a run will score, before any byte is paid for."""

import os
import sys
from collections.abc import Iterator
from contextlib import contextmanager, redirect_stdout, suppress
from pathlib import Path
from typing import TYPE_CHECKING

import click
from msgspec.structs import asdict

from skerry.cli.options import amount, budgets_option, fleet_argument, json_option, seed_option, sites_option
from skerry.cli.output import console, print_json, print_table
from skerry.errors import BadInput
from skerry.fleet import units
from skerry.fleet.config import load_fleet
from skerry.fleet.units import Budget, format_bytes
from skerry.formats.score import IN_POINTS, Metric, shown
from skerry.verify.promises import most_gap

if TYPE_CHECKING:
    from skerry.lab.forecast.run import Forecast, Outcome

BAR_WIDTH = 30


@click.command()
@fleet_argument
@sites_option
@budgets_option(help='For every site, such as "3 models". Repeat it to draw the gap against the bill.')
@seed_option
@click.option(
    "--smaller",
    type=click.Path(exists=True, dir_okay=False, path_type=Path),
    metavar="TASK.py",
    help="A smaller copy of the task, to simulate in place of a model that is too large.",
)
@click.option("--device", default="cpu", show_default=True, help='Where gradients are taken, such as "cuda".')
@click.option("--threads", type=click.IntRange(1), help="The most cores to use.")
@click.option(
    "--memory",
    "memory_bytes",
    type=amount(units.parse_bytes),
    metavar="SIZE",
    help='The memory to plan for, such as "16 GB". By default, most of what is free.',
)
@click.option(
    "--patience",
    "patience_s",
    type=amount(units.parse_duration),
    default="6 h",
    show_default=True,
    metavar="TIME",
    help="Refuse at once if the simulation would take longer.",
)
@json_option
def command(
    fleet_path: Path,
    sites: int | None,
    budgets: tuple[Budget, ...],
    seed: int | None,
    smaller: Path | None,
    device: str,
    threads: int | None,
    memory_bytes: int | None,
    patience_s: float,
    as_json: bool,
) -> None:
    """Simulate the learning of the fleet's plan on this machine, and compare it with centralized training.

    Runs the task through training, gossip, the average, the passes and the seal, on the plan's bytes and without
    faults. Every site's data must be readable here, and the task needs heldout().
    """
    fleet = load_fleet(fleet_path, sites, seed)
    fleet_sites = len(fleet.sites)
    with suppress(BadInput):  # the file may leave the count to --sites
        fleet_sites = max(fleet_sites, len(load_fleet(fleet_path).sites))
    from skerry.lab.forecast.run import Means, make_forecast  # imports torch

    with _output_aside():
        means = Means(device, threads, memory_bytes, patience_s, smaller)
        forecast = make_forecast(fleet, fleet_sites, budgets, means, console(stderr=True))
    if as_json:
        print_json(asdict(forecast.budgets[0]) | asdict(forecast))
        return
    outcomes = sorted(forecast.budgets, key=lambda each: each.budget_bytes)
    if len(outcomes) > 1:
        _draw_gaps(forecast, outcomes)
    else:
        _print_scores(forecast, outcomes[0])
    refusals = [(f"No plan for {format_bytes(size)}", problem) for size, problem in forecast.refused.items()]
    notes = dict.fromkeys(("Scaled down", note) for each in outcomes for note in each.scaled_down)
    click.echo()
    print_table([*(row for each in outcomes for row in _limits(forecast, each)), *refusals, *notes])


@contextmanager
def _output_aside() -> Iterator[None]:
    """What a task prints, in any process, must not mix with the result."""
    kept = os.dup(1)
    os.dup2(2, 1)
    try:
        with redirect_stdout(sys.stderr):
            yield
    finally:
        os.dup2(kept, 1)
        os.close(kept)


def _print_scores(forecast: "Forecast", outcome: "Outcome") -> None:
    click.echo(
        f"{forecast.sites:,} sites on {_budget(forecast, outcome)} each, with {outcome.aligning}. "
        f"The whole fleet's bill is about {_bill(forecast, outcome)}.\n"
    )
    final, average, best = (outcome.scores[name] for name in ("final", "average", "baseline"))
    rows = [
        (each.label, *(each.format(each.of(of), 2) for of in (final, average, best)), _gap(each, each.gap(final, best)))
        for each in shown(best, forecast.metric)
    ]
    print_table(rows, ("", "Forecast", "The average", "Centralized", "Gap"))


def _draw_gaps(forecast: "Forecast", outcomes: list["Outcome"]) -> None:
    metric = forecast.metric
    widest = max(most_gap(metric, outcomes[0].baseline or 0), *(each.gap or 0 for each in outcomes))
    click.echo(f"{metric.label} of {forecast.sites:,} sites. Centralized: {metric.format(outcomes[0].baseline, 2)}.\n")
    rows = [
        (
            *(_budget(forecast, each), _bill(forecast, each)),
            *(metric.format(each.score, 2), metric.format(each.average, 2), _gap(metric, each.gap)),
            "#" * round(BAR_WIDTH * (each.gap or 0) / (widest or 1)),
        )
        for each in outcomes
    ]
    print_table(rows, ("Budget", "Fleet's bill", "Forecast", "The average", "Gap", ""))


def _limits(forecast: "Forecast", outcome: "Outcome") -> list[tuple[str, str]]:
    at = f" at {format_bytes(outcome.budget_bytes)}" * (len(forecast.budgets) > 1)
    if outcome.is_close:
        return [(f"No limit{at}", "The forecast is as close to centralized training as skerry aims for.")]
    rows = [(f"Limited by {limit}{at}", reason) for limit, reason in outcome.limits.items()]
    return rows or [(f"No limit found{at}", "Twice the budget or the duration would hardly change the plan.")]


def _budget(forecast: "Forecast", outcome: "Outcome") -> str:
    return f"{format_bytes(outcome.budget_bytes)} ({outcome.budget_bytes / forecast.model_bytes:.3g} models)"


def _bill(forecast: "Forecast", outcome: "Outcome") -> str:
    """In bytes, if the fleet file names no price."""
    if outcome.bill is None:
        return format_bytes(outcome.sent_bytes * forecast.fleet_sites)
    return f"{outcome.bill:,.2f} {forecast.currency}".strip()


def _gap(metric: Metric, gap: float | None) -> str:
    return "no finite score" if gap is None else f"{gap:{'.2f' if metric.name in IN_POINTS else '.3g'}}"
