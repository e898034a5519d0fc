"""Keeps a site's `PassRecord`, so that a restart does not let rows judge that the passes have left out."""

from contextlib import suppress

import msgspec

from skerry.daemon.folder import StateFolder
from skerry.fleet.bundle import Bundle
from skerry.passes.judge.pass_record import PassRecord
from skerry.storage.files import write_atomically
from skerry.storage.patience import patiently


def read_record(bundle: Bundle) -> PassRecord:
    with suppress(OSError, msgspec.DecodeError):
        stored = patiently(StateFolder(bundle.state_dir).left_out.read_bytes)
        plan, record = msgspec.json.decode(stored, type=tuple[str, PassRecord])
        if plan == bundle.plan.digest:
            return record
    return PassRecord()


def write_record(bundle: Bundle, record: PassRecord) -> None:
    """A site that was never left out writes nothing."""
    if record.finding:
        with suppress(OSError):
            write_atomically(StateFolder(bundle.state_dir).left_out, msgspec.json.encode((bundle.plan.digest, record)))
