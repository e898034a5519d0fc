"""`python -m simulator`: fault seeds, or with `timing`, the merge at full scale."""

from pathlib import Path
from typing import Any

import click

from simulator.plans import Setting
from simulator.timing import measure
from skerry.fleet.cells import CELL_SIZE
from skerry.fleet.units import parse_duration, parse_rate, parse_share


@click.group(invoke_without_command=True)
def main() -> None:
    pass


@main.command(context_settings={"show_default": True})
@click.option("--sites", default=600)
@click.option("--parameters", default=1_000_000)
@click.option("--rate", "rate_bytes_s", type=parse_rate, default="500 kbit/s")
@click.option("--round-trip", "round_trip_s", type=parse_duration, default="0.1s")
@click.option("--duration", "duration_s", type=parse_duration, default="1h")
@click.option("--budget", "budget_models", default=5.0, help="In models.")
@click.option("--bits", "precision", type=float, help="The planner chooses by default.")
@click.option("--cell-size", default=CELL_SIZE)
@click.option("--steps", default=48, help="There is a round of gossip for every four; its bytes stay the same.")
@click.option("--killed", type=parse_share, default="0%", help="Inside the window; half silently and for good.")
@click.option("--slow", type=parse_share, default="0%", help="At a quarter of the link's rate.")
@click.option("--seed", default=0)
@click.option("--trace", type=click.Path(path_type=Path), help="Write every site's events to this file.")
def timing(killed: float, slow: float, seed: int, trace: Path | None, **setting: Any) -> None:
    """Time one run with real byte counts."""
    result, history = measure(Setting(**setting), seed, killed, slow)
    if trace:
        trace.write_text("".join(f"{event}\n" for event in history))
    click.echo(result)


if __name__ == "__main__":
    main()
