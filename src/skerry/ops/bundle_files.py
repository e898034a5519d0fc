"""Writing a bundle's files over those of the last one. Whatever `provision` did not write itself is set aside."""

import shutil
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

from msgspec import Struct

from skerry.errors import BadInput
from skerry.fleet.bundle import PARENT_FILE, SETTINGS_FILE, TASK_DIR, UNLISTED_DIR, ParentFile, file_digest
from skerry.fleet.task_folder import content_digest, set_aside, unlisted
from skerry.formats.documents import read_json
from skerry.storage.files import remove, replacing

_UNRECORDED = {"alerts.yml": "0fcf2654b25be8e6240058e849b197ae"}  # as 0.8.0 wrote it


class Written(Struct):
    """What the last `Settings` in a folder say of its files."""

    task_files: dict[str, str] | None = None
    other_files: dict[str, str] = {}
    parent: ParentFile | None = None
    carries_parent: bool = False

    @classmethod
    def read(cls, folder: Path) -> "Written":
        with suppress(BadInput):
            return read_json(folder / SETTINGS_FILE, cls)
        return cls()


def write_files(folder: Path, before: Written, task: Mapping[str, bytes], others: Mapping[str, bytes]) -> None:
    inner, aside = folder / TASK_DIR, folder / UNLISTED_DIR
    for part in sorted({inner / part for name in task for part in Path(name).parents}):
        if part.is_symlink() or part.is_file():
            set_aside([part], folder, aside)
    _replace(inner, list(unlisted(inner, task)), before.task_files or {}, task, aside)
    _replace(folder, [], before.other_files or _UNRECORDED, others, aside)


def _replace(
    folder: Path, strays: list[Path], before: Mapping[str, str], files: Mapping[str, bytes], aside: Path
) -> None:
    def is_ours(path: Path) -> bool:
        name = str(path.relative_to(folder))
        if path.is_symlink():
            return False
        if path.is_dir():
            return all(map(is_ours, path.iterdir()))
        if name not in before and name not in files:
            return path.match("__pycache__/*.pyc")
        return (content := path.read_bytes()) == files.get(name) or content_digest(content) == before.get(name)

    taken = [path for name in files if (path := folder / name).exists() or path.is_symlink()]
    set_aside([path for path in (*strays, *taken) if not is_ours(path)], folder, aside)
    for path in (*strays, *filter(Path.is_dir, taken)):
        if path.exists() and is_ours(path):  # a logger may have made its folder again
            remove(path)
    for name, content in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        write_or_link(folder / name, content)


class ParentCopies:
    """All bundles link to one copy, and none to the operator's own file, which may yet be written to."""

    def __init__(self, parent: ParentFile | None) -> None:
        self._parent = parent
        self._first: Path | None = None
        self._digests: dict[tuple[int, int, int], str] = {}

    def write(self, folder: Path, before: Written, is_needed: bool) -> bool:
        """Returns whether the bundle has a copy that `provision` wrote. The right file stays, whoever put it there."""
        parent, digest = self._parent, self._digest(path := folder / PARENT_FILE)
        is_ours = before.carries_parent and before.parent is not None and before.parent.digest == digest
        if parent and parent.digest == digest:
            return is_ours
        if is_ours:
            path.unlink()
        if not (parent and is_needed):
            return False
        set_aside([path] * (path.exists() or path.is_symlink()), folder, folder / UNLISTED_DIR)
        if self._first:
            with suppress(OSError):
                path.hardlink_to(self._first)
                return True
        with replacing(path) as draft:
            shutil.copyfile(parent.path, draft)
        self._first = path
        return True

    def _digest(self, path: Path) -> str | None:
        if not path.is_file():
            return None
        stat = path.stat()
        if (key := (stat.st_dev, stat.st_ino, stat.st_mtime_ns)) not in self._digests:
            self._digests[key] = file_digest(path)
        return self._digests[key]


def write_or_link(path: Path, content: bytes, same_as: Path | None = None) -> None:
    """A hard link takes no room, and is an ordinary file to whatever copies one bundle. Some disks have none."""
    path.unlink(missing_ok=True)
    if same_as and same_as != path:
        with suppress(OSError):
            return path.hardlink_to(same_as)
    path.write_bytes(content)
