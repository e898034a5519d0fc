"""`skerry init`"""

import shlex
from importlib.resources import files
from pathlib import Path

import click

from skerry.errors import BadInput

STARTER_FILES = ("fleet.toml", "sites.csv", "task.py")


@click.command("init")
@click.argument("folder", metavar="DIR", type=click.Path(file_okay=False, path_type=Path))
def command(folder: Path) -> None:
    """Write a working fleet.toml, sites.csv and task.py to edit."""
    for name in STARTER_FILES:
        if (folder / name).exists():
            raise BadInput(f"{folder / name} already exists; choose another folder, or move it away")
    folder.mkdir(parents=True, exist_ok=True)
    for name in STARTER_FILES:
        (folder / name).write_bytes((files("skerry.ops") / "starter" / name).read_bytes())
    click.echo(
        f"Wrote {', '.join(STARTER_FILES)} to {folder}. Next:\n"
        f"  cd {shlex.quote(str(folder))}\n"
        "  skerry plan fleet.toml\n"
        "  skerry local fleet.toml --out rehearsal"
    )
