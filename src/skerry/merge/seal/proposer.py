"""One attempt at the seal: survey, prepare, judge, accept.

The survey keeps any one site's clock or budget from ending aligning: nothing follows it until a quorum has ended.
Judging waits for what is merely late. It counts that time only while a quorum answers, and from the last progress.
If sites with half of the weight stay away or cannot score, nothing shows that a correction suits their rows, and none
is sealed. A site that cannot score says so, and is not waited for. Passes unlearn what only an absent site
knows, and the others cannot see that. So where a site neither finished the passes nor scores, the gain must cover it.
That goes for an excluded site too, as far as gossip has put what it knows into the average, and for a retired
one if the fleet now lacks a class that the parent may have been taught.
"""

import asyncio
import math
from collections import Counter
from collections.abc import Callable
from contextlib import suppress

from msgspec.structs import replace

from skerry.cell.context import Context
from skerry.cell.voter import Voter
from skerry.fleet.cells import majority
from skerry.formats.align import Candidate, Outcome
from skerry.formats.class_shares import SiteClasses, forgettable, lacking
from skerry.formats.manifest import SEAL_SLOT, Seal
from skerry.formats.messages import Accept, Assess, Assessment, Ballot, Learn, Prepare, Relay, Relayed, Survey
from skerry.formats.traces import Traces
from skerry.formats.withheld import LONE_SITES, Withheld
from skerry.merge.seal.canvass import RELAYS_TRIED, NoQuorum, added, canvass, newest
from skerry.waiting import now

RIVALS = 2  # last models, from the sides of a split, that are judged against each other
HOLD_GROWTH = 1.5
ABSENT_GRACES = 2  # how long judging waits for bytes that do not come
LEAST_TRAINERS_S = 600.0  # and for the sites that it needs, if the plan's time for aligning is shorter
MOST_MISSING = 1 / 3  # of the weight
MISSED = "sites with over a third of the weight missed its last passes"
OUT_OF_REACH = "too few sites could get the bytes of its last model"
FORGOTTEN = "no site remembered how it had ended"
UNSCORED = "sites with half of the weight or more did not score its last model"
UNCOVERED = "sites missed its last passes and did not score it, and they could lose more than the others gain"
RETIRED = "no site has some class, which a retired one may have taught its parent, and the gain does not cover that"


class Decided(Exception):
    """A relay knows the decision."""

    def __init__(self, seal: Seal) -> None:
        self.seal = seal


class Proposer:
    def __init__(
        self,
        context: Context,
        voter: Voter,
        weights: list[int],
        classes: SiteClasses,
        is_hurried: Callable[[int], bool],
    ) -> None:
        """`weights` has each site's in the average. `is_hurried` is told how many sites' scores are on their way."""
        self._context, self._voter, self._weights, self._is_hurried = context, voter, weights, is_hurried
        self._total_weight, self._classes = sum(weights), classes
        assert context.plan.align
        self._schedule, self._round = context.plan.align, 0
        self._verdict: Seal | None = None  # kept, so that a second attempt is over before a rival can spoil it
        self._unheard: set[int] = set()  # cells that have once left a request for scores unanswered
        self._idle_s = 0.0  # spent on sites that are away, over all candidates and with the calls' timeouts
        self.awaited: str | None = None
        self.whole_cells: set[int] = set()  # whose members have all given their last answer

    async def attempt(self, hold_s: float) -> Seal:
        """Raises `NoQuorum`."""
        try:
            return await self._decide(hold_s)
        except Decided as known:
            return known.seal
        finally:
            self.awaited = None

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
            seal = self._verdict = self._verdict or await self._choose(sorted(outcomes, key=_passes, reverse=True))
        await self._ask(Relay(Accept(ballot, seal), hold_s))
        context.tasks.spawn(self._announce(seal, hold_s))
        return seal

    async def _announce(self, seal: Seal, hold_s: float) -> None:
        """Whoever misses this hears from a finished neighbour."""
        try:
            await canvass(self._context, Relay(Learn(seal), 0), spare_s=hold_s)
        except NoQuorum:
            return

    async def _choose(self, outcomes: list[Outcome]) -> Seal:
        """The better of the last models that beat the average; or else the best earlier one that does; or else none."""
        lasts = {each.candidates[0]: each for each in reversed(outcomes) if each.candidates}
        rivals = sorted(lasts, key=lambda candidate: -candidate.passes)[:RIVALS]
        outcome = outcomes[0] if outcomes else Outcome(cut_short=FORGOTTEN)
        self._idle_s = 0.0
        trouble: str | None = None
        lost: Assessment | None = None
        for candidates in (rivals, *([earlier] for earlier in outcome.candidates[1:])):
            winners: dict[Candidate, Assessment] = {}
            for candidate in candidates:
                if trouble == UNSCORED or not (found := await self._judge(candidate)):
                    trouble = trouble or OUT_OF_REACH
                elif not self._is_most(found.weight):
                    trouble = UNSCORED
                elif _withheld(found).improves and self._covers(candidate, found):
                    winners[candidate] = found
                else:
                    if _withheld(found).improves:
                        trouble = trouble or (RETIRED if self._covers(candidate, found, retired=False) else UNCOVERED)
                    lost = found
            if winners:
                best = max(winners, key=lambda candidate: _withheld(winners[candidate]).gain)
                return self._seal(best, lasts.get(best, outcome), None if best in lasts else trouble, winners[best])
        return self._seal(None, outcome, trouble, lost or await self._judge(None) or Assessment())

    def _seal(self, candidate: Candidate | None, outcome: Outcome, trouble: str | None, found: Assessment) -> Seal:
        plan = self._context.plan
        names = [site.name for site in plan.sites]
        sums = _withheld(found) if candidate else _withheld(found).without_candidate()
        scores = sums.scores(plan.training.metric, names, plan.training.least_rows)
        cut_short = trouble or outcome.cut_short or self._missed(candidate)
        absent = self._absent(found, is_corrected=candidate is not None)
        passes, untaught = _passes(outcome), self._untaught(found)
        return Seal(candidate, cut_short, passes, outcome.is_falling, scores, found.weight, absent, untaught)

    def _untaught(self, found: Assessment) -> tuple[int, ...]:
        """For the next run's seal. A site whose classes are unknown may have taught any."""
        traces = found.traces or Traces()
        classes, has_all_judged = {**traces.classes, **self._classes}, found.weight == self._total_weight
        unknown = {site for site, (_, each) in classes.items() if not each}
        if unknown.difference(self._classes if has_all_judged else ()):
            return ()
        untaught = lacking(classes, _withheld(found).tally)
        if any(each.inherited and not each.met for each in traces.sites.values()):
            untaught.intersection_update(traces.untaught)
        return tuple(sorted(untaught))

    def _absent(self, found: Assessment, *, is_corrected: bool) -> tuple[tuple[int | str, int], ...] | None:
        """For the next run's seal. What a site taught the parent is handed on until a gain has outweighed it."""
        traces, sites = found.traces or Traces(), len(self._weights)
        weights = traces.weights(self._classes, _withheld(found), inherited=not is_corrected)
        named = ((site if site < sites else traces.sites[site].name, weight) for site, weight in weights.items())
        absent = tuple((site, weight) for site, weight in named if weight and site != "")
        return absent if absent or 0 in self._weights else None

    async def _judge(self, candidate: Candidate | None) -> Assessment | None:
        """None if no quorum can get its bytes. The average is scored only for the record, so little waits for that."""
        context, first_at, last_at = self._context, now(), math.inf
        hold_s, stalled_s, before, shift = context.patience_s / 2, 0.0, Assessment(), 0
        while True:
            began = now()
            by_cell = await self._ask_for_scores(Assess(candidate, hold_s), shift)
            found, is_held = _counted(added(by_cell.values())), self._is_quorum(by_cell)
            has_moved = found.chunks > before.chunks or found.weight > before.weight
            if is_held and candidate and not self._is_most(self._total_weight - found.declined):
                return found
            is_enough = self._is_most(found.weight)
            is_in_doubt = bool(candidate and _withheld(found).improves and not self._covers(candidate, found))
            is_in_doubt &= found.weight + found.declined < self._total_weight  # more scores may come, and settle it
            if is_held and ((is_enough and not is_in_doubt) or not candidate):
                if not found.pending or now() >= last_at or (last_at < math.inf and not has_moved):
                    return found
                last_at = min(last_at, now() + max(now() - first_at, 2 * self._schedule.handover_s))  # for stragglers
            if is_idle := is_held and not (has_moved or found.pending):
                shift = (shift + 1) % RELAYS_TRIED  # a relay's own links may be why scores are missing
                self._idle_s += max(hold_s, now() - began)
            may_come = found.pending > 0 or not self._is_most(found.weight + found.declined)
            is_hurried = self._is_hurried(found.pending)
            limit_s = self._limit_s(is_patient=is_held and may_come and not is_hurried)
            if has_moved:
                stalled_s, before = 0.0, found
            elif stalled_s >= limit_s or (is_hurried and is_idle and self._idle_s >= limit_s):
                return found if is_held else None
            else:  # relays remember answers, so only this shows that a quorum is still there
                await self._survey(hold_s)
            scorers = "the other sites in the average" if is_enough else "sites with half of the weight"
            self.awaited = f"{scorers} to score" if is_held else "a majority of cells to hold"
            await asyncio.sleep(began + hold_s - now())
            stalled_s += hold_s
            hold_s = min(HOLD_GROWTH * hold_s, max(context.patience_s, limit_s / 8))

    async def _ask_for_scores(self, request: Assess, shift: int) -> dict[int, Assessment]:
        """Other relays may reach fewer sites than the usual ones, and that does not mean that the quorum is gone."""
        spare_s = request.hold_s + self._context.patience_s / 2
        with suppress(NoQuorum):
            if shift and self._is_quorum(by_cell := await self._assess(request, spare_s, shift)):
                return by_cell
        return await self._assess(request, spare_s)

    def _limit_s(self, *, is_patient: bool) -> float:
        limit_s = ABSENT_GRACES * self._context.grace_s + self._context.slowness * self._schedule.seal_s
        return max(limit_s, LEAST_TRAINERS_S, self._schedule.duration_s) if is_patient else limit_s

    async def _survey(self, hold_s: float, spare_s: float = 0) -> dict[int, Assessment]:
        if not self._is_quorum(surveys := await self._assess(Survey(hold_s), spare_s)):
            raise NoQuorum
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

    def _covers(self, candidate: Candidate, found: Assessment, *, retired: bool = True) -> bool:
        sums, traces = _withheld(found), found.traces or Traces()
        tally, lost, classes = sums.tally, traces.weights(self._classes, sums), {**traces.classes, **self._classes}
        weights = [weight or lost.get(site, 0) for site, weight in enumerate(self._weights)]
        weights += [weight for site, weight in lost.items() if site >= len(self._weights)]  # gone from a salvage
        orphans = lacking(self._classes, tally).difference(traces.untaught)
        weights += [orphaned := traces.retired if retired and orphans else 0]
        unseen = (total := sum(weights)) - sum(weights[site] for site in (*candidate.finishers, *found.outside))
        regions = [site.region for site in self._context.plan.sites]
        sizes, seen = Counter(regions), {regions[site] for site in candidate.finishers}
        dark = (site for site, region in enumerate(regions) if region not in seen and sizes[region] > LONE_SITES)
        apart = min(unseen, orphaned + sum(weights[site] for site in dark))
        away = classes.keys() - {*candidate.finishers, *found.outside}
        evenly = sums.is_balanced(self._context.plan.training.metric)
        at_risk = max(
            forgettable(self._classes, away, evenly=evenly, judged=tally),
            forgettable(classes, away, evenly=evenly, judged=tally, recalls=sums.recalls) if traces.classes else 0,
        )
        return sums.covers(unseen / total, apart / total, at_risk)

    def _missed(self, candidate: Candidate | None) -> str | None:
        """The passes go on without a minority, so they may all have been made and still be of less worth."""
        if not (candidate and candidate.finishers):
            return None
        members = {site for cell in candidate.cells for site in self._context.topology.cells[cell]}
        missing = sum(self._weights[site] for site in members.difference(candidate.finishers))
        return MISSED if missing > MOST_MISSING * self._total_weight else None

    def _is_most(self, weight: int) -> bool:
        return 2 * weight > self._total_weight

    def _is_quorum(self, by_cell: dict[int, Assessment]) -> bool:
        cells = self._context.topology.cells
        return sum(each.ready >= majority(len(cells[cell])) for cell, each in by_cell.items()) >= majority(len(cells))


def _passes(outcome: Outcome) -> int:
    return outcome.candidates[0].passes if outcome.candidates else 0


def _counted(found: Assessment) -> Assessment:
    """Scores on training rows are dropped if any site has better ones, and their sites have then not judged."""
    if _withheld(found).stands_in:
        return replace(found, weight=found.weight + found.stand_ins)
    return replace(found, declined=found.declined + found.stand_ins)


def _withheld(found: Assessment) -> Withheld:
    return found.withheld or Withheld()
