"""One site's side of gossip: its exchanges with peers, and what it does between them.

An exchange is a generator of byte turns, two from each side. It may be dropped at any turn, and the site may train
meanwhile. The follower moves as it sends the last turn, and the leader when that arrives.
"""

import math
from collections.abc import Generator, Iterable
from dataclasses import astuple
from typing import Annotated, Any, Protocol, runtime_checkable

import msgspec
import numpy as np
import torch
from msgspec import Meta, Raw, Struct
from torch import nn

from skerry.formats.gossip import GossipPlan, GossipReport
from skerry.gossip import coding
from skerry.gossip.allotment import Allotment
from skerry.gossip.blocks import blocks_of
from skerry.gossip.catch_up import Origin, lags
from skerry.gossip.coding import BadTurn, Values, decode
from skerry.gossip.schedule import CATCH_UP_PARTS
from skerry.gossip.sketch import Along, Basis, Difference, Opening, Sketch, Survey
from skerry.gossip.steering import Steering

__all__ = ["BadTurn", "Mixer", "Teller", "Turns"]

Turns = Generator[bytes, bytes, None]

INERTIA = 0.3  # a site resists a pull in proportion to its rows to this power
NEWS_SHARE = 0.06  # of a round's bytes, for each teller
SURVEY_EVERY = 8  # exchanges between looks at how far the weights have travelled
SILENT_ROUNDS = 8  # after this many without an exchange, momentum fades
CALM_DRIFT, HIGH_DRIFT = 0.8, 1.2  # momentum fades between these; 1.4 is two sites with nothing in common
SETTLED_PROGRESS = 0.1
SECOND_OPINIONS = 4  # a late site stops looking for a model to fetch after this many peers that have none
LONGEST_MOVE = 4.0  # in lengths of the site's own weights; a peer further away than that is broken


@runtime_checkable
class Teller(Protocol):
    """Something that learns from its counterparts at other sites, in a few bytes of each exchange."""

    def tell(self, room_bytes: float, random: np.random.Generator) -> bytes:
        """Use that much on average. Both sites of an exchange are handed generators in the same state."""

    def hear(self, told: bytes) -> None: ...


class Greeting(Struct, array_like=True):
    """The first turn of either side. A follower that leaves out `body` declines."""

    age: Annotated[int, Meta(ge=0)]
    rows: Annotated[float, Meta(gt=0, lt=1e18)]
    part: Annotated[int, Meta(ge=0, lt=CATCH_UP_PARTS)] | None = None  # asks for that part of the model instead
    news: list[bytes] = []
    body: Raw = Raw()


class Standing(Struct):
    age: int = 0
    exchanges: int = 0
    last_round: int = 0
    sent_bytes: int = 0
    rows_met: float = 0.0  # the mean
    missing: list[int] = []  # the parts of its peers' model that the site has yet to fetch
    doubts: int = 0  # peers in a row that were no further ahead
    travelled: list[float] = []  # by block, in one value


class Mixer:
    """Build it while the model holds the run's initial weights. Call it from one thread, between steps.

    The optimizer, and any of `others`, takes part in exchanges if it is a `Teller`.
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
        self._tellers = [each for each in (optimizer, *others) if isinstance(each, Teller)]
        self._blocks = blocks_of(model) if gossip.rounds else []
        self._surveys = [Survey() for _ in self._blocks]
        self._origin, self._allotment = Origin(self._blocks), Allotment(self._blocks)
        self._steering = Steering(self._blocks, gossip.rounds)
        self._standing, self._progress = Standing(rows_met=rows), 0.0

    @property
    def behind(self) -> bool:
        """If so, `lead` fetches a part of the peer's model, in any round and from any peer."""
        return bool(self._standing.missing)

    @property
    def may_contribute(self) -> bool:
        return not self.behind or self._standing.exchanges > 0

    @property
    def typical_weight(self) -> float:
        return self._standing.rows_met

    def report(self) -> GossipReport:
        drift, warning = self._drift(), None
        if drift > HIGH_DRIFT and self._progress > SETTLED_PROGRESS:
            warning = (
                f"This site and its peers are {drift:.1f} times as far apart as they are from the start, so their "
                "average may be poor. Raise the budget, lower the optimizer's rate, or take fewer steps."
            )
        return GossipReport(self._standing.exchanges, self.behind, drift, warning)

    def resume(self, progress: float) -> None:
        """Call when training starts or starts again. What was sent since the last checkpoint counts as on plan."""
        standing, rounds_gone = self._standing, int(progress * self._plan.rounds)
        standing.sent_bytes = max(standing.sent_bytes, rounds_gone * self._plan.round_bytes)
        if not standing.exchanges and lags(standing.age, rounds_gone, self._plan.rounds):
            self._fall_behind()

    def after_step(self, progress: float) -> None:
        self._progress = progress
        silence = progress * self._plan.rounds - self._standing.last_round
        calm = (HIGH_DRIFT - self._drift()) / (HIGH_DRIFT - CALM_DRIFT)
        trust = max(0.0, min(1.0, calm, 2 - silence / SILENT_ROUNDS)) if self._standing.exchanges else 0.0
        self._steering.after_step(progress, float(self._optimizer.param_groups[0].get("lr") or 0), trust)

    def lead(self, round: int) -> Turns:
        if self.behind:
            yield from self._catch_up()
        elif self._can_afford_a_round():
            yield from (self._lead_whole if self._plan.method == "whole" else self._lead_sketch)(round)

    def follow(self, round: int, opening: bytes) -> Turns:
        peer = self._meet(opening)
        if self.behind or not self._can_afford_a_round():
            yield self._greet()
        elif lags(peer.age, self._standing.age, self._plan.rounds):
            yield self._greet(None if peer.part is None else self._origin.give(peer.part))
        elif peer.part is not None:
            yield self._greet()
        elif self._plan.method == "whole":
            ours = self._whole()
            answer = self._greet(ours.tobytes(), round)
            self._mix(round, peer, self._whole_differences(ours, peer), 1)
            yield answer
        else:
            first = decode(peer.body, Opening)
            sketch = Sketch(self._blocks, self._surveys, first.shares, self._round_seed(round))
            along = decode((yield self._greet(sketch.choose(first), round)), Along)
            if rights := sketch.subtract(along):
                self._mix(round, peer, sketch.differences(rights), -1)
                yield self._charge(rights)

    def state_dict(self) -> dict[str, Any]:
        return {
            "standing": msgspec.to_builtins(self._standing),
            "surveys": [astuple(survey) for survey in self._surveys],
            "saved": self._allotment.saved.tolist(),
            "steering": self._steering.state_dict(),
        }

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self._standing = msgspec.convert(state["standing"], Standing)
        self._surveys = [Survey(*numbers) for numbers in state["surveys"]]
        self._allotment.saved = np.array(state["saved"])
        self._steering.load_state_dict(state["steering"])

    def _lead_sketch(self, round: int) -> Turns:
        standing = self._standing
        self._survey()
        gaps = [survey.gap or 2 * moved for survey, moved in zip(self._surveys, standing.travelled, strict=True)]
        drifts = [gap / (moved or math.inf) for gap, moved in zip(gaps, standing.travelled, strict=True)]
        left_bytes = self._plan.rounds * self._plan.round_bytes - standing.sent_bytes
        room_bytes = min(left_bytes / max(1.5, self._plan.rounds - round), 2 * self._plan.round_bytes)
        shares = self._allotment.shares(0.9 * room_bytes, drifts)
        if not any(share.rank for share in shares):
            return
        sketch = Sketch(self._blocks, self._surveys, shares, self._round_seed(round))
        peer = self._meet((yield self._greet(sketch.open([max(gap, max(gaps) / 100) for gap in gaps]), round)))
        if peer.body and not self.behind and (along := sketch.measure(decode(peer.body, Basis))):
            rights = yield self._charge(msgspec.msgpack.encode(along))
            self._mix(round, peer, sketch.differences(rights), 1)

    def _lead_whole(self, round: int) -> Turns:
        ours = self._whole()
        peer = self._meet((yield self._greet(ours.tobytes(), round)))
        if peer.body:
            self._mix(round, peer, self._whole_differences(ours, peer), 1)

    def _whole(self) -> Values:
        return np.concatenate([block.values().ravel() for block in self._blocks])

    def _whole_differences(self, ours: Values, peer: Greeting) -> list[Difference]:
        difference = coding.floats(decode(peer.body, bytes), len(ours)) - ours
        parts = coding.split(difference, [(block.rows, block.columns) for block in self._blocks])
        for survey, part in zip(self._surveys, parts, strict=True):
            survey.note(coding.typical(part), 1)
        return [Difference(block, None, part, np.ones(1)) for block, part in zip(self._blocks, parts, strict=True)]

    def _catch_up(self) -> Turns:
        standing = self._standing
        part = standing.missing[0]
        peer = self._meet((yield self._greet(part=part)))
        if not lags(standing.age, peer.age, self._plan.rounds):
            standing.doubts += 1
            if standing.doubts >= SECOND_OPINIONS:
                standing.missing.clear()
        elif peer.body and part in standing.missing:
            self._origin.take(part, decode(peer.body, bytes))
            self._steering.restart()
            standing.missing.remove(part)
            if not standing.missing:
                standing.age, standing.travelled = peer.age, []

    def _fall_behind(self) -> None:
        self._standing.missing = self._standing.missing or list(range(CATCH_UP_PARTS))
        self._standing.doubts = 0

    def _mix(self, round: int, peer: Greeting, differences: list[Difference], sign: int) -> None:
        """Move towards the peer. The two moves, weighed by the sites' inertias, cancel."""
        if self.behind:
            return
        self._survey()
        length = math.hypot(*(coding.typical(d.right) * math.sqrt(d.right.size) for d in differences))
        if not length <= LONGEST_MOVE * (self._origin.length + self._travelled()):
            raise BadTurn("its weights are too far from this site's to be sound")
        for teller, told in zip(self._tellers, peer.news, strict=False):
            teller.hear(told)
        pull = sign / (1 + (self._rows / peer.rows) ** INERTIA)
        for difference in differences:
            self._steering.move(difference, pull)
        standing = self._standing
        standing.age, standing.last_round = max(standing.age, peer.age) + 1, round
        standing.exchanges += 1
        standing.rows_met += (peer.rows - standing.rows_met) / (standing.exchanges + 1)

    def _survey(self) -> None:
        standing = self._standing
        if not standing.travelled or standing.exchanges < SURVEY_EVERY or standing.exchanges % SURVEY_EVERY == 0:
            standing.travelled = [self._origin.travelled(block) for block in self._blocks]

    def _drift(self) -> float:
        gap = math.hypot(*(s.gap * math.sqrt(b.size) for s, b in zip(self._surveys, self._blocks, strict=True)))
        return gap / (self._travelled() or math.inf)

    def _travelled(self) -> float:
        pairs = zip(self._standing.travelled, self._blocks, strict=False)
        return math.hypot(*(each * math.sqrt(block.size) for each, block in pairs))

    def _can_afford_a_round(self) -> bool:
        return self._standing.sent_bytes <= (self._plan.rounds - 1) * self._plan.round_bytes

    def _round_seed(self, round: int) -> int:
        return self._seed % 2**64 << 32 | round % 2**32

    def _greet(self, body: object = None, round: int | None = None, part: int | None = None) -> bytes:
        greeting = Greeting(self._standing.age, self._rows, part)
        if round is not None:
            room_bytes = NEWS_SHARE * self._plan.round_bytes
            greeting.news = [t.tell(room_bytes, np.random.default_rng(self._round_seed(round))) for t in self._tellers]
        greeting.body = Raw(msgspec.msgpack.encode(body))
        return self._charge(msgspec.msgpack.encode(greeting))

    def _meet(self, turn: bytes) -> Greeting:
        peer = decode(turn, Greeting)
        if bytes(peer.body) == msgspec.msgpack.encode(None):
            peer.body = Raw()
        if lags(self._standing.age, peer.age, self._plan.rounds):
            self._fall_behind()
        return peer

    def _charge(self, turn: bytes) -> bytes:
        self._standing.sent_bytes += len(turn)
        return turn
