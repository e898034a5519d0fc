"""The last stage of a simulated run: the shipped aligner and course, with their real bytes, and the seal's verdict."""

import random
import sys
from collections import defaultdict
from collections.abc import Callable
from functools import cached_property
from typing import TypeVar

import torch

from skerry.formats.align import Course, Turn
from skerry.formats.manifest import Record
from skerry.formats.reporting import conflicts
from skerry.lab.simulate.fleet import Fleet, Shard
from skerry.lab.simulate.members import Members, Seat, Weights, deaths_of
from skerry.lab.simulate.outage import Outage
from skerry.lab.simulate.trial import Setup
from skerry.lab.simulate.whole.passes import take_passes
from skerry.merge.align.contradiction import Finding, Fit, contradicting, is_doubtful
from skerry.merge.align.holding import spare_s
from skerry.merge.align.turns.course import after, next_turn
from skerry.merge.align.turns.log import MISSED_PASSES
from skerry.merge.seal.canvass import added
from skerry.merge.seal.hearing import Hearing
from skerry.passes.judge.pass_record import PassRecord
from skerry.passes.sketched.shared import Handover
from skerry.tasks.model import layout_of, tensors_of
from skerry.tensors.addends import add

Figures = dict[str, float]
Scorer = Callable[[Weights], Figures]
Aligned = tuple[list[list[bytes]], bool, Figures]  # corrections, the best first, and whether the loss was adjusted
T = TypeVar("T")

FINISHED = 0.95  # of aligning: a site that dies later counts as having been in the last passes


def align(setup: Setup, averaged: Weights, scores: Scorer) -> tuple[Weights, Figures]:
    """The final weights, and what aligning did and spent."""
    with Fleet(setup) as workers:
        run = _Run(workers, averaged, scores)
        candidates, adjusts, figures = (
            run.whole_passes() if setup.align and setup.align.visits else run.sketched_turns()
        )
        heard = [run.hear(each, adjusts=adjusts) for each in candidates]
    sealed, sums = next((number for number, each in enumerate(heard) if each.verdict.ships), 2), heard[0].sums
    models = {"loss_before": sums.average, "loss_after": sums.final}
    losses = {name: sums.scores(model).get("loss", 0.0) for name, model in models.items() if model}
    figures |= {f"left_out_{site}": each.left_out for site, each in run.records.items() if each.left_out}
    final = run.own.corrected(candidates[sealed] if sealed < len(candidates) else [])
    if setup.trial.init_from:
        last = heard[sealed if sealed < len(heard) else 0]
        keeps_parent = layout_of(setup.initial).inheritance.is_same_model and last.on_parent.is_kept
        found = conflicts(last.parents_sums if keeps_parent else last.winners_sums, setup.metric)
        figures |= {"keeps_parent": keeps_parent, "conflicts": len(found)}
        final = tensors_of(setup.initial) if keeps_parent else final
    return final, figures | {"candidate": sealed, "adjusts": adjusts} | losses


class _Run:
    """Steers the workers, each of which has `Members` for some of the sites."""

    def __init__(self, workers: Fleet, averaged: Weights, scores: Scorer) -> None:
        self._workers, self._averaged, self._scores, self._setup = workers, averaged, scores, (setup := workers.setup)
        assert setup.align is not None
        self._schedule, self._trial, self._random = setup.align, setup.trial, random.Random(setup.trial.seed)
        self._deaths, self._model_bytes = deaths_of(setup.trial, self._random), layout_of(setup.initial).model_bytes
        self.records = defaultdict[int, PassRecord](PassRecord)
        self._fits, self._findings = dict[int, Fit | None](), dict[int, Finding]()
        self._addends = self._missed = 0

    @cached_property
    def own(self) -> Members:
        """This process's part. Asking for it starts all parts."""
        parts = [(self._averaged, worker, self._setup.unmoved) for worker in range(self._workers.workers)]
        own = self._workers.scatter(_start, parts)[0]
        assert own is not None
        return own

    @cached_property
    def _contributions(self) -> dict[int, Record]:
        untrained = {each.site: each for part in self.each(Members.untrained_records) for each in part}
        return {**untrained, **self._setup.records}

    @cached_property
    def _outage(self) -> Outage:
        return Outage(self._setup, self._contributions if self._trial.has_absences else {})

    def each(self, method: Callable[..., T], *args: object, **kwargs: object) -> list[T]:
        assert self.own
        return self._workers.each_shard(_call, method, args, kwargs)

    def hear(self, correction: list[bytes], *, adjusts: bool) -> Hearing:
        setup, records = self._setup, self._contributions
        said = added(self.each(Members.judged, correction, records=self.records, adjusts=adjusts))
        finishers = [site for site in records if self._deaths.get(site, 1) > FINISHED]
        return Hearing(self._trial.sites, records, finishers, said, setup.metric, setup.may_miss)

    def sketched_turns(self) -> Aligned:
        plan, course, cells = self.own.plan, Course(), len(self._setup.cells)
        handed: Handover | None = None
        best: list[bytes] = []
        widest = 1
        while turn := next_turn(plan, course, cells):
            before, handed = handed, self._take(turn, handed)
            course = after(plan, course, turn, handed.report, cells)
            best = before.correction if before and course.best_turn == turn.number - 1 else best
            widest = widest if turn.is_closing else len(turn.cells)
        passes = max(course.spent.values(), default=0) + plan.handover_passes * (course.turns > 1)
        figures = {"turns": course.turns, "passes": course.passes, "width": widest, "is_falling": course.is_falling}
        spent = {
            "align_models": passes * self._schedule.pass_bytes / self._model_bytes,
            "align_h": self._schedule.expected_s / 3600,
        }
        return [handed.correction if handed else [], *[best] * bool(best)], course.adjusts, figures | spent

    def whole_passes(self) -> Aligned:
        allowance_bytes = self._schedule.allowance_bytes - self._setup.visits.closing_bytes
        faults = self._deaths, self._outage
        passed = take_passes(self._workers, self._averaged, allowance_bytes, *faults, self._scores, self.records)
        figures = {f"whole_{name}": each for name, each in self._scores(passed.weights).items()} | passed.figures
        return [self.own.correction_to(passed.weights)], passed.adjusts, figures

    def _compare(self, seats: list[Seat]) -> None:
        """As `merge.align.turns.comparing` does."""
        standing = {site: each for part in self.each(Members.findings) for site, each in part.items()}
        for _, site in seats:
            self.records[site].add(standing[site])
        if new := {site: fit for part in self.each(Members.fits, set(seats)) for site, fit in part.items()}:
            self._fits |= new
            cells = (contradicting({site: self._fits.get(site) for site in cell}) for cell in self._setup.cells)
            doubtful = {site for site, fit in self._fits.items() if fit and is_doubtful(fit)}
            self._findings = {site: each for found in cells for site, each in found.items() if site in doubtful}

    def _away(self, turn: Turn, progress: float) -> set[int]:
        """From the next pass, after any wait for them: see `merge.align.turns.attendance`."""
        outage, members = self._outage, {site for cell in turn.cells for site in self._setup.cells[cell]}
        if self._missed == MISSED_PASSES:
            left_s = self._schedule.duration_s - outage.held_s - progress * outage.calm_s
            needed_s = (1 - progress) * outage.calm_s
            away, free_s = members & outage.away(progress), spare_s(left_s, needed_s, outage.held_s)
            outage.wait(progress, outage.stakes.wait_s(away, left_s, free_s, outage.held_s, members))
        self._missed += bool(away := members & outage.away(progress))
        return away

    def _take(self, turn: Turn, handed: Handover | None) -> Handover:
        shared, size = self.own.shared, self.own.plan.each_pass
        self.each(Members.begin, turn, handed)
        self._missed = 0
        while not shared.done:
            progress, places = (shared.round + 1) / turn.passes, {cell: at for at, cell in enumerate(turn.cells)}
            alive = [seat for part in self.each(Members.seats, progress) for seat in part]
            alive.sort(key=lambda seat: (places[seat[0]], seat[1]))
            away = self._away(turn, turn.start + progress * (turn.end - turn.start))
            seats = [seat for seat in alive if self._random.random() >= self._trial.align.late and seat[1] not in away]
            dead = {site for cell in turn.cells for site in self._setup.cells[cell]} - {site for _, site in alive}
            parts = self.each(Members.addends, set(seats), self._findings, self._outage.stakes.present(away | dead))
            sent = {seat: each for part in parts for seat, each in part.items()}
            self._compare(seats)
            addends = [each for seat in seats if (each := sent[seat])]
            totals = [
                add([each[s] for each in addends], size.total_bytes // size.slices, self._random.getrandbits(63))
                for s in range(size.slices)
            ]
            self.each(Members.apply, totals, progress)
            self._addends += len(alive)
            self._setup.tell("aligning", self._addends / (self.own.plan.site_passes * self._trial.sites))
        with torch.no_grad():
            handed = shared.end()
        if self._trial.align.trace:
            print(turn, handed.report, self._scores(self.own.corrected(handed.correction)), file=sys.stderr, flush=True)
        return handed


def _start(shard: Shard, arguments: tuple[Weights, int, set[str]]) -> Members | None:
    """Returns it only in the calling process."""
    shard.notes.clear()
    fleet = shard.notes[Members] = Members(shard.setup, *arguments)
    return None if arguments[1] else fleet


def _call(shard: Shard, method: Callable[..., T], args: tuple[object, ...], kwargs: dict[str, object]) -> T:
    return method(shard.notes[Members], *args, **kwargs)
