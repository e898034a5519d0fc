"""Holds the way that a site's own steps take it between two exchanges, its *stride*, to those of its peers.

Two things are compared: how long the stride is, which catches a wrong rate under any optimizer, and how fast it swells
or shrinks the weights along themselves. A site that is beyond its bounds exchanges nothing. If it still is at its next
meeting, it is *held*: it takes back the excess before its weights reach a peer or a checkpoint, and meets tighter
bounds until it has kept them for a few meetings.
"""

import math
from collections import deque
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any

import numpy as np
import torch
from msgspec import Struct
from torch import Tensor

from skerry.learning.gossip.blocks import Block
from skerry.learning.influence.readings import MEETINGS_TO_NAME, RECENT_MEETINGS

LONGER = 4.0  # times the longest stride that any peer has reported
FASTER = 4.0  # times the fastest swelling among recent peers
HELD = 1.5  # in place of both, and against recent peers
STILL_LONGER = 3.0  # a site that stays below this is let go again, since a sound one may well be the fastest
SHORT = 0.05  # of the weights' norm: such a stride does no harm
SLOW = 1e-3  # of the weights' norm, in a step: nor does such a swelling
ALONG = 0.5  # the cosine with the weights from which a stride swells them
STEPS_POWER = 0.75  # steps add up to between their number and its root
STRIKES, MOST_STRIKES = 2, 6


class Stride(Struct, frozen=True, array_like=True):
    """Its sizes are for one step."""

    length: float = 0.0
    swelling: float = 0.0
    is_long: bool = False  # enough to do harm
    is_along: bool = False  # likewise, in the direction of the weights
    shares: bytes = b""  # of the length, by block, in 255ths. None from a site whose length is not bound
    longest: float = 0.0  # of the site's strides that a peer has accepted


class Strides:
    """Without `bounds_length` only swelling is held, for a site whose gradients are held instead."""

    def __init__(self, blocks: Sequence[Block], *, bounds_length: bool) -> None:
        self._bounds_length = bounds_length
        self._starts = {block: block.matrix().clone() for block in blocks}
        self._heard: deque[Stride] = deque(maxlen=RECENT_MEETINGS)
        self._longest = self._own_longest = 0.0
        self._strikes = self._takings = 0
        self._steps = self._measured_steps = 0
        self._sums = np.zeros((len(blocks), 3))  # the stride's square, its product with the start, the start's square
        self._taken: str | None = None  # what has been taken back since the last meeting
        self.own = Stride()
        self.suspicion: str | None = None

    def after_step(self) -> None:
        self._steps += 1
        if self.is_held:
            self.hold()

    def excuse(self, block: Block, move: Tensor, times: float) -> None:
        """A move that the site makes for the fleet's sake, and that its peers cancel."""
        self._starts[block].add_(move, alpha=times)

    def restart(self) -> None:
        """The weights have been replaced."""
        for block, start in self._starts.items():
            start.copy_(block.matrix())
        self._steps = self._measured_steps = 0

    @contextmanager
    def gossiping(self) -> Iterator[None]:
        """Steps that were taken during the exchange are held too. If they are still astray, they count again."""
        self.hold()
        moves = [block.matrix() - start for block, start in self._starts.items()] if self._is_astray else []
        yield
        if not moves:
            self._own_longest = max(self._own_longest, self.own.length)
            return self.restart()
        for (block, start), move in zip(self._starts.items(), moves, strict=True):
            start.copy_(block.matrix() - move)

    def meet(self, peer: Stride) -> bool:
        """Whether the two sites may exchange."""
        self._measure()
        known = [each for each in (self.own, *self._heard) if each.length]
        is_peer_astray = bool(known) and (self._is_too_long(peer, known) or _swells(peer, known))
        if (
            len(peer.shares) in (0, len(self._starts))
            and peer.length > 0
            and math.isfinite(peer.length + peer.swelling + peer.longest)
        ):
            self._heard.append(peer)
            self._longest = max(self._longest, peer.longest if peer.shares else 0.0)
        if self._steps and not self._taken:
            self._strikes = self._strikes + 1 if self._is_astray else max(self._strikes - 1, 0)
        self.hold()
        if how := self._taken:
            self._strikes, self._takings, self._taken = MOST_STRIKES, self._takings + 1, None
            if self._takings >= MEETINGS_TO_NAME:
                self.suspicion = f"its steps {how}. The excess was taken back. Check its optimizer, machine and code"
        elif not self.is_held:  # as a site with unusual rows is, once the model has learned them
            self._takings, self.suspicion = 0, None
        return not (self._is_astray or is_peer_astray)

    def hold(self) -> None:
        """Does nothing but measure, unless the site is held."""
        self._measure()
        if not (self.is_held and self._is_astray):
            return
        if self._has_swollen:
            self._taken = "made its weights swell or shrink far faster than its peers' did"
            self._undo_swelling()
        if self._runs_ahead:
            if self.own.length > STILL_LONGER * max(_lengths(self._heard), default=0.0):
                self._taken = "were far longer than its peers'"
            self._shorten()

    def finish(self) -> None:
        """No meeting is left that could clear a last stride, and it would go into the average."""
        self._measure()
        if self._is_astray:
            self._strikes = MOST_STRIKES
            self.hold()

    def rest(self) -> None:
        self._starts = {}

    def state_dict(self) -> dict[str, Any]:
        heard = [[each.length, each.swelling, list(each.shares)] for each in self._heard]
        numbers = [self._longest, self._own_longest, self._strikes, self._takings]
        return {"heard": heard, "numbers": numbers, "reason": self.suspicion}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self._heard.extend(Stride(length, swelling, shares=bytes(each)) for length, swelling, each in state["heard"])
        (self._longest, self._own_longest, self._strikes, self._takings), self.suspicion = (
            state["numbers"],
            state["reason"],
        )

    @property
    def is_held(self) -> bool:
        return self._strikes >= STRIKES

    @property
    def _is_astray(self) -> bool:
        return bool(self._steps and self._heard) and (self._has_swollen or self._runs_ahead)

    @property
    def _has_swollen(self) -> bool:
        if self.is_held:
            return self.own.swelling > max(SLOW, HELD * max(each.swelling for each in self._heard))
        return _swells(self.own, self._heard)

    @property
    def _runs_ahead(self) -> bool:
        if self.is_held and self._bounds_length and (lengths := _lengths(self._heard)):
            return self.own.length > HELD * max(lengths)
        return self._is_too_long(self.own, self._heard)

    def _is_too_long(self, stride: Stride, others: Sequence[Stride]) -> bool:
        longest = max(self._longest, *_lengths(others), 0.0)
        return bool(stride.shares) and stride.is_long and stride.length > LONGER * longest > 0

    def _undo_swelling(self) -> None:
        for (block, start), (_, product, square) in zip(self._starts.items(), self._sums.tolist(), strict=True):
            growth = product / square if square else 0.0
            block.add(block.matrix() if growth > 0 else start, -growth / (1 + max(growth, 0)))
        self._measure(again=True)

    def _shorten(self) -> None:
        """Each block's stride, to no more than its usual length among recent peers."""
        heard = [each.length * np.array(list(each.shares)) / 255 for each in self._heard if each.shares]
        usual = np.median(heard, axis=0) if heard else np.full(len(self._starts), self._longest)
        lengths = np.sqrt(self._sums[:, 0]) / self._steps**STEPS_POWER
        for (block, start), length, most in zip(self._starts.items(), lengths.tolist(), usual.tolist(), strict=True):
            if length > most:
                block.add(start - block.matrix(), 1 - most / length)
        self._measure(again=True)

    def _measure(self, *, again: bool = False) -> None:
        if not self._starts or (self._steps == self._measured_steps and not again):
            return
        self._measured_steps = self._steps
        for sums, (block, start) in zip(self._sums, self._starts.items(), strict=True):
            move, first = (block.matrix() - start).flatten(), start.flatten()
            with torch.autocast(move.device.type, enabled=False):
                sums[:] = torch.stack([move.dot(move), move.dot(first), first.dot(first)]).tolist()
        if not np.isfinite(self._sums).all():
            return
        moved, product, square = self._sums.sum(0).tolist()
        swelling = abs(math.log(max(1 + product / square, 1e-6))) / self._steps if square else 0.0
        shares = np.rint(255 * np.sqrt(self._sums[:, 0] / (moved or 1))).astype(np.uint8)
        self.own = Stride(
            math.sqrt(moved) / self._steps**STEPS_POWER,
            swelling,
            is_long=moved > SHORT**2 * square,
            is_along=swelling > SLOW and product * product > ALONG**2 * moved * square,
            shares=shares.tobytes() if self._bounds_length else b"",
            longest=self._own_longest,
        )


def _lengths(strides: Sequence[Stride]) -> list[float]:
    """A task's rate has its own warm-up and tail, so it says nothing of a loop's."""
    return [each.length for each in strides if each.shares]


def _swells(stride: Stride, others: Sequence[Stride]) -> bool:
    return stride.is_along and stride.swelling > FASTER * max(each.swelling for each in others)
