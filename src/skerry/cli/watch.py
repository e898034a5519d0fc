"""`skerry watch`"""

import signal
from contextlib import suppress
from pathlib import Path

import click
import uvloop

from skerry.cli.options import amount, bundle_argument
from skerry.fleet.bundle import Bundle
from skerry.fleet.units import parse_duration
from skerry.ops.observer import observing
from skerry.ops.watch.logbook import open_logbook
from skerry.ops.watch.page import Page, render
from skerry.ops.watch.server import USUAL_PORT, serving
from skerry.ops.watch.watcher import Watcher


@click.command("watch")
@bundle_argument
@click.option("--port", type=click.IntRange(0, 65535), default=USUAL_PORT, show_default=True, help="0 takes any.")
@click.option(
    "--every",
    "every_s",
    type=amount(parse_duration),
    metavar="TIME",
    help="The least time between two looks at a running site. By default a 500th of the run.",
)
def command(bundle_path: Path, port: int, every_s: float | None) -> None:
    """Show the fleet on a page at 127.0.0.1, with the observer's bundle.

    It spreads up to half of each site's allowance for the observer over the run. Open tabs cost the sites nothing.
    """
    bundle = Bundle.open(bundle_path)

    async def watch(watcher: Watcher) -> None:
        async with observing(bundle, only_looks=True) as observer:
            with serving(port, lambda site, nonce: render(watcher.sight, watcher.now_s(), site, nonce)) as address:
                click.echo(f'Watching "{bundle.plan.name}" at {address} until you press Ctrl-C.')
                if (page := Page(watcher.sight, watcher.now_s())).now_s < 0 or page.has_ended:
                    click.echo(page.notice)
                await watcher.run(observer)

    signal.signal(signal.SIGINT, signal.default_int_handler)  # a script's background job inherits it ignored
    with open_logbook(bundle) as logbook, suppress(KeyboardInterrupt):
        uvloop.run(watch(Watcher(bundle.plan, logbook, every_s)))
