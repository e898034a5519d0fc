"""One attempt at the seal: survey, prepare, judge, accept.

The survey keeps any one site's clock or budget from ending aligning: nothing follows it until a quorum has ended.
Judging waits for trainers that are scoring, and for any site whose score could turn the verdict round, either way:
until the run's deadline, and for a least time beyond. It counts that time only while a quorum answers, and from the
last progress. Surveys hand the total on, so that proposers which keep failing still come to an end.
A quick order that comes during that wait shortens it for sites that are down. It does not drop the passes for sites
that still run, nor while the only sites that have them are down. One that came earlier has only closed aligning.
"""

import asyncio
import math
from collections.abc import Callable, Mapping
from contextlib import suppress
from statistics import median

from msgspec.structs import replace

from skerry.cell.context import Context
from skerry.cell.voter import Voter
from skerry.fleet.cells import majority
from skerry.formats.align import Candidate, Outcome
from skerry.formats.manifest import SEAL_SLOT, Record, Seal, total_weight
from skerry.formats.messages import Accept, Assess, Assessment, Ballot, Learn, Prepare, Relay, Relayed, Survey
from skerry.merge.seal.canvass import RELAYS_TRIED, NoQuorum, added, canvass, newest, summed_sites
from skerry.merge.seal.value import MISSED, Findings
from skerry.merge.seal.verdict import UNHEARD, UNSCORED
from skerry.waiting import now

RIVALS = 2  # last models, from the sides of a split, that are judged against each other
HOLD_GROWTH = 1.5
ABSENT_GRACES = 2  # how long judging waits for bytes that do not come
LEAST_TRAINERS_S = 600.0  # and for the sites that it needs, if the plan's time for aligning is shorter
OUT_OF_REACH = "too few sites could get the bytes of its last model"
FORGOTTEN = "no site remembered how it had ended"


class Decided(Exception):
    """A relay knows the decision."""

    def __init__(self, seal: Seal) -> None:
        self.seal = seal


class Proposer:
    def __init__(
        self,
        context: Context,
        voter: Voter,
        records: Mapping[int, Record],
        is_hurried: Callable[[int], bool],
        time_left_s: Callable[[], float],
        awaits_mending: Callable[[], bool],
        *,
        was_ordered: bool,
    ) -> None:
        """`is_hurried` is told how many sites' scores are on their way."""
        self._context, self._voter, self._is_hurried = context, voter, is_hurried
        self._total_weight, self._records = total_weight(records.values()), records
        self._time_left_s = time_left_s  # until the run's deadline
        self._awaits_mending = awaits_mending  # an order has closed aligning, and has not given the passes up
        self._was_ordered = was_ordered  # before the seal began, so nobody knew what it would wait for
        assert context.plan.align
        self._schedule, self._round = context.plan.align, 0
        self._verdict: Seal | None = None  # kept, so that a second attempt is over before a rival can spoil it
        self._open: Findings | None = None  # on which that rests, if missing sites could turn it round
        self._unheard: set[int] = set()  # cells that have once left a request for scores unanswered
        self._barred: tuple[int, ...] = ()
        self._task = context.task.digest  # all scores of a verdict are by this version
        self._idle_s = 0.0  # spent on sites that are away, over all candidates and with the calls' timeouts
        self._waited_s = 0.0  # in vain, by all proposers that this one has heard of
        self._judged = 0  # candidates, in this attempt
        self.awaited: str | None = None
        self.missing: list[int] = []  # the sites whose scores are awaited
        self.whole_cells: set[int] = set()  # whose members have all given their last answer

    async def attempt(self, hold_s: float) -> Seal:
        """Raises `NoQuorum`."""
        try:
            return await self._decide(hold_s)
        except Decided as known:
            return known.seal
        finally:
            self.awaited, self.missing = None, []

    async def _decide(self, hold_s: float) -> Seal:
        context, voter = self._context, self._voter
        surveys = await self._survey(hold_s, spare_s=context.patience_s / 4)
        if not voter.incarnation:
            raise NoQuorum
        promised = voter.memory.slot(SEAL_SLOT).promised
        self._round = max(self._round, promised.round if promised else 0) + 1
        ballot = Ballot(self._round, context.me, voter.incarnation)
        promises = await self._ask(Relay(Prepare(SEAL_SLOT, ballot), hold_s))
        if accepted := newest(promise.slot for promise in promises.values()).accepted:
            _, seal = accepted
            assert isinstance(seal, Seal)
        else:
            outcomes = dict.fromkeys(survey.outcome for survey in surveys.values() if survey.outcome)
            if self._task != context.task.digest:
                self._task, self._verdict = context.task.digest, None
            if self._verdict is None or await self._has_news():
                self._verdict = await self._choose(sorted(outcomes, key=_passes, reverse=True))
                if self._judged > 1 and await self._has_news():  # a site came back while a later one was judged
                    self._verdict = await self._choose(sorted(outcomes, key=_passes, reverse=True))
            seal = replace(self._verdict, task=self._task)
        await self._ask(Relay(Accept(ballot, seal), hold_s))
        context.tasks.spawn(self._announce(seal, hold_s))
        return seal

    async def _announce(self, seal: Seal, hold_s: float) -> None:
        """Whoever misses this hears from a finished neighbour."""
        try:
            await canvass(self._context, Relay(Learn(seal), 0), spare_s=hold_s)
        except NoQuorum:
            return

    async def _has_news(self) -> bool:
        """Whether a site has scored that was missing from the kept verdict."""
        if not (old := self._open):
            return False
        heard = tuple(2 * len(cell) for cell in self._context.topology.cells)  # so no sums are sent
        request = Assess(old.candidate, self._context.patience_s / 2, heard, self._barred, self._task)
        state = added((await self._ask_for_scores(request, 0)).values())
        return not {*state.scorers}.difference(state.unread).isdisjoint(old.missing)

    async def _choose(self, outcomes: list[Outcome]) -> Seal:
        """The better of the last models that beat the average; or else the best earlier one that does; or else none."""
        lasts = {each.candidates[0]: each for each in reversed(outcomes) if each.candidates}
        rivals = sorted(lasts, key=lambda candidate: -candidate.passes)[:RIVALS]
        outcome = outcomes[0] if outcomes else Outcome(cut_short=FORGOTTEN)
        self._idle_s, self._judged, self._verdict, self._open = 0.0, 0, None, None
        trouble: str | None = None
        is_unjudged, were_many_away = not rivals, False
        lost: Findings | None = None
        for candidates in (rivals, *([earlier] for earlier in outcome.candidates[1:])):
            winners: list[Findings] = []
            for candidate in candidates:
                if trouble == UNSCORED or not (found := await self._judge(candidate)):
                    is_unjudged |= candidate in rivals
                    trouble = trouble or OUT_OF_REACH
                    continue
                self._open = self._open or (found if found.verdict.is_open else None)
                if found.verdict.ships:
                    winners.append(found)
                    continue
                is_unjudged |= found.verdict.is_unjudged
                were_many_away |= candidate in rivals and found.have_many_missed
                if found.verdict.trouble == UNSCORED:
                    trouble = UNSCORED
                else:
                    trouble, lost = trouble or found.verdict.trouble, lost if found.sums.lost else found
            if winners:
                best = max(winners, key=lambda each: each.sums.saving)
                last = lasts.get(best.candidate) if best.candidate else None
                return self._seal(best, last or outcome, None if last else trouble)
        seal = self._seal(lost or await self._judge(None) or self._findings(None, Assessment()), outcome, trouble)
        if were_many_away:  # so the average has not met the rival that the whole fleet would have made
            seal, is_unjudged = replace(seal, cut_short=seal.cut_short or MISSED), True
        is_kept = rivals and (is_unjudged or trouble not in (None, UNHEARD))
        return replace(seal, refused=rivals[0] if is_kept else None, is_unjudged=is_unjudged)

    def _seal(self, found: Findings, outcome: Outcome, trouble: str | None) -> Seal:
        seal = found.seal(_passes(outcome), outcome.is_falling, trouble or outcome.cut_short)
        return replace(seal, is_idle=outcome.is_idle and not (seal.withheld and seal.withheld.beats_constant))

    def _findings(self, candidate: Candidate | None, assessment: Assessment) -> Findings:
        return Findings(self._context, self._records, candidate, assessment)

    async def _judge(self, candidate: Candidate | None) -> Findings | None:
        """None if no quorum can get its bytes. The average is scored only for the record, so little waits for that."""
        context, first_at, last_at = self._context, now(), math.inf
        hold_s, stalled_s, patient_s, most_chunks, most_weight, shift = context.patience_s / 2, 0.0, 0.0, 0, 0, 0
        fullest: dict[int, Assessment] = {}
        self._judged, mended_by = self._judged + 1, -math.inf
        while True:
            began = now()
            heard = tuple(summed_sites(fullest.get(cell, Assessment())) for cell in range(len(context.topology.cells)))
            by_cell = await self._ask_for_scores(Assess(candidate, hold_s, heard, self._barred, self._task), shift)
            if self._task != context.task.digest:
                raise NoQuorum  # the next attempt judges by the mended task
            found, is_held = self._findings(candidate, _with_earlier(by_cell, fullest)), self._is_quorum(by_cell)
            state, verdict = found.assessment, found.verdict
            has_moved = state.chunks > most_chunks or found.weight > most_weight
            most_chunks, most_weight = max(most_chunks, state.chunks), max(most_weight, found.weight)
            mended_by = now() + LEAST_TRAINERS_S if state.trainerless else mended_by  # mending may take a restart
            may_return = self._was_ordered and self._idle_s < self._limit_s(is_patient=True)
            is_ailing = now() < mended_by or bool(state.pending or may_return if is_held else self._judged == 1)
            is_ailing &= self._awaits_mending()
            is_ailing &= bool(candidate and (not is_held or (verdict.is_open and found.missing and not verdict.ships)))
            is_hurried = self._is_hurried(state.pending) and not is_ailing
            may_turn = bool(candidate and (not is_held or (verdict.is_open and found.missing)))
            early_s = self._time_left_s() if may_turn else 0.0
            if is_held and candidate and not self._is_most(self._total_weight - found.declined):
                return found
            has_all = found.weight + found.declined >= self._total_weight and not state.pending
            is_mending = bool(state.pending or state.unread or is_ailing)
            is_mending &= not (verdict.ships and verdict.unheard)  # only what `verify` says is at stake, not the passes
            is_settled = verdict.ships and not verdict.unheard
            is_needed = bool(candidate and verdict.is_open and (is_mending or not (has_all or is_settled)))
            if is_held and not (is_needed or early_s > 0) and not (candidate and state.working):
                if not state.pending or now() >= last_at or (last_at < math.inf and not has_moved):
                    return found
                last_at = min(last_at, now() + max(now() - first_at, self._stragglers_s()))
            if is_idle := is_held and not (has_moved or state.pending):
                shift = (shift + 1) % RELAYS_TRIED  # a relay's own links may be why scores are missing
                self._idle_s += max(hold_s, now() - began)
            may_come = is_mending or not self._is_most(found.weight + found.declined)
            may_come = may_come if is_held else bool(self._schedule.visits or is_ailing)  # visits leave no other model
            limit_s = self._limit_s(is_patient=(is_patient := may_come and not is_hurried))
            patient_s = stalled_s if is_patient else patient_s
            limit_s += 0 if is_patient or is_hurried else patient_s  # a slow site that goes offline gets its grace too
            limit_s = min(limit_s, LEAST_TRAINERS_S) if is_held and not is_needed else limit_s
            is_overdue = self._waited_s >= self._judged * self._limit_s(is_patient=True)
            if has_moved:
                stalled_s = patient_s = 0.0
            elif early_s <= 0 and (
                stalled_s >= limit_s or (is_held and is_overdue) or (is_hurried and is_idle and self._idle_s >= limit_s)
            ):
                return found if is_held else None
            else:  # relays remember answers, so only this shows that a quorum is still there
                await self._survey(hold_s)
                self._waited_s += hold_s * (early_s <= 0 or not is_overdue)
            scorers = (
                "sites with half of the weight" if verdict.trouble == UNSCORED else "the other sites in the average"
            )
            self.awaited = f"{scorers} to score" if is_held else "a majority of cells to hold"
            self.missing = found.missing if is_held else []
            await (self._await_news(began + hold_s) if early_s > 0 else asyncio.sleep(began + hold_s - now()))
            stalled_s += hold_s
            left_s = self._time_left_s() if early_s > 0 else 0.0
            seldom_s = min(left_s, (now() - first_at) / 8)  # so that a long wait takes few bytes
            hold_s = min(HOLD_GROWTH * hold_s, max(context.patience_s, limit_s / 8, seldom_s))
            if left_s > 0:  # so that the last round begins at the deadline
                hold_s = min(hold_s, max(left_s, context.patience_s / 2))

    async def _await_news(self, until_at: float) -> None:
        """Such as an order to finish, or a missing site that is back."""
        peers = self._context.peers
        down = [site for site in self.missing if not peers.is_up(site)]
        while now() < until_at and self._time_left_s() > 0 and not any(map(peers.is_up, down)):
            await asyncio.sleep(min(until_at - now(), self._context.patience_s))

    async def _ask_for_scores(self, request: Assess, shift: int) -> dict[int, Assessment]:
        """Other relays may reach fewer sites than the usual ones, and that does not mean that the quorum is gone."""
        spare_s = request.hold_s + self._context.patience_s / 2
        with suppress(NoQuorum):
            if shift and self._is_quorum(by_cell := await self._assess(request, spare_s, shift)):
                return by_cell
        return await self._assess(request, spare_s)

    def _stragglers_s(self) -> float:
        """Two hand-overs, on the slowest link."""
        rates = [site.down_bytes_s for site in self._context.plan.sites]
        return 2 * self._schedule.handover_s * median(rates) / min(rates)

    def _limit_s(self, *, is_patient: bool) -> float:
        limit_s = ABSENT_GRACES * self._context.grace_s + self._context.slowness * self._schedule.seal_s
        return max(limit_s, LEAST_TRAINERS_S, self._schedule.duration_s) if is_patient else limit_s

    async def _survey(self, hold_s: float, spare_s: float = 0) -> dict[int, Assessment]:
        if not self._is_quorum(surveys := await self._assess(Survey(hold_s, self._waited_s), spare_s)):
            raise NoQuorum
        self._waited_s = max(self._waited_s, *(each.waited_s for each in surveys.values()))
        self._barred = tuple(sorted({*self._barred}.union(*(each.barred for each in surveys.values()))))
        return surveys

    async def _assess(self, request: Survey | Assess, spare_s: float, shift: int = 0) -> dict[int, Assessment]:
        """A relay waits a little longer than it lets its members."""
        answers = await self._ask(Relay(request, request.hold_s + self._context.patience_s / 2), spare_s, shift)
        by_cell, cells = {cell: answer.assessment for cell, answer in answers.items()}, self._context.topology.cells
        if isinstance(request, Assess):
            self.whole_cells = {n for n, each in by_cell.items() if each.ready == len(cells[n]) and not each.pending}
            self._unheard.update(cell for cell in range(len(cells)) if cell not in by_cell)
        return by_cell

    async def _ask(self, request: Relay, spare_s: float = 0, shift: int = 0) -> dict[int, Relayed]:
        answers = await canvass(self._context, request, spare_s=spare_s, shift=shift, unheard=self._unheard)
        for answer in answers.values():
            if isinstance(answer.slot.decided, Seal):
                raise Decided(answer.slot.decided)
            if answer.refused:
                self._round = max(self._round, answer.slot.promised.round if answer.slot.promised else 0)
                raise NoQuorum
        return answers

    def _is_most(self, weight: int) -> bool:
        return 2 * weight > self._total_weight

    def _is_quorum(self, by_cell: dict[int, Assessment]) -> bool:
        cells = self._context.topology.cells
        return sum(each.ready >= majority(len(cells[cell])) for cell, each in by_cell.items()) >= majority(len(cells))


def _passes(outcome: Outcome) -> int:
    return outcome.candidates[0].passes if outcome.candidates else 0


def _with_earlier(by_cell: dict[int, Assessment], fullest: dict[int, Assessment]) -> Assessment:
    """A relay that goes offline takes its members' scores along, so `fullest` keeps each cell's best answer."""
    for cell, each in by_cell.items():
        kept = fullest.get(cell, each)
        if each.withheld and summed_sites(each) >= summed_sites(kept):
            fullest[cell] = each
        elif (each.scorers, each.stand_ins) == (kept.scorers, kept.stand_ins):
            fullest[cell] = replace(each, withheld=kept.withheld)
    chunks, pending, working = (
        sum(getattr(each, name) for each in by_cell.values()) for name in ("chunks", "pending", "working")
    )
    return replace(added(fullest.values()), chunks=chunks, pending=pending, working=working)
