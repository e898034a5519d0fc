"""Which version of the task lies in a running site's bundle. A mended one may be copied in at any time."""

import asyncio
from collections.abc import Callable
from contextlib import suppress

from skerry.cell.run_task import RunTask
from skerry.errors import BadInput, RunFailed
from skerry.fleet.bundle import SETTINGS_FILE, TASK_DIR, Bundle, Settings
from skerry.fleet.task_folder import first_altered
from skerry.formats.documents import read_file

LOOK_EVERY_S = 2.0


class NewPlan(RunFailed):
    """The node goes on with the bundle that has been copied in."""


async def make_way_for_new_plan(bundle: Bundle, is_waiting: Callable[[], bool]) -> None:
    """Until the start, the same run may be provisioned with another plan."""

    def has_new_plan() -> bool:
        with suppress(BadInput, OSError):  # the copy is under way, or the site has begun
            if read_file(bundle.path / SETTINGS_FILE, Settings.decode).plan != bundle.settings.plan:
                return (new := Bundle.open(bundle.path)).plan.name == bundle.plan.name and new.holds_earlier_run
        return False

    while bundle.settings.task_version and is_waiting():  # a rehearsal gets no new bundles
        if await asyncio.to_thread(has_new_plan) and is_waiting():
            raise NewPlan("the run has a new plan, whose bundle has been copied in. Start the program again")
        await asyncio.sleep(LOOK_EVERY_S)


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
        if (seen := self._settings.changed_ns(self._folder)) == self._seen:
            return
        with suppress(BadInput):  # no trainer can start from such a bundle, or from another run's
            if (settings := read_file(self._folder / SETTINGS_FILE, Settings.decode)).plan == self._settings.plan:
                self._settings = settings
            else:
                return
        self._is_intact = not first_altered(self._folder / TASK_DIR, self._settings.task_files or {})
        self._seen = seen
