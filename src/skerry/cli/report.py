"""`skerry report`."""

import sys
from pathlib import Path

import click

from skerry.cli.options import json_option
from skerry.cli.output import print_json
from skerry.report.data import read_run
from skerry.report.page import render_page
from skerry.storage.files import write_atomically


@click.command()
@click.argument("folder", metavar="DIR", type=click.Path(path_type=Path))
@click.option("--out", type=click.Path(dir_okay=False, path_type=Path), help="The file to write: DIR/report.html.")
@json_option
def command(folder: Path, out: Path | None, as_json: bool) -> None:
    """Write one self-contained HTML page about the folder that `local` or `fetch` wrote.

    The page is written whatever the verdict. Exits with 1 if a promise is broken, or the model is of no use.
    """
    run = read_run(folder)
    path = out or folder / "report.html"
    write_atomically(path, render_page(run).encode())
    if as_json:
        print_json({"report": path, "ok": run.verdict.ok})
    else:
        flaw = "a model of no use" if run.verdict.promises_ok else "a broken promise"
        click.echo(f"Wrote {path}{'' if run.verdict.ok else f', which shows {flaw}'}.")
    sys.exit(0 if run.verdict.ok else 1)
