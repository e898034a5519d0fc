"""A site's views, each with a file. One that is lost or damaged only costs a download, so none is synced."""

import threading
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

from skerry.merge.align.whole.part_view import PartView
from skerry.merge.align.whole.parts import Part, unwrapped, wrapped
from skerry.merge.align.whole.wire import Damaged

T = TypeVar("T")


class Drawer:
    """Its files count only for the average that has this `digest`."""

    def __init__(self, folder: Path, digest: str) -> None:
        self._folder, self._digest = folder, digest
        with suppress(OSError):
            folder.mkdir(exist_ok=True)

    def read(self, name: str, kind: type[T]) -> T | None:
        try:
            return unwrapped(self._label(name), (self._folder / name).read_bytes(), kind)
        except (OSError, Damaged):
            return None

    def write(self, name: str, value: object) -> None:
        draft = self._folder / f"{name}.tmp"
        with suppress(OSError):
            try:
                draft.write_bytes(wrapped(self._label(name), value))
                draft.replace(self._folder / name)
            finally:
                draft.unlink(missing_ok=True)

    def remove(self, name: str) -> None:
        with suppress(OSError):
            (self._folder / name).unlink()

    def _label(self, name: str) -> bytes:
        return f"{self._digest} {name}".encode()


class SavedView:
    """For worker threads. `view` may be read at any time."""

    def __init__(self, part: Part, drawer: Drawer, name: str | None = None) -> None:
        self.part, self._drawer, self._name, self._changing = part, drawer, name or str(part.number), threading.Lock()
        self.view = drawer.read(self._name, PartView) or PartView()

    def of_cell(self, cell: int) -> "SavedView":
        """Another cell's view of the same part, as its owner keeps it."""
        return SavedView(self.part, self._drawer, f"{self.part.number}-of-{cell}")

    def change(self, how: Callable[[PartView, Part, bytes], PartView], message: bytes) -> None:
        with self._changing:
            if (view := how(self.view, self.part, message)) is not self.view:
                self.view = view
                self._drawer.write(self._name, view)

    def forget(self) -> None:
        with self._changing:
            self._drawer.remove(self._name)
