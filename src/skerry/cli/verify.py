"""`skerry verify`."""

import sys
from pathlib import Path

import click
from rich.padding import Padding
from rich.text import Text

from skerry.cli.options import json_option
from skerry.cli.output import console, print_json, print_table
from skerry.formats.manifest import Manifest
from skerry.verify.verdict import Verdict
from skerry.verify.verify import verify

_STYLES = {"passed": "bold green", "failed": "bold red", "not checked": "yellow"}


@click.command()
@click.argument("path", type=click.Path(path_type=Path))
@json_option
def command(path: Path, as_json: bool) -> None:
    """Check a final model and print its manifest.

    Given the folder that `local` or `fetch` wrote, also recompute the average and check each promise. Exits with 1 if
    a check fails; what the folder holds no evidence for is "not checked".
    """
    verdict = verify(path)
    if as_json:
        print_json(verdict)
    else:
        if verdict.manifest:
            _print_manifest(verdict.manifest, in_full=verdict.kind == "model")
        print_verdict(verdict)
    sys.exit(0 if verdict.ok else 1)


def print_verdict(verdict: Verdict) -> None:
    screen = console()
    for promise in verdict.promises:
        status = (f"{promise.status:<12}", _STYLES[promise.status])
        screen.print(Text.assemble(status, f" Promise {promise.number}. {promise.text}"))
        for check in promise.checks:
            note = "" if check.status == promise.status else f" ({check.status})"
            screen.print(Padding.indent(Text(f"{check.name}{note}: {check.detail}", style="dim"), 15))
    for gap in verdict.gaps:
        screen.print(Text.assemble((f"{'no record':<12}", _STYLES["not checked"]), f" {gap}"))


def _print_manifest(manifest: Manifest, in_full: bool) -> None:
    print_table(
        [
            ("Run", manifest.run),
            ("Started from", manifest.parent or "fresh weights"),
            ("Model digest", manifest.model_digest),
            ("Precision", "lossless" if manifest.bits is None else f"{manifest.bits:g} bits"),
            ("Sites", f"{len(manifest.contributors):,} contributed, {len(manifest.excluded):,} excluded"),
        ]
    )
    click.echo()
    if in_full:
        rows = ((entry.site, entry.weight, entry.steps, entry.digest[:16]) for entry in manifest.contributors)
        print_table(rows, ("Contributor", "Weight", "Steps", "Digest"))
        click.echo()
    if manifest.excluded:
        print_table(((entry.site, entry.reason) for entry in manifest.excluded), ("Excluded", "Reason"))
        click.echo()
