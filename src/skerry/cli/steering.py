"""What `skerry pause`, `resume` and `extend` say alike."""

from typing import Any

import click

from skerry.cli.output import print_json
from skerry.fleet.units import list_names
from skerry.ops.orders import Given


def report(given: Given, lines: list[str], fields: dict[str, Any], *, as_json: bool) -> None:
    if as_json:
        elapsed_s = given.before.elapsed_s
        print_json(
            {"is_new": given.is_new, "elapsed_s": elapsed_s, **fields, "told": given.told, "untold": given.untold}
        )
        return
    reach = f"The order is with {len(given.told):,} of {len(given.told) + len(given.untold):,} sites."
    if given.untold:
        reach += f" They pass it on to {list_names(given.untold)} once they reach them."
    click.echo("\n".join([lines[0], reach, *lines[1:]]))
