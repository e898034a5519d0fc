"""Moving a site's folder from one run to another, and back.

The files of the run that makes way go to `earlier/NAME/`, and come back if its bundle does. Every step is one rename
that replaces nothing, and the records change only afterwards. So a move can be killed anywhere and made again, for
either bundle.
"""

import itertools
from contextlib import suppress
from pathlib import Path

from skerry.errors import BadInput
from skerry.fleet.state_owner import (
    AVERAGE_FILE,
    EARLIER_DIR,
    FINAL_FILE,
    RUN_FILES,
    STATE_DIR,
    StateOwner,
    clash,
    read_owners,
    record_owner,
)
from skerry.storage.files import make_folder, sync
from skerry.storage.patience import patiently
from skerry.tensors.files import read_manifest


def make_way(folder: Path, newcomer: StateOwner) -> None:
    """Set other runs' files aside, and bring back the newcomer's. Comes after `check_owner`."""
    if owners := read_owners(folder, newcomer.site):
        holders = {name: owners.state if name == STATE_DIR else owners.rest for name in RUN_FILES}
        leaving = [name for name in RUN_FILES if _must_leave(folder / name, holders[name], newcomer)]
        for run in dict.fromkeys(holders[name].run for name in leaving):
            names = [name for name in leaving if holders[name].run == run]
            _move(folder, _room_for(folder, run, names, newcomer), names)
    record_owner(folder, newcomer, between=lambda: _bring_back(folder, folder / EARLIER_DIR / newcomer.run))


def _bring_back(folder: Path, kept: Path) -> None:
    if kept.is_dir() and not clash(kept, folder, RUN_FILES):
        _move(kept, folder, [name for name in RUN_FILES if (kept / name).exists()])
        with suppress(OSError):  # somebody's own files may be in it
            kept.rmdir()


def _must_leave(path: Path, holder: StateOwner, newcomer: StateOwner) -> bool:
    """A backup that is copied over the folder brings old records, but may leave the newcomer's models."""
    if newcomer.is_same(holder) or not path.exists():
        return False
    with suppress(BadInput, OSError):
        if path.name in (AVERAGE_FILE, FINAL_FILE) and (manifest := patiently(lambda: read_manifest(path))):
            return manifest.plan != newcomer.plan
    return True


def _room_for(folder: Path, run: str, names: list[str], newcomer: StateOwner) -> Path:
    """A restored backup meets the run's own files in `earlier/NAME/`, and goes beside them."""
    titles = itertools.chain([] if run == newcomer.run else [run], (f"{run}~{number}" for number in itertools.count(2)))
    return next(place for title in titles if not clash(place := folder / EARLIER_DIR / title, folder, names))


def is_restored_copy(kept: Path) -> bool:
    run, _, number = kept.name.rpartition("~")
    return number.isdecimal() and bool(run) and kept.with_name(run).is_dir()


def _move(source: Path, target: Path, names: list[str]) -> None:
    make_folder(target)
    for name in names:
        (source / name).rename(target / name)
    sync(target)
    sync(source)
