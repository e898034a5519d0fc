"""Keeps a bundle's `task/` to the files that were provisioned.

A bundle is copied over the last one, so its folder never loses a file, and Python may prefer an old one to a new one.
"""

import importlib.util
import logging
import sys
import tempfile
import time
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from importlib.machinery import SourceFileLoader
from pathlib import Path

import msgspec
from blake3 import blake3

from skerry.errors import BadInput, WrongCopy
from skerry.fleet.units import list_names
from skerry.linux import process_age_s

log = logging.getLogger(__name__)

BYTECODE_DIR = "__pycache__"
START_ERROR_S = 0.02  # the kernel rounds the time at which a process began


def content_digest(content: bytes) -> str:
    return blake3(content).hexdigest(16)


def installed_digest(module: str) -> str:
    """Of all Python files of the package that a task's module is installed in. Empty if there is none, or ours."""
    package = module.partition(".")[0]
    if package == "skerry" or (spec := importlib.util.find_spec(package)) is None:  # releases are compared anyway
        return ""
    folders = map(Path, spec.submodule_search_locations or ())
    files = {str(path.relative_to(folder)): path for folder in folders for path in folder.rglob("*.py")}
    files = files or ({"": Path(spec.origin)} if spec.origin and spec.has_location else {})
    digests = {name: content_digest(with_unix_line_ends(path.read_bytes())) for name, path in files.items()}
    return content_digest(msgspec.json.encode(digests, order="sorted"))


def with_unix_line_ends(source: bytes) -> bytes:
    """Python reads both kinds alike, so an editor or a checkout that changes them makes no new version of a task."""
    return source.replace(b"\r\n", b"\n")


def first_altered(folder: Path, listed: Mapping[str, str]) -> Path | None:
    """`listed` has each file's digest."""
    paths = ((folder / name, digest) for name, digest in listed.items())
    return next(
        (path for path, digest in paths if not path.is_file() or content_digest(path.read_bytes()) != digest), None
    )


def program_digest() -> str:
    """Of the file that this process runs. Empty if that is skerry's, or if there is none."""
    main = sys.modules["__main__"]
    path = Path(getattr(main, "__file__", ""))
    is_ours = (main.__package__ or "").partition(".")[0] == "skerry"
    return content_digest(with_unix_line_ends(path.read_bytes()))[:12] if path.is_file() and not is_ours else ""


def check_namesakes(listed: Mapping[str, str]) -> None:
    """Refuses a program whose modules may not be those that were provisioned. Libraries do not count.

    A loop may lie outside its bundle, and import the task's modules from beside itself. Python does not keep what it
    has loaded, so a file says what that was only if it has not been written since the program began.
    """
    for name, module in list(sys.modules.items()):
        if not isinstance(file := getattr(module, "__dict__", {}).get("__file__"), str):
            continue
        path, stem = Path(file), name.replace(".", "/")
        names = [path.name] if name == "__main__" else [f"{stem}.py", f"{stem}/__init__.py"]
        is_library = name.partition(".")[0] in sys.stdlib_module_names or "site-packages" in path.parts
        for own in (each for each in names if each in listed and not is_library):
            if listed[own] not in map(content_digest, (source := path.read_bytes(), with_unix_line_ends(source))):
                raise BadInput(
                    f"this program has loaded {path}, which differs from the {own} that was provisioned. "
                    "Use the one in the bundle's task/. To change it, edit it where you provision, and provision again"
                )
            if 0 <= time.time() - path.stat().st_ctime < process_age_s() - START_ERROR_S:
                raise WrongCopy(
                    f"{path} was replaced after this program began, which may have loaded the old one. "
                    "Start the program again"
                )


def drop_stale_bytecode(files: Iterable[Path]) -> list[Path]:
    """Returns the sources that had some. Python trusts bytecode if the size and the time fit, as after many a copy."""
    stale = []
    for source in (file for file in files if file.suffix == ".py"):
        if (cached := Path(importlib.util.cache_from_source(str(source)))).exists():
            loader = SourceFileLoader(source.stem, str(source))
            with suppress(SyntaxError, ValueError, EOFError):  # importing it will say so
                if loader.get_code(source.stem) != loader.source_to_code(source.read_bytes(), source):
                    cached.unlink(missing_ok=True)
                    stale.append(source)
    return stale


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
    if altered := first_altered(folder, listed):
        raise WrongCopy(
            f"{altered} is missing, or is not the file that was provisioned. Copy the bundle again. "
            "To change the task, edit it where you provision, and provision again"
        )
    strays, stale = list(unlisted(folder, listed)), drop_stale_bytecode(folder / name for name in listed)
    if not (strays or stale):
        return
    names = (getattr(module, "__dict__", {}).get("__file__") for module in list(sys.modules.values()))
    imported = [Path(name).resolve() for name in names if isinstance(name, str)]
    in_use = [stray for stray in strays if any(path.is_relative_to(stray.resolve()) for path in imported)]
    set_aside(strays, folder, aside)
    if used := [source for source in stale if source.resolve() in imported]:
        raise WrongCopy(f"this program has run the bytecode of an earlier {used[0]}. Start the program again")
    if in_use:
        raise WrongCopy(
            f"this program has imported {in_use[0]}, which was not provisioned, and has now moved to {aside}. "
            "Start the program again"
        )
