"""Keeps a bundle's `task/` to the files that were provisioned.

A bundle is copied over the last one, so its folder never loses a file, and Python may prefer an old one to a new one.
"""

import logging
import sys
import tempfile
import time
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from pathlib import Path

from blake3 import blake3

from skerry.errors import BadInput
from skerry.fleet.units import list_names

log = logging.getLogger(__name__)

BYTECODE_DIR = "__pycache__"


def content_digest(content: bytes) -> str:
    return blake3(content).hexdigest(16)


def unlisted(folder: Path, listed: Iterable[str]) -> Iterator[Path]:
    """The files that are not listed, and the outermost folders in which none is."""
    wanted = {folder / part for name in listed for part in (Path(name), *Path(name).parents)}
    for inner in sorted(filter(Path.is_dir, wanted)):
        yield from (path for path in sorted(inner.iterdir()) if path not in wanted and path.name != BYTECODE_DIR)


def set_aside(strays: Iterable[Path], folder: Path, aside: Path) -> None:
    """Moves somebody's files from `folder` to a new folder in `aside`, and says so.

    Its name is random, since a bundle that has such folders may be copied over another.
    """
    if not (names := [stray.relative_to(folder) for stray in strays]):
        return
    aside.mkdir(exist_ok=True)
    target = Path(tempfile.mkdtemp(prefix=time.strftime("%Y-%m-%d-"), dir=aside))
    for name in names:
        (target / name).parent.mkdir(parents=True, exist_ok=True)
        with suppress(FileNotFoundError):  # a node and a `doctor` may both be at it
            (folder / name).rename(target / name)
    moved = list_names([str(name) for name in names])
    log.warning("Moved %s from %s, which holds only what was provisioned, to %s.", moved, folder, target)


def keep_only(folder: Path, listed: Mapping[str, str], aside: Path) -> None:
    """`listed` has each file's digest."""
    for name, digest in listed.items():
        if not (folder / name).is_file() or content_digest((folder / name).read_bytes()) != digest:
            raise BadInput(
                f"{folder / name} is missing, or is not the file that was provisioned. Copy the bundle again. "
                "To change the task, edit it where you provision, and provision again"
            )
    if not (strays := list(unlisted(folder, listed))):
        return
    names = (getattr(module, "__dict__", {}).get("__file__") for module in list(sys.modules.values()))
    imported = [Path(name).resolve() for name in names if isinstance(name, str)]
    in_use = [stray for stray in strays if any(path.is_relative_to(stray.resolve()) for path in imported)]
    set_aside(strays, folder, aside)
    if in_use:
        raise BadInput(
            f"this program has imported {in_use[0]}, which was not provisioned, and has now moved to {aside}. "
            "Start the program again"
        )
