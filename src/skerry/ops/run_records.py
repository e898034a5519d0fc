"""What stays beside the fleet file: the authority's key, and every plan that was ever provisioned.

`runs/NAME.json` is what the run of that name was last provisioned with. A plan that another takes the place of moves
to `plans/NAME/DIGEST.json`.
"""

import time
from dataclasses import dataclass
from pathlib import Path
from typing import Self

import msgspec
from msgspec import Raw, Struct

from skerry.errors import BadInput
from skerry.fleet.bundle import IDENTITY_DIR, SITES_DIR, ParentFile
from skerry.fleet.config import Fleet, Start
from skerry.formats.documents import read_file
from skerry.formats.migration import decode_plan
from skerry.formats.plan import Plan
from skerry.formats.target_range import TargetRange
from skerry.net.tls.identity import AUTHORITY_FILE, FLEET_FILE, Authority
from skerry.planning.request import PlanRequest
from skerry.storage.files import write_atomically

AUTHORITY_DIR = "authority"
UNKNOWN_DELAY_S = -1.0  # of a record that was made from bundles: a plan does not show how its start was given


class Inputs(Struct, frozen=True):
    """What bundles carry of a run besides its plan, its addresses and its keys."""

    task: str
    task_files: dict[str, bytes]
    data: dict[str, str]  # by site
    parent: ParentFile | None
    columns: list[str] | None = None
    salvages: tuple[str, str] | None = None  # the name of the stuck run, and its plan's digest
    places: dict[str, tuple[int, int]] = {}  # each site's index in that run, and the number of its sites
    gone: tuple[int, ...] = ()  # the indexes there of the sites that are left out
    target_range: TargetRange = None
    revision: int = 0  # these two are as in a bundle's `Settings`
    installed_task: str = ""
    loaded: list[str] = []  # those of `task_files` that the task has loaded without an import statement
    release: str = ""  # that provisioned them. Recorded from 0.15.0 on

    def has_task_of(self, today: Self) -> bool:
        is_same = (self.installed_task, self.target_range) == (today.installed_task, today.target_range)
        return is_same and self.task_files == today.task_files


@dataclass(frozen=True)
class Record:
    plan: Plan
    delay_s: float | None  # if the start was given as a delay
    request: PlanRequest
    inputs: Inputs | None = None  # releases before 0.4.0 kept none

    @property
    def may_have_begun(self) -> bool:
        return self.plan.start_unix_s <= time.time()

    def starts_at(self, start: Start) -> bool:
        """A start such as "in 10 min" counts from the first time."""
        return start.unix_s == self.plan.start_unix_s or (start.delay_s is not None and start.delay_s == self.delay_s)


class _Stored(Struct):
    plan: Raw
    delay_s: float | None
    request: PlanRequest
    inputs: Inputs | None = None


def authority_folder(fleet: Fleet) -> Path:
    """It serves every run of the fleet, and lies outside all that is copied to sites."""
    return fleet.path.parent / AUTHORITY_DIR


def open_authority(fleet: Fleet, out: Path) -> Authority:
    """Founds one only for a new fleet. Keys from a second authority would be refused by every site of the first."""
    folder = authority_folder(fleet)
    issued = [
        path.parent for place in ("*", f"{SITES_DIR}/*") for path in out.glob(f"{place}/{IDENTITY_DIR}/{FLEET_FILE}")
    ]
    traces = [identity.parent for identity in issued] + list(folder.glob("runs/*.json"))
    if traces and not (folder / AUTHORITY_FILE).exists():
        raise BadInput(
            f"{traces[0]} shows that this fleet has an authority, but {folder / AUTHORITY_FILE} is missing. Restore "
            f"{folder} from your backup. To found a new fleet, whose keys no present site accepts, "
            "move that folder away and choose an empty --out"
        )
    authority = Authority(folder)
    if foreign := [identity.parent for identity in issued if not authority.recognises(identity)]:
        raise BadInput(
            f"--out: {foreign[0]} has keys from another authority than {folder}. "
            "Put that fleet's authority there, or choose an empty --out"
        )
    return authority


def record_run(fleet: Fleet, record: Record) -> None:
    name = record.plan.name
    if (last := last_record(fleet, name)) and last.plan != record.plan:
        _write(_plans_folder(fleet, name) / f"{last.plan.digest}.json", last)
    _write(_path(fleet, name), record)
    (authority_folder(fleet) / ".gitignore").write_text("*\n")


def last_record(fleet: Fleet, name: str | None = None) -> Record | None:
    """Of the fleet file's run, unless another is named."""
    path = _path(fleet, name or fleet.run.name)
    return read_file(path, _decode) if path.exists() else None


def last_records(fleet: Fleet) -> list[Record]:
    """Of each of the fleet's runs."""
    return [read_file(path, _decode) for path in authority_folder(fleet).glob("runs/*.json")]


def earlier_records(fleet: Fleet, name: str) -> list[Record]:
    """Of the other plans that this run has had, the latest first."""
    paths = sorted(_plans_folder(fleet, name).glob("*.json"), key=lambda path: -path.stat().st_mtime_ns)
    return [read_file(path, _decode) for path in paths]


def _write(path: Path, record: Record) -> None:
    stored = _Stored(Raw(msgspec.json.encode(record.plan)), record.delay_s, record.request, record.inputs)
    write_atomically(path, msgspec.json.encode(stored))


def _decode(text: bytes) -> Record:
    stored = msgspec.json.decode(text, type=_Stored)
    return Record(decode_plan(bytes(stored.plan)), stored.delay_s, stored.request, stored.inputs)


def _path(fleet: Fleet, name: str) -> Path:
    return authority_folder(fleet) / "runs" / f"{name}.json"


def _plans_folder(fleet: Fleet, name: str) -> Path:
    return authority_folder(fleet) / "plans" / name
