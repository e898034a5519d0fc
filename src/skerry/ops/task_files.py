"""Which files a task consists of: the modules beside it that it imports, and those that `run.files` lists."""

from collections.abc import Iterable
from modulefinder import Module, ModuleFinder
from pathlib import Path

from skerry.errors import BadInput
from skerry.fleet.bundle import IDENTITY_DIR, TASK_DIR
from skerry.fleet.config import Fleet
from skerry.fleet.task_folder import BYTECODE_DIR
from skerry.fleet.units import format_bytes
from skerry.net.tls.identity import AUTHORITY_FILE, KEY_FILE
from skerry.ops.overlay import CONFIG_FILE

LARGEST_TASK_BYTES = 20_000_000


def collect_task_files(fleet: Fleet) -> tuple[str, dict[Path, bytes]]:
    """The task as a bundle names it, and its files by their paths from the task's folder."""
    if not fleet.run.task.endswith(".py"):
        return fleet.run.task, {}
    task = Path(fleet.run.task)
    found = *_imported(task), *_listed(fleet, task.parent)
    files = {file for file in found if file.parent.name != BYTECODE_DIR and not _is_ours(file)}
    size_bytes = sum(file.stat().st_size for file in files)
    if size_bytes > LARGEST_TASK_BYTES:
        raise BadInput(
            f"{fleet.path}: run.files: the task comes to {format_bytes(size_bytes)}, and a bundle takes at most "
            f"{format_bytes(LARGEST_TASK_BYTES)}; name each site's data in sites.csv instead"
        )
    return f"{TASK_DIR}/{task.name}", {file.relative_to(task.parent): file.read_bytes() for file in files}


def _is_ours(file: Path) -> bool:
    """No pattern may carry an authority's key, or another site's bundle, to a site."""
    markers = (AUTHORITY_FILE, f"{IDENTITY_DIR}/{KEY_FILE}", f"{IDENTITY_DIR}/{CONFIG_FILE}")
    return any((folder / marker).exists() for folder in file.resolve().parents for marker in markers)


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
        yield from matches
