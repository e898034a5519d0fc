"""Carries gossip between this site's trainer and its peers, on the run's clock and within the budget.

The relay never looks inside a turn. It leads the rounds that the schedule gives it, in order, and follows whenever a
neighbour opens an exchange. A round is skipped only if it cannot succeed; one that is merely overdue, because the
machine is overloaded or the last exchange was slow, runs late. Nothing is retried, so a failure costs only its bytes.
"""

import asyncio
import itertools
import math
from random import Random
from typing import Protocol

import msgspec

from skerry.budget.meter import Meter, Purpose
from skerry.cell.clock import RunClock
from skerry.fleet.cells import Topology
from skerry.formats.messages import Gossip
from skerry.formats.plan import Plan
from skerry.net.peers import Peers
from skerry.net.transport import Unreachable
from skerry.planning.gossip import MESSAGES, leads, paced_bytes, partner, round_progress
from skerry.waiting import Backoff, race

MOST_LEADING = 2  # so that one silent partner does not hold up the schedule
OVERLAP_AFTER_ROUNDS = 4
MOST_FOLLOWING = 8
KNOCK = -1  # in place of a turn: asks whether the peer would take an opening
CATCH_UP_RETRY_S = 0.1  # after a pass over all neighbours; grows up to a share of the training time
CATCH_UP_RETRY_SHARE = 1 / 50
FEWEST_LOOKS = 64  # in a run, at whether the trainer is behind


class Trainer(Protocol):
    """Where the arithmetic of an exchange happens."""

    @property
    def gossips(self) -> bool: ...

    @property
    def has_trained(self) -> bool: ...

    @property
    def task(self) -> str:
        """The digest of its version of the task. Only trainers with the same one gossip."""

    @property
    def behind(self) -> bool:
        """Whether it needs to fetch its peers' model, out of schedule."""

    @property
    def patience_s(self) -> float:
        """How long it may take over one turn."""

    async def say(self, exchange: int, round: int, heard: bytes | None, *, opening: bool) -> bytes | None:
        """Our next turn, given the peer's. None ends the exchange."""

    def drop(self, exchange: int) -> None: ...


class GossipRelay:
    def __init__(
        self, plan: Plan, index: int, trainer: Trainer, peers: Peers, clock: RunClock, meter: Meter, random: Random
    ) -> None:
        self._plan, self._index, self._trainer = plan, index, trainer
        self._peers, self._clock, self._meter, self._random = peers, clock, meter, random
        self._neighbours = Topology(plan.cells).neighbours(index)
        self._exchanges = itertools.count()
        self._paced_bytes = paced_bytes(plan, index)
        self._following: dict[tuple[int, int], int] = {}  # by peer and round, oldest first

    async def run(self) -> None:
        """Call once the run's clock is known. Returns by the cutoff."""
        try:
            await race(self._lead_rounds(), self._clock.until_cutoff())
        except ExceptionGroup as errors:  # a node's exit status goes by the kind of error
            raise errors.exceptions[0] from errors.exceptions[0].__cause__

    async def follow(self, peer: int, message: Gossip) -> bytes | None:
        if message.turn == KNOCK:
            return b"" if self._may_gossip() else None
        key, opening = (peer, message.round), message.turn == 0
        if opening:
            if not (
                self._trainer.gossips or self._trainer.has_trained
            ):  # so that a late peer does not wait for its model
                return msgspec.msgpack.encode(self._index)
            if not self._may_gossip() or message.task != self._trainer.task:
                return None
            self._end(key)
            if len(self._following) >= MOST_FOLLOWING:
                self._end(next(iter(self._following)))
            self._following[key] = next(self._exchanges)
        if key not in self._following:
            return None
        said = await self._trainer.say(self._following[key], message.round, message.payload, opening=opening)
        if said is None or message.turn >= MESSAGES - 1:
            self._end(key)
        return said

    async def _lead_rounds(self) -> None:
        round_s = self._plan.cutoff_s / (self._plan.gossip.rounds + 1)
        skip_before_s = self._clock.elapsed_s()  # an earlier incarnation may have led those
        leading: set[asyncio.Task[None]] = set()
        async with asyncio.TaskGroup() as tasks:
            for round, share in self._moments():
                due_s = round_progress(self._plan.gossip, round) * self._plan.cutoff_s + share * round_s
                if due_s < skip_before_s:
                    continue
                await self._clock.until(due_s)
                if self._trainer.behind:
                    await self._catch_up(max(round, 0))
                    skip_before_s = self._clock.elapsed_s()
                    continue
                peer = None if share else partner(self._plan, round, self._index)
                if peer is None or not leads(round, self._index, peer):
                    continue
                if leading:
                    _, leading = await asyncio.wait(leading, timeout=OVERLAP_AFTER_ROUNDS * round_s)
                if len(leading) >= MOST_LEADING:
                    _, leading = await asyncio.wait(leading, return_when=asyncio.FIRST_COMPLETED)
                leading.add(tasks.create_task(self._lead(round, peer)))

    def _moments(self) -> list[tuple[int, float]]:
        """Each is a round, and a share of the time until the next. Fetching cannot wait for a rare round."""
        rounds = self._plan.gossip.rounds
        looks = math.ceil(FEWEST_LOOKS / (rounds + 1)) if rounds else 1
        return [(round, look / looks) for round in range(-1, rounds) for look in range(looks)][1:]

    async def _catch_up(self, round: int) -> None:
        """Each part comes from another neighbour, so that no one budget pays for it all."""
        passes = Backoff(CATCH_UP_RETRY_S, self._random, growth=1.5)
        while True:
            for peer in self._random.sample(self._neighbours, len(self._neighbours)):
                await self._lead(round, peer)
                if not self._trainer.behind:
                    return
            await asyncio.sleep(min(passes.delay_s(), self._plan.cutoff_s * CATCH_UP_RETRY_SHARE))

    async def _lead(self, round: int, peer: int) -> None:
        if not (self._peers.is_up(peer) and self._may_gossip()):
            return
        if self._must_knock(peer) and await self._ask(peer, Gossip(round, KNOCK, b"")) is None:
            return
        exchange = next(self._exchanges)
        try:
            task, said = self._trainer.task, await self._trainer.say(exchange, round, None, opening=True)
            for turn in range(MESSAGES):
                if said is None or (heard := await self._ask(peer, Gossip(round, turn, said, task))) is None:
                    return
                task, said = "", await self._trainer.say(exchange, round, heard, opening=False)
        finally:
            self._trainer.drop(exchange)

    async def _ask(self, peer: int, message: Gossip) -> bytes | None:
        try:
            answer: bytes | None = await self._peers.ask(
                peer, message, bytes | None, Purpose.GOSSIP, bulk=True, hold_s=self._trainer.patience_s
            )
        except Unreachable:
            return None
        return answer

    def _must_knock(self, peer: int) -> bool:
        """A poor site that is billed both ways cannot pay for openings that it declines. A call for help is cheap."""
        return bool(paced_bytes(self._plan, peer)) and self._plan.link.billing == "both" and not self._trainer.behind

    def _may_gossip(self) -> bool:
        """A poor site skips rounds all along, since it would drift if it ran out early."""
        if not self._trainer.gossips or (left_s := self._clock.cutoff_s - self._clock.elapsed_s()) <= 0:
            return False
        later_bytes = int(self._paced_bytes * min(1.0, left_s / self._plan.cutoff_s))
        return self._meter.affords(self._plan.gossip.round_bytes + later_bytes, Purpose.GOSSIP, bulk=True)

    def _end(self, key: tuple[int, int]) -> None:
        if (exchange := self._following.pop(key, None)) is not None:
            self._trainer.drop(exchange)
