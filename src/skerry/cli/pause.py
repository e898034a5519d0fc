"""`skerry pause`"""

import shlex
from functools import partial
from pathlib import Path

import click
import uvloop

from skerry.cli.options import bundle_argument, json_option
from skerry.cli.steering import report
from skerry.fleet.bundle import Bundle
from skerry.fleet.units import format_duration
from skerry.formats.orders import Pause
from skerry.ops import steering
from skerry.ops.orders import give_order


@click.command("pause")
@bundle_argument
@json_option
def command(bundle_path: Path, as_json: bool) -> None:
    """Stop the fleet's work, its traffic and its clock, until `skerry resume`. It takes the observer's bundle."""
    bundle = Bundle.open(bundle_path)
    given = uvloop.run(give_order(bundle, partial(steering.pause, bundle.plan)))
    assert isinstance(given.deed, Pause)
    in_s = given.deed.at_s - given.before.since_start_s
    when = f"pauses in {format_duration(in_s)}" if in_s > 0 else f"has been paused for {format_duration(-in_s)}"
    lines = [f"The run {when}.", f"Next: skerry resume {shlex.quote(str(bundle_path))}"]
    report(given, lines, {"in_s": in_s}, as_json=as_json)
