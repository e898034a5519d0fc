"""Which files a task consists of: the modules beside it that it imports, and those that `run.files` lists."""

import glob
import logging
from collections.abc import Iterable
from modulefinder import Module, ModuleFinder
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


def collect_task_files(fleet: Fleet) -> tuple[str, dict[Path, bytes]]:
    """The task as a bundle names it, and its files by their paths from the task's folder."""
    if not fleet.run.task.endswith(".py"):
        return fleet.run.task, {}
    task = Path(fleet.run.task)
    files = {*_imported(task), task, *_listed(fleet, task.parent)}
    size_bytes = sum(file.stat().st_size for file in files)
    if size_bytes > LARGEST_TASK_BYTES:
        raise BadInput(
            f"{fleet.path}: run.files: the task comes to {format_bytes(size_bytes)}, and a bundle takes at most "
            f"{format_bytes(LARGEST_TASK_BYTES)}; name each site's data in sites.csv instead"
        )
    contents = {file.relative_to(task.parent): file.read_bytes() for file in sorted(files)}
    contents |= {name: with_unix_line_ends(text) for name, text in contents.items() if name.suffix == ".py"}
    named = {Path(pattern) for pattern in fleet.run.files if not glob.has_magic(pattern)}
    for name, content in contents.items():
        if found := holds_keys(content):
            raise BadInput(
                f"{task.parent / name} holds a fleet's keys, and would go to every site. Move those elsewhere"
            )
        if found is None and name not in named:
            raise BadInput(
                f"{fleet.path}: run.files: {name} would go to every site, and is an archive that cannot be searched "
                "for the fleet's keys. Move it elsewhere, or list it by its full name"
            )
    return f"{TASK_DIR}/{task.name}", contents


def _private_folder(file: Path, top: Path) -> Path | None:
    """The authority, bundle or repository that holds a file. Folders that hold the whole task do not count."""
    markers = (AUTHORITY_FILE, f"{IDENTITY_DIR}/{KEY_FILE}", f"{IDENTITY_DIR}/{CONFIG_FILE}")
    folders = (folder for folder in file.resolve().parents if not top.resolve().is_relative_to(folder))
    return next((each for each in folders if each.name == ".git" or any((each / m).exists() for m in markers)), None)


class _Finder(ModuleFinder):
    """Also follows imports into folders without an `__init__.py`, on which the standard one crashes."""

    def import_module(self, partname: str, fqname: str, parent: Module) -> Module | None:
        folder = Path(self.path[0], *fqname.split("."))
        if not folder.is_dir() or (folder / "__init__.py").exists() or folder.with_suffix(".py").exists():
            return super().import_module(partname, fqname, parent)
        package = self.add_module(fqname)
        vars(package)["__path__"] = [str(folder)]
        return package


def _imported(task: Path) -> Iterable[Path]:
    finder = _Finder(path=[str(task.parent)])
    finder.run_script(str(task))
    files = (getattr(module, "__file__", None) for module in finder.modules.values())
    return [Path(file) for file in files if file and Path(file).is_relative_to(task.parent)]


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
