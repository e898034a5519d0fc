"""Gloo's all-reduce beside skerry's merge, on the same links and with the same kind of values.

Each site is a process in a network namespace behind a kernel-shaped link, with a million random float32 values. Time is
in T (those values once over the uplink), and bytes are the busiest site's IP bytes, in M (the size of those values).
Gloo's bytes leave out setting up its group; skerry's are those of its whole run. A kill comes halfway through, and
leaves the site's link silent. Skerry saves each contribution on three peers' disks first, and Gloo saves nothing.
"""

from functools import partial
from itertools import product

import click

from benchmarks.allreduce import gloo, merge
from benchmarks.allreduce.outcome import MODEL_BYTES, Outcome
from skerry.fleet.units import parse_rate
from skerry.lab.rehearsal.forks import in_fork

# For each comparison, Gloo's precision and skerry's. Gloo's default is the float32 of the first.
PRECISIONS = {"lossless": ("float32", "lossless"), "16-bit": ("float16", "16 bits"), "default": (None, None)}
COLUMNS = "Comparison", "Sites", "Killed", "System", "Window", "Most sent", "Hold a result", "Counted in it", "Error"


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--sites", multiple=True, type=click.IntRange(4), default=(16, 64))
@click.option("--comparison", multiple=True, type=click.Choice(list(PRECISIONS)), default=tuple(PRECISIONS))
@click.option("--killed", multiple=True, type=click.IntRange(0), default=(0, 1))
@click.option("--rate", "rate_bytes_s", type=parse_rate, default="1 Mbit/s", help="Each site's link, up and down.")
@click.option("--seed", default=0)
def main(sites: list[int], comparison: list[str], killed: list[int], rate_bytes_s: float, seed: int) -> None:
    _print_row(*COLUMNS)
    for name, count, victims in product(comparison, sites, killed):
        theirs, ours = PRECISIONS[name]
        if theirs:
            outcome = in_fork(partial(gloo.measure, count, theirs, victims, rate_bytes_s, seed))
            _print_row(name, count, victims, *_cells("Gloo", outcome, rate_bytes_s))
        outcome = merge.measure(count, ours, victims, rate_bytes_s, seed)
        _print_row(name, count, victims, *_cells("skerry", outcome, rate_bytes_s))


def _cells(system: str, outcome: Outcome, rate_bytes_s: float) -> tuple[object, ...]:
    return (
        f"{system}, {outcome.precision}",
        "unfinished" if outcome.window_s is None else f"{outcome.window_s * rate_bytes_s / MODEL_BYTES:.2f} T",
        f"{outcome.max_sent_bytes / MODEL_BYTES:.2f} M",
        str(outcome.finished) + (f", in {outcome.distinct_results} versions" if outcome.distinct_results > 1 else ""),
        outcome.contributors,
        "" if outcome.error is None else f"{outcome.error:.1e}",
    )


def _print_row(*cells: object) -> None:
    click.echo(f"| {' | '.join(map(str, cells))} |")


if __name__ == "__main__":
    main()
