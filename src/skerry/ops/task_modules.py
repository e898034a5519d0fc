"""The modules in a task's folder that it needs: those that it has loaded here, and those that its sources import."""

import ast
import os
import sys
from collections.abc import Iterable, Iterator, Sequence
from importlib import machinery
from pathlib import Path

from skerry.errors import BadInput

_LOADERS = (
    (machinery.ExtensionFileLoader, machinery.EXTENSION_SUFFIXES),
    (machinery.SourceFileLoader, machinery.SOURCE_SUFFIXES),
    (machinery.SourcelessFileLoader, machinery.BYTECODE_SUFFIXES),
)


class TaskModules:
    """Make it before the task is loaded. What Python can import by then is installed, even in the task's folder."""

    def __init__(self, task: Path) -> None:
        self._task, self._folder = task.absolute(), task.absolute().parent
        self._installed = [*_search_path(), Path(__file__).parents[1]]
        self.outside = set[Path]()  # imported from folders that the task adds to `sys.path`, beyond its own

    def loaded(self) -> set[Path]:
        """In any way, such as by `importlib` or from a folder that the task has added to `sys.path`."""
        libraries = [each for each in map(self._inside, self._installed) if each and each != self._folder]
        files = (self._inside(file) for name in list(sys.modules) if name != "__main__" and (file := _file_of(name)))
        return {file for file in files if file and file.is_file() and not any(map(file.is_relative_to, libraries))}

    def imported(self, sources: Iterable[Path]) -> set[Path]:
        """The task, `sources`, and all that they name in an import statement, which may run only at a site."""
        added = [each for each in _search_path() if each not in self._installed]
        roots = [self._folder, *filter(None, map(self._inside, added))]
        waiting, found, names = [self._task, *sources], set[Path](), set[str]()
        while waiting:
            if (file := waiting.pop()) in found:
                continue
            found.add(file)
            for level, name in _imports(file) if file.suffix == ".py" else ():
                names.add(name)
                for root in file.parents[level - 1 : level] if level else roots:
                    waiting += filter(None, map(self._inside, _files_of(root, name.split("."))))
        for file in filter(None, map(_file_of, names)):
            if not self._inside(file) and {file.parent, file.parent.parent} & {*added}:
                self.outside.add(file)
        return found

    def _inside(self, path: Path) -> Path | None:
        """As a path through the task's folder, which may have a link in its name."""
        tops = (top for top in (self._folder, self._folder.resolve()) if path.is_relative_to(top))
        return next((self._folder / path.relative_to(top) for top in tops), None)


def _search_path() -> list[Path]:
    return [Path(os.path.normpath(Path(entry).absolute())) for entry in sys.path]


def _file_of(module: str) -> Path | None:
    file = getattr(sys.modules.get(module), "__dict__", {}).get("__file__")
    return Path(os.path.normpath(Path(file).absolute())) if isinstance(file, str) else None


def _imports(file: Path) -> Iterator[tuple[int, str]]:
    """The number of leading dots, and the rest of the name."""
    try:
        tree = ast.parse(file.read_bytes(), file)
    except (SyntaxError, ValueError) as error:
        raise BadInput(f"the task imports {file}, which Python cannot read: {error}") from None
    for node in ast.walk(tree):
        if isinstance(node, ast.Import):
            yield from ((0, each.name) for each in node.names)
        elif isinstance(node, ast.ImportFrom):
            names = [f"{node.module or ''}.{each.name}".lstrip(".") for each in node.names]
            yield from ((node.level, name) for name in filter(None, (node.module, *names)))


def _files_of(folder: Path, parts: Sequence[str]) -> Iterator[Path]:
    """Those that Python would run to import a dotted name from that folder."""
    if spec := parts and machinery.FileFinder(str(folder), *_LOADERS).find_spec(parts[0]):
        yield from [Path(spec.origin)] if spec.origin else []
        yield from _files_of(folder / parts[0], parts[1:]) if spec.submodule_search_locations else ()
