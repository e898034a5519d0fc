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
from skerry.daemon.snapshot import scorecard_of, suspects_of, withheld_scores
from skerry.errors import BadInput
from skerry.fleet.bundle import AVERAGE_FILE, FINAL_FILE, Bundle
from skerry.fleet.units import list_names
from skerry.formats.plan import Plan
from skerry.formats.score import UNCOUNTED, Scores, headline, pooled_scores
from skerry.formats.scorecard import FEW
from skerry.ops.fetch import Fetched, fetch
from skerry.ops.fetch_current import GOOD_BITS, FetchedCurrent, fetch_current
from skerry.ops.fetch_snapshot import fetch_snapshot
from skerry.ops.progress import so_far_rows
from skerry.verify.fetched import REFUSED_FILE
from skerry.verify.wording import grouped, notes_on_keeping, seal_rows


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
@click.option("--current", is_flag=True, help="During the passes: bring their newest model instead, which is unsealed.")
@click.option("--snapshot", is_flag=True, help="During training: bring one site's present model instead.")
@click.option("--site", metavar="NAME", help="The site that --snapshot asks. By default, any.")
@json_option
def command(
    bundle_path: Path, out: Path, audit: int, wait: bool, current: bool, snapshot: bool, site: str | None, as_json: bool
) -> None:
    """Download the final model, the average and the sites' summaries, with the observer's bundle.

    While the fleet aligns, it brings the average alone. If it is cut off, run it again: it keeps what has arrived.
    """
    if snapshot and (audit or wait):
        raise BadInput("--snapshot: --audit and --wait are for the final model; leave them out")
    if current and (snapshot or audit or wait):
        raise BadInput("--current: --snapshot, --audit and --wait are for other models; leave them out")
    if site is not None and not snapshot:
        raise BadInput("--site: it goes only with --snapshot")
    bundle = Bundle.open(bundle_path)
    if snapshot:
        return _snapshot(bundle, out, site, as_json)
    screen = console(stderr=True)
    with Progress(console=screen, transient=True, disable=not screen.is_terminal) as bars:

        def progress(what: str, pieces: int) -> Callable[[], None]:
            return partial(bars.advance, bars.add_task(f"Fetching {what}", total=pieces))

        def say(text: str) -> None:
            if screen.is_terminal or not as_json:
                screen.print(text, markup=False)

        if current:
            so_far = uvloop.run(fetch_current(bundle, out, progress, say))
        else:
            fetched = uvloop.run(fetch(bundle, out, audit=audit, wait=wait, progress=progress, say=say))
    if current:
        return print_json(so_far) if as_json else _describe_current(so_far)
    scores = {name: summary.score for name, summary in fetched.summaries.items() if summary.score}
    if as_json:
        print_json(
            {
                "model": out / _file_of(fetched),
                "average": out / AVERAGE_FILE,
                "refused": out / REFUSED_FILE if (out / REFUSED_FILE).exists() else None,
                "manifest": fetched.manifest,
                "scores": scores,
                "scorecard": scorecard_of(bundle.plan, fetched.manifest, fetched.summaries.values()),
                "unreachable": fetched.unreachable,
                "without_model": _without_model(fetched),
                "audit_pieces_missing": fetched.audit_pieces_missing,
            }
        )
    else:
        _describe(fetched, out, [each for each in scores.values() if UNCOUNTED not in each], bundle.plan)


def _snapshot(bundle: Bundle, out: Path, site: str | None, as_json: bool) -> None:
    fetched = uvloop.run(fetch_snapshot(bundle, out, site))
    if as_json:
        print_json(fetched)
    else:
        click.echo(
            f"Wrote {fetched.snapshot}: the model of {fetched.site} at step {fetched.steps:,}, "
            f"rounded to {fetched.bits:g} bits a value. The merged model will be better than any one site's."
        )


def _describe_current(fetched: FetchedCurrent) -> None:
    click.echo(f"Wrote {fetched.model}: the model after {fetched.passes:,} passes, at {fetched.bits:g} bits a value.")
    click.echo("It is UNSEALED: the fleet has not judged it, and the passes go on. Do not deploy it.")
    if fetched.bits < GOOD_BITS:
        click.echo("The allowance paid for only so few bits, so the file may score a point below the figures here.")
    if fetched.newest_passes > fetched.passes:
        click.echo(f"Other sites have the model after {fetched.newest_passes:,} passes.")
    for label, text in so_far_rows(fetched.scores) if fetched.scores else ():
        click.echo(f"{label}: {text}.")


def _file_of(fetched: Fetched) -> str:
    return FINAL_FILE if fetched.manifest.stage == "final" else AVERAGE_FILE


def _without_model(fetched: Fetched) -> list[str]:
    return [name for name, summary in fetched.summaries.items() if not summary.site.model_digest]


def _describe(fetched: Fetched, out: Path, scores: list[Scores], plan: Plan) -> None:
    manifest = fetched.manifest
    click.echo(
        f"Wrote {out / _file_of(fetched)}: model {manifest.model_digest[:12]}, from {len(manifest.contributors)} "
        f"contributors, with {len(manifest.excluded)} excluded."
    )
    if manifest.stage == "average":
        click.echo("No site has the final model yet. Fetch again later, or with --wait, to add it.")
    if manifest.refused and (out / REFUSED_FILE).exists():
        click.echo(
            f"{out / REFUSED_FILE} is the aligned model, which the seal refused. "
            "Score it and the final model on rows of all sites before you choose."
        )
    elif manifest.refused:
        click.echo("No site served the aligned model, which the seal refused. Fetch again once more sites are up.")
    for note in notes_on_keeping(manifest):
        click.echo(note)
    card = scorecard_of(plan, manifest, reports := fetched.summaries.values())
    for label, text in seal_rows(withheld_scores(plan, manifest, reports), manifest.cut_short, card):
        click.echo(f"{label}: {text}.")
    for label, text in grouped("Excluded", ((each.site, each.reason) for each in manifest.excluded), FEW):
        click.echo(f"{label}: {text.rstrip('.')}.")
    for suspect in suspects_of(reports, card):
        click.echo(f"Suspect: {suspect.site}: {suspect.reason}.")
    metric = headline(next(iter(scores), None), plan.training.metric)
    if metric and (values := [value for each in scores if (value := metric.of(each)) is not None]):
        figures = metric.of(pooled_scores(scores)), statistics.median(values), min(values, key=metric.merit)
        pooled, median, worst = map(metric.format, figures)
        click.echo(
            f"On their own held-out rows, {len(values)} sites score it {median} at the median and {worst} at the "
            f"worst, by {metric.name}. On all of those rows together it scores {pooled}."
        )
    if absent := [name for name in fetched.unreachable if name not in fetched.summaries]:
        click.echo(f"No summary from {list_names(absent)}. Fetch again to add them.")
    if manifest.stage == "final" and (without := _without_model(fetched)):
        click.echo(f"No final model yet at {list_names(without)}. `skerry status` says why.")
    if fetched.audit_pieces_missing:
        click.echo(f"No holder served {fetched.audit_pieces_missing} pieces of the audit. Fetch again to add them.")
    click.echo(f"Next: skerry verify {shlex.quote(str(out))}")
