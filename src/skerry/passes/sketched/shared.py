"""The model that every member of a turn holds. It is a function of the hand-over and the turn's totals alone."""

from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager
from itertools import zip_longest
from typing import NamedTuple

import msgspec
import numpy as np
import torch
from msgspec.structs import replace
from torch import Tensor, nn

from skerry.formats.align import AlignPlan, Turn, TurnReport
from skerry.formats.class_shares import Unrecorded
from skerry.learning.masks import MOST_GROWTH, Norm, masks_kept, masks_of
from skerry.learning.resting import RestingInPasses
from skerry.learning.spectral_norms import SpectralNorms
from skerry.learning.structure import teachers_of
from skerry.passes.sketched.batchnorm import NormSurvey
from skerry.passes.sketched.descent import Descent
from skerry.passes.sketched.judge import ENDING, JUDGE_EVERY, Judge, Losses
from skerry.passes.sketched.ranges import Ranges
from skerry.passes.sketched.slices import gather
from skerry.passes.source.modes import set_modes
from skerry.tasks.model import layout_of, tensors_of, to_numpy, to_torch
from skerry.tasks.projection import bounded_in_raw_units, constrain
from skerry.tensors import correction as corrections
from skerry.tensors.state import State

AVERAGE, START = -1, -2  # stand among the passes for the fleet's average, and for the run's initial weights
WARM_UP_STEPS = 8
BLIND_PASSES = 6000  # where no withheld rows can stop the passes, rates stay as low as in a run of this many
LONG_RUN = 2000  # passes: a shorter one has too few to relearn all that turns may fade
FORGETFUL, STEADY = 0.5, 0.75  # a cell's loss after its turn, against that before
FEW_SITES = 10  # among fewer, one site may hold all that the fleet knows of a class
SURVEY_SHARE = 0.2  # of a site's passes, at most
FEW_ROWS_A_WEIGHT = 0.15
MOST_GUESSED = 0.5  # of the measure of overfitting: with no losses, nothing would notice too much decay
KNOWN_BY_HEART = 0.6
PATIENCE = 0.75  # the closing stops once passes do harm, and this share of them has gone by without a better one


class Handover(NamedTuple):
    correction: list[bytes]
    state: list[bytes]  # of the optimizer and the judge; none after the closing
    report: TurnReport


class _Notes(msgspec.Struct, array_like=True):
    """The first chunk of a hand-over's state."""

    steps: int = 0
    surveys: int = 0
    is_surveying: bool = True
    adjusts: bool | None = None  # until the sites have said what their task asks for
    fleet_rows: float = 0.0  # as the last turn's weight suggests
    steadiness: float = FORGETFUL
    training_loss: float = 0.0
    withheld_loss: float = 0.0
    unrecorded: Unrecorded = ()  # the most that any pass has shown


class SharedModel:
    """Keeps `model` at the shared weights.

    The fleet's first passes only survey it: its mix of classes, and BatchNorm's statistics. The others take steps.
    """

    descent: Descent
    turn: Turn

    def __init__(
        self,
        plan: AlignPlan,
        model: nn.Module,
        average: State,
        initial: State,
        seed: int,
        *,
        sites: int = 0,
        pretrained: bool = False,
        unmoved: Collection[str] = (),
    ) -> None:
        self._is_pretrained, self._sites, self._lacks_a_site = pretrained, sites, False
        self.model, self.settings, self._plan, self._seed, self._average = model, plan.settings, plan, seed, average
        self._initial = initial
        self._layout, self._tensors = layout_of(model), tensors_of(model) | model.state_dict(keep_vars=True)
        self.parameters = {t.name: self._tensors[t.name] for t in self._layout.tensors if t.trainable and t.size}
        self._masks = {name: masks_of(to_torch(initial[name])) for name in self.parameters}
        self._norm = Norm(self.parameters.values(), self._masks.values())
        self._teachers = teachers_of(self._layout, average, initial)
        self.resting, self._spectral = RestingInPasses(model, average, initial, unmoved), SpectralNorms(model)
        self.round, self.done, self.weight, self._progress = 0, True, 0.0, 0.0
        self.notes, self.judge, self.norms = _Notes(), Judge(), NormSurvey(model, self.resting.statistics)
        self.ranges = Ranges(model, plan.each_pass)
        self._best: dict[str, Tensor] = {}
        self._first_step, self._size = 0, 1.0  # the largest norm that the shared weights have had, or 1

    @property
    def is_judged(self) -> bool:
        """Whether this pass carries withheld losses."""
        is_ending = self._progress >= ENDING or self.round + 1 >= self.turn.passes
        return not (self.done or self.notes.is_surveying) and (self._turn_steps % JUDGE_EVERY == 0 or is_ending)

    @property
    def counted_classes(self) -> int:
        """How many a site without a record may tell of in this pass, if it is not judged."""
        return self.ranges.room if self._turn_steps % JUDGE_EVERY == 1 else 0

    @property
    def has_exploded(self) -> bool:
        """Whether this site's own code has blown up the weights since they were last loaded."""
        return not self._norm() <= MOST_GROWTH * self._size

    @property
    def pass_rows(self) -> float:
        """In all. A fleet that overfits gains nothing from many, and one that cannot tell must not risk it."""
        rows = self.settings.fleet_rows if self.turn.is_closing else self.settings.turn_rows
        if self.notes.steps and self.judge.is_blind:
            return min(rows, self.settings.blind_epochs * self.weight / self._plan.site_passes)
        return min(rows, self.settings.turn_rows) if (self.judge.overfit or 0) > KNOWN_BY_HEART else rows

    def begin(self, turn: Turn, correction: Sequence[bytes], state: Sequence[bytes]) -> None:
        handed = corrections.apply(self._average, correction, self._layout) if correction else self._average
        for name, values in handed.items():
            if name not in self.parameters:
                self._tensors[name].copy_(to_torch(values))  # with a new version, which a scaler watches for
        start = {name: self._average[name].astype(np.float32, copy=False) for name in self.parameters}
        device, seed = next(iter(self.parameters.values())).device, self._seed + (turn.number << 16)
        stated = {each.name: each.stated for each in self._layout.tensors if each.stated}
        self.descent = Descent(start, self._plan.each_pass.total_bytes, self.settings, seed, device, stated)
        for name, weights in self.descent.weights.items():
            weights.copy_(to_torch(handed[name]).view_as(weights))
        self.notes = notes = msgspec.msgpack.decode(state[0], type=_Notes) if state else _Notes()
        if state[1:]:
            self.descent.load(list(state[1:]))
        self.norms.watch(False)
        self.ranges.watch(False)
        self.ranges, self._lacks_a_site = Ranges(self.model, self._plan.each_pass), False
        self.turn, self.round, self.done, self._progress, self._first_step = turn, 0, False, 0.0, notes.steps
        self.judge, self.norms = (
            Judge(notes.training_loss, notes.withheld_loss),
            NormSurvey(self.model, self.resting.statistics),
        )
        self.weight, self._best = 0.0, {name: weights.clone() for name, weights in self._weights.items()}
        self.norms.watch(notes.is_surveying)
        self.ranges.watch(True)
        self._resume()

    def apply(self, totals: Sequence[bytes], progress: float) -> None:
        if self.done:
            return
        if self.notes.is_surveying:
            self._survey(totals)
        elif any(totals):
            self._step(totals, progress)
        self.round, self._progress, judge = self.round + 1, progress, self.judge
        is_harmed = self.turn.is_closing and judge.loss_in is not None and judge.gain <= 0
        is_futile = is_harmed and self.round - judge.best_pass > PATIENCE * self.turn.passes + 1
        self.norms.watch(self.notes.is_surveying)
        self.ranges.watch(True)
        self._resume()
        if is_futile or progress >= 1 or self.round >= self.turn.passes:
            self.stop()

    def stop(self) -> None:
        """The closing keeps its best pass. Other turns keep their last, since they judge by their own cells alone."""
        if not self.done and self.turn.is_closing:
            self._load(self._best)
        self.done = True
        self.norms.watch(False)
        self.ranges.watch(False)

    def end(self) -> Handover:
        self.stop()
        if self.has_exploded or self.ranges.quantizers.names:  # whose observers may have seen this site's rows since
            self._load(self._best if self.turn.is_closing else self._weights)
        model = {**self._average, **self._moved()}
        bits = self._plan.final_bits if self.turn.is_closing else self._plan.correction_bits
        correction = corrections.encode(model, self._average, self._layout, bits, bounded_in_raw_units(self.model))
        judge, steadiness = self.judge, self.notes.steadiness
        if judge.loss_in and judge.loss_in > 0:
            steadiness += (min(1.0, 1 - judge.gain / judge.loss_in) - steadiness) / 3
        notes = msgspec.msgpack.encode(
            replace(self.notes, steadiness=steadiness, training_loss=judge.training, withheld_loss=judge.withheld)
        )
        room_bytes = self._plan.handover_bytes - sum(map(len, correction)) - len(notes)
        state = [] if self.turn.is_closing else [notes, *self.descent.save(room_bytes)]
        return Handover(correction, state, self.report())

    def rest(self) -> None:
        self.done = True
        self.norms.watch(False)
        self.ranges.watch(False)
        self._best.clear()
        vars(self).pop("descent", None)

    def report(self) -> TurnReport:
        judge, is_closing = self.judge, self.turn.is_closing
        loss_out = None if judge.loss_in is None else judge.loss_in - (judge.best_gain if is_closing else judge.gain)
        losses, adjusts = (judge.average_loss, judge.loss_in, loss_out), bool(self.notes.adjusts)
        undone = max(0, self.round - 1 - judge.best_pass) if is_closing and judge.loss_in is not None else 0
        return TurnReport(
            self.round, self.weight, *losses, judge.earlier[0], judge.earlier[1], judge.is_falling, adjusts, undone
        )

    @contextmanager
    def evaluating(self, of_pass: int) -> Iterator[None]:
        """The model in eval mode, at the present pass, the best one, the `AVERAGE` or the `START`."""
        if of_pass in (AVERAGE, START):
            state = self._average if of_pass == AVERAGE else self._initial
            self._load({name: to_torch(state[name]) for name in self._weights if name in state})
        elif of_pass != self.round:
            self._load(self._best)
        self.model.eval()
        try:
            yield
        finally:
            self._resume(load=of_pass != self.round)

    @contextmanager
    def showing(self) -> Iterator[State]:
        """Between two passes: the tensors that they have moved. Rows that the model gets meanwhile leave no trace."""
        self.ranges.watch(False)
        try:
            yield self._moved()
        finally:
            self.ranges.watch(not self.done)
            self._resume()

    def _moved(self) -> State:
        names = *self._weights, *self._teachers, *self._spectral.names, *self.ranges.quantizers.names
        return {name: to_numpy(self._tensors[name].detach()) for name in names if name in self._average}

    @property
    def _weights(self) -> dict[str, Tensor]:
        return self.descent.weights | self.norms.statistics | self.ranges.statistics

    @property
    def _turn_steps(self) -> int:
        return self.notes.steps - self._first_step

    def _weigh(self, weights: Sequence[float]) -> None:
        self.weight = max(self.weight, *weights)
        self.notes.fleet_rows = self.weight / self.turn.share

    def _survey(self, totals: Sequence[bytes]) -> None:
        means, notes = gather(totals, self.norms.size), self.notes
        self._weigh(means.weights)
        if notes.adjusts is None and means.weights[0]:
            notes.adjusts = bool(means.exact[0][0] > 0.5)
        has_news = self.norms.correct(means.rounded) or not all(means.weights)
        notes.surveys += 1
        notes.is_surveying = has_news and notes.surveys < SURVEY_SHARE * self._plan.site_passes

    def _step(self, totals: Sequence[bytes], progress: float) -> None:
        means, turn = gather(totals, len(self.descent.units)), self.turn
        self._weigh(means.weights)
        losses = Losses(*means.exact[0][: len(Losses._fields)].tolist()) if self.is_judged else Losses()
        if turn.is_closing or self.judge.loss_in is None:
            self.judge.measure(losses)
        if losses.sites and turn.is_closing:
            self._lacks_a_site = losses.sites * means.weights[0] + 0.5 < self._sites < FEW_SITES
        if self.judge.keeps(self.round, losses, lacks_a_site=self._lacks_a_site):
            for name, weights in self._weights.items():
                self._best[name].copy_(weights)
        if not self.is_judged:
            told = self.ranges.follow(self.notes.steps, means.exact[0]) * means.weights[0]
            pairs = zip_longest(self.notes.unrecorded, told.tolist(), fillvalue=0.0)
            self.notes.unrecorded = tuple(float(f"{max(pair):.2g}") for pair in pairs)
        self.notes.steps += 1
        share, pace, overfit = (turn.end - turn.start) / turn.passes, self._pace(progress), self._overfit
        self.descent.step(means.rounded, pace, max(1 / share, BLIND_PASSES * self.judge.is_blind))
        if not (self._is_pretrained or self._lacks_a_site):  # or else no rows would teach it again what fades
            steady = min(1.0, max(0.0, (self.notes.steadiness - FORGETFUL) / (STEADY - FORGETFUL)))
            turns_decay = self.settings.turns_decay * steady * min(share, 1 / LONG_RUN)
            self._fade(pace * (self.settings.decay * overfit * overfit * share + turns_decay), 1 / share)

    def _pace(self, progress: float) -> float:
        """The share of the rates. It falls to nothing over the last turns, and again in the closing."""
        turn, tail = self.turn, self.settings.tail
        if not turn.is_closing:
            done = turn.start + progress * (turn.end - turn.start)
            return max(0.0, min(1.0, self.notes.steps / WARM_UP_STEPS, (1 - done) / tail))
        height = min(1.0, max(self.settings.closing_pace, (1 - turn.start) / tail))
        return height * max(0.0, min(1.0, self._turn_steps / WARM_UP_STEPS, (1 - progress) / tail))

    @property
    def _overfit(self) -> float:
        """From 0 to 1. Where no losses tell, it is guessed from how few rows there are for each weight."""
        if (measured := self.judge.overfit) is not None:
            return measured
        rows_a_weight = self.notes.fleet_rows / sum(map(torch.numel, self.parameters.values()))
        return MOST_GUESSED / (1 + rows_a_weight / FEW_ROWS_A_WEIGHT)

    def _fade(self, share: float, passes: float) -> None:
        """Weight decay. BatchNorm's fixed statistics cannot follow it, and only a long run's steps make up for that.

        So in a short run only the last layer of such a model fades. See journal/uneven-cells.md.
        """
        all_fade = not self.resting.statistics and (passes >= LONG_RUN or not self.norms.size)
        matrices = [block for block in self.descent.blocks if min(block.shape) > 1 and block.gain]
        weights = self.descent.weights
        with masks_kept(
            (weights[name].view(self.parameters[name].shape), masks) for name, masks in self._masks.items()
        ):
            for block in matrices:
                if all_fade or block.name == matrices[-1].name:
                    block.weights.mul_(1 - share)

    def _resume(self, *, load: bool = True) -> None:
        self._load(self._weights if load else {})
        set_modes(self.model, dropout=True)

    def _load(self, weights: Mapping[str, Tensor]) -> None:
        """Through `.data`, since a user's loop may hold a forward pass open, whose backward pass must not raise."""
        for name, values in weights.items():
            self._tensors[name].data.copy_(values.view(self._tensors[name].shape))
        if weights:  # the shared ones stay free, and follow from the totals alone
            self.resting.restore()
            constrain(self.model)
            self._spectral.refit()
            self.ranges.quantizers.refit()
        torch.clear_autocast_cache()  # or a model that uses autocast would go on with its copies of the old weights
        self._size = max(self._size, self._norm() if weights else 0.0)
        for copy, original in self._teachers.items() if weights else ():
            self._tensors[copy].data.copy_(self._tensors[original])
