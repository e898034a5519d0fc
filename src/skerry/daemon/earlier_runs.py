"""Telling an earlier run's latecomers and observer its result, after this site has moved on to the next run.

The answers come from that run's piece store in `earlier/`, which is only read. This site is no longer a member of that
run's cell, so it abstains from every vote and keeps nothing. The bytes are charged to the present run.
"""

import asyncio
import math
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec

from skerry.budget.meter import Purpose
from skerry.daemon.folder import StateFolder
from skerry.daemon.inspection import answer_inspection
from skerry.daemon.router import decode_request
from skerry.daemon.snapshot import read_snapshot
from skerry.errors import BadInput
from skerry.fleet.bundle import FINAL_FILE, STATUS_FILE
from skerry.fleet.state_owner import EARLIER_DIR, STATE_DIR, read_owners
from skerry.formats import messages as m
from skerry.formats.chunks import CHUNKS_PREFIX
from skerry.formats.plan import OBSERVER
from skerry.formats.series import DECISIONS, SEAL, TOTALS_PREFIX, piece_key
from skerry.merge.pieces.resume import shorten
from skerry.net.transport import Handler, Parcel
from skerry.storage.sqlite import read_values
from skerry.tensors.files import read_manifest

FINISHED = m.Standing(averaged=True, sealed=True)


def earlier_handlers(bundle_path: Path, site: str) -> dict[str, Handler]:
    """A handler for each run that this site finished and still has the state of, by the digest of its plan."""
    handlers: dict[str, Handler] = {}
    for final_path in sorted(bundle_path.glob(f"{EARLIER_DIR}/*/{FINAL_FILE}")):
        piece_db = StateFolder(final_path.parent / STATE_DIR).piece_db
        with suppress(BadInput, OSError):
            owners = read_owners(final_path.parent, site) if piece_db.exists() else None
            if owners and (manifest := read_manifest(final_path)) and manifest.plan == owners.state.plan:
                handler = partial(_receive, piece_db, owners.state.stamp, final_path.with_name(STATUS_FILE))
                handlers.setdefault(manifest.plan, handler)
    return handlers


async def _receive(piece_db: Path, stamp: str, status_path: Path, peer: int, payload: bytes) -> Parcel:
    answer: object = None
    bulk = False
    match request := decode_request(payload):
        case m.Hello():
            answer = FINISHED
        case m.Join() | m.Witness() | m.Prepare() | m.Accept():
            answer = m.Vote(False, 0, {})
        case m.Finish():
            answer = m.FinishReply(math.inf, None, phase="finished")
        case m.Trade():
            answer = m.Trade(request.held)  # it needs no more orders
        case m.AskOpinion():
            answer = m.Opinion(None, overdue=False, holding=False)
        case m.Keep():
            answer = m.Kept(willing=False)
        case m.Inspect() if snapshot := await asyncio.to_thread(read_snapshot, status_path):
            answer = answer_inspection(request, lambda: snapshot)
        case m.Pull():
            is_bulk = request.series.startswith((TOTALS_PREFIX, CHUNKS_PREFIX))
            is_result = is_bulk or request.series in (DECISIONS, SEAL)
            pieces = await asyncio.to_thread(_read, piece_db, stamp, request) if is_result else {}
            answer, bulk = m.Pieces(pieces, False, FINISHED), is_bulk and bool(pieces)
    purpose = Purpose.EARLIER_OBSERVER if peer == OBSERVER and bulk else Purpose.EARLIER_RUN
    return Parcel(msgspec.msgpack.encode(answer), purpose, bulk, m.Urgency.RESTORING)


def _read(piece_db: Path, stamp: str, request: m.Pull) -> dict[int, bytes]:
    try:
        stored = read_values(piece_db, [piece_key(request.series, piece) for piece in request.pieces], stamp)
    except (OSError, BadInput):  # an operator may delete the earlier run's state at any time
        return {}
    return shorten({piece: data for piece, data in zip(request.pieces, stored, strict=True) if data}, request.begun)
