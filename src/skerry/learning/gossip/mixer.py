"""One site's side of gossip: its exchanges with peers, and what it does between them.

An exchange is a generator of byte turns, two from each side. It may be dropped at any turn, and the site may train
meanwhile. The follower moves as it sends the last turn, and the leader when that arrives. The caller sees to it that
the site's own weights are sound before each turn.
"""

from collections.abc import Generator, Iterable, Sequence
from typing import Annotated, Any, Protocol, runtime_checkable

import msgspec
import numpy as np
import torch
from msgspec import Meta, Struct
from msgspec.msgpack import encode
from torch import nn

from skerry.formats.gossip import GossipPlan
from skerry.learning import coding
from skerry.learning.coding import BadTurn, Values, decode
from skerry.learning.core import Core
from skerry.learning.gossip.allotment import Allotment
from skerry.learning.gossip.blocks import blocks_of
from skerry.learning.gossip.catch_up import CatchUp
from skerry.learning.gossip.drift import Drift
from skerry.learning.gossip.sketch import Along, Basis, Difference, Opening, Sketch
from skerry.learning.gossip.steering import Steering
from skerry.planning.gossip import CATCH_UP_PARTS, GREETING_BYTES

__all__ = ["BadTurn", "Mixer", "SharedStatistic", "Turns"]

Turns = Generator[bytes, bytes, None]

INERTIA = 0.5  # a site resists a pull in proportion to its rows to this power
NEWS_SHARE = 0.06  # of a round's bytes, for each teller
SKETCH_SHARE = 0.9  # of what a site can afford for a round
SILENT_ROUNDS = 8  # after this many without an exchange, momentum fades
LONGEST_MOVE = 4.0  # in lengths of the site's own weights; a peer further away than that is broken
LONGEST_CATCH_UP = 1000.0  # likewise, for a site that may still be at the start


@runtime_checkable
class SharedStatistic(Protocol):
    """Something that learns from its counterparts at other sites, in a few bytes of each exchange."""

    def tell(self, room_bytes: float, random: np.random.Generator) -> bytes:
        """Use that much on average. Both sites of an exchange are handed generators in the same state."""

    def hear(self, told: bytes, pull: float) -> None:
        """`pull` is how far the site moves towards this peer: less than half, if it has more rows."""


class Greeting(Struct, array_like=True):
    """The first turn of either side. A follower declines with an empty `body`."""

    age: Annotated[int, Meta(ge=0, lt=2**32)]
    rows: Annotated[float, Meta(gt=0, lt=1e18)]
    part: Annotated[int, Meta(ge=0, lt=CATCH_UP_PARTS)] | None  # asks for that part of the model instead
    news: list[bytes]
    body: bytes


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
    ) -> None:
        self._plan, self._seed, self._optimizer, self._rows = gossip, seed, optimizer, rows
        self._tellers = [each for each in (optimizer, *others) if isinstance(each, SharedStatistic)]
        self.core = Core(model, gossip.core_values or None)
        self.core.confine(optimizer)
        self._blocks = blocks_of(model, self.core) if gossip.rounds else []
        self._drift, self._allotment = Drift(self._blocks), Allotment(self._blocks)
        self._catch_up = CatchUp(self._drift.initial, gossip.rounds)
        self._steering = Steering(self._blocks, gossip.rounds)
        self._tally, self._progress = Tally(float(rows)), 0.0

    @property
    def behind(self) -> bool:
        """If so, `lead` fetches a part of the peer's model, in any round and from any peer."""
        return bool(self._catch_up.missing)

    @property
    def may_contribute(self) -> bool:
        return not self.behind or self._tally.exchanges > 0

    @property
    def typical_weight(self) -> float:
        return self._tally.mean_rows

    def report(self) -> GossipReport:
        drift, warning = self._drift.overall(), None
        if self._drift.is_alarming(self._progress):
            warning = (
                f"This site is {drift:.1f} times as far from its peers as from the start, so their average may be "
                "poor. Raise the budget, lower the optimizer's rate, or take fewer steps."
            )
        return GossipReport(self._tally.exchanges, drift, warning)

    def resume(self, progress: float) -> None:
        """Call when training starts or starts again. What was sent since the last checkpoint counts as on plan."""
        rounds_gone = int(progress * self._plan.rounds)
        self._tally.sent_bytes = max(self._tally.sent_bytes, rounds_gone * self._plan.round_bytes)
        if not self._catch_up.age:
            self._catch_up.compare(rounds_gone)

    def after_step(self, progress: float) -> None:
        self._progress = progress
        self.core.after_step()
        silence = progress * self._plan.rounds - self._tally.last_round
        trust = max(0.0, min(self._drift.calm(), 2 - silence / SILENT_ROUNDS)) if self._tally.exchanges else 0.0
        self._steering.after_step(progress, float(self._optimizer.param_groups[0].get("lr") or 0), trust)

    def lead(self, round: int) -> Turns:
        if self.behind:
            yield from self._fetch_part()
        elif self._left_bytes() >= self._plan.round_bytes:
            yield from (self._lead_whole if self._plan.method == "whole" else self._lead_sketch)(round)

    def follow(self, round: int, opening: bytes) -> Turns:
        peer = self._meet(opening)
        peer_lags = self._catch_up.lags(peer.age, self._catch_up.age)
        if self.behind or self._left_bytes() < self._plan.round_bytes or peer_lags != (peer.part is not None):
            yield self._greet()
        elif peer.part is not None:
            yield self._greet(self._catch_up.give(peer.part))
        else:
            yield from (self._follow_whole if self._plan.method == "whole" else self._follow_sketch)(round, peer)

    def state_dict(self) -> dict[str, Any]:
        parts = {name: part.state_dict() for name, part in self._parts().items()}
        return {"tally": msgspec.to_builtins(self._tally), **parts}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self._tally = msgspec.convert(state["tally"], Tally)
        for name, part in self._parts().items():
            part.load_state_dict(state[name])

    def _lead_sketch(self, round: int) -> Turns:
        self._drift.look(self._tally.exchanges)
        room_bytes = min(self._left_bytes() / max(1.5, self._plan.rounds - round), 2 * self._plan.round_bytes)
        shares = self._allotment.shares(SKETCH_SHARE * room_bytes, self._drift.by_block())
        if not any(share.rank for share in shares):
            return
        sketch = Sketch(self._blocks, self._drift.estimates, shares, self._round_seed(round))
        peer = self._meet((yield self._greet(encode(sketch.open(self._drift.expected_gaps())), round)))
        if peer.body and not self.behind and (along := sketch.measure(decode(peer.body, Basis))):
            rights = yield self._charge(encode(along))
            self._mix(round, peer, sketch.differences(rights), 1)

    def _follow_sketch(self, round: int, peer: Greeting) -> Turns:
        opening = decode(peer.body, Opening)
        sketch = Sketch(self._blocks, self._drift.estimates, opening.shares, self._round_seed(round))
        along = yield self._greet(encode(sketch.choose(opening)), round)
        if rights := sketch.subtract(decode(along, Along)):
            self._mix(round, peer, sketch.differences(rights), -1)
            yield self._charge(rights)

    def _lead_whole(self, round: int) -> Turns:
        ours = self._whole()
        peer = self._meet((yield self._greet(ours.tobytes(), round)))
        if peer.body:
            self._mix_whole(round, peer, ours)

    def _follow_whole(self, round: int, peer: Greeting) -> Turns:
        ours = self._whole()
        answer = self._greet(ours.tobytes(), round)
        self._mix_whole(round, peer, ours)
        yield answer

    def _whole(self) -> Values:
        return np.concatenate([block.values().ravel() for block in self._blocks])

    def _mix_whole(self, round: int, peer: Greeting, ours: Values) -> None:
        shapes = [(block.rows, block.columns) for block in self._blocks]
        parts = coding.split(coding.floats(peer.body, len(ours)) - ours, shapes)
        whole = [Difference(block, None, part, np.ones(1)) for block, part in zip(self._blocks, parts, strict=True)]
        self._mix(round, peer, whole, 1)
        for estimate, part in zip(self._drift.estimates, parts, strict=True):
            estimate.note(coding.typical(part), 1)

    def _fetch_part(self) -> Turns:
        catch_up = self._catch_up
        part = catch_up.missing[0]
        peer = self._meet((yield self._greet(part=part)))
        if not catch_up.lags(catch_up.age, peer.age):
            catch_up.doubt()
        elif peer.body and part in catch_up.missing:
            catch_up.take(part, peer.body, peer.age, LONGEST_CATCH_UP * self._drift.own_length())
            self._steering.restart()
            self._drift.look()

    def _mix(self, round: int, peer: Greeting, differences: Sequence[Difference], sign: int) -> None:
        """Move towards the peer. The two moves, weighed by the sites' inertias, cancel."""
        if self.behind:
            return
        self._drift.look(self._tally.exchanges)
        coding.check_length([each.right for each in differences], LONGEST_MOVE * self._drift.own_length())
        pull = 1 / (1 + (self._rows / peer.rows) ** INERTIA)
        for teller, told in zip(self._tellers, peer.news, strict=False):
            teller.hear(told, pull)
        for difference in differences:
            self._steering.move(difference, sign * pull)
        self._catch_up.age = max(self._catch_up.age, peer.age) + 1
        tally = self._tally
        tally.exchanges, tally.last_round = tally.exchanges + 1, round
        tally.mean_rows += (peer.rows - tally.mean_rows) / (tally.exchanges + 1)

    def _greet(self, body: bytes = b"", round: int | None = None, part: int | None = None) -> bytes:
        """Only the greeting of a round carries news."""
        news = []
        if round is not None:
            room_bytes = GREETING_BYTES / 4 if self._plan.method == "whole" else NEWS_SHARE * self._plan.round_bytes
            news = [teller.tell(room_bytes, np.random.default_rng(self._round_seed(round))) for teller in self._tellers]
        return self._charge(encode(Greeting(self._catch_up.age, self._rows, part, news, body)))

    def _meet(self, turn: bytes) -> Greeting:
        peer = decode(turn, Greeting)
        self._catch_up.compare(peer.age)
        return peer

    def _charge(self, turn: bytes) -> bytes:
        self._tally.sent_bytes += len(turn)
        return turn

    def _left_bytes(self) -> int:
        return self._plan.rounds * self._plan.round_bytes - self._tally.sent_bytes

    def _round_seed(self, round: int) -> int:
        return self._seed % 2**64 << 32 | round % 2**32

    def _parts(self) -> dict[str, Drift | Allotment | CatchUp | Steering]:
        return {
            "drift": self._drift,
            "allotment": self._allotment,
            "catch_up": self._catch_up,
            "steering": self._steering,
        }
