"""A bundle is all that one machine needs to take part in a run. It is also the folder in which that machine works.

`provision` writes `bundle.json`, `plan.json`, `identity/`, `task/` and a few more files, such as the parent's for a
site that lacks it, and never a site's state. So a new bundle can be copied over an old one. When the site next starts,
it moves the old run's files to `earlier/NAME/`, where the new run finds the model or the checkpoints that it starts
from. Runs before that one keep little more than their final model, and only the last few keep that.
"""

import bisect
import fcntl
import os
import shutil
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import lru_cache
from pathlib import Path
from typing import Self

import msgspec
from blake3 import blake3
from msgspec import Struct

from skerry.errors import BadInput, RunFailed, WrongCopy, raise_if_of_disk
from skerry.fleet.state_owner import AVERAGE_FILE as AVERAGE_FILE
from skerry.fleet.state_owner import (
    CHECKPOINTS_DIR,
    EARLIER_DIR,
    ROWS_FILE,
    RUN_FILES,
    STATE_DIR,
    StateOwner,
    check_owner,
    read_owners,
)
from skerry.fleet.state_owner import EVENTS_FILE as EVENTS_FILE
from skerry.fleet.state_owner import FINAL_FILE as FINAL_FILE
from skerry.fleet.state_owner import SITE_MODEL_FILE as SITE_MODEL_FILE
from skerry.fleet.state_owner import STATUS_FILE as STATUS_FILE
from skerry.fleet.succession import is_restored_copy, make_way
from skerry.fleet.task_folder import installed_digest, keep_only
from skerry.formats.documents import Versioned, read_file, read_json
from skerry.formats.migration import read_plan
from skerry.formats.orders import Order
from skerry.formats.plan import OBSERVER, PLAN_VERSION, Plan
from skerry.formats.target_range import TargetRange
from skerry.formats.task_version import TaskVersion
from skerry.linux import try_lock
from skerry.storage.files import write_atomically
from skerry.storage.spare_room import keep_or_give_up_room

BUNDLE_VERSION = 3
SITES_DIR = "sites"  # holds a fleet's bundles, each under its site's name
SETTINGS_FILE = "bundle.json"
PLAN_FILE = "plan.json"
ADDRESSES_FILE = "addresses.json"
IDENTITY_DIR = "identity"
TASK_DIR = "task"
UNLISTED_DIR = "unlisted"  # takes what was found in TASK_DIR, but was not provisioned
PARENT_FILE = "parent.safetensors"
MODELS_KEPT = 3  # of earlier runs
_COPY_AGAIN = "copy the bundle again"
_CHECKED_IN_USE = (
    "checksum",
    "plan",
    "task_files",
    "addresses",
    "metrics",
)  # a wrong one fails aloud
LOCK_FILE = "lock"
_LOCK_PATIENCE_S = 2.0  # `status` holds the lock for a moment, and so does a node that was just killed


class ParentMissing(BadInput):
    pass


class ParentFile(Struct, frozen=True):
    """The file of `init_from`, known by its content. A final model is the same file at every site."""

    path: str  # where it was provisioned
    digest: str
    is_comparable: bool = True  # a run of an earlier release has trained on the rows that sites now withhold
    size_bytes: int = 0  # 0 up to 0.9.0


class StuckPlace(Struct, frozen=True):
    """The run that a salvage merges, and where this site stood in it. A task may pick its rows by that."""

    plan: str  # its digest
    index: int
    count: int
    gone: tuple[int, ...] = ()  # the indexes there of the sites that the salvage leaves out, in order

    def index_now(self, index: int, sites: int) -> int:
        """Of a site of the stuck run, in a salvage of so many `sites`. Those that are gone come after all of them."""
        before = bisect.bisect_left(self.gone, index)
        return sites + before if self.gone[before : before + 1] == (index,) else index - before


class Settings(Struct, frozen=True, kw_only=True):
    """What is not in the plan, and so may differ between sites or change during a run."""

    version: int = BUNDLE_VERSION
    skerry_version: str
    written_unix_s: float
    plan: str  # the plan's digest
    index: int
    task: str  # a module's name, or a path from the bundle
    data: str
    parent: ParentFile | None
    salvages: str | None  # the run whose last checkpoints are contributed, in place of training
    metrics: tuple[str, int] | None
    addresses: list[tuple[str, int]] | None  # in a large fleet, they are in ADDRESSES_FILE
    torch_version: str | None = None
    columns: list[str] | None = None  # the features that `read_rows` must give; see `data.agreement.check_reads`
    task_files: dict[str, str] | None = None  # each one's digest, by its path in TASK_DIR; None before version 3
    stuck: StuckPlace | None = None  # with `salvages`, from version 3 on
    target_range: TargetRange = None
    other_files: dict[str, str] = {}  # the digests of those that an operator may edit, by their names
    carries_parent: bool = False  # `provision` has put PARENT_FILE here
    revision: int = 0  # see `TaskVersion`; 0 up to 0.12.0
    installed_task: str = ""  # the digest of the package that has the task, if that is a module's name
    meters_scrapes: bool = True  # those from other machines
    admission: tuple[Order, ...] = ()  # of this site, which it brings to the others
    checksum: str | None = None  # None up to 0.9.0

    @property
    def task_version(self) -> TaskVersion | None:
        """None where the code is not recorded: in a rehearsal, before version 3, and for a module up to 0.12.0."""
        if not self.task_files and (self.task.endswith(".py") or not self.revision):
            return None
        stated = () if self.target_range is None else (self.target_range,)  # so that other digests stay as they were
        content = msgspec.json.encode((self.task, self.task_files or {}, self.installed_task, *stated), order="sorted")
        return TaskVersion(self.revision or round(self.written_unix_s), blake3(content).hexdigest(6))

    def changed_ns(self, folder: Path) -> list[int | None]:
        """Differs once a copy has written their file, or any of the task's."""
        paths = folder / SETTINGS_FILE, *(folder / TASK_DIR / name for name in self.task_files or ())
        return [path.stat().st_ctime_ns if path.exists() else None for path in paths]

    def encode(self) -> bytes:
        as_read = msgspec.json.decode(msgspec.json.encode(self), type=Settings)  # 8 and 8.0 have other checksums
        fields = msgspec.json.decode(msgspec.json.encode(as_read))
        return msgspec.json.encode(fields | {"checksum": _checksum(fields)})

    @classmethod
    def decode(cls, text: bytes) -> Self:
        settings = msgspec.json.decode(text, type=cls)
        if settings.checksum not in (None, _checksum(msgspec.json.decode(text))):
            raise msgspec.DecodeError("it is damaged, or was edited; `provision` makes all changes")
        return settings


def _checksum(fields: dict[str, object]) -> str:
    covered = {name: value for name, value in fields.items() if name not in _CHECKED_IN_USE}
    return blake3(msgspec.json.encode(covered, order="sorted")).hexdigest(8)


class Bundle:
    def __init__(self, path: Path, settings: Settings, plan: Plan) -> None:
        self.path = path
        self.settings = settings
        self.plan = plan
        self.index = settings.index
        self.name = "observer" if self.index == OBSERVER else plan.site(self.index).name
        self.addresses = settings.addresses or read_json(path / ADDRESSES_FILE, list[tuple[str, int]], _COPY_AGAIN)
        self.data = settings.data
        self.task = str(path / settings.task) if settings.task.endswith(".py") else settings.task
        self.task_digest = version.digest if (version := settings.task_version) else ""
        self.identity_dir = path / IDENTITY_DIR
        self.state_dir = path / STATE_DIR
        self.events_path = path / EVENTS_FILE
        self.status_path = path / STATUS_FILE
        self.metrics_path = path / "metrics.json"
        self.average_path = path / AVERAGE_FILE
        self.final_path = path / FINAL_FILE
        self.site_model_path = path / SITE_MODEL_FILE
        self.fetched_parent_path = self.state_dir / PARENT_FILE
        self._owner = StateOwner.of(plan, settings.plan, self.name, settings.written_unix_s)
        self.stamp = self._owner.stamp
        self._has_checked_task = False

    @classmethod
    def open(cls, path: Path | str) -> Self:
        path = Path(path).absolute()
        if not (path / SETTINGS_FILE).is_file():
            raise BadInput(
                f"{path} is not a bundle: it has no {SETTINGS_FILE}. "
                "`skerry provision --out DIR` writes them to DIR/sites/NAME and DIR/observer"
            )
        settings = read_file(_readable(path / SETTINGS_FILE, BUNDLE_VERSION), Settings.decode, _COPY_AGAIN)
        plan = read_plan(_readable(path / PLAN_FILE, PLAN_VERSION), _COPY_AGAIN)
        if plan.digest != settings.plan:
            raise BadInput(f"{path / PLAN_FILE} was edited, or belongs to another run; copy the whole bundle again")
        return cls(path, settings, plan)

    @property
    def is_associate(self) -> bool:
        return self.index >= len(self.plan.sites)

    @property
    def has_rows(self) -> bool:
        return self.index != OBSERVER and self.plan.site(self.index).has_rows

    def check_task(self) -> None:
        """Comes before the task is imported. Only once, since a later bundle may be copied in while a trainer runs."""
        if self.settings.task_files == {} and self.settings.task.startswith(f"{TASK_DIR}/") and not self.settings.stuck:
            raise BadInput(f"{self.path} was provisioned without its task. Provision again, and {_COPY_AGAIN}")
        if self.settings.task_files and not self._has_checked_task:
            keep_only(self.path / TASK_DIR, self.settings.task_files, self.path / UNLISTED_DIR)
        if (
            self.settings.installed_task
            and not self._has_checked_task
            and installed_digest(self.task) != self.settings.installed_task
        ):
            raise WrongCopy(
                f"the package of the task {self.task} is missing here, or is not the one that was provisioned. "
                "Install the same version on every site and where you provision, and provision again if it has changed"
            )
        self._has_checked_task = True

    @property
    def init_from(self) -> Path | None:
        """This machine's copy of the model that the run starts from. It moves when the run's daemon first starts."""
        if (parent := self.settings.parent) and not (found := self.readable_parent()):
            raise ParentMissing(
                f"the run starts from {parent.path}, which this machine has no copy of. A site's node gets it from its "
                f"neighbours, out of their budgets. Or copy that file to {self.path / PARENT_FILE}"
            )
        return found if parent else None

    def find_parent(self) -> Path | None:
        with suppress(OSError):
            return self.readable_parent()
        return None

    def readable_parent(self) -> Path | None:
        """Raises `OSError` if it may be in a file that the disk cannot read just now."""
        if (parent := self.settings.parent) is None:
            return None
        places = (
            self.path / PARENT_FILE,
            self.fetched_parent_path,
            *sorted(self.path.glob(f"{EARLIER_DIR}/*/{FINAL_FILE}")),
            self.final_path,  # an earlier run's, until this one first starts
            *sorted(self.path.glob(f"{EARLIER_DIR}/*/{AVERAGE_FILE}")),  # all that a stuck run may have left
            self.average_path,
            Path(parent.path),
        )
        if found := next((place for place in places if holds(place, parent.digest)), None):
            return found
        for place in places:
            try:
                if _holds(place, parent.digest):
                    return place
            except OSError as error:
                raise_if_of_disk(error, place)
        return None

    @property
    def salvaged_state_dir(self) -> Path | None:
        """In a salvage run, the state of the stuck run. It may be missing, if this site lost its disk."""
        return self._earlier(self.settings.salvages) / STATE_DIR if self.settings.salvages else None

    @property
    def trained_stamp(self) -> str:
        """That of the run whose checkpoints are contributed. Its name would not do, since a name can be used twice."""
        if not self.settings.salvages:
            return self.stamp
        owners, stuck = read_owners(self._earlier(self.settings.salvages), self.name), self.settings.stuck
        if stuck is None:
            return owners.state.stamp if owners else ""
        wanted = StateOwner(self.settings.salvages, stuck.plan, self.name, is_stamped=True)
        return owners.state.stamp if owners and wanted.is_same(owners.state) else wanted.stamp

    @property
    def holds_earlier_run(self) -> bool:
        """Whether the state, status and final model in the folder are still those of another run."""
        return check_owner(self.path, self._owner) is not None

    @property
    def is_occupied(self) -> bool:
        """Whether a node is running in the folder."""
        with suppress(FileNotFoundError), (self.path / LOCK_FILE).open() as lock:
            return not try_lock(lock, fcntl.LOCK_SH)
        return False

    @contextmanager
    def occupy(self) -> Iterator[None]:
        """Lock the folder for this process, and set an earlier run's files aside. Comes before any use of state.

        Whatever the process and its children write meanwhile is readable by its user alone.
        """
        deadline = time.monotonic() + _LOCK_PATIENCE_S
        with _private_umask(), (self.path / LOCK_FILE).open("w") as lock:
            while not try_lock(lock, fcntl.LOCK_EX):
                if time.monotonic() > deadline:
                    raise RunFailed(f"{self.path} is in use by another skerry node; stop that one first")
                time.sleep(0.05)
            keep_or_give_up_room(self.path)
            earlier = check_owner(self.path, self._owner)
            if earlier and not self._earlier(earlier.run).exists():  # or else a backup has brought that run back
                self._thin_out(earlier.run)
            make_way(self.path, self._owner)
            with suppress(OSError):  # a spare, in case the operator loses every other
                if not (kept := self.state_dir / PLAN_FILE).exists():
                    write_atomically(kept, msgspec.json.encode(self.plan))
            for path in (self.path / name for name in (*RUN_FILES, EARLIER_DIR)):  # from 0.2.1, or from a backup
                with suppress(OSError):
                    path.chmod(path.stat().st_mode & 0o700)
            yield

    def _earlier(self, run: str) -> Path:
        return self.path / EARLIER_DIR / run

    def _thin_out(self, leaving: str) -> None:
        """A run that never finished keeps its checkpoints for as long as another keeps its model, for a salvage.

        If the `leaving` run is unfinished, this may be the wrong bundle, and that run must find all as it left it.
        """
        if not (self.final_path.exists() or leaving == self.settings.salvages):
            return

        def may_be_parent(path: Path) -> bool:
            return path == found or (
                self.settings.parent is not None and holds(path, self.settings.parent.digest) is None
            )

        found, older = self.find_parent(), (self.path / EARLIER_DIR).glob(f"*/{EVENTS_FILE}")
        folders = [log.parent for log in sorted(older, key=lambda log: -log.stat().st_mtime)]
        for copy in filter(is_restored_copy, (self.path / EARLIER_DIR).glob("*")):  # it is no run, and ages none
            folders = [folder for folder in folders if folder != copy]
            shutil.rmtree(copy / STATE_DIR, ignore_errors=True)
        age = 0  # in runs that have trained
        for folder in (folder for folder in folders if folder.name not in (self.plan.name, self.settings.salvages)):
            age += (folder / FINAL_FILE).exists() or any(folder.glob(f"{STATE_DIR}/{CHECKPOINTS_DIR}/*"))
            if age >= MODELS_KEPT or (folder / FINAL_FILE).exists():
                with suppress(OSError):
                    (folder / STATE_DIR / ROWS_FILE).replace(folder / ROWS_FILE)
                shutil.rmtree(folder / STATE_DIR, ignore_errors=True)
                if not may_be_parent(folder / AVERAGE_FILE):
                    (folder / AVERAGE_FILE).unlink(missing_ok=True)
            if age >= MODELS_KEPT and not may_be_parent(folder / FINAL_FILE):
                for name in (FINAL_FILE, SITE_MODEL_FILE, ROWS_FILE):
                    (folder / name).unlink(missing_ok=True)


@contextmanager
def _private_umask() -> Iterator[None]:
    earlier = os.umask(0o077)
    try:
        yield
    finally:
        os.umask(earlier)


def file_digest(path: Path) -> str:
    digest = blake3()
    with path.open("rb") as file:  # in a mapped file, a bad sector would kill the process
        while block := file.read(1 << 20):
            digest.update(block)
    return digest.hexdigest()


def holds(path: Path, digest: str) -> bool | None:
    """Whether that is the file's digest. None if it cannot be read, as where a site has the operator's home too."""
    try:
        return _holds(path, digest)
    except OSError:
        return None


def _holds(path: Path, digest: str) -> bool:
    return path.is_file() and _digest_at(path, path.stat().st_ctime_ns) == digest


@lru_cache
def _digest_at(path: Path, changed_ns: int) -> str:
    """A site looks for its parent again and again, among files of a model's size."""
    return file_digest(path)


def _readable(path: Path, version: int) -> Path:
    if (found := read_json(path, Versioned, _COPY_AGAIN).version) > version:
        raise BadInput(
            f"{path} is in format {found}, and this skerry reads up to format {version}; "
            "install the same version of skerry where you provision and on the sites"
        )
    return path
