"""The transport alone, on links that the kernel shapes: `python -m benchmarks.links`.

store: each of 16 sites pulls from 9 others. sum: each of 33 pulls from all others. latecomer: one pulls from 32.
Options may be repeated, and every combination is run. Time is the slowest site's, over a floor of the payload in full
packets plus one round trip. Overhead is all IP bytes beyond the payload. A busy machine makes the times worse.
"""

import json
from dataclasses import asdict
from itertools import product

import click

from benchmarks.links import passes as align_passes
from benchmarks.links.patterns import Trial, measure
from benchmarks.links.prices import measure_prices


@click.group(help=__doc__)
def main() -> None:
    pass


@main.command()
@click.option(
    "--pattern", multiple=True, type=click.Choice(["store", "sum", "latecomer"]), default=("store", "sum", "latecomer")
)
@click.option("--rate-bytes-s", multiple=True, type=float, default=(62_500, 250_000), show_default=True)
@click.option("--round-trip-s", multiple=True, type=float, default=(0, 0.1, 1.2), show_default=True)
@click.option("--loss", multiple=True, type=float, help="The share of packets dropped, such as 0.05.")
@click.option("--queue-ms", multiple=True, type=int, help="What a link holds before it drops packets.")
@click.option("--link-s", multiple=True, type=float, help="The payload that a site pulls, in seconds of its link.")
@click.option("--batch-bytes", multiple=True, type=int)
@click.option("--depth", multiple=True, type=int, help="Pulls outstanding with each peer.")
@click.option("--peers", multiple=True, type=int)
@click.option("--congestion", multiple=True, type=click.Choice(["cubic", "bbr", "reno"]))
@click.option("--granted", multiple=True, type=bool, help="With false, answers come unasked.")
@click.option("--slow-sites", multiple=True, type=int)
@click.option("--patience-s", multiple=True, type=float)
def patterns(**options: tuple) -> None:
    """The merge's traffic patterns."""
    for setting in _settings(options):
        result = measure(Trial(**setting))
        figures = {
            "time": round(result.time_over_floor, 3),
            "overhead": round(result.overhead, 3),
            "meter_over_counter": [round(ratio, 4) for ratio in result.meter_over_counter],
            "unreachable": sum(site.unreachable for site in result.sites),
            "slow_after_s": {i: round(site.slow_after_s) for i, site in enumerate(result.sites) if site.slow_after_s},
        }
        click.echo(json.dumps(setting | figures))


@main.command()
@click.option("--sites", multiple=True, type=int)
@click.option("--slices", multiple=True, type=int)
@click.option("--slice-bytes", multiple=True, type=int)
@click.option("--rounds", multiple=True, type=int)
@click.option("--rate-bytes-s", multiple=True, type=float)
@click.option("--round-trip-s", multiple=True, type=float)
@click.option("--queue-ms", multiple=True, type=int)
@click.option("--loss", multiple=True, type=float)
@click.option("--congestion", multiple=True, type=click.Choice(["cubic", "bbr", "reno"]))
@click.option("--staggered", multiple=True, type=bool)
def passes(**options: tuple) -> None:
    """The align stage's traffic. link_s is the time that a pass's full packets take on a site's link."""
    for setting in _settings(options):
        figures = align_passes.measure(align_passes.Passes(**setting))
        click.echo(json.dumps(setting | {name: round(value, 3) for name, value in figures.items()}))


def _settings(options: dict[str, tuple]) -> list[dict]:
    given = {name: values for name, values in options.items() if values}
    return [dict(zip(given, values, strict=True)) for values in product(*given.values())]


@main.command()
def prices() -> None:
    """What a handshake, a call and a connection cost one site, in bytes, processor time and memory."""
    click.echo(json.dumps(asdict(measure_prices())))


main()
