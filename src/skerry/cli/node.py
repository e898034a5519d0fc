"""`skerry node`."""

from pathlib import Path

import click

from skerry.cli.options import bundle_argument, json_option
from skerry.cli.output import print_json
from skerry.daemon.snapshot import Snapshot, read_snapshot
from skerry.daemon.supervisor import run_site
from skerry.daemon.task_watch import NewPlan
from skerry.errors import BadInput, RunFailed, WrongCopy
from skerry.fleet.bundle import SETTINGS_FILE, Bundle
from skerry.net.tls.identity import Identity


@click.command()
@bundle_argument
@json_option
@click.pass_context
def command(context: click.Context, bundle_path: Path, as_json: bool) -> None:
    """Run one site, and resume if it ran before.

    The site trains, merges, and then stays to serve latecomers: by default for a third of the duration, and then
    until its neighbours have the result too.
    SIGTERM or Ctrl-C writes a checkpoint and stops it.
    The exit status is 3 if it holds the final model but was excluded from it, and 4 if every site was.
    """
    exit_status = None
    while exit_status is None:
        bundle = _opened(bundle_path)
        if not as_json:
            click.echo(f"Running {bundle.name}. Its history is in {bundle.events_path}.", err=True)
        try:
            exit_status = run_site(bundle)
        except NewPlan:
            continue
        except WrongCopy as error:
            raise RunFailed(str(error)) from error
    if (snapshot := read_snapshot(bundle.status_path)) is not None:
        if as_json:
            print_json(snapshot)
        else:
            click.echo(_conclusion(bundle, snapshot))
    context.exit(exit_status)


def _opened(path: Path) -> Bundle:
    """A copy may be under way. So files that do not fit give a status after which the unit starts the node again."""
    try:
        bundle = Bundle.open(path)
        Identity.load(bundle.identity_dir)
    except BadInput as error:
        if not (path / SETTINGS_FILE).exists():
            raise
        raise RunFailed(str(error)) from error
    return bundle


def _conclusion(bundle: Bundle, snapshot: Snapshot) -> str:
    site = snapshot.site
    if site.model_digest is None:
        return f"{site.site} stopped before the merge ended, with its outcome {site.outcome}. Run it again to resume."
    part = f"was excluded: {site.reason}" if site.outcome == "excluded" else "contributed"
    part = "received the result" if site.outcome == "received" else part
    own, made, name = "", site.site_model, bundle.site_model_path.name
    if made and made.kept:
        own = f" {name} holds {made.words}."
    elif bundle.plan.training.personalise and bundle.has_rows:
        own = f" Run it again to make {name}" + (f", since {made.reason}." if made else ".")
    return f"{site.site} {part}. The final model is {bundle.final_path}.{own}"
