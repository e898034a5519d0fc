"""The options and the last line of output that the reference runs share."""

import sys
from collections.abc import Iterable
from pathlib import Path

import click

from benchmarks.rehearsals import is_verified
from skerry.budget.meter import COMMIT_PURPOSES
from skerry.cli.local import print_summary
from skerry.cli.options import amount
from skerry.cli.verify import print_verdict
from skerry.fleet import units
from skerry.verify.summary import Summary
from skerry.verify.verify import verify

COMMIT = [purpose.name.lower() for purpose in COMMIT_PURPOSES]

out_option = click.option("--out", type=click.Path(path_type=Path), help="Keep the run's folder here.")
rate_option = click.option("--rate", "rate_bytes_s", type=units.parse_rate, help="In place of the reference fleet's.")
round_trip_option = click.option("--round-trip", "round_trip_s", type=units.parse_duration, help="Likewise.")
passes_option = click.option("--passes", type=int, help="One lap of turns of so many passes. 0 ends with the average.")
budget_option = click.option("--budget", type=amount(units.parse_budget), default="5 models", show_default=True)


def commit_figures(summary: Summary) -> dict[str, float | None]:
    sent_bytes = sum(summary.bytes_by_purpose.get(purpose, 0) for purpose in COMMIT) / summary.sites
    return {"commit_window_T": summary.commit_window_T, "commit_models": sent_bytes / summary.model_bytes}


def conclude(folder: Path, summary: Summary, own_figures: dict[str, float | None], notes: Iterable[str] = ()) -> None:
    verdict = verify(folder)
    print_summary(summary)
    print_verdict(verdict)
    for note in notes:
        click.echo(note)
    window_t = summary.merge_window_T
    figures = {
        "sites": summary.sites,
        "seed": summary.seed,
        "bits": summary.bits,
        "contributors": summary.contributors,
        "steps": summary.steps.median,
        "passes": summary.correction.passes if summary.correction else 0,
        **own_figures,
        "sent_models": summary.max_bytes_sent / summary.model_bytes,
        "merge_share": summary.merge_share_of_bytes,
        "window_s": summary.merge_window_s,
        "merge_window_T": window_t,
        "over_floor": window_t and window_t / summary.merge_floor_T,
        "sockets": summary.peak_site_sockets,
        "memory_GB": summary.peak_memory_bytes / 1e9,
        "verified": is_verified(verdict),
    }
    click.echo(
        " ".join(f"{key}={round(value, 3) if type(value) is float else value}" for key, value in figures.items())
    )
    sys.exit(0 if figures["verified"] else 1)
