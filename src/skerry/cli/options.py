"""The arguments and options that several commands take."""

from collections.abc import Callable
from functools import partial
from pathlib import Path

import click

from skerry.fleet import units


def amount(parse: Callable[[str], object]) -> Callable[[str], object]:
    """The type of an option with a unit, such as "5 min" or "3 models"."""

    def convert(text: str) -> object:
        if not (value := parse(text)):
            raise ValueError("must be more than 0")
        return value

    return convert


sites_option = click.option("--sites", type=int, help="Use this many sites, sampled evenly from the roster.")
seed_option = click.option("--seed", type=click.IntRange(0, 2**32 - 1), help="In place of the fleet file's seed.")
duration_option = click.option(
    "--duration",
    "duration_s",
    type=amount(units.parse_duration),
    metavar="TIME",
    help='Squeeze the run into this time, such as "5 min". Links speed up and times shrink to match.',
)
_budget = partial(click.option, "--budget", type=amount(units.parse_budget), metavar="SIZE")
budget_option = _budget(help='For every site, such as "3 models" or "20 MB".')
budgets_option = partial(_budget, "budgets", multiple=True)
json_option = click.option("--json", "as_json", is_flag=True, help="Print the result as JSON.")
fleet_argument = click.argument("fleet_path", metavar="FLEET", type=click.Path(path_type=Path))
bundle_argument = click.argument("bundle_path", metavar="BUNDLE", type=click.Path(path_type=Path))
out_option = click.option(
    "--out", required=True, type=click.Path(file_okay=False, path_type=Path), help="The folder to write."
)
