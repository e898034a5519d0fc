"""One site's side of gossip: its exchanges with peers, and what it does between them.

An exchange is a generator of byte turns, two from each side. It may be dropped at any turn, and the site may train
meanwhile. The follower moves as it sends the last turn, and the leader when that arrives. The caller sees to it that
the site's own weights are sound before each turn.
"""

from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from functools import partial
from typing import Annotated, Any, cast

import msgspec
import numpy as np
import torch
from msgspec import Meta, Struct
from msgspec.msgpack import encode
from msgspec.structs import astuple, replace
from torch import nn

from skerry.formats.gossip import GossipPlan
from skerry.formats.learning import DEFAULT_LEARNING, LearningSettings
from skerry.learning import coding
from skerry.learning.coding import BadTurn, decode
from skerry.learning.core import Core
from skerry.learning.gossip.blocks import Difference, blocks_of
from skerry.learning.gossip.catch_up import CatchUp, IsQuorum
from skerry.learning.gossip.drift import Drift
from skerry.learning.gossip.model_parts import ModelParts
from skerry.learning.gossip.outer_step import OuterStep
from skerry.learning.gossip.sketch import SketchMethod, Turns
from skerry.learning.gossip.strides import Stride, Strides
from skerry.learning.recipe import Recipe
from skerry.learning.resting import RestingInGossip
from skerry.learning.statistics.buffers import FleetBuffers
from skerry.learning.statistics.shared import SharedStatistic
from skerry.planning.gossip import CATCH_UP_PARTS

__all__ = ["BadTurn", "Greeting", "Mixer", "Turns"]

SILENT_ROUNDS = 8  # after this many without an exchange, momentum fades
LONGEST_MOVE = 4.0  # in lengths of the site's own weights; a peer further away than that is broken
LONGEST_CATCH_UP = 1000.0  # likewise, for a site that may still be at the start
AGE_TICKS = 2**16  # in the training time


class Greeting(Struct, array_like=True, omit_defaults=True):
    """The first turn of either side. A follower declines with an empty `body`."""

    age: Annotated[int, Meta(ge=0, lt=2**32)]
    rows: Annotated[float, Meta(gt=0, lt=1e18)]
    part: Annotated[int, Meta(ge=0, lt=CATCH_UP_PARTS)] | None  # asks for that part of the model instead
    statistics: list[bytes]
    body: bytes = b""
    site: int = 0
    classes: bytes = b""  # the site's own, for a seal from which it may be missing
    stride: Stride = Stride()
    gradients: bytes = b""  # the reading of its gauge
    resting: bytes = b""  # mostly empty, and then left off


def _encoded(greeting: Greeting) -> bytes:
    return encode(greeting if greeting.resting else astuple(greeting)[:-1])


class Tally(Struct):
    mean_rows: float  # of the site and the peers that it has met
    exchanges: int = 0
    last_round: int = 0
    sent_bytes: int = 0


class GossipReport(Struct, frozen=True):
    """What a site's exchanges have measured so far."""

    exchanges: int = 0
    drift: float = 0.0  # the distance to a typical peer, as a share of the distance travelled from the start
    warning: str | None = None  # set while the drift is too large to merge well, and names the remedy


class Mixer:
    """Build it while the model holds the run's initial weights. Call it from one thread, between steps.

    The optimizer, and any of `others`, takes part in exchanges if it is a `SharedStatistic`.
    """

    def __init__(
        self,
        gossip: GossipPlan,
        seed: int,
        model: nn.Module,
        optimizer: torch.optim.Optimizer,
        rows: float,
        others: Iterable[object] = (),
        settings: LearningSettings = DEFAULT_LEARNING,
        *,
        site: int = 0,
        is_quorum: IsQuorum = bool,
    ) -> None:
        self._plan, self._seed, self._optimizer, self._rows = gossip, seed, optimizer, rows
        self._inertia, self._site = settings.inertia, site
        self._statistics = [each for each in (optimizer, *others) if isinstance(each, SharedStatistic)]
        self._gauge = next((each.gauge for each in self._statistics if isinstance(each, Recipe)), None)
        self._buffers = FleetBuffers(model, gossip, rows)
        self._statistics.insert(0, self._buffers)  # first, since a peer with its own loop has none of the others
        self.core = Core(model, gossip.core_values or None, gossip.least_width or None)
        self.core.confine(optimizer)
        self._resting = RestingInGossip(model)
        self._blocks = blocks_of(model, self.core, self._resting.kept) if gossip.rounds else []
        self._drift = Drift(self._blocks)
        self._method = SketchMethod(gossip, self._blocks, self._drift)
        self._model_parts = ModelParts(model, self.core, self._drift.initial)
        self._catch_up = CatchUp(self._model_parts, gossip.rounds, is_quorum)
        self._outer_step = OuterStep(self._blocks, gossip.rounds, settings)
        self.strides = Strides(self._blocks, bounds_length=self._gauge is None)
        self._outer_step.on_correction = self.strides.excuse
        self._tally, self._progress = Tally(float(rows)), 0.0
        self.on_mix: Callable[[int, Greeting], None] = lambda round, peer: None
        self.pass_suspicion: str | None = None  # for the trainer to set, from its aligner
        self.classes: Callable[[], bytes] = bytes

    def weigh(self, rows: float) -> None:
        """Before its first exchange of this start."""
        self._rows = self._buffers.rows = rows
        if not self._tally.exchanges:
            self._tally.mean_rows = float(rows)

    @property
    def age(self) -> float:
        return self._catch_up.age

    @property
    def behind(self) -> bool:
        """While a site is behind, `lead` fetches a part of the peer's model, in any round and from any peer."""
        return self._catch_up.wanted is not None

    @property
    def lacks_model(self) -> bool:
        """It is behind, and has no model of its own to train meanwhile."""
        return self.behind and self._catch_up.lacks

    @property
    def may_contribute(self) -> bool:
        return self.may_contribute_at(self._progress)

    def may_contribute_at(self, clock_progress: float) -> bool:
        return self._catch_up.may_contribute(clock_progress)

    @property
    def typical_weight(self) -> float:
        return self._tally.mean_rows

    @property
    def suspicion(self) -> str | None:
        """Why the site has had to hold itself to its peers."""
        return (self._gauge.suspicion if self._gauge else None) or self.strides.suspicion or self.pass_suspicion

    def report(self) -> GossipReport:
        drift, warning = self._drift.overall(), None
        if self._drift.is_alarming(self._progress):
            warning = (
                f"This site is {drift:.1f} times as far from its peers as from the start, so their average may be "
                "poor. Raise the budget, lower the optimizer's rate, or take fewer steps."
            )
        return GossipReport(self._tally.exchanges, drift, warning)

    def resume(self, progress: float, clock_progress: float | None = None) -> None:
        """Call when training starts or starts again. What was sent since the last checkpoint counts as on plan.

        The two differ where progress is counted in steps.
        """
        self.strides.restart()
        rounds_gone = int(progress * self._plan.rounds)
        self._tally.sent_bytes = max(self._tally.sent_bytes, rounds_gone * self._plan.round_bytes)
        self._catch_up.resume(progress, progress if clock_progress is None else clock_progress)

    def after_step(self, progress: float, *, momentum: bool = True) -> None:
        self._progress = progress
        self.core.after_step()
        self.strides.after_step()
        spent = self._tally.sent_bytes / (self._plan.rounds * self._plan.round_bytes or 1)
        self._buffers.after_step(max(progress, spent))  # they must settle before gossip runs out of bytes
        silence = progress * self._plan.rounds - self._tally.last_round
        self._catch_up.after_step(progress, is_alone=silence > SILENT_ROUNDS)
        trust = max(0.0, min(self._drift.calm(), 2 - silence / SILENT_ROUNDS)) if self._tally.exchanges else 0.0
        rate = float(self._optimizer.param_groups[0].get("lr") or 0)
        self._outer_step.after_step(progress, rate, trust if momentum and not self.strides.is_held else 0.0)

    def finish(self) -> None:
        """Makes the weights those to contribute. No step or exchange may follow."""
        self.strides.finish()
        self._buffers.finish()

    def rest(self) -> None:
        """Frees its copies of the weights, once the last checkpoint is made. No step or exchange may follow."""
        self._outer_step.rest()
        self.strides.rest()
        self._drift.initial.clear()

    def stop(self) -> None:
        """Call when the model goes back to its user."""
        self._buffers.set_owners_training(True)

    def lead(self, round: int) -> Turns:
        if self.behind and (part := self._catch_up.wanted) is not None:
            yield from self._fetch_part(part)
        elif self._blocks and self._left_bytes() >= self._plan.round_bytes:
            yield from self._lead_round(round)

    def follow(self, round: int, opening: bytes) -> Turns:
        peer = self._meet(opening)
        peer_lags = self._catch_up.lags(peer.age / AGE_TICKS, self.age)
        declines = not self._compare(peer) or self.behind
        if peer.part is not None:  # which goes before the site's own rounds, as long as its meter allows
            body = self._charge(self._model_parts.give(peer.part)) if peer_lags and not declines else b""
            yield _encoded(replace(self._greeting(), body=body))
        elif declines or peer_lags or not peer.body or self._left_bytes() < self._plan.round_bytes:
            yield self._send(self._greeting())
        else:
            yield from self._follow_round(round, peer)

    def state_dict(self) -> dict[str, Any]:
        parts = {name: part.state_dict() for name, part in self._parts().items()}
        return {
            "tally": msgspec.to_builtins(self._tally),
            "buffers": self._buffers.state_dict(),
            "strides": self.strides.state_dict(),
            **parts,
            **self._method.state_dict(),
        }

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self._tally = msgspec.convert(state["tally"], Tally)
        if "standing" not in (catch_up := state.get("catch_up", {})):
            catch_up = self._catch_up.migrated(catch_up, self._tally.exchanges)
        if state.keys() == {"tally"}:
            return self._catch_up.load_state_dict(catch_up)
        state = state | {"catch_up": catch_up}
        self._method.load_state_dict(state)
        self._buffers.load_state_dict(state["buffers"])
        if "strides" in state:
            self.strides.load_state_dict(state["strides"])
        for name, part in self._parts().items():
            part.load_state_dict(state[name])

    def _lead_round(self, round: int) -> Turns:
        self.strides.hold()
        self._drift.look(self._tally.exchanges)
        room_bytes = min(self._left_bytes() / max(1.5, self._plan.rounds - round), 2 * self._plan.round_bytes)
        turns = self._method.lead(self._round_seed(round), room_bytes, lambda found: self._mix(round, peer, found))
        if (opening := next(turns, None)) is not None:
            peer: Greeting = self._meet((yield self._send(self._greeting(round), opening)), True)
            if self._compare(peer) and peer.body and not self.behind:
                yield from self._carry_on(turns, peer.body)

    def _follow_round(self, round: int, peer: Greeting) -> Turns:
        greeting = self._greeting(round)  # before the method mixes, which changes the statistics
        turns = self._method.follow(self._round_seed(round), peer.body, partial(self._mix, round, peer))
        heard = yield self._send(greeting, next(turns))
        yield from self._carry_on(turns, heard)

    def _carry_on(self, turns: Turns, heard: bytes) -> Turns:
        with suppress(StopIteration):
            while True:
                heard = yield self._charge(turns.send(heard))

    def _fetch_part(self, part: int) -> Turns:
        peer = self._meet((yield _encoded(self._greeting(part=part))), True)
        longest = LONGEST_CATCH_UP * self._drift.own_length()
        if self.behind and self._catch_up.take(part, peer.site, peer.age / AGE_TICKS, peer.body, longest):
            self._buffers.restart()
            self._outer_step.restart()
            self.strides.restart()
            if self._gauge:
                self._gauge.forgo_first_loss()
            self._drift.look()

    def _mix(self, round: int, peer: Greeting, differences: Sequence[Difference]) -> None:
        """Move towards the peer. The two moves, weighed by the sites' inertias, cancel."""
        if self.behind:  # another exchange may have brought news meanwhile
            return
        self._drift.look(self._tally.exchanges)
        coding.check_length([each.right for each in differences], LONGEST_MOVE * self._drift.own_length())
        pull = 1 / (1 + (self._rows / peer.rows) ** self._inertia)
        for statistic, encoded in zip(self._statistics, peer.statistics, strict=False):
            statistic.merge(encoded, pull)
        with self.strides.gossiping():
            for difference in differences:
                self._outer_step.move(difference, pull)
        self._catch_up.age = max(self._catch_up.age, peer.age / AGE_TICKS)
        self.on_mix(round, peer)
        tally = self._tally
        tally.exchanges, tally.last_round = tally.exchanges + 1, round
        tally.mean_rows += (peer.rows - tally.mean_rows) / (tally.exchanges + 1)

    def _greeting(self, round: int | None = None, part: int | None = None) -> Greeting:
        """Only the greeting of a round carries the shared statistics, and the site's classes and scores."""
        statistics, classes = [], b"" if round is None else self.classes()
        if round is not None:
            room_bytes, seed = self._method.statistics_bytes, self._round_seed(round)
            statistics = [each.encode(room_bytes, np.random.default_rng(seed)) for each in self._statistics]
        greeting = Greeting(int(self.age * AGE_TICKS), self._rows, part, statistics, site=self._site, classes=classes)
        greeting = replace(greeting, resting=self._resting.encode())
        return replace(greeting, stride=self.strides.own, gradients=self._gauge.encode() if self._gauge else b"")

    def _compare(self, peer: Greeting) -> bool:
        """Whether neither site's weights have gone astray."""
        if self._gauge:
            self._gauge.meet(peer.site, peer.gradients)
        return self.strides.meet(peer.stride)

    def _send(self, greeting: Greeting, body: bytes = b"") -> bytes:
        return self._charge(_encoded(replace(greeting, body=body)))

    def _meet(self, turn: bytes, is_answer: bool = False) -> Greeting:
        """For a site that has never trained and has no trainer now, its daemon answers with its bare number."""
        peer: Greeting | int = decode(turn, cast(type, Greeting | int) if is_answer else Greeting)
        if isinstance(peer, int):
            return Greeting(0, self._rows, None, [], site=peer)
        self._resting.meet(peer.resting)
        self._catch_up.compare(peer.age / AGE_TICKS)
        return peer

    def _charge(self, turn: bytes) -> bytes:
        self._tally.sent_bytes += len(turn)
        return turn

    def _left_bytes(self) -> int:
        return self._plan.rounds * self._plan.round_bytes - self._tally.sent_bytes

    def _round_seed(self, round: int) -> int:
        return self._seed % 2**64 << 32 | round % 2**32

    def _parts(self) -> dict[str, Drift | CatchUp | OuterStep]:
        """By their names in a checkpoint."""
        return {"drift": self._drift, "catch_up": self._catch_up, "steering": self._outer_step}
