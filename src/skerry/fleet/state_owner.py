"""Which run and site a folder's files belong to, so that no site takes another's votes for its own.

The record is kept twice, each with a checksum. The one in the state folder speaks for that folder, and the one beside
it for the log, the status and the models. They differ once a backup has been restored in part. Where one is damaged
the other speaks for both. If both are, the files are nobody's, and make way like an earlier run's.
"""

import math
import secrets
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import NamedTuple, Self

import msgspec
from blake3 import blake3
from msgspec import Struct

from skerry.errors import BadInput, WrongCopy
from skerry.formats.plan import FIRST_STAMPED_VERSION, Plan
from skerry.storage.files import write_atomically

STATE_DIR = "state"
CHECKPOINTS_DIR = "checkpoints"  # in the state
EARLIER_DIR = "earlier"
KEPT_DIR = "kept"  # of rows from earlier months. It belongs to no one run
EVENTS_FILE = "events.jsonl"
STATUS_FILE = "status.json"
AVERAGE_FILE = "average.safetensors"
FINAL_FILE = "final.safetensors"
SITE_MODEL_FILE = "site.safetensors"
ROWS_FILE = "rows.json"  # in the state, and then beside the model for as long as that is kept
RUN_FILES = STATE_DIR, FINAL_FILE, AVERAGE_FILE, SITE_MODEL_FILE, STATUS_FILE, EVENTS_FILE
WAITING_PHASES = "catching_up", "waiting_for_start", "waiting_for_model"  # none of which shows that a run has begun
_FILE = "occupant.json"


class Dates(Struct, frozen=True):
    """A run's, by the operator's clock."""

    provisioned_unix_s: float
    start_unix_s: float
    deadline_unix_s: float


class StateOwner(Struct, frozen=True, omit_defaults=True):
    run: str
    plan: str
    site: str
    is_stamped: bool = False  # a run of format 1 or 2 goes on storing what its own release can read
    dates: Dates | None = None

    @classmethod
    def of(cls, plan: Plan, digest: str, site: str, provisioned_unix_s: float) -> Self:
        dates = Dates(provisioned_unix_s, plan.start_unix_s, plan.start_unix_s + plan.duration_s)
        return cls(plan.name, digest, site, plan.version >= FIRST_STAMPED_VERSION, dates)

    @property
    def stamp(self) -> str:
        """What its databases, checkpoints and records carry, so that each tells by itself whose it is."""
        return f"{self.plan} {self.site}" if self.is_stamped else ""

    @property
    def checksum(self) -> str:
        return blake3(msgspec.json.encode(self)).hexdigest(8)

    def is_same(self, other: "StateOwner | None") -> bool:
        return other is not None and (self.plan, self.site) == (other.plan, other.site)


class Owners(NamedTuple):
    state: StateOwner
    rest: StateOwner


class _Checked(Struct):
    checksum: str


def check_owner(folder: Path, newcomer: StateOwner) -> StateOwner | None:
    """A run that must make way for `newcomer`, if any. Refuses what would end a live run, or forget votes."""
    owners = read_owners(folder, newcomer.site)
    kept = folder / EARLIER_DIR / newcomer.run
    moved_on = BadInput(
        f'{folder} has moved on from a run called "{newcomer.run}". Copy the present run\'s bundle there again, '
        "or give a new run another name in fleet.toml"
    )
    if owners and any(map(newcomer.is_same, owners)):
        if (kept / FINAL_FILE).exists() and clash(kept, folder, RUN_FILES):  # a backup brought its bundle back too
            raise moved_on
    else:
        present = owners.rest if owners else None
        if _is_used(kept) and not _may_resume(kept, newcomer, present):
            raise moved_on
        if owners:
            _check_succession(folder, owners, newcomer, is_kept=_is_used(kept))
    return next((owner for owner in owners or () if not newcomer.is_same(owner)), None)


def has_begun_in(folder: Path) -> bool:
    """By what the site has stored, and not by a clock."""
    has_model = any((folder / name).exists() for name in (AVERAGE_FILE, FINAL_FILE))
    if has_model or any((folder / STATE_DIR / CHECKPOINTS_DIR).glob("*")):
        return True
    try:
        return msgspec.json.decode((folder / STATUS_FILE).read_bytes())["site"]["phase"] not in WAITING_PHASES
    except (OSError, ValueError, msgspec.DecodeError, LookupError, TypeError) as error:
        return not isinstance(error, FileNotFoundError)


def read_owners(folder: Path, site: str) -> Owners | None:
    """None if no node has run in it. A read error is raised, unless the other record is sound."""
    found: list[StateOwner] = []
    problems: list[Exception] = []
    for path in (folder / STATE_DIR / _FILE, folder / _FILE):
        try:
            found.append(_read(path))
        except (FileNotFoundError, NotADirectoryError):
            continue
        except (OSError, UnicodeDecodeError, msgspec.DecodeError) as error:
            problems.append(error)
    if not found and problems:
        if unread := [problem for problem in problems if isinstance(problem, OSError)]:
            raise unread[0]
        found.append(StateOwner(f"unknown-{secrets.token_hex(4)}", "", site))
    return Owners(found[0], found[-1]) if found else None


def record_owner(folder: Path, owner: StateOwner, between: Callable[[], None] = lambda: None) -> None:
    """`between` comes before the second record, which makes the state folder if there is none."""
    _write(folder, owner)
    between()
    _write(folder / STATE_DIR, owner)


def _write(folder: Path, owner: StateOwner) -> None:
    """Writes nothing if the record is right, so that a node can start on a full disk."""
    owner = owner if owner.is_stamped else StateOwner(owner.run, owner.plan, owner.site)
    text = msgspec.json.encode({**msgspec.to_builtins(owner), "checksum": owner.checksum})
    try:
        is_right = (folder / _FILE).read_bytes() == text
    except OSError:
        is_right = False
    if not is_right:
        write_atomically(folder / _FILE, text)


def _check_succession(folder: Path, owners: Owners, newcomer: StateOwner, *, is_kept: bool) -> None:
    if all(owner.site != newcomer.site for owner in owners):
        raise BadInput(
            f'{folder} holds the state of "{owners.rest.site}"; put "{newcomer.site}" in a folder of its own'
        )
    for owner in owners:
        if owner.run == newcomer.run:
            if owner.dates and not has_begun_in(folder):
                continue  # it has only waited, under a draft
            raise WrongCopy(
                f'{folder} has begun the run "{owner.run}" under another plan. To go on with it, undo any edit, copy '
                f"its {STATE_DIR}/plan.json to authority/sites-plan.json, and provision again. "
                "Or give the run a new name in fleet.toml to start afresh"
            )
        if newcomer.dates and owner.dates and _is_older(newcomer, owner):
            is_under_way = is_kept and time.time() < newcomer.dates.deadline_unix_s
            if time.time() >= owner.dates.start_unix_s and not is_under_way:
                raise BadInput(
                    f'{folder} is in the run "{owner.run}", and this bundle is for the earlier run "{newcomer.run}". '
                    f'Copy the bundle of "{owner.run}" there again, or provision "{newcomer.run}" again to go back'
                )


def _is_older(one: StateOwner, other: StateOwner) -> bool:
    if not (one.dates and other.dates):
        return False
    is_earlier = one.dates.start_unix_s < other.dates.start_unix_s
    return is_earlier and one.dates.provisioned_unix_s < other.dates.provisioned_unix_s


def _may_resume(kept: Path, newcomer: StateOwner, present: StateOwner | None) -> bool:
    """A run that has its model is not taken up again, unless an older one has pushed it out."""
    owners = read_owners(kept, newcomer.site)
    if not (owners and newcomer.is_same(owners.state)):
        return False
    present_start_s = present.dates.start_unix_s if present and present.dates else -math.inf
    is_pushed_out = newcomer.is_stamped and newcomer.dates is not None and present_start_s < newcomer.dates.start_unix_s
    return is_pushed_out or not (kept / FINAL_FILE).exists()


def _is_used(kept: Path) -> bool:
    return any((kept / name).exists() for name in RUN_FILES)


def clash(one: Path, other: Path, names: Iterable[str]) -> bool:
    return any((one / name).exists() and (other / name).exists() for name in names)


def _read(path: Path) -> StateOwner:
    text = path.read_bytes()
    owner = msgspec.json.decode(text, type=StateOwner)
    if msgspec.json.decode(text, type=_Checked).checksum != owner.checksum:
        raise msgspec.DecodeError("its checksum is wrong")
    return owner
