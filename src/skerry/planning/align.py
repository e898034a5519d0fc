"""How aligning spends its bytes and its time: turns, passes and hand-overs. See journal/budget-split.md."""

import bisect
import itertools
import math
from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import cached_property, lru_cache, partial

import msgspec

from skerry.budget.meter import Purpose
from skerry.formats.align import FINAL_EXTRA_BITS, AlignPlan, SumSize
from skerry.formats.layout import Layout
from skerry.formats.plan import AlignSchedule, SitePlan
from skerry.formats.visits import last_cells
from skerry.formats.whole import WholeSettings
from skerry.merge.align.turns.course import LEAST_TURN_PASSES
from skerry.merge.align.visits.course import MOST_SHARE
from skerry.merge.align.visits.dealing import hub_copies
from skerry.planning.costs import Costs
from skerry.planning.passes import sliced, sum_bytes, sum_hops, sum_s
from skerry.planning.request import LEAST_TRAINING_SHARE, PlanRequest
from skerry.planning.visits import BLOCK_VALUES, VisitCosts, directions, settings_for
from skerry.tensors.correction import correction_bytes

LEAST_PASSES, MOST_PASSES, LEAST_PASS_BYTES = 16, 1024, 1024  # that one site takes part in
SIZE_STEP = 1.005  # between the sizes that a pass can have
SPARE_SHARE, SPARE_PASSES = 0.03, 4  # a site's relaying may pass the mean
PASS_WORK_S, PASS_WORK_S_A_VALUE = 0.02, 8e-8  # a guess at a processor's time for one gradient and one step
HANDOVER_WORK_S_A_VALUE = 2e-7  # and for rounding a model and reading it back
HANDOVER_ROUND_TRIPS, SEAL_ROUND_TRIPS = 6, 16
SEAL_POLLS = 6  # of its cell and its column, by a site that relays or proposes
TIME_SLACK, BUSY_SHARE = 3.0, 0.85  # aligning may take up to this many forecasts, and is planned to fill that share
SHORT_RUN_S = 1800.0  # a short stage is bound by processors, whose speed no plan knows
SHRINKING = 0.95  # of a stage that would take too long
MORE_PASSES = 1.5, 1.35, 1.2, 1.1, 1.0, 0.8  # with turns, smaller passes are better as far as time allows
MOST_LAPS, MOST_CLOSING_SHARE = 6, 0.7
PASSES_WORTH, WIDTH_WORTH = 1.8, 0.2  # what doubling either gains, against doubling the size of a pass
LEAST_VISITS, MOST_VISITS = 4, 256  # of each cell
CALM_SHARE = 0.625  # of their time, that visits are planned to fill: at half the pace, four fifths of them still fit
DIRECTIONS_WORTH = 0.5  # what doubling the directions in a gradient gains, against doubling the visits
FEWEST_OWNERS = 4  # unless the blocks are of the usual size
WHOLE_MERGE_SHARE = 0.5  # whole passes take more only if that buys more of them, or larger blocks
SLOW_SHARE = 0.1  # of the sites: passes do not wait for these


@dataclass(frozen=True)
class AlignCosts:
    layout: Layout
    costs: Costs
    correction_bits: float

    @staticmethod
    def of(layout: Layout, sites: Sequence[SitePlan], costs: Costs, correction_bits: float) -> "AlignCosts":
        rates = sorted(min(site.up_bytes_s, site.down_bytes_s) for site in sites)
        costs = replace(costs, rate_bytes_s=rates[int(SLOW_SHARE * len(rates))])
        return AlignCosts(layout, costs, correction_bits)

    @cached_property
    def correction_bytes(self) -> int:
        return correction_bytes(self.layout, self.correction_bits)

    @cached_property
    def final_bytes(self) -> int:
        return correction_bytes(self.layout, self.correction_bits + FINAL_EXTRA_BITS)

    def seal_bytes(self, average_bytes: int, *, dialling: bool = True) -> int:
        """Enough to pass on one correction for the seal, or else both files to a latecomer."""
        dialling_bytes = dialling * self.costs.neighbours * self.costs.handshake_bytes
        latecomer_bytes = self.transfer_bytes(average_bytes + self.final_bytes) + dialling_bytes
        return max(self.transfer_bytes(self.final_bytes) + self.seal_calls_bytes, latecomer_bytes)

    def released_bytes(self, average_bytes: int) -> int:
        """The part of that which is for handshakes after a reboot. Neighbours that answer can serve a latecomer too."""
        return self.seal_bytes(average_bytes) - self.seal_bytes(average_bytes, dialling=False)

    @property
    def seal_calls_bytes(self) -> int:
        return SEAL_POLLS * self.costs.neighbours * self.costs.call_bytes

    def transfer_bytes(self, payload_bytes: int) -> int:
        return self.costs.bulk_bytes(payload_bytes, self.costs.batch_bytes)

    def transfer_s(self, payload_bytes: int, round_trips: int) -> float:
        waiting_s = round_trips * self.costs.round_trip_s + HANDOVER_WORK_S_A_VALUE * self.layout.size
        return self.transfer_bytes(payload_bytes) / self.costs.rate_bytes_s + waiting_s

    @property
    def sharing_bytes(self) -> int:
        """What the mean site keeps in case its cell ends the visits, and must share their result."""
        return self.transfer_bytes(self.final_bytes) * len(last_cells(self.costs.cells)) // self.costs.cells

    def visit(self, cut: WholeSettings) -> VisitCosts:
        return VisitCosts(self.layout, self.costs, cut)

    def by_purpose(self, schedule: AlignSchedule) -> dict[Purpose, int]:
        """What the mean site sends without faults."""
        sums = schedule.sums
        if visits := schedule.visits:
            pass_bytes = self.visit(visits.settings).paid_bytes(visits.hub_share or 0)
            return {
                Purpose.PASSES: visits.laps * pass_bytes,
                Purpose.HANDOVER: visits.laps * (visits.visit_bytes - pass_bytes),
                Purpose.SEAL: self.transfer_bytes(self.final_bytes) + self.seal_calls_bytes // self.costs.members,
            }
        return {
            Purpose.PASSES: sums.site_passes * schedule.pass_bytes,
            Purpose.HANDOVER: _handovers(sums.laps) * self.transfer_bytes(sums.handover_bytes),
            Purpose.SEAL: self.seal_calls_bytes // self.costs.members,
        }

    def floor_s(self, schedule: AlignSchedule) -> float:
        """What must follow each other: each turn's bytes on one link, and the hops of each pass.

        Gradients and steps must too, but no plan knows how long they take.
        """
        sums, costs = schedule.sums, self.costs
        if visits := schedule.visits:
            visits_s = schedule.passes(costs.cells) * self.visit(visits.settings).floor_s
            return visits_s + self.transfer_bytes(self.final_bytes) / costs.rate_bytes_s
        turns, pass_s = sums.turns(costs.cells), schedule.pass_bytes / costs.rate_bytes_s
        turn_s = sums.turn_passes * (pass_s + (1 + (sums.width > 1)) * costs.round_trip_s)
        closing_s = sums.closing_passes * (pass_s + len(sum_hops(sums.each_pass, costs)) * costs.round_trip_s)
        return turns * (turn_s + self.transfer_bytes(sums.handover_bytes) / costs.rate_bytes_s) + closing_s


def work_s(layout: Layout) -> float:
    """What the plan's times assume for one pass's gradient and step."""
    return PASS_WORK_S + PASS_WORK_S_A_VALUE * layout.size


def schedule_align(
    request: PlanRequest, costs: Costs, allowance_bytes: int, most_s: float, observer_bytes: int = 0
) -> AlignSchedule | None:
    """The best turns that fit the time, or else as many passes of all sites as do. None if too few fit."""
    split = request.split
    align = AlignCosts.of(request.layout, request.sites, costs, request.correction_bits)
    if request.turns == "whole":
        return _schedule_visits(request, align, allowance_bytes, most_s, observer_bytes)
    plenty = math.sqrt(max(1.0, allowance_bytes / (split.usual_models * request.layout.model_bytes)))
    planner = _Planner(request, align, allowance_bytes, most_s)
    most_passes = min(MOST_PASSES, request.most_passes or MOST_PASSES)
    passes = min(round(split.passes * plenty), most_passes)
    counts = sorted({min(round(factor * split.passes * plenty), most_passes) for factor in MORE_PASSES})
    widest, best = 0 if request.turns == "none" else costs.cells // split.fewest_turns, None
    merit = partial(_merit, cells=costs.cells)
    for width in range(max(split.width, min(widest, math.ceil(split.few_sites / costs.members))), widest + 1):
        shapes = itertools.product([split.laps] if split.laps else range(1, MOST_LAPS + 1), counts)
        found = max((planner.schedule(width, *shape) for shape in shapes), key=merit)
        if best and merit(found) < merit(best):
            break
        best = found
    if best:
        return best
    while (schedule := planner.schedule(costs.cells, 0, passes)) and schedule.expected_s > BUSY_SHARE * most_s:
        passes = int(SHRINKING * schedule.sums.site_passes)
        if passes * schedule.pass_bytes / align.costs.rate_bytes_s > most_s / 2:  # bytes bind, and not hops
            planner = replace(planner, allowance_bytes=int(SHRINKING * schedule.allowance_bytes))
    return schedule


def _schedule_visits(
    request: PlanRequest, align: AlignCosts, allowance_bytes: int, most_s: float, observer_bytes: int
) -> AlignSchedule | None:
    """One member turns the last states into the correction, which every site then passes on once for the seal.

    That takes what the seal's reserve had for a latecomer. So each site keeps as much again. The observer's allowance
    is a part of that, and what the observer uses of it comes out of the visits: see `Ledger.align_room`.
    """
    costs, own_s, result_bytes = align.costs, work_s(align.layout), align.transfer_bytes(align.final_bytes)
    closing_bytes = max(0, result_bytes - observer_bytes)
    kept_bytes = closing_bytes + align.sharing_bytes
    handover_s = align.transfer_s(align.final_bytes, HANDOVER_ROUND_TRIPS)
    seal_s = 2 * handover_s + align.transfer_s(0, SEAL_ROUND_TRIPS + costs.cells)
    state_bytes = round(align.visit(WholeSettings()).payload_bytes.state)
    ending_s = align.transfer_s(state_bytes, HANDOVER_ROUND_TRIPS) + 2 * handover_s + seal_s

    def filled_share(visit: VisitCosts) -> float:
        return min(CALM_SHARE, BUSY_SHARE / visit.delay(visit.duration_s(own_s)))

    def laps_of(visit: VisitCosts) -> int:
        affordable = (allowance_bytes - kept_bytes) / (visit.pass_bytes + visit.handover_bytes) - 1
        timely = (filled_share(visit) * most_s - ending_s) / (costs.cells * visit.duration_s(own_s))
        return int(min(affordable, timely, request.most_passes or MOST_VISITS))

    usual = WholeSettings().block_values  # the nearest to it wins a tie
    given = allowance_bytes - kept_bytes, request.offline, request.outage_s
    relays = (site for site in request.associates if site.is_unmetered)
    copies = hub_copies([*request.sites, *relays]) if request.billing == "sent" else {}
    hubs = tuple(copies.values()), sum(place >= len(request.sites) for place in copies)
    values = sorted(BLOCK_VALUES, key=lambda each: abs(each - usual))
    cuts = (VisitCosts(align.layout, costs, settings_for(request, each), *given, *hubs) for each in values)
    shared = (each for each in cuts if each.owners >= FEWEST_OWNERS or each.cut.block_values <= usual)
    enough = [each for each in shared if laps_of(each) >= min(LEAST_VISITS, request.most_passes or LEAST_VISITS)]
    if not enough or costs.cells < 2:
        return None
    visit = max(enough, key=lambda each: laps_of(each) * directions(align.layout, each.cut) ** DIRECTIONS_WORTH)
    laps = laps_of(visit)
    least_s = laps * costs.cells * visit.duration_s(own_s) + ending_s
    training_share = 0 if request.align_s or request.steps == 0 else 1 - LEAST_TRAINING_SHARE - WHOLE_MERGE_SHARE
    usual_s = most_s - training_share * request.duration_s
    duration_s = min(most_s, max(min(usual_s, max(TIME_SLACK * least_s, SHORT_RUN_S)), least_s / filled_share(visit)))
    visits = visit.plan(laps, closing_bytes, own_s, duration_s - ending_s / CALM_SHARE, request)
    visits = msgspec.structs.replace(visits, result_bytes=result_bytes)
    size, pass_bytes = _sized(0, costs, 1)  # of the closing passes, of which there are none
    return AlignSchedule(
        sums=AlignPlan(size, 0, 0, 0, 1, align.correction_bits, align.final_bytes),
        allowance_bytes=min(allowance_bytes, kept_bytes + round((MOST_SHARE * laps + 1) * visits.visit_bytes)),
        pass_bytes=pass_bytes,
        duration_s=duration_s,
        expected_s=laps * costs.cells * visits.visit_s + ending_s,
        pass_s=visits.visit_s,
        closing_pass_s=sum_s(size, costs) + own_s,
        handover_s=handover_s,
        seal_s=seal_s,
        gradient_s=visits.gradient_s,
        visits=visits,
    )


@dataclass(frozen=True)
class _Planner:
    request: PlanRequest
    align: AlignCosts
    allowance_bytes: int
    most_s: float

    def schedule(self, width: int, laps: int, passes: int) -> AlignSchedule | None:
        """With up to that many passes for each site, as large as the bytes allow. Turns fit the time."""
        align, split, costs = self.align, self.request.split, self.align.costs
        handover_bytes = align.correction_bytes + round(split.state_share * align.correction_bytes) + LEAST_PASS_BYTES
        usable_bytes, each_bytes = self.allowance_bytes / (1 + SPARE_SHARE), align.transfer_bytes(handover_bytes)
        passes_bytes = usable_bytes - _handovers(laps) * each_bytes
        passes = min(passes, int(passes_bytes / _sized(0, costs, 1)[1]) - SPARE_PASSES)
        if passes < LEAST_PASSES or (laps and passes_bytes < usable_bytes / 3):
            return None
        size = self._largest(passes_bytes / (passes + SPARE_PASSES), width)
        own_s, pass_bytes = work_s(align.layout), sum_bytes(size, costs)
        pass_s, closing_pass_s = (sum_s(size, each) + own_s for each in (costs.of_turn(width), costs))
        handover_s = align.transfer_s(handover_bytes, HANDOVER_ROUND_TRIPS)
        seal_s, turns, turn_passes = align.transfer_s(0, SEAL_ROUND_TRIPS), laps * (costs.cells // width), 0
        expected_s = turns * handover_s + passes * closing_pass_s + seal_s
        if laps:
            narrowness = max(1.0, split.few_turns * width / costs.cells, split.few_sites / (width * costs.members))
            turn_passes = int((1 - min(MOST_CLOSING_SHARE, split.closing_share * narrowness)) * passes / laps)
            each_s = turns * pass_s - laps * closing_pass_s  # that one more pass in every turn adds
            if expected_s + turn_passes * each_s > BUSY_SHARE * self.most_s:
                turn_passes = int((BUSY_SHARE * self.most_s - expected_s) / each_s) if each_s > 0 else 0
            if (turn_passes + 1) * laps < (1 - MOST_CLOSING_SHARE) * passes or turn_passes < LEAST_TURN_PASSES:
                return None
            expected_s += turn_passes * each_s
        handover = align.correction_bits, handover_bytes, each_bytes / pass_bytes
        sums = AlignPlan(size, laps, turn_passes, passes - laps * turn_passes, width, *handover)
        duration_s = min(self.most_s, max(TIME_SLACK * expected_s, SHORT_RUN_S))
        spare_s = BUSY_SHARE * max(0.0, duration_s - expected_s) / sums.passes(costs.cells)
        planned_bytes = (passes + SPARE_PASSES) * pass_bytes + _handovers(laps) * each_bytes
        return AlignSchedule(
            sums=sums,
            allowance_bytes=min(self.allowance_bytes, round(planned_bytes * (1 + SPARE_SHARE))),
            pass_bytes=pass_bytes,
            duration_s=duration_s,
            expected_s=expected_s,
            pass_s=pass_s,
            closing_pass_s=closing_pass_s,
            handover_s=handover_s,
            seal_s=seal_s,
            gradient_s=min(own_s + spare_s, max(1.0, pass_s)),
        )

    def _largest(self, pass_bytes: float, width: int) -> SumSize:
        """That costs no more, and is not padded far past the whole gradient."""
        costs, trained = self.align.costs, sum(t.size for t in self.align.layout.tensors if t.trainable)
        most_bytes = min(int(pass_bytes / 2), LEAST_PASS_BYTES + trained)
        rungs = range(1 + int(math.log(max(1.0, most_bytes / LEAST_PASS_BYTES), SIZE_STEP)))
        count = bisect.bisect_right(rungs, pass_bytes, key=lambda rung: _sized(rung, costs, width)[1])
        return _sized(max(0, count - 1), costs, width)[0]


@lru_cache(2**16)  # every size at every width of 2,000 sites, which a refusal goes through many times
def _sized(rung: int, costs: Costs, width: int) -> tuple[SumSize, int]:
    """A pass, and what it costs."""
    payload_bytes = int(LEAST_PASS_BYTES * SIZE_STEP**rung)
    size = sliced(SumSize(1, payload_bytes, payload_bytes), costs.of_turn(width))
    return size, sum_bytes(size, costs)


def _handovers(laps: int) -> int:
    """One before each of a site's turns, and one before the closing."""
    return laps + bool(laps)


def _merit(schedule: AlignSchedule | None, cells: int) -> float:
    """Fitted to the measurements in journal/turns.md."""
    if schedule is None:
        return 0.0
    sums = schedule.sums
    worth = math.pow(sums.passes(cells), PASSES_WORTH) * sums.each_pass.total_bytes * math.pow(sums.width, WIDTH_WORTH)
    return worth * (1 - 0.5 / sums.laps**2)
