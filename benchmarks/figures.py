"""The options and the last line of output that the reference runs share."""

import sys
from collections.abc import Iterable
from pathlib import Path

import click

from benchmarks.rehearsals import is_verified
from skerry.cli.local import print_summary
from skerry.cli.options import amount
from skerry.cli.verify import print_verdict
from skerry.fleet import units
from skerry.verify.record import RunRecord
from skerry.verify.summary import Summary
from skerry.verify.verify import verify

COMMIT = "store", "decide", "sum", "spread"

out_option = click.option("--out", type=click.Path(path_type=Path), help="Keep the run's folder here.")
budget_option = click.option("--budget", type=amount(units.parse_budget), default="5 models", show_default=True)


def commit_figures(run: RunRecord, summary: Summary) -> dict[str, float | None]:
    """The commit runs from when the first site has aligned until the last survivor holds the model."""
    aligned = [event["time"] for site in run.sites for event in site.named("aligned") if event["complete"]]
    finished = [site.named("finished")[0]["time"] for site in run.sites if site.named("finished")]
    window_t = summary.merge_window_T and (
        (max(finished) - min(aligned)) / summary.T_s if aligned else summary.merge_window_T
    )
    sent_bytes = sum(summary.bytes_by_purpose.get(purpose, 0) for purpose in COMMIT) / summary.sites
    return {"commit_window_T": window_t, "commit_models": sent_bytes / summary.model_bytes}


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
    sys.exit(0 if figures["verified"] and verdict.ok else 1)
