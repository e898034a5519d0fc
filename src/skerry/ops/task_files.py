"""Which files a task consists of: the modules beside it that it imports, and those that `run.files` lists."""

import glob
import logging
from collections.abc import Iterable
from pathlib import Path

from skerry.errors import BadInput
from skerry.fleet.bundle import IDENTITY_DIR, TASK_DIR
from skerry.fleet.config import Fleet
from skerry.fleet.task_folder import BYTECODE_DIR, with_unix_line_ends
from skerry.fleet.units import format_bytes, list_names
from skerry.net.tls.identity import AUTHORITY_FILE, KEY_FILE
from skerry.ops.key_search import holds_keys
from skerry.ops.overlay import CONFIG_FILE

log = logging.getLogger(__name__)

LARGEST_TASK_BYTES = 20_000_000


def collect_task_files(fleet: Fleet, modules: Iterable[Path]) -> tuple[str, dict[str, bytes]]:
    """The task as a bundle names it, and its files by their paths from the task's folder."""
    folder = task_folder(fleet)
    files = {*modules, *_listed(fleet, folder)}
    size_bytes = sum(file.stat().st_size for file in files)
    if size_bytes > LARGEST_TASK_BYTES:
        raise BadInput(
            f"{fleet.path}: run.files: the task comes to {format_bytes(size_bytes)}, and a bundle takes at most "
            f"{format_bytes(LARGEST_TASK_BYTES)}; name each site's data in sites.csv instead"
        )
    contents = {file.relative_to(folder): file.read_bytes() for file in sorted(files)}
    contents |= {name: with_unix_line_ends(text) for name, text in contents.items() if name.suffix == ".py"}
    named = {Path(pattern) for pattern in fleet.run.files if not glob.has_magic(pattern)}
    for name, content in contents.items():
        if found := holds_keys(content):
            raise BadInput(f"{folder / name} holds a fleet's keys, and would go to every site. Move those elsewhere")
        if found is None and name not in named:
            raise BadInput(
                f"{fleet.path}: run.files: {name} would go to every site, and holds a private key or is an archive "
                "that cannot be searched for one. Move it elsewhere, or list it by its full name"
            )
    task = f"{TASK_DIR}/{Path(fleet.run.task).name}" if fleet.run.task.endswith(".py") else fleet.run.task
    return task, {str(name): content for name, content in contents.items()}


def task_folder(fleet: Fleet) -> Path:
    """What `run.files` counts from. For an installed module, that is the fleet file's folder."""
    return (Path(fleet.run.task) if fleet.run.task.endswith(".py") else fleet.path).absolute().parent


def _private_folder(file: Path, top: Path) -> Path | None:
    """The authority, bundle or repository that holds a file. Folders that hold the whole task do not count."""
    markers = (AUTHORITY_FILE, f"{IDENTITY_DIR}/{KEY_FILE}", f"{IDENTITY_DIR}/{CONFIG_FILE}")
    folders = (folder for folder in file.resolve().parents if not top.resolve().is_relative_to(folder))
    return next((each for each in folders if each.name == ".git" or any((each / m).exists() for m in markers)), None)


def _listed(fleet: Fleet, folder: Path) -> Iterable[Path]:
    for pattern in fleet.run.files:
        place = f'{fleet.path}: run.files: "{pattern}"'
        if not Path(pattern).parts or Path(pattern).is_absolute() or ".." in Path(pattern).parts:
            raise BadInput(f"{place} must name files inside the task's folder, {folder}")
        matches = [file for match in folder.glob(pattern) for file in (match, *match.rglob("*")) if file.is_file()]
        if not matches:
            raise BadInput(f"{place} matches no file in {folder}")
        homes = {file: _private_folder(file, folder) for file in matches if file.parent.name != BYTECODE_DIR}
        if private := list_names(sorted({str(home) for home in homes.values() if home})):
            if all(homes.values()):
                raise BadInput(f"{place} matches only files in {private}, which may hold keys. Move them elsewhere")
            log.warning("%s leaves out %s, which may hold keys.", place, private)
        yield from (file for file, home in homes.items() if not home)
