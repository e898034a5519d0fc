"""From a site's weights to pieces, from pieces to sums, and from the finished sums to the final model.

Every step after `encode` is a pure function of its arguments, so any site may redo any sum. docs/formats.md specifies
the bytes and the arithmetic.
"""

from collections.abc import Sequence
from contextlib import suppress

import msgspec
import numpy as np

from skerry.formats.layout import Layout
from skerry.formats.plan import PLAN_VERSION, Plan
from skerry.tensors.band import Band
from skerry.tensors.decay import evened
from skerry.tensors.fidelity import Unfit, check_decoded, check_start, coarsest_step, needed_step
from skerry.tensors.floats import ChangeBand, ValueBand
from skerry.tensors.grid import GridBand
from skerry.tensors.grid_v1 import GridBandV1
from skerry.tensors.masks import undecayed
from skerry.tensors.planes import MalformedPiece, Segment
from skerry.tensors.rounding import Rounding
from skerry.tensors.sizes import Sizes, split
from skerry.tensors.state import State

# A light site may round as one so many times its weight would, and no more: the heavy ones may be missing from the sum.
# Before version 3 no sum may be rounded, so the lightest site sets its size.
_MOST_COARSENING, _MOST_COARSENING_BEFORE_3 = 2, 8
_MOST_OVERFLOW, _OVERFLOW_BYTES = 1.25, 1000  # of its room, for a contribution whose tensors all need their least bits
_ENCODER = msgspec.msgpack.Encoder()
_DECODER = msgspec.msgpack.Decoder(list[Segment])


class Codec:
    """Safe to share between threads. Whatever reads a piece raises `MalformedPiece` if it is not one."""

    def __init__(
        self,
        layout: Layout,
        bits: float | None,
        pieces: int,
        *,
        limit_bytes: int | None = None,
        version: int = PLAN_VERSION,
    ) -> None:
        self.layout = layout
        self.pieces = pieces
        self.sizes = Sizes(layout, bits, pieces)
        bands = split(layout, bits)
        self._limit_bytes = limit_bytes or self.sizes.contribution_bytes
        self._bits, self._coarsening = bits or 0.0, _MOST_COARSENING if version >= 3 else _MOST_COARSENING_BEFORE_3
        self._grid: GridBand | GridBandV1 | None = None
        if bands.grid:
            self._grid = GridBandV1(bands.grid, pieces) if version == 1 else GridBand(bands.grid, pieces, version >= 3)
        self._exact = [ValueBand(tensors, pieces, dtype) for dtype, tensors in sorted(bands.values.items())]
        if bands.changes:
            self._exact.append(ChangeBand(bands.changes, pieces))
        self._bands: list[Band] = [*self._exact, self._grid] if self._grid else [*self._exact]

    @staticmethod
    def of(plan: Plan) -> "Codec":
        merge = plan.merge
        return Codec(plan.layout, merge.bits, merge.pieces, limit_bytes=merge.contribution_bytes, version=plan.version)

    def encode(self, state: State, initial: State, weight: int, typical_weight: float, seed: int) -> list[bytes]:
        """Freeze a contribution. Rounding errors cancel best if the sites pass consecutive numbers as `seed`.

        Raises `Unfit` rather than give pieces that would not decode to this state, or that no sum could take.
        """
        for tensor in self.layout.tensors:
            check_start(tensor, state[tensor.name], initial[tensor.name])
        bands = [band.encode(state, initial) for band in self._exact]
        for band, segments in zip(self._exact, bands, strict=True):
            _check(band, segments, weight, state, initial, {})
        if self._grid:
            exact_bytes = sum(len(segment.body) for segments in bands for segment in segments)
            # Large integer buffers are planned as unchanged. If they have changed, the weights must not starve.
            room_bytes = self._limit_bytes - self.sizes.framing_bytes - min(exact_bytes, self.sizes.exact_bytes)
            grid_weight = min(max(weight, typical_weight), self._coarsening * weight)
            if isinstance(self._grid, GridBand):
                bands.append(self._rounded(self._grid, state, initial, weight, grid_weight, room_bytes, seed))
            else:
                bands.append(self._grid.encode(state, initial, weight, grid_weight, room_bytes, seed))
        return [_ENCODER.encode([segments[piece] for segments in bands]) for piece in range(self.pieces)]

    def add_parts(self, piece: int, parts: Sequence[bytes], weights: Sequence[int]) -> bytes:
        """A cell's sum of one piece of its contributions, given in the manifest's order. There may be none."""
        return _ENCODER.encode([band.add_parts(piece, segments, weights) for band, segments in self._by_band(parts)])

    def add_sums(self, piece: int, sums: Sequence[bytes], total_weight: int) -> bytes:
        """The finished piece, from every cell's sum of it in the cells' order."""
        return _ENCODER.encode([band.add_sums(piece, segments, total_weight) for band, segments in self._by_band(sums)])

    def assemble(self, totals: Sequence[bytes], total_weight: int, initial: State) -> State:
        if len(totals) != self.pieces:
            raise MalformedPiece(f"expected {self.pieces} pieces, not {len(totals)}")
        state = dict(initial)
        for index, band in enumerate(self._bands):
            state |= band.assemble((self._decode(total)[index] for total in totals), total_weight, initial)
        return {tensor.name: state[tensor.name] for tensor in self.layout.tensors}

    def _rounded(
        self, band: GridBand, state: State, initial: State, weight: int, grid_weight: float, room_bytes: int, seed: int
    ) -> list[Segment]:
        """Where the state does not fit as it is, its decay is evened out, and its steps may be coarser than planned."""
        most_bytes = _MOST_OVERFLOW * room_bytes + _OVERFLOW_BYTES

        def checked(state: State, *, is_short: bool) -> list[Segment]:
            tensors = [(tensor, state[tensor.name], initial[tensor.name]) for tensor in band.tensors]
            planned = [coarsest_step(*each, self._bits) for each in tensors]
            allowed = [needed_step(*each, self._bits) for each in tensors] if is_short else planned
            rounding = Rounding(band, state, initial, seed, allowed)
            segments, taken = rounding.segments(weight, grid_weight, room_bytes, most_bytes)
            del rounding  # which holds as much as the model
            steps = np.clip(taken, planned, allowed).tolist()
            _check(
                band, segments, weight, state, initial, {t.name: s for t, s in zip(band.tensors, steps, strict=True)}
            )
            return segments

        state = {tensor.name: undecayed(state[tensor.name], initial[tensor.name]) for tensor in band.tensors}
        with suppress(Unfit):
            return checked(state, is_short=False)
        state = {tensor.name: evened(tensor, state[tensor.name], initial[tensor.name]) for tensor in band.tensors}
        return checked(state, is_short=True)

    def _by_band(self, pieces: Sequence[bytes]) -> list[tuple[Band, list[Segment]]]:
        decoded = [self._decode(piece) for piece in pieces]
        return [(band, [segments[index] for segments in decoded]) for index, band in enumerate(self._bands)]

    def _decode(self, piece: bytes) -> list[Segment]:
        try:
            segments = _DECODER.decode(piece)
        except msgspec.DecodeError as error:
            raise MalformedPiece(str(error)) from error
        if len(segments) != len(self._bands):
            raise MalformedPiece(f"expected {len(self._bands)} segments, not {len(segments)}")
        return segments


def _check(
    band: Band, segments: list[Segment], weight: int, state: State, initial: State, steps: dict[str, float]
) -> None:
    """Takes the contribution through the merge of a fleet in which it is the only one."""
    sums = (band.add_parts(piece, [segment], [weight]) for piece, segment in enumerate(segments))
    totals = segments if steps else (band.add_sums(piece, [each], weight) for piece, each in enumerate(sums))
    decoded = band.assemble(totals, weight, initial)
    for tensor in band.tensors:
        check_decoded(tensor, decoded[tensor.name], state[tensor.name], initial[tensor.name], steps.get(tensor.name))
