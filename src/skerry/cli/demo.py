"""`skerry demo`."""

import sys
import tempfile
from pathlib import Path

import click

from skerry.cli.local import print_summary
from skerry.cli.options import json_option, seed_option
from skerry.cli.output import console, print_json
from skerry.cli.verify import print_verdict
from skerry.fleet.config import load_fleet
from skerry.lab.rehearsal import faults
from skerry.verify.verify import verify

DEMO = Path(faults.__file__).with_name("demo")


@click.command()
@click.option("--out", type=click.Path(file_okay=False, path_type=Path), help="Keep the run's folder here.")
@seed_option
@json_option
def command(out: Path | None, seed: int | None, as_json: bool) -> None:
    """Run a small fleet on this machine, kill a site in the merge, and check each promise."""
    from skerry.lab.rehearsal.capacity_check import fitting_duration_s  # these import torch
    from skerry.lab.rehearsal.rehearsal import Options, rehearse

    fleet = load_fleet(DEMO, seed=seed)
    duration_s = max(fleet.run.duration_s, fitting_duration_s(fleet))
    # Muon's baseline would take ten minutes more, and scores 86.4 on this task where AdamW's scores 86.7.
    options = Options(faults.Faults.read(DEMO / "faults.toml"), duration_s, baseline=True, tries_muon=False)
    with tempfile.TemporaryDirectory(prefix="skerry-demo-") as scratch:
        folder = out or Path(scratch)
        summary = rehearse(fleet, folder, options, console(stderr=True))
        verdict = verify(folder)
    if as_json:
        print_json({"summary": summary, "verdict": verdict})
    else:
        click.echo()
        print_summary(summary)
        click.echo()
        print_verdict(verdict)
    sys.exit(0 if verdict.ok and summary.succeeded else 1)
