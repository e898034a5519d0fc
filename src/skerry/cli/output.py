"""Printing that keeps users' text as text."""

import sys
from collections.abc import Iterable, Sequence

import click
import msgspec
from rich.console import Console
from rich.table import Table


def console(*, stderr: bool = False) -> Console:
    """With markup off, a site called "[red]" prints as it is. Colour comes from `rich.text.Text` and `style=`."""
    screen = Console(stderr=stderr, markup=False, emoji=False, highlight=False)
    if not screen.is_terminal:
        screen.width = 200
    return screen


def print_json(result: object) -> None:
    """Takes structs, dataclasses and plain values. Paths become strings."""
    text, out = msgspec.json.format(msgspec.json.encode(result, enc_hook=str)) + b"\n", sys.stdout.buffer
    sys.stdout.flush()
    while text:  # unbuffered, as with PYTHONUNBUFFERED=1, a write to a pipe may take only a part
        text = text[out.write(text) :]
    out.flush()


def print_table(rows: Iterable[Sequence[object]], header: Sequence[str] = ()) -> None:
    table = Table(*header, box=None, show_header=bool(header), pad_edge=False)
    for row in rows:
        table.add_row(*map(str, row))
    for column in table.columns:
        column.overflow = "fold"
    for line in console().render_lines(table, pad=False):
        click.echo("".join(segment.text for segment in line).rstrip())
