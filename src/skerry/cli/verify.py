"""`skerry verify`."""

import sys
from pathlib import Path

import click
import msgspec
from rich.padding import Padding
from rich.text import Text

from skerry.cli.options import json_option
from skerry.cli.output import console, print_json, print_table
from skerry.errors import BadInput
from skerry.formats.manifest import Correction, Manifest, ancestry
from skerry.formats.scorecard import Scorecard
from skerry.verify.signoff import RIVALS, has_shaped, signoff
from skerry.verify.verdict import Verdict
from skerry.verify.verify import verify
from skerry.verify.wording import NOT_JUDGED, seal_rows

MOST_WORSE = 20
_NO_BITS = {None: "lossless", 0.0: "none, in a refresh"}
_STYLES = {"passed": "bold green", "failed": "bold red", "not checked": "yellow"}


@click.command()
@click.argument("path", type=click.Path(path_type=Path))
@click.option("--promises", "only_promises", is_flag=True, help="Exit with 0 even if the model is of no use.")
@click.option("--mended", is_flag=True, help="No edit of the task during this run changed what the model is to learn.")
@click.option("--site", metavar="NAME", help="Only say whether this site has shaped the model or any of its parents.")
@json_option
def command(path: Path, only_promises: bool, mended: bool, site: str | None, as_json: bool) -> None:
    """Check a final model or an average, print its manifest, and judge whether it is of use.

    Given the folder that `local` or `fetch` wrote, also recompute both models and check each promise. Exits with 1 if
    a check fails; what the folder holds no evidence for is "not checked".
    """
    verdict = verify(path, is_mend_accepted=mended)
    if site is not None:
        return _print_shaped(verdict, site, as_json)
    if as_json:
        print_json({**msgspec.structs.asdict(verdict), "signoff": signoff(verdict)})
    else:
        if verdict.manifest:
            _print_manifest(verdict.manifest, verdict.scorecard, in_full=verdict.kind == "model")
        print_verdict(verdict)
    sys.exit(0 if verdict.ok or (only_promises and verdict.promises_ok) else 1)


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
    for check in verdict.use:
        status = (f"{check.status:<12}", _STYLES[check.status])
        screen.print(Text.assemble(status, f" Of use, beside {RIVALS[check.name]}"))
        screen.print(Padding.indent(Text(check.detail, style="dim"), 15))
    worse, more = verdict.worse[:MOST_WORSE], len(verdict.worse[MOST_WORSE:])
    worse += [f"{more:,} more, which --json lists"] * bool(more)
    if card := verdict.scorecard:
        lines = f"{len(card.classes):,} classes and " * bool(card.classes) + f"{len(card.sites):,} sites"
        screen.print(f"{'scorecard':<12} {lines}" + "; none got worse beyond chance" * (not worse))
    for label, texts in {"worse": worse, "not judged": verdict.unjudged, "note": verdict.notes}.items():
        for text in texts:
            screen.print(Text.assemble((f"{label:<12}", _STYLES["not checked"]), f" {text}"))
    answer = signoff(verdict)
    first = ", but read the doubts above first" * bool(answer.cautions)
    screen.print(Text.assemble((f"{'verdict':<12}", "bold"), f" {answer.words}{first}"))


def _print_shaped(verdict: Verdict, site: str, as_json: bool) -> None:
    if not verdict.manifest:
        raise BadInput("--site: there is no sound model to ask about. Run `skerry verify` without it, to see why")
    shaped = has_shaped(verdict.manifest, site)
    print_json(shaped) if as_json else click.echo(f"{shaped.answer.capitalize()}: {shaped.detail}.")


def _describe(correction: Correction) -> str:
    shaped = f", shaped by {len(correction.shaped_by):,} sites" if correction.shaped_by else ""
    return f"{correction.id[:12]}, from the weights after pass {correction.best_pass:,}{shaped}"


def _print_manifest(manifest: Manifest, card: Scorecard | None, in_full: bool) -> None:
    print_table(
        [
            ("Run", manifest.run),
            ("Started from", ", after ".join(each.run for each in ancestry(manifest)[-2::-1]) or "fresh weights"),
            ("Model digest", manifest.model_digest),
            ("Precision", _NO_BITS.get(manifest.bits) or f"{manifest.bits:g} bits"),
            ("Sites", f"{len(manifest.contributors):,} contributed, {len(manifest.excluded):,} excluded"),
            *(("Correction", _describe(correction)) for correction in manifest.corrections[:1]),
            *(row for row in seal_rows(manifest.withheld, None, card) if row[0] != NOT_JUDGED),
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
