"""`skerry fetch`"""

import shlex
import statistics
from collections.abc import Callable
from functools import partial
from pathlib import Path

import click
import uvloop
from rich.progress import Progress

from skerry.cli.options import bundle_argument, json_option, out_option
from skerry.cli.output import console, print_json
from skerry.fleet.bundle import FINAL_FILE, Bundle
from skerry.fleet.units import list_names
from skerry.formats.score import Metric, Scores, headline
from skerry.ops.fetch import Fetched, fetch


@click.command("fetch")
@bundle_argument
@out_option
@click.option(
    "--audit",
    default=0,
    type=click.IntRange(min=0),
    metavar="N",
    help="Also bring N random pieces of every contribution, for `verify` to check.",
)
@click.option("--wait", is_flag=True, help="Wait until the merge has finished.")
@json_option
def command(bundle_path: Path, out: Path, audit: int, wait: bool, as_json: bool) -> None:
    """Bring the final model and the sites' summaries ashore, with the observer's bundle.

    If it is cut off, run it again: it keeps what has arrived.
    """
    bundle = Bundle.open(bundle_path)
    screen = console(stderr=True)
    with Progress(console=screen, transient=True, disable=not screen.is_terminal) as bars:

        def progress(what: str, pieces: int) -> Callable[[], None]:
            return partial(bars.advance, bars.add_task(f"Fetching {what}", total=pieces))

        fetched = uvloop.run(fetch(bundle, out, audit=audit, wait=wait, progress=progress))
    scores = {name: summary.score for name, summary in fetched.summaries.items() if summary.score}
    if as_json:
        print_json(
            {
                "model": out / FINAL_FILE,
                "manifest": fetched.manifest,
                "scores": scores,
                "unreachable": fetched.unreachable,
                "audit_pieces_missing": fetched.audit_pieces_missing,
            }
        )
    else:
        _describe(fetched, out, list(scores.values()), bundle.plan.training.metric)


def _describe(fetched: Fetched, out: Path, scores: list[Scores], chosen: Metric | None) -> None:
    manifest = fetched.manifest
    click.echo(
        f"Wrote {out / FINAL_FILE}: model {manifest.model_digest[:12]}, from {len(manifest.contributors)} "
        f"contributors, with {len(manifest.excluded)} excluded."
    )
    metric = headline(next(iter(scores), None), chosen)
    if metric and (values := [value for each in scores if (value := metric.of(each)) is not None]):
        click.echo(
            f"On their own held-out rows, {len(values)} sites score it {metric.format(statistics.median(values))} "
            f"at the median and {metric.format(min(values, key=metric.merit))} at the worst, by {metric.name}."
        )
    if absent := [name for name in fetched.unreachable if name not in fetched.summaries]:
        click.echo(f"No summary from {list_names(absent)}. Fetch again to add them.")
    if fetched.audit_pieces_missing:
        click.echo(f"No holder served {fetched.audit_pieces_missing} pieces of the audit. Fetch again to add them.")
    click.echo(f"Next: skerry verify {shlex.quote(str(out))}")
