"""Which version of the task lies in a running site's bundle. A mended one may be copied in at any time."""

import asyncio
from contextlib import suppress
from pathlib import Path

from skerry.cell.run_task import RunTask
from skerry.errors import BadInput
from skerry.fleet.bundle import SETTINGS_FILE, TASK_DIR, Bundle, Settings
from skerry.fleet.task_folder import first_altered
from skerry.formats.documents import read_file

LOOK_EVERY_S = 2.0


class TaskWatch:
    def __init__(self, bundle: Bundle) -> None:
        self._folder, self._settings = bundle.path, bundle.settings
        self.task = RunTask(bundle.settings.task_version)
        self._seen: list[int | None] = []
        self._is_intact = True
        self._looking = asyncio.Lock()

    async def run(self) -> None:
        while self._settings.task_version:
            await self.look()
            await asyncio.sleep(LOOK_EVERY_S)

    async def look(self) -> None:
        """A copy that is under way, like a file that was edited by hand, is no version at all."""
        async with self._looking:
            with suppress(OSError):  # a read error says nothing of the files
                await asyncio.to_thread(self._read)
            self.task.hold(self._settings.task_version if self._is_intact else None)

    def _read(self) -> None:
        names = [SETTINGS_FILE, *(f"{TASK_DIR}/{name}" for name in self._settings.task_files or ())]
        if (seen := [_changed_ns(self._folder / name) for name in names]) == self._seen:
            return
        with suppress(BadInput):  # no trainer can start from such a bundle, or from another run's
            if (settings := read_file(self._folder / SETTINGS_FILE, Settings.decode)).plan == self._settings.plan:
                self._settings = settings
            else:
                return
        self._is_intact = not first_altered(self._folder / TASK_DIR, self._settings.task_files or {})
        self._seen = seen


def _changed_ns(path: Path) -> int | None:
    return path.stat().st_ctime_ns if path.exists() else None
