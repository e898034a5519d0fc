"""Which run and site a folder's state belongs to, so that no site takes another's votes for its own.

The record is kept twice, in the state folder and beside it, each with a checksum, and every start writes both again.
If neither can be read, the state is nobody's. It then makes way like an earlier run's, and the site goes on as one that
has lost its disk.
"""

import secrets
from pathlib import Path

import msgspec
from blake3 import blake3
from msgspec import Struct

from skerry.errors import BadInput
from skerry.storage.files import write_atomically

STATE_DIR = "state"
EARLIER_DIR = "earlier"
_FILE = "occupant.json"


class StateOwner(Struct, frozen=True):
    run: str
    plan: str
    site: str

    @property
    def checksum(self) -> str:
        return blake3(msgspec.json.encode(self)).hexdigest(8)


class _Checked(Struct):
    checksum: str


def check_owner(folder: Path, newcomer: StateOwner) -> StateOwner | None:
    """The earlier run that must make way for `newcomer`, if any. Refuses what would make a site forget its votes."""
    if (folder / EARLIER_DIR / newcomer.run).exists():
        raise BadInput(
            f'{folder} has moved on from a run called "{newcomer.run}"; give the new run another name in fleet.toml'
        )
    if not (records := [path for path in _records(folder) if path.exists()]):
        return None
    nobody = StateOwner(f"unknown-{secrets.token_hex(4)}", "", newcomer.site)
    owner = next(filter(None, map(_read, records)), nobody)
    if owner.site != newcomer.site:
        raise BadInput(f'{folder} holds the state of "{owner.site}"; put "{newcomer.site}" in a folder of its own')
    if owner.run == newcomer.run and owner.plan != newcomer.plan:
        raise BadInput(
            f'{folder} has begun the run "{owner.run}" under another plan. Undo the change to the fleet to go on '
            "with it, or give the run a new name in fleet.toml to start afresh"
        )
    return None if owner == newcomer else owner


def record_owner(folder: Path, owner: StateOwner) -> None:
    for path in _records(folder):
        write_atomically(path, msgspec.json.encode({**msgspec.structs.asdict(owner), "checksum": owner.checksum}))


def _records(folder: Path) -> tuple[Path, Path]:
    """The first record counts, since it goes wherever the state goes."""
    return folder / STATE_DIR / _FILE, folder / _FILE


def _read(path: Path) -> StateOwner | None:
    try:
        text = path.read_bytes()
        owner, checked = msgspec.json.decode(text, type=StateOwner), msgspec.json.decode(text, type=_Checked)
    except (OSError, UnicodeDecodeError, msgspec.DecodeError):
        return None
    return owner if checked.checksum == owner.checksum else None
