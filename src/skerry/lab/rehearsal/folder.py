"""A rehearsal's folder, which the next rehearsal clears of what the last one wrote, and of nothing else."""

import fcntl
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from skerry.errors import BadInput
from skerry.fleet.bundle import (
    ADDRESSES_FILE,
    IDENTITY_DIR,
    LOCK_FILE,
    PLAN_FILE,
    SETTINGS_FILE,
    SITES_DIR,
    UNLISTED_DIR,
)
from skerry.fleet.config import Fleet
from skerry.fleet.state_owner import RUN_FILES
from skerry.fleet.task_folder import set_aside
from skerry.lab.rehearsal.site import LOG_FILE, OLD_STATE
from skerry.linux import try_lock
from skerry.ops.run_records import AUTHORITY_DIR
from skerry.storage.files import remove
from skerry.verify import record

OWN_FILES = (
    *(PLAN_FILE, record.INITIAL_FILE, record.FAULTS_FILE, record.SUMMARY_FILE, record.BASELINE_FILE),
    *(SITES_DIR, "observer", AUTHORITY_DIR, "report.html"),
)
RUNS_FOLDER = "runs"  # holds the rehearsals of `skerry rehearse`
_IN_A_BUNDLE = (
    *(SETTINGS_FILE, PLAN_FILE, ADDRESSES_FILE, IDENTITY_DIR, *RUN_FILES, record.LAUNCH_FILE, LOG_FILE, OLD_STATE),
    *("occupant.json", LOCK_FILE, "doctor", "daemon.log", "metrics.json", ".spare-room*", "*.tmp"),
    *("cutoffs.json", "orders-*.json", "hang-ups.json", "watch.sqlite*", "watch.lock"),
)


@contextmanager
def own_folder(out: Path, own_files: tuple[str, ...], fleet: Fleet) -> Iterator[None]:
    """Lock a folder that is new, empty or an earlier rehearsal's, and clear that rehearsal's files from it."""
    marker = out / record.MARKER_FILE
    out.mkdir(parents=True, exist_ok=True)
    if not marker.exists() and any(out.iterdir()):
        raise BadInput(f"--out: {out} holds files that are not a rehearsal's. Choose a new or empty folder.")
    needed = [fleet.path, Path(fleet.run.task), fleet.training.init_from, *(out / AUTHORITY_DIR).glob("runs")]
    cleared = [(out / name).resolve() for name in own_files]
    for path in filter(None, needed):
        if any(map(path.resolve().is_relative_to, cleared)):
            raise BadInput(f"--out: a new rehearsal in {out} would delete {path}. Choose another folder.")
    with marker.open("ab") as lock:
        if not try_lock(lock, fcntl.LOCK_EX):
            raise BadInput(f"--out: another rehearsal is running in {out}. Choose another folder.")
        record.write_json(marker, {"version": record.RECORD_VERSION})
        _clear(out, own_files, out)
        yield


def _clear(folder: Path, own_files: tuple[str, ...], out: Path) -> None:
    if SITES_DIR in own_files:
        found = [*(folder / SITES_DIR).glob("*"), *folder.glob("observer")]
        bundles = {path for path in found if (path / IDENTITY_DIR).exists()}
        inside = (path for bundle in bundles for path in bundle.iterdir() if not any(map(path.match, _IN_A_BUNDLE)))
        set_aside(sorted({*found, *inside} - bundles), out, out / UNLISTED_DIR)
    for name in own_files:
        if name != RUNS_FOLDER:
            remove(folder / name)
            continue
        for marker in list((folder / name).glob(f"*/{record.MARKER_FILE}")):
            _clear(marker.parent, (*OWN_FILES, marker.name), out)
            set_aside(sorted(marker.parent.iterdir()), out, out / UNLISTED_DIR)
            with suppress(OSError):
                marker.parent.rmdir()
