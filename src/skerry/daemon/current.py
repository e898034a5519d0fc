"""Serves the model so far, which the trainer leaves on the disk, out of the observer's allowance.

All members of a cell have the same one, so each sends only a share. The passes know nothing of this.
"""

import asyncio
import math
import os
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from skerry.budget.meter import Purpose
from skerry.daemon.folder import StateFolder
from skerry.daemon.rounded_model import VALUES_A_PIECE
from skerry.daemon.site import Site
from skerry.errors import BadInput
from skerry.formats.current import Current, Offered
from skerry.formats.messages import Pieces, Pull
from skerry.formats.plan import Plan
from skerry.formats.status import SiteStatus
from skerry.merge.keeping.sender import billed_bytes
from skerry.net.transport import Refusal
from skerry.tensors.codec import Codec
from skerry.tensors.fidelity import Unfit
from skerry.tensors.files import read_metadata, read_state
from skerry.tensors.state import tensors_digest

BITS = [halves / 2 for halves in range(8, 17)]  # a value. With fewer, the file would not score as the model does
SMALL_PIECES, LEAST_VALUES_A_PIECE = 128, 1024  # so that a cell can share a small model too
LOOKS_SHARE = 0.25  # of the allowance, which is left for `status` and `watch`


def read_current(path: Path, plan: Plan) -> Current | None:
    with suppress(OSError, BadInput, KeyError, msgspec.DecodeError):
        return msgspec.json.decode(read_metadata(path)[plan.digest], type=Current)
    return None


def current_codec(plan: Plan, bits: float) -> Codec:
    """Passes move the weights outside the core too."""
    layout = replace(plan.layout, tensors=tuple(replace(each, core=None) for each in plan.layout.tensors))
    pieces = max(layout.size / VALUES_A_PIECE, min(SMALL_PIECES, layout.size / LEAST_VALUES_A_PIECE))
    return Codec(layout, bits, math.ceil(pieces))


class CurrentModel:
    def __init__(self, site: Site, folder: StateFolder, served_bytes: int) -> None:
        self._site, self._folder, self.served_bytes = site, folder, served_bytes
        self._offered = folder.current.with_stem("offered")  # another name for the file, which outlasts the next one
        self._encoded: tuple[str, asyncio.Task[list[bytes]]] | None = None
        self._newest: tuple[int, Current | None] = 0, None

    def newest(self) -> Current | None:
        with suppress(OSError):
            if (written_ns := self._folder.current.stat().st_mtime_ns) != self._newest[0]:
                self._newest = written_ns, read_current(self._folder.current, self._site.plan)
        return None if self._site.ended.is_set() else self._newest[1]

    def added_to(self, status: SiteStatus) -> SiteStatus:
        """A site that is short of room gives up its copies, since the run needs none of them."""
        if any(each.what.startswith("its own disk") for each in status.waiting):
            self.clear_away()
        return replace(status, current=self.newest(), current_bytes=self.served_bytes)

    async def offer(self, begun: str) -> bytes:
        """The newest, unless the site still has the one of that name."""

        def hold() -> Current | None:
            if not ((held := read_current(self._offered, self._site.plan)) and held.name == begun):
                with suppress(OSError):
                    self._offered.unlink(missing_ok=True)
                    os.link(self._folder.current, self._offered)
            return read_current(self._offered, self._site.plan)

        current = None if self._site.ended.is_set() else await asyncio.to_thread(hold)
        passes = max((each.passes for each in (current, self.newest()) if each), default=0)
        return msgspec.msgpack.encode(Offered(self._site.status().phase, current, self._room_bytes(), passes))

    async def answer(self, peer: int, request: Pull) -> Pieces:
        """The first pull has the model rounded, and is `coming` for as long as that takes."""
        site = self._site
        if not self._encoded or self._encoded[0] != request.series:
            if self._encoded and not self._encoded[1].done():
                await asyncio.wait([self._encoded[1]], timeout=site.plan.link.patience_s / 2)
                return Pieces({}, True, site.peers.standing)
            self._encoded = request.series, asyncio.create_task(asyncio.to_thread(self._encode, request.series))
        encoding = self._encoded[1]
        if (await asyncio.wait([encoding], timeout=site.plan.link.patience_s / 2))[1]:
            return Pieces({}, True, site.peers.standing)
        if encoding.exception():
            self._encoded = None
        pieces = {piece: encoding.result()[piece] for piece in request.pieces if piece < len(encoding.result())}
        cost_bytes = int(billed_bytes(site.plan, sum(map(len, pieces.values()))))
        if cost_bytes > self._room_bytes() or site.account.would_stall(cost_bytes, site.plan.link.patience_s):
            return Pieces({}, False, site.peers.standing)
        self.served_bytes += cost_bytes
        return Pieces(pieces, False, site.peers.standing)

    def clear_away(self) -> None:
        self._encoded, self._newest = None, (0, None)
        for path in self._folder.current, self._offered:
            with suppress(OSError):
                path.unlink()

    def _room_bytes(self) -> int:
        ledger, allowed_bytes = self._site.account.ledger, self._site.plan.observer_bytes(self._site.index)
        unused_bytes = int((1 - LOOKS_SHARE) * allowed_bytes) - ledger.by_purpose()[Purpose.OBSERVER]
        return max(0, min(unused_bytes, ledger.bulk_room - ledger.seal_bytes))

    def _encode(self, series: str) -> list[bytes]:
        plan, (name, _, bits) = self._site.plan, series.partition("/")[2].partition("/")
        held, initial = read_current(self._offered, plan), self._folder.initial_weights(plan)
        if not (held and held.name == name and initial and bits in map("{:g}".format, BITS)):
            raise Refusal("it no longer has that model")
        try:
            digest, state = read_metadata(self._offered).get("digest"), read_state(self._offered)
            if tensors_digest(state) != digest or read_current(self._offered, plan) != held:
                raise Refusal("its copy of that model is damaged")
            return current_codec(plan, float(bits)).encode(state, initial, 1, 1, plan.seed)
        except (OSError, BadInput):
            raise Refusal("it cannot read its copy of that model") from None
        except Unfit as error:
            raise Refusal(str(error)) from error
