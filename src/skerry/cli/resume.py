"""`skerry resume`"""

from functools import partial
from pathlib import Path

import click
import uvloop

from skerry.cli.options import bundle_argument, json_option
from skerry.cli.steering import report
from skerry.fleet.bundle import Bundle
from skerry.fleet.units import format_duration
from skerry.formats.orders import Resume
from skerry.ops import steering
from skerry.ops.orders import give_order


@click.command("resume")
@bundle_argument
@json_option
def command(bundle_path: Path, as_json: bool) -> None:
    """Let a paused run go on. Its cutoff and deadline come later by the length of the pause."""
    bundle = Bundle.open(bundle_path)
    given = uvloop.run(give_order(bundle, partial(steering.resume, bundle.plan)))
    assert isinstance(given.deed, Resume)
    in_s, paused_s = given.deed.at_s - given.before.since_start_s, max(0.0, given.deed.at_s - given.deed.pause.at_s)
    when = f"goes on in {format_duration(in_s)}" if in_s > 0 else f"went on {format_duration(-in_s)} ago"
    lines = [f"The run {when}, after a pause of {format_duration(paused_s)}."]
    report(given, lines, {"in_s": in_s, "paused_s": paused_s}, as_json=as_json)
