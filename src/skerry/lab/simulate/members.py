"""One worker's sites in sketched passes and in the seal, with the shipped aligner."""

import copy
import random
from collections.abc import Collection, Container, Mapping, Sequence
from functools import partial

import torch
from msgspec.structs import replace
from torch import Tensor

from skerry.data.batches import Data, row_count
from skerry.formats.align import Turn
from skerry.formats.class_shares import Present
from skerry.formats.manifest import Record
from skerry.formats.messages import Assessment
from skerry.lab.simulate.pooled import CellGradients
from skerry.lab.simulate.site import classes_of
from skerry.lab.simulate.trial import Setup, Trial
from skerry.merge.align.contradiction import Finding, Fit
from skerry.merge.seal.canvass import added
from skerry.merge.seal.hearing import testimony
from skerry.passes.judge.judging import Judging
from skerry.passes.judge.pass_record import PassRecord
from skerry.passes.sketched.aligner import Aligner
from skerry.passes.sketched.feeder import Feeder
from skerry.passes.sketched.shared import Handover, SharedModel
from skerry.passes.source.task_gradients import TaskGradients
from skerry.tasks.loading import SiteInfo
from skerry.tasks.model import layout_of, load_state, load_tensors, state_of, tensors_of
from skerry.tasks.undo import random_state_kept
from skerry.tensors.correction import apply, encode

Weights = Mapping[str, Tensor]
Seat = tuple[int, int]  # a cell and a site, which is -1 if the cell is pooled
Member = tuple[Aligner, Feeder | CellGradients, Seat]


def deaths_of(trial: Trial, draws: random.Random) -> dict[int, float]:
    """By the share of aligning that is done."""
    dying = draws.sample(range(trial.sites), round(trial.align.dead * trial.sites))
    return {site: draws.uniform(-0.5, 1) for site in dying}


class Members:
    """One worker's part of every cell, or some whole cells if those are pooled. Its members share one model."""

    def __init__(self, setup: Setup, averaged: Weights, worker: int = 0, unmoved: Collection[str] = ()) -> None:
        assert setup.align is not None
        torch.set_num_threads(setup.trial.threads)
        self._trial, self._setup = (trial := setup.trial), setup
        self._rows = dict[SiteInfo, Data]()
        self.plan = plan = replace(setup.align.sums, settings=trial.align.settings)
        self._model = model = copy.deepcopy(setup.initial)
        torch.manual_seed(trial.seed + worker)
        load_tensors(model, averaged)
        self._average, initial = state_of(model), state_of(setup.initial)
        self.shared = shared = SharedModel(
            plan,
            model,
            self._average,
            initial,
            trial.seed,
            sites=trial.sites,
            pretrained=bool(trial.init_from),
            unmoved=unmoved,
        )
        new_aligner = partial(Aligner, plan, model, self._average, initial, seed=0, shared=shared)
        self._deaths, workers = deaths_of(trial, random.Random(trial.seed)), min(trial.workers, trial.sites)
        self._members: list[Member] = []
        self._cells: list[dict[int, Member]] = []
        for number, cell in enumerate(setup.cells):
            own = (
                cell * (number % workers == worker)
                if trial.align.pooled
                else cell[(worker + number) % workers :: workers]
            )
            infos = map(setup.info, own)
            rows = {info: data for info in infos if setup.admits(info, data := setup.data(info))}
            self._rows |= rows
            members: dict[int, tuple[Feeder | CellGradients, int]]
            if trial.align.pooled and rows:
                members = {-1: (CellGradients(setup.task, model, rows), sum(map(row_count, rows.values())))}
            else:
                members = {i.index: (Feeder(self._gradients(i)), row_count(d)) for i, d in rows.items()}
            self._cells.append({})
            for site, (gradients, weight) in members.items():
                self._cells[-1][site] = new_aligner(rows=weight), gradients, (number, site)

    def begin(self, turn: Turn, handed: Handover | None) -> None:
        with torch.no_grad():
            self.shared.begin(turn, *handed[:2] if handed else ((), ()))
        self._members = self._alive(turn.cells, turn.start)
        for aligner, _, _ in self._members:
            aligner.begin(turn)

    def seats(self, progress: float) -> list[Seat]:
        """Of the members that are alive when this share of the turn is over."""
        turn = self.shared.turn
        return [seat for _, _, seat in self._alive(turn.cells, turn.start + progress * (turn.end - turn.start))]

    def addends(
        self, seats: Container[Seat], findings: Mapping[int, Finding], present: Present
    ) -> dict[Seat, list[bytes] | None]:
        sent, device = {}, torch.device(self._trial.device).type
        for aligner, gradients, seat in self._members:
            if seat in seats:
                aligner.present, aligner.finding = present, findings.get(seat[1])
                if isinstance(gradients, Feeder):
                    gradients.clears(aligner, self._setup.training.least_rows)
                with torch.autocast(device, torch.bfloat16, self._trial.align.bfloat16):
                    gradients.add_to(aligner)
                sent[seat] = aligner.addends(gradients.withheld_loss)
        return sent

    def findings(self) -> dict[int, Finding | None]:
        """That have left the members out of this pass."""
        return {seat[1]: aligner.finding for aligner, _, seat in self._members}

    def fits(self, seats: Container[Seat]) -> dict[int, Fit | None]:
        """Of the sites that are due to measure one. A pooled cell has none."""
        fits, least_rows = {}, self._setup.training.least_rows
        for aligner, feeder, seat in self._members:
            if seat in seats and isinstance(feeder, Feeder) and (number := aligner.fit_due()) is not None:
                with random_state_kept():
                    fits[seat[1]] = feeder.fit(number, least_rows)
        return fits

    def apply(self, totals: Sequence[bytes], progress: float) -> None:
        with torch.no_grad():
            self.shared.apply(totals, progress)
        for aligner, _, _ in self._members:
            aligner.apply(totals, progress)

    def correction_to(self, weights: Weights) -> list[bytes]:
        load_tensors(self._model, weights)
        return encode(state_of(self._model), self._average, layout_of(self._model), self.plan.final_bits)

    def corrected(self, correction: Sequence[bytes]) -> Weights:
        load_state(
            self._model, apply(self._average, correction, layout_of(self._model)) if correction else self._average
        )
        return copy.deepcopy(tensors_of(self._model))

    def judged(
        self, correction: Sequence[bytes], *, adjusts: bool, records: Mapping[int, PassRecord] = {}
    ) -> Assessment:
        """By each living site, as in the seal."""
        model, training = self._model, self._setup.training
        states = {"average": self._average}
        states |= {"final": apply(self._average, correction, layout_of(model))} if correction else {}
        if self._trial.init_from and not layout_of(model).inheritance.unlike:
            states = {"final": self._average, **states, "parent": state_of(self._setup.initial)}
        said = []
        for site, data in self._rows.items():
            if site.index not in self._deaths:
                sums = Judging(site, row_count(data), training, model, states, adjusts).by_task(self._gradients(site))
                said.append(testimony(site.index, records.get(site.index, PassRecord()).counted(sums)))
        return added(said)

    def untrained_records(self) -> list[Record]:
        """They stand in for those of sites that only align."""
        objective, has_absences = self._setup.task.meaning, self._trial.has_absences
        return [
            Record(site.index, b"", row_count(data), 0, classes=classes_of(data, objective) if has_absences else b"")
            for site, data in self._rows.items()
        ]

    def _gradients(self, site: SiteInfo) -> TaskGradients:
        return self._setup.gradients(self._model, self._rows[site], site)

    def _alive(self, cells: Sequence[int], progress: float) -> list[Member]:
        dead = {site for site, death in self._deaths.items() if death < progress}
        members = [member for cell in cells for site, member in self._cells[cell].items() if site not in dead]
        for _, gradients, _ in members:
            if isinstance(gradients, CellGradients):
                gradients.leave_out(dead)
        return members
