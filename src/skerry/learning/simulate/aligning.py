"""The last stage of a simulated run: the shipped aligner and course, with their real bytes, and the seal's verdict."""

import copy
import random
import sys
from collections.abc import Callable, Mapping, Sequence
from functools import partial

import torch
from msgspec.structs import replace
from torch import Tensor

from skerry.data.batches import Data, label_counts, row_count
from skerry.formats.align import Course, SumSize, Turn
from skerry.formats.class_shares import encode_shares
from skerry.formats.plan import TrainingPlan
from skerry.formats.withheld import Withheld, pool
from skerry.learning.align.aligner import Aligner
from skerry.learning.align.judging import Judging
from skerry.learning.align.shared import Handover, SharedModel
from skerry.learning.align.task_gradients import TaskGradients
from skerry.learning.simulate.pooled import CellGradients
from skerry.learning.simulate.trial import Setup
from skerry.merge.align.course import after, next_turn
from skerry.merge.seal.verdict import Standing, Verdict, verdict
from skerry.planning.planner import LEAST_ROWS
from skerry.tasks.loading import SiteInfo
from skerry.tasks.model import layout_of, load_state, load_tensors, state_of, tensors_of
from skerry.tensors.addends import add
from skerry.tensors.correction import apply

Weights = Mapping[str, Tensor]
Member = tuple[Aligner, TaskGradients | CellGradients, int]  # and its weight


def align(
    setup: Setup, averaged: Weights, scores: Callable[[Weights], dict[str, float]]
) -> tuple[Weights, dict[str, float]]:
    """The final weights, and what aligning did and spent."""
    torch.set_num_threads(setup.trial.threads)
    fleet, course, cells = _Fleet(setup, averaged), Course(), len(setup.cells)
    handed: Handover | None = None
    best: list[bytes] = []
    widest = 1
    while turn := next_turn(fleet.plan, course, cells):
        before, handed = handed, fleet.take(turn, handed)
        course = after(fleet.plan, course, turn, handed.report, cells)
        best = before.correction if before and course.best_turn == turn.number - 1 else best
        widest = widest if turn.is_closing else len(turn.cells)
        if setup.trial.align.trace:
            print(turn, handed.report, scores(fleet.corrected(handed.correction)), file=sys.stderr, flush=True)
    candidates = [handed.correction if handed else [], best, []]
    judged = [fleet.judged(each, adjusts=course.adjusts) for each in candidates[: 1 + bool(best)]]
    sealed = next((number for number, found in enumerate(judged) if fleet.verdict(found).ships), 2)
    figures = {"turns": course.turns, "passes": course.passes, "width": widest, "candidate": sealed}
    figures |= {"is_falling": course.is_falling, "adjusts": course.adjusts}
    models = {"loss_before": judged[0].average, "loss_after": judged[0].final}
    losses = {name: judged[0].scores(model).get("loss", 0.0) for name, model in models.items() if model}
    assert setup.align is not None
    spent_models = (
        (max(course.spent.values(), default=0) + fleet.plan.handover_passes * (course.turns > 1))
        * setup.align.pass_bytes
        / layout_of(setup.initial).model_bytes
    )
    spent = {"align_models": spent_models, "align_h": setup.align.expected_s / 3600}
    return fleet.corrected(candidates[sealed]), figures | losses | spent


class _Fleet:
    """All members take their gradients on one model."""

    def __init__(self, setup: Setup, averaged: Weights) -> None:
        assert setup.align is not None
        self._trial = trial = setup.trial
        self._task, self._rows = setup.task, dict[SiteInfo, Data]()
        self.plan = plan = replace(setup.align.sums, settings=trial.align.settings)
        self._model, self._random = (model := copy.deepcopy(setup.initial)), random.Random(trial.seed)
        torch.manual_seed(trial.seed)
        load_tensors(model, averaged)
        self._average, initial = state_of(model), state_of(setup.initial)
        self._shared = shared = SharedModel(plan, model, self._average, initial, trial.seed, sites=trial.sites)
        new_aligner = partial(Aligner, plan, model, self._average, initial, seed=0, shared=shared)
        dying = self._random.sample(range(trial.sites), round(trial.align.dead * trial.sites))
        self._deaths = {site: self._random.uniform(-0.5, 1) for site in dying}  # by the share of aligning that is done
        self._cells: list[dict[int, Member]] = []
        for cell in setup.cells:
            infos = [SiteInfo(site, trial.sites, f"site-{site}", "", trial.seed) for site in cell]
            rows = {info: data for info in infos if row_count(data := setup.task.site_data(info)) >= LEAST_ROWS}
            self._rows |= rows
            members: dict[int, tuple[TaskGradients | CellGradients, int]]
            if trial.align.pooled:
                members = {-1: (CellGradients(setup.task, model, rows), sum(map(row_count, rows.values())))}
            else:
                members = {i.index: (TaskGradients(setup.task, model, d, i), row_count(d)) for i, d in rows.items()}
            self._cells.append({})
            for site, (gradients, weight) in members.items():
                self._cells[-1][site] = new_aligner(rows=weight), gradients, weight

    def take(self, turn: Turn, handed: Handover | None) -> Handover:
        shared, size = self._shared, self.plan.each_pass
        with torch.no_grad():
            shared.begin(turn, *handed[:2] if handed else ((), ()))
        members = self._alive(turn.cells, turn.start)
        for aligner, _, _ in members:
            aligner.begin(turn)
        while not shared.done:
            progress, addends = (shared.round + 1) / turn.passes, []
            for aligner, gradients, _ in self._alive(turn.cells, turn.start + progress * (turn.end - turn.start)):
                if self._random.random() >= self._trial.align.late:
                    gradients.add_to(aligner)
                    addends.append(aligner.addends(gradients.withheld_loss))
            totals = [self._total([each[s] for each in addends if each], size) for s in range(size.slices)]
            with torch.no_grad():
                shared.apply(totals, progress)
            for aligner, _, _ in members:
                aligner.apply(totals, progress)
        with torch.no_grad():
            return shared.end()

    def corrected(self, correction: Sequence[bytes]) -> Weights:
        load_state(
            self._model, apply(self._average, correction, layout_of(self._model)) if correction else self._average
        )
        return copy.deepcopy(tensors_of(self._model))

    def judged(self, correction: Sequence[bytes], *, adjusts: bool) -> Withheld:
        """By each living site, as in the seal."""
        model, task, training = self._model, self._task, TrainingPlan(None, 0, 0.0, least_rows=LEAST_ROWS)
        states = {"average": self._average}
        states |= {"final": apply(self._average, correction, layout_of(model))} if correction else {}
        return pool(
            Judging(site, row_count(data), training, model, states, adjusts).by_task(
                TaskGradients(task, model, data, site)
            )
            for site, data in self._rows.items()
            if site.index not in self._deaths
        )

    def verdict(self, sums: Withheld) -> Verdict:
        """A site that dies is taken to have missed the last passes."""
        return verdict(sums, None, [self._standing(site.index, data) for site, data in self._rows.items()])

    def _standing(self, site: int, data: Data) -> Standing:
        counts, is_alive = label_counts(data) if self._deaths else None, site not in self._deaths
        classes = b"" if counts is None else encode_shares((counts / counts.sum()).double().numpy())
        return Standing(row_count(data), is_alive, is_alive, classes)

    def _alive(self, cells: Sequence[int], progress: float) -> list[Member]:
        dead = {site for site, death in self._deaths.items() if death < progress}
        members = [member for cell in cells for site, member in self._cells[cell].items() if site not in dead]
        for _, gradients, _ in members:
            if isinstance(gradients, CellGradients):
                gradients.leave_out(dead)
        return members

    def _total(self, addends: Sequence[bytes], size: SumSize) -> bytes:
        return add(addends, size.total_bytes // size.slices, self._random.getrandbits(63))
