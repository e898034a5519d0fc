"""What the commands share: common arguments, and printing that keeps users' text as text."""

from collections.abc import Iterable, Sequence
from pathlib import Path

import click
import msgspec
from rich.console import Console
from rich.table import Table

json_option = click.option("--json", "as_json", is_flag=True, help="Print the result as JSON.")
fleet_argument = click.argument("fleet_path", metavar="FLEET", type=click.Path(path_type=Path))
bundle_argument = click.argument("bundle_path", metavar="BUNDLE", type=click.Path(path_type=Path))
out_option = click.option(
    "--out", required=True, type=click.Path(file_okay=False, path_type=Path), help="The folder to write."
)


def console(*, stderr: bool = False) -> Console:
    """With markup off, a site called "[red]" prints as it is. Colour comes from `rich.text.Text` and `style=`."""
    screen = Console(stderr=stderr, markup=False, emoji=False, highlight=False)
    if not screen.is_terminal:
        screen.width = 200
    return screen


def print_json(result: object) -> None:
    """Takes structs, dataclasses and plain values. Paths become strings."""
    click.echo(msgspec.json.format(msgspec.json.encode(result, enc_hook=str)))


def print_table(rows: Iterable[Sequence[object]], header: Sequence[str] = ()) -> None:
    table = Table(*header, box=None, show_header=bool(header), pad_edge=False)
    for row in rows:
        table.add_row(*map(str, row))
    for column in table.columns:
        column.overflow = "fold"
    for line in console().render_lines(table, pad=False):
        click.echo("".join(segment.text for segment in line).rstrip())
