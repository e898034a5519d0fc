"""Takes the fleet through its whole passes, cell after cell, by the course and the dealing of `merge.align.visits`."""

import dataclasses
import pickle
import random
import sys
from collections import Counter
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple

from msgspec.structs import replace
from torch import Tensor

from skerry.fleet.cells import Topology, rotated
from skerry.formats.align import marked
from skerry.formats.plan import SitePlan
from skerry.formats.visit_messages import Baton, Course, Lot
from skerry.formats.visits import cell_of
from skerry.lab.simulate.fleet import Fleet
from skerry.lab.simulate.outage import Outage
from skerry.lab.simulate.whole import worker
from skerry.lab.simulate.whole.ledger import Ledger
from skerry.lab.simulate.whole.worker import Sent, Worker
from skerry.merge.align.visits import absences, shifts
from skerry.merge.align.visits import course as rules
from skerry.merge.align.visits.caller import GRADIENT_MARGIN
from skerry.merge.align.visits.dealing import unusable_bytes
from skerry.merge.align.visits.seating import Dealer, with_missed_calls
from skerry.merge.align.whole.owner import Stepped
from skerry.merge.align.whole.steering import Reading, Steering, steer
from skerry.passes.judge.pass_record import PassRecord
from skerry.storage.files import write_atomically
from skerry.tasks.model import layout_of

Weights = Mapping[str, Tensor]

TRACES, SAVES = 10, 20  # in a run
_SAVED = "course", "steering", "_spared", "_baton", "_counts", "_readings", "_random", "_ledger"


class Passed(NamedTuple):
    weights: Weights
    adjusts: bool
    figures: dict[str, float]


def take_passes(
    fleet: Fleet,
    base: Weights,
    allowance_bytes: float,
    deaths: Mapping[int, float],
    outage: Outage,
    scores: Callable[[Weights], dict[str, float]],
    records: dict[int, PassRecord],
) -> Passed:
    """`allowance_bytes` is what each site may send. `deaths` has the progress at which a site is gone.

    A trial with a cache goes on from where the same trial was stopped, as if every site had restarted there.
    """
    run, path = _Run(fleet, base, Ledger(fleet.setup.costs, allowance_bytes), deaths, outage), fleet.setup.passes_file
    if path and path.exists():
        records |= run.restore(path.read_bytes())
    traced, saved = (int(each * run.course.progress) for each in (TRACES, SAVES))
    while run.visit(records):
        if path and saved < (saved := int(SAVES * run.course.progress)):
            write_atomically(path, run.saved(records))
        fleet.setup.tell("aligning", run.course.progress)
        if fleet.setup.trial.align.trace and traced < (traced := int(TRACES * run.course.progress)):
            print(f"{run.course.progress:.2f}", run.steering.pace, scores(run.weights()), file=sys.stderr, flush=True)
    if path:
        path.unlink(missing_ok=True)
    return Passed(run.weights(), run.steering.adjusts, run.figures())


class _Run:
    def __init__(
        self, fleet: Fleet, base: Weights, ledger: Ledger, deaths: Mapping[int, float], outage: Outage
    ) -> None:
        self._fleet, self._ledger, self._deaths, self._outage = fleet, ledger, deaths, outage
        self._trial, self._plan, self._cells = fleet.setup.trial, fleet.setup.visits, fleet.setup.cells
        self._random, order = random.Random(self._trial.seed), [site for cell in self._cells for site in cell]
        fleet.scatter(
            worker.start, [(base, order[each :: fleet.workers], fleet.setup.unmoved) for each in range(fleet.workers)]
        )
        self._readings: dict[int, Reading] = self._gather(Worker.readings)
        self._parts: dict[int, dict[int, int]] = self._gather(Worker.parts)
        sizes = {block: size for part in self._parts.values() for block, size in part.items()}
        self._sizes = [sum(part.values()) for part in self._parts.values()]
        self._blocks = sorted(sizes, key=lambda block: -sizes[block])
        self._hosted = [self._blocks[fleet.workers - 1 - each :: fleet.workers] for each in range(fleet.workers)]
        fleet.scatter(worker.call, [(Worker.begin, blocks) for blocks in self._hosted])
        self.course, self.steering = rules.first(self._plan, len(self._cells)), Steering()
        self._spared: dict[int, float] = {}  # by each site, at its last roll call
        self._counts = Counter[str]()
        sites = [SitePlan("", "", 0, 1.0, 1.0)] * self._trial.sites
        self._dealer, self._baton = Dealer(self._plan, sites, Topology(self._cells), self._sizes), Baton(0, self.course)

    def saved(self, records: Mapping[int, PassRecord]) -> bytes:
        own = {name: getattr(self, name) for name in _SAVED}
        return pickle.dumps((own, self._outage.course, records, self._gather(Worker.saved)))

    def restore(self, saved: bytes) -> dict[int, PassRecord]:
        """Returns the records."""
        own, self._outage.course, records, blocks = pickle.loads(saved)
        vars(self).update(own)
        self._fleet.each_shard(worker.call, (Worker.restore, blocks))
        return dict(records)

    def visit(self, records: Mapping[int, PassRecord]) -> bool:
        """Returns False once there are no more."""
        plan, ledger, sizes = self._plan, self._ledger, self._sizes
        self._baton = shifts.following(plan, replace(self._baton, course=self.course))
        self.course, cell = self._baton.course, cell_of(self._baton.number, len(self._cells))
        dealer = dataclasses.replace(self._dealer, plan=shifts.sized(plan, self._baton))
        furthest = max(self.course.progress, self.steering.furthest)
        alive = (site for site in self._cells[cell] if self._deaths.get(site, 2) > furthest)
        away = self._outage.away(self.course.progress)
        spares = {site: ledger.left(site) for site in alive if site in self._readings and site not in away}
        costs = [self._spared[site] - spare for site, spare in spares.items() if site in self._spared]
        unusable = max(0.0, unusable_bytes(plan, sizes, len(spares)) - rules.CAUTION * plan.visit_bytes)
        before = rules.counted(self.course, cell, [each - unusable for each in spares.values()], costs)
        before = absences.noted(before, self._cells[cell], spares)
        if rules.sits_out(plan, before, cell, self._baton.number):
            self.course = shifts.taken(before, cell, None)
            return True
        senders = [site for site in spares if ledger.free(site) >= GRADIENT_MARGIN * plan.gradient_bytes]
        senders, laps = rotated(senders, before.passes), before.affords[cell]
        seated = (site for owners in self._baton.seats for site in owners if self._deaths.get(site, 2) > furthest)
        fit = {site: ledger.left(site) for site in seated if site not in away} | spares
        baton = with_missed_calls(replace(self._baton, course=before), fit)
        if lots := dealer.lots(baton, cell, fit, senders) if laps >= 1 and senders else []:
            self._baton = replace(baton, seats=tuple(lot.owners for lot in lots if plan.is_standing))
        else:
            before = rules.skipped(before, cell)
        self.course = before
        if (is_over := rules.is_over(plan, before)) or not lots:
            return not is_over
        ledger.call_roll(spares)
        self._spared |= spares
        after, readings = rules.begun(plan, before, cell), {site: self._readings[site] for site in senders}
        share, lap = after.progress - before.progress, shifts.longest_lap(plan, before)
        self.steering = steer(plan.settings, self.steering, readings, before.progress, share, lap)
        has_own_classes = self._outage.stakes.has_own_classes(self._cells[cell])
        after = shifts.taken(after, cell, self.steering.cell_loss, has_own_classes=has_own_classes)
        for site in senders:
            records[site].add(self.steering.left_out.get(site))
        self._pass(cell, senders, lots)
        self.course = absences.made_up(plan, self._outage.stakes, self._held(rules.ended(after, plan.visit_s)))
        return True

    def weights(self) -> Weights:
        calls = [(Worker.tensors, self._gather(Worker.exact)), *[None] * (self._fleet.workers - 1)]
        weights: Weights = self._fleet.scatter(worker.call, calls)[0]
        return weights

    def figures(self) -> dict[str, float]:
        """Sizes are in models a site. `whole_h` is by the planner's forecast for a visit."""
        ledger, course, model_bytes = self._ledger, self.course, layout_of(self._fleet.setup.initial).model_bytes
        means = {name: each / len(self._readings) for name, each in ledger.by_purpose.items()}
        sizes = {"whole": sum(means.values()), "most": float(ledger.spent.max()), "allowed": ledger.allowance_bytes}
        counts = {"whole_passes": course.passes, "progress": course.progress, "whole_h": course.elapsed_s / 3600}
        counts["retreats"] = self.steering.attempt.number
        if course.rota.rounds:
            counts |= {"rounds_of_shifts": course.rota.rounds, "forgetting": course.rota.forgetting}
        return counts | self._counts | {f"{name}_models": each / model_bytes for name, each in (sizes | means).items()}

    def _held(self, course: Course) -> Course:
        """As `merge.align.visits.hold` does. The plan's time for visits leaves out that of the result and the seal."""
        outage, left_s = self._outage, self._plan.duration_s - course.elapsed_s - course.held_s
        if not (wait_s := absences.wait_s(self._plan, outage.stakes, course, left_s, 0)):
            return course
        took_s, back = outage.wait(course.progress, wait_s)
        return absences.held(outage.stakes, absences.noted(course, back, back), took_s)

    def _pass(self, cell: int, senders: list[int], lots: list[Lot]) -> None:
        """A member that misses the pass still needs its changes."""
        ledger, (coarseness, size) = self._ledger, shifts.grain(self._baton)
        lost = [block for block in self._blocks if self._random.random() < self._trial.whole.lost]
        changes: dict[int, bytes] = self._gather(Worker.changes_for, cell, lost, coarseness)
        present = [site for site in senders if self._random.random() >= self._trial.align.late]
        classes = self._outage.stakes.present(marked(self.course.missed))
        sent: dict[int, Sent] = self._gather(Worker.send, cell, changes, present, self.steering, classes)
        self._readings |= {site: each.reading for site, each in sent.items()}
        inboxes = ({block: {s: sent[s].messages[block] for s in present} for block in own} for own in self._hosted)
        found = self._fleet.scatter(worker.call, [(Worker.step, each, self.steering) for each in inboxes])
        stepped: dict[int, tuple[Stepped, int]] = {block: each for some in found for block, each in some.items()}
        for lot in lots:
            owner, blocks = lot.owners[0], [block for part in lot.parts for block in self._parts[part]]
            for site in present:
                ledger.send("up", site, owner, sum(len(sent[site].messages[block]) for block in blocks))
            share = sum(self._sizes[part] for part in lot.parts) / sum(self._sizes)
            change_bytes, keepers = (
                sum(len(changes[block]) for block in blocks),
                lot.owners[: 1 + self._plan.is_standing],
            )
            ledger.spread(lot, senders, change_bytes)
            ledger.keep_views(lot, keepers, cell, senders, change_bytes, round(change_bytes / size))
            ledger.keep_state(lot, keepers, sum(stepped[b][1] for b in blocks), round(share * self._plan.total_bytes))
        self._counts.update(bounded=sum(len(each.bounded) for each, _ in stepped.values()), lost_states=len(lost))

    def _gather(self, *call: Any) -> dict[int, Any]:
        return {key: value for part in self._fleet.each_shard(worker.call, call) for key, value in part.items()}
