"""Putting one request to the whole fleet: a proposer asks one relay in each cell, and the relay asks its members.

The first choice of relay is the proposer's counterpart, so without faults the seal opens no connection. A relay has no
say of its own. It counts its cell's votes by the rules of `cell.tally`, and adds up its members' assessments.
The scores of a cell that has not answered are also sought through a third cell, since only some links may be broken.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable
from itertools import islice

from msgspec.structs import replace

from skerry.budget.meter import Purpose
from skerry.cell.context import Context
from skerry.cell.poll import Poll
from skerry.fleet.cells import majority, rotated
from skerry.formats.align import Outcome
from skerry.formats.messages import Accept, Assess, Assessment, Detour, Learn, Prepare, Relay, Relayed, Slot, Survey
from skerry.formats.traces import Traces
from skerry.formats.withheld import pool
from skerry.waiting import Background, Signal, now, race, until

RELAYS_TRIED = 3  # in one cell, for one request, as long as each turns out to be down


class NoQuorum(Exception):
    """The attempt is over. Another may do better."""


async def canvass(
    context: Context, request: Relay, *, spare_s: float = 0, shift: int = 0, unheard: Collection[int] = ()
) -> dict[int, Relayed]:
    """The answers of a majority of cells, and of those that follow within `spare_s`. Any refusal comes at once.

    A cell without a majority has no say, but its members' scores are as true as any. A `shift` picks other relays.
    """
    cells, own = context.topology.cells, context.topology.cell_of(context.me)
    answers: dict[int, Relayed] = {}
    asking = {
        (cell, cell): request for cell in range(len(cells))
    }  # by the cell that answers, and the one that is asked
    changed, tasks = Signal(), Background(context.tasks)
    if isinstance(request.request, Assess):
        for cell in unheard:
            thirds = [each for each in range(len(cells)) if each not in (cell, own)]
            if thirds := [each for each in thirds if each not in unheard] or thirds:
                asking[cell, rotated(thirds, cell + shift)[0]] = Relay(Detour(cell, request.request), request.hold_s)

    async def ask(cell: int, through: int) -> None:
        answer = await _ask_cell(context, through, asking[cell, through], shift)
        if answer.has_majority or answer.refused or (isinstance(request.request, Assess) and answer != Relayed()):
            answers[cell] = answer
        del asking[cell, through]
        changed.fire()

    def is_over() -> bool:
        return all(cell in answers for cell, _ in asking)

    def is_refused() -> bool:
        return any(answer.refused for answer in answers.values())

    def has_quorum() -> bool:
        return sum(answer.has_majority for answer in answers.values()) >= majority(len(cells))

    try:
        for cell, through in sorted(asking):
            tasks.spawn(ask(cell, through))
        await until(lambda: is_refused() or has_quorum() or is_over(), changed)
        await until(lambda: is_refused() or is_over(), changed, timeout_s=spare_s)
    finally:
        tasks.stop()
    if not (is_refused() or has_quorum()):
        raise NoQuorum
    return answers


async def _ask_cell(context: Context, cell: int, request: Relay, shift: int = 0) -> Relayed:
    """Empty if no relay answers."""
    peers, relays = context.peers, rotated(context.topology.cells[cell], context.topology.seat_of(context.me) + shift)
    for relay in islice(filter(peers.is_up, relays), RELAYS_TRIED):
        if answer := await peers.try_ask(relay, request, Relayed, Purpose.SEAL, hold_s=request.hold_s):
            return answer
    return Relayed()


def added(parts: Collection[Assessment]) -> Assessment:
    """Its outcome is the commonest that has a model, so one lagging site does not choose what all fetch."""
    outcomes = Counter(part.outcome for part in parts if part.outcome)
    models = Counter(each.candidates[0].digest for each in outcomes.elements() if each.candidates)

    def rank(outcome: Outcome) -> tuple[int, int, int]:
        """Sites that end a turn by themselves each name another maker of the same bytes."""
        last = next(iter(outcome.candidates), None)
        return models[last.digest] if last else 0, last.passes if last else 0, outcomes[outcome]

    return Assessment(
        ready=sum(part.ready for part in parts),
        pending=sum(part.pending for part in parts),
        chunks=sum(part.chunks for part in parts),
        scorers=tuple(sorted(site for part in parts for site in part.scorers)),
        decliners=tuple(sorted(site for part in parts for site in part.decliners)),
        trainerless=sum(part.trainerless for part in parts),
        unread=tuple(sorted(site for part in parts for site in part.unread)),
        stand_ins=tuple(sorted(site for part in parts for site in part.stand_ins)),
        barred=tuple(sorted({site for part in parts for site in part.barred})),
        working=sum(part.working for part in parts),
        waited_s=max((part.waited_s for part in parts), default=0),
        traces=sum(traces, Traces()) if (traces := [part.traces for part in parts if part.traces]) else None,
        withheld=pool(part.withheld for part in parts),
        outcome=max(outcomes, key=rank, default=None),
    )


def summed_sites(assessment: Assessment) -> int:
    """It grows whenever the sums do: a site counts twice once it has read all of its rows."""
    summed = {*assessment.scorers, *assessment.stand_ins}
    return len(summed) + len(summed.difference(assessment.unread))


class Relayer:
    def __init__(self, context: Context) -> None:
        self._context, self._quorum = context, majority(len(context.members))
        self._assessments: dict[object, dict[int, Assessment]] = defaultdict(dict)  # by what was asked, and by member
        self._asking: set[tuple[object, int]] = set()
        self._answered = Signal()
        self.awaited: list[int] = []  # the members that had more to add, or gave no answer, when it last asked

    async def answer(self, relay: Relay) -> Relayed:
        match request := relay.request:
            case Prepare() | Accept():
                return await self._poll(request, relay.hold_s)
            case Survey() | Assess():
                return await self._gather(request, relay.hold_s)
            case Learn():
                self._context.peers.tell(self._context.members, request, Purpose.SEAL)
                return Relayed(True)
            case Detour():
                return await self._pass_on(request, relay.hold_s)

    async def _pass_on(self, detour: Detour, hold_s: float) -> Relayed:
        """The far relay gets longer than its members, and not as long as this site."""
        answer = Relayed()

        async def ask() -> None:
            nonlocal answer
            relay = Relay(detour.request, (detour.request.hold_s + hold_s) / 2)
            answer = await _ask_cell(self._context, detour.cell, relay)

        if detour.cell < len(self._context.topology.cells):
            await race(ask(), until(bool, timeout_s=hold_s))
        return answer

    async def _poll(self, request: Prepare | Accept, hold_s: float) -> Relayed:
        poll = Poll(self._context, request, Purpose.SEAL)
        await race(poll.run(poll.tally.has_majority), until(bool, timeout_s=hold_s))
        if poll.refusal:
            return Relayed(slot=poll.refusal.slot or Slot(), refused=True)
        slots = (vote.slot for vote in poll.tally.votes.values() if vote.slot)
        return Relayed(poll.tally.has_majority(), newest(slots))

    async def _gather(self, request: Survey | Assess, hold_s: float) -> Relayed:
        """A member that has scored a candidate is not asked again. A survey needs only a majority."""
        context, peers, deadline = self._context, self._context.peers, now() + hold_s
        topic = (request.candidate, request.task) if isinstance(request, Assess) else Survey
        known = self._assessments[topic]
        if topic is Survey:
            known.clear()

        async def ask(member: int) -> None:
            if answer := await peers.try_ask(member, request, Assessment, Purpose.SEAL, hold_s=request.hold_s):
                known[member] = answer
            self._asking.remove((topic, member))
            self._answered.fire()

        def is_awaited(member: int) -> bool:
            return member not in known or bool(known[member].pending) or not known[member].ready

        def present() -> list[Assessment]:
            kept = (site for site in known if peers.is_up(site) or not is_awaited(site))
            return [known[each] if peers.is_up(each) else replace(known[each], trainerless=0) for each in kept]

        def is_done() -> bool:
            if topic is Survey and sum(each.ready for each in present()) >= self._quorum:
                return True
            return not any((topic, member) in self._asking for member in filter(peers.is_up, context.members))

        for member in filter(peers.is_up, context.members):
            may_add = is_awaited(member) or known[member].trainerless or known[member].unread
            if may_add and (topic, member) not in self._asking:
                self._asking.add((topic, member))
                context.tasks.spawn(ask(member))
        await until(is_done, self._answered, peers.changed, timeout_s=deadline - now())
        if topic is not Survey or sum(each.ready for each in present()) < self._quorum:
            self.awaited = list(filter(is_awaited, context.members))
        found = added(present())
        cell = context.topology.cell_of(context.me)
        if isinstance(request, Assess) and 0 < summed_sites(found) <= sum(request.heard[cell : cell + 1]):
            found = replace(found, withheld=None)  # with many classes they are long, and a wait takes many requests
        return Relayed(len(present()) >= self._quorum, assessment=found)


def newest(slots: Iterable[Slot]) -> Slot:
    """The slot whose accepted value has the highest ballot."""
    return max((slot for slot in slots if slot.accepted), key=lambda slot: (slot.accepted or ())[:1], default=Slot())
