"""`python -m simulator.learning`: fault seeds with real learning, each beside its calm twin."""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import click

from simulator.learning.seeds import compare
from skerry.errors import BadInput
from skerry.lab.simulate.fleet import use_one_core

HERE = Path(__file__).parent
FILE = click.Path(exists=True, dir_okay=False, path_type=Path)


@click.command(context_settings={"show_default": True})
@click.option("--fleet", type=FILE, default=HERE / "fleet.toml", show_default="48 sites and 50,000 parameters")
@click.option(
    "--faults", type=FILE, default=HERE / "storm.toml", show_default="a storm", help="A faults file, or a kept .json."
)
@click.option("--seeds", default="0:1", help="From the first, up to but not including the last.")
@click.option("--slowness", default=20.0, help="Of all arithmetic, so that a small model takes a large one's time.")
@click.option("--keep", type=click.Path(file_okay=False, path_type=Path), help="Store each failing seed's faults here.")
@click.option("--trace", is_flag=True, help="Print every fault and event.")
@click.option("--jobs", default=1, help="Processes.")
def main(fleet: Path, faults: Path, seeds: str, slowness: float, keep: Path | None, trace: bool, jobs: int) -> None:
    """Exit status 1 if a seed breaks a promise, or ends over 2 points below its calm twin."""
    each_seed, failures = partial(compare, fleet, faults, slowness, keep, trace), 0
    try:
        with ProcessPoolExecutor(jobs, multiprocessing.get_context("spawn"), use_one_core) as pool:
            for text, has_failed in pool.map(each_seed, range(*map(int, seeds.split(":")))):
                click.echo(text)
                failures += has_failed
    except BadInput as error:
        raise click.ClickException(str(error)) from None
    raise SystemExit(bool(failures))


if __name__ == "__main__":
    main()
