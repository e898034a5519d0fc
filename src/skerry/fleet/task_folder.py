"""Keeps a bundle's `task/` to the files that were provisioned.

A bundle is copied over the last one, so its folder never loses a file, and Python may prefer an old one to a new one.
"""

import sys
import time
from collections.abc import Iterator, Mapping
from pathlib import Path

from blake3 import blake3

from skerry.errors import BadInput
from skerry.storage.files import remove

BYTECODE_DIR = "__pycache__"


def content_digest(content: bytes) -> str:
    return blake3(content).hexdigest(16)


def unlisted(folder: Path, listed: Mapping[str, str]) -> Iterator[Path]:
    """The files that are not listed, and the outermost folders in which none is."""
    wanted = {folder / part for name in listed for part in (Path(name), *Path(name).parents)}
    for inner in sorted(filter(Path.is_dir, wanted)):
        yield from (path for path in sorted(inner.iterdir()) if path not in wanted and path.name != BYTECODE_DIR)


def keep_only(folder: Path, listed: Mapping[str, str], aside: Path) -> None:
    """`listed` has each file's digest. Other files are moved, not deleted, since someone may have put them there."""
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
    for stray in strays:
        target = aside / time.strftime("%Y-%m-%d") / stray.relative_to(folder)
        remove(target)
        target.parent.mkdir(parents=True, exist_ok=True)
        stray.rename(target)
    if in_use:
        raise BadInput(
            f"this program has imported {in_use[0]}, which was not provisioned, and has now moved to {aside}. "
            "Start the program again"
        )
