"""`skerry local`."""

import sys
from pathlib import Path

import click

from skerry.cli.options import (
    amount,
    budget_option,
    duration_option,
    fleet_argument,
    json_option,
    out_option,
    seed_option,
    sites_option,
)
from skerry.cli.output import console, print_json, print_table
from skerry.errors import BadInput
from skerry.fleet import units
from skerry.fleet.config import load_fleet
from skerry.fleet.units import Budget, format_bytes, format_duration
from skerry.formats.score import describe_scores
from skerry.lab.rehearsal.faults import Faults
from skerry.verify.summary import Summary
from skerry.verify.verdict import listed
from skerry.verify.wording import (
    NO_GAIN,
    PARENT_WON,
    budget_would_help,
    describe_idle,
    describe_losses,
    grouped,
    seal_rows,
)

MOST_ROWS = 5


@click.command()
@fleet_argument
@out_option
@sites_option
@seed_option
@duration_option
@click.option("--faults", "faults_path", type=click.Path(path_type=Path), help="A file of faults to inflict.")
@budget_option
@click.option("--baseline", is_flag=True, help="Also train on the pooled data, so that `verify` can check accuracy.")
@click.option(
    "--links",
    type=click.Choice(["paced", "kernel"]),
    default="paced",
    help="Sites pace themselves (the default), or the kernel shapes and counts their packets.",
)
@click.option(
    "--loss", type=amount(units.parse_share), metavar="SHARE", help='Packets that kernel links drop, such as "1%".'
)
@click.option(
    "--trainer",
    type=click.Choice(["thread", "process"]),
    default="thread",
    help="Train in a thread of each site (the default), or in a process of its own, as `skerry node` does.",
)
@click.option(
    "--loop",
    metavar="COMMAND",
    help='Train with your own program, such as "python loop.py", which gets the site\'s bundle as its last argument. '
    "Or place {bundle}, {index}, {count}, {name}, {data} and {seed} in the command yourself.",
)
@json_option
def command(
    fleet_path: Path,
    out: Path,
    sites: int | None,
    seed: int | None,
    duration_s: float | None,
    faults_path: Path | None,
    budget: Budget | None,
    baseline: bool,
    links: str,
    loss: float | None,
    trainer: str,
    loop: str | None,
    as_json: bool,
) -> None:
    """Rehearse a fleet on this machine, one process a site.

    The fleet's start time and addresses are ignored. Exits with 1 unless every surviving site ends with the same
    model, within its budget.
    """
    if loss and links != "kernel":
        raise BadInput("--loss: only the kernel can drop packets. Add --links kernel.")
    if loop is not None and not loop.strip():
        raise BadInput('--loop: give the command that runs your program, such as "python loop.py".')
    fleet = load_fleet(fleet_path, sites, seed)
    faults = Faults.read(faults_path) if faults_path else Faults()
    from skerry.lab.rehearsal.rehearsal import Options, rehearse  # imports torch

    options = Options(faults, duration_s, links == "kernel", loss or 0.0, trainer == "process", baseline, budget, loop)
    summary = rehearse(fleet, out, options, console(stderr=True))
    if as_json:
        print_json(summary)
    else:
        print_summary(summary)
    for problem in summary_problems(summary):
        click.echo(f"skerry: {problem}", err=True)
    sys.exit(0 if summary.succeeded else 1)


def print_summary(summary: Summary) -> None:
    models = summary.max_bytes_sent / summary.model_bytes
    planned = f" of {summary.steps_planned:,}" if summary.steps_planned else ""
    contributed = f"{summary.contributors:,} contributed, {summary.saved:,} saved"
    rows = [
        ("Sites", f"{summary.finished:,} of {summary.sites:,} finished, {contributed}"),
        ("Final models", f"{summary.distinct_final_models} distinct"),
        ("Steps", f"{summary.steps.median:,}{planned} at the median site, {summary.steps.least:,} at the slowest"),
        ("Exchanges", f"{summary.exchanges.median:,} of {summary.exchanges_planned:,} at the median site"),
        (
            "Most sent",
            f"{format_bytes(summary.max_bytes_sent)} of {format_bytes(summary.budget_bytes)} ({models:.2f} models); "
            f"{summary.merge_share_of_bytes:.0%} of all bytes went to the merge",
        ),
    ]
    rows += grouped("Excluded", summary.exclusions.items(), MOST_ROWS)
    suspects = summary.scorecard.suspects if summary.scorecard else None
    rows += grouped("Suspect", ((each.site, each.reason) for each in suspects or ()), MOST_ROWS)
    rows += grouped("Data", ((site, note) for site, notes in summary.data_notes.items() for note in notes), MOST_ROWS)
    if summary.passes_planned and summary.contributors:
        sealed = describe_losses(summary.correction) if summary.correction else "the final model is the plain average"
        sealed += f": {NO_GAIN}" if summary.withheld and not (summary.correction or summary.cut_short) else ""
        sealed = f"the final model is the parent: {PARENT_WON}" if summary.keeps_parent else sealed
        made, due = summary.passes, summary.passes_planned
        passes = f"{made:,} of {due:,} passes" if made <= due else f"{made:,} passes, for {due:,} planned"
        rows.append(("Aligning", f"{passes}; {sealed}"))
    if summary.is_idle:
        rows.append(("Problem", describe_idle(is_over=True)))
    if budget_would_help(summary.is_falling, summary.cut_short, summary.withheld):
        rows.append(("", "the loss was still falling, so a larger budget would help"))
    rows += seal_rows(summary.withheld, summary.cut_short, summary.scorecard)
    if summary.merge_window_s is not None:
        window = f"{format_duration(summary.merge_window_s)}, or {summary.merge_window_T:.2f} T"
        late = f"; {format_duration(summary.overtime_s)} past the deadline" if summary.overtime_s else ""
        rows.append(("Merge window", f"{window}; the floor is {summary.merge_floor_T:.2f} T{late}"))
    if summary.passes_planned and summary.commit_window_T is not None:
        rows.append(
            ("Of that, the average", f"{summary.commit_window_T:.2f} T; the floor is {summary.commit_floor_T:.2f} T")
        )
    if summary.skipped_rows or summary.skipped_batches or summary.rollbacks:
        skipped = f"{summary.skipped_rows:,} rows and {summary.skipped_batches:,} batches"
        rows.append(("Skipped", f"{skipped}, with {summary.rollbacks:,} rollbacks; `skerry status` at a site says why"))
    if scores := describe_scores(summary.score, summary.metric):
        rows.append(("Score", scores))
    if summary.correction and (scores := describe_scores(summary.average_score, summary.metric)):
        rows.append(("Before aligning", scores))
    print_table(rows)


def summary_problems(summary: Summary) -> list[str]:
    problems = [f"the merge is waiting for {wait.what}: {listed(wait.sites)}" for wait in summary.waiting[:10]]
    if summary.unfinished:
        problems.append(f"no final model at {listed(summary.unfinished)}; see events.jsonl and output.log there")
    elif summary.distinct_final_models != 1:
        problems.append(f"the sites hold {summary.distinct_final_models} distinct final models")
    if summary.over_budget:
        problems.append(f"over budget: {listed(summary.over_budget)}")
    return problems
