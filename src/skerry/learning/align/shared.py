"""The model that every site holds during aligning. It is a function of the totals alone."""

from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager

import torch
from torch import Tensor, nn

from skerry.formats.align import AlignPlan, AlignReport
from skerry.learning.align.batchnorm import NormSurvey
from skerry.learning.align.class_mix import wants_adjustment
from skerry.learning.align.descent import Descent
from skerry.learning.align.judge import Judge, Losses
from skerry.learning.align.modes import set_modes
from skerry.learning.align.preview import Preview
from skerry.learning.align.settings import AlignSettings
from skerry.learning.align.slices import gather
from skerry.tasks.model import layout_of, tensors_of
from skerry.tensors.state import State

WARM_UP_STEPS = 8
SURVEY_SHARE = 0.2  # of the passes, at most
FEW_ROWS_A_WEIGHT = 0.15
MOST_GUESSED = 0.5  # of the measure of overfitting: with no losses, nothing would notice too much decay
KNOWN_BY_HEART = 0.6
PATIENCE = 0.75  # aligning stops once passes do harm, and this share of them has gone by without a better one


class SharedModel:
    """Keeps `model` at the shared weights, from the preview on.

    The first passes only survey the fleet: its mix of classes, and BatchNorm's statistics. The others take steps.
    """

    def __init__(
        self,
        plan: AlignPlan,
        model: nn.Module,
        initial: State,
        seed: int,
        settings: AlignSettings,
        *,
        pretrained: bool = False,
    ) -> None:
        self._is_pretrained = pretrained  # its weights hold what no site's rows would teach it again
        self.model, self.settings, self._plan, self._seed = model, settings, plan, seed
        layout, self._tensors = layout_of(model), tensors_of(model) | model.state_dict(keep_vars=True)
        self.parameters = {t.name: self._tensors[t.name] for t in layout.tensors if t.trainable and t.size}
        self._copies = layout.structure.copies if layout.structure else ()
        self.teachers: dict[str, str] = {}  # moving averages of trained tensors, which follow those in the passes
        self.preview, self.judge = Preview(layout, initial, plan.preview), Judge()
        self.round, self.done, self.fleet_rows, self._progress = 0, False, 0.0, 0.0
        self.descent: Descent | None = None
        self.start: State = {}  # the preview
        self.best: dict[str, Tensor] = {}
        self.norms, self.is_surveying, self._steps = NormSurvey(model), False, 0
        self.adjusts: bool | None = None  # until the fleet has pooled its evidence

    @property
    def is_judged(self) -> bool:
        """Whether this round carries withheld losses."""
        return self.judge.is_due(self._steps, self._progress)

    @property
    def pass_rows(self) -> float:
        """Over all sites. A fleet that overfits gains nothing from many, and one that cannot tell must not risk it."""
        rows = self.settings.fleet_rows
        if self._steps and self.judge.is_blind:
            return min(rows, self.settings.blind_epochs * self.fleet_rows / self._plan.passes)
        return rows / 4 if (self.judge.overfit or 0) > KNOWN_BY_HEART else rows

    def apply(self, totals: Sequence[bytes], progress: float) -> None:
        if self.done:
            return
        if not self.descent:
            self._begin(totals)
        elif self.is_surveying:
            self._survey(totals)
        else:
            self._step(self.descent, totals, progress)
        self.round, self._progress = self.round + 1, progress
        is_futile = self.judge.is_harmed and self.round - self.judge.best_pass > PATIENCE * self._plan.passes + 1
        self.done = not self.descent or is_futile or progress >= 1 or self.round > self._plan.passes
        self.norms.watch(self.is_surveying and not self.done)
        self._resume()

    def report(self) -> AlignReport:
        before = self.judge.loss_before
        after = None if before is None else before - self.judge.gain
        return AlignReport(max(0, self.round - 1), self.judge.best_pass, before, after)

    @contextmanager
    def evaluating(self, *, best: bool) -> Iterator[None]:
        """The model in eval mode, at the best pass or the present one."""
        self._load(self.best if best else {})
        self.model.eval()
        try:
            yield
        finally:
            self._resume(load=best)

    @property
    def _weights(self) -> dict[str, Tensor]:
        return self.descent.weights | self.norms.statistics if self.descent else {}

    def _begin(self, totals: Sequence[bytes]) -> None:
        if (found := self.preview.average(totals)) is None:
            return
        average, self.fleet_rows = found
        self.start = average
        for name, values in average.items():
            if name not in self.parameters:
                self._tensors[name].copy_(torch.from_numpy(values))  # with a new version, which a scaler watches for
        start, device = {name: average[name] for name in self.parameters}, next(iter(self.parameters.values())).device
        self.descent = Descent(start, self._plan.each_pass.total_bytes, self.settings, self._seed, device)
        self.norms, self.is_surveying = NormSurvey(self.model), True
        self.teachers = {
            copy: of for copy, of in self._copies if self.preview.has_changed(average, copy) and of in start
        }
        self.best = {name: weights.clone() for name, weights in self._weights.items()}

    def _survey(self, totals: Sequence[bytes]) -> None:
        means = gather(totals, self.norms.size)
        if self.adjusts is None and means.weights[0]:
            self.adjusts = wants_adjustment(means.exact[0], means.weights[0])
        has_news = self.norms.correct(means.rounded) or not all(means.weights)
        self.is_surveying = has_news and self.round < SURVEY_SHARE * self._plan.passes

    def _step(self, descent: Descent, totals: Sequence[bytes], progress: float) -> None:
        means = gather(totals, len(descent.units))
        if self.judge.keeps(self.round - 1, Losses(*means.exact[0].tolist())):
            for name, weights in self._weights.items():
                self.best[name].copy_(weights)
        self._steps += 1
        pace = max(0.0, min(1.0, self._steps / WARM_UP_STEPS, (1 - progress) / self.settings.tail))
        overfit = self._overfit
        most_boost = self.settings.blind_boost if self.judge.is_blind else self.settings.most_boost
        descent.step(means.rounded, pace, overfit, most_boost)
        if not self._is_pretrained:
            self._fade(descent, self.settings.decay * overfit * overfit * pace / self._plan.passes)

    @property
    def _overfit(self) -> float:
        """From 0 to 1. Where no losses tell, it is guessed from how few rows there are for each weight."""
        if (measured := self.judge.overfit) is not None:
            return measured
        return MOST_GUESSED / (
            1 + self.fleet_rows / sum(map(torch.numel, self.parameters.values())) / FEW_ROWS_A_WEIGHT
        )

    def _fade(self, descent: Descent, share: float) -> None:
        """Weight decay. Fixed statistics cannot follow a fading layer, so with BatchNorm only the last one fades."""
        matrices = [block for block in descent.blocks if min(block.shape) > 1 and block.typical_norm]
        for block in matrices:
            if not self.norms.size or block.name == matrices[-1].name:
                block.weights.mul_(1 - share)

    def _resume(self, *, load: bool = True) -> None:
        self._load(self._weights if load else {})
        set_modes(self.model, dropout=True)

    def _load(self, weights: Mapping[str, Tensor]) -> None:
        """Through `.data`, since a user's loop may hold a forward pass open, whose backward pass must not raise."""
        for name, values in weights.items():
            self._tensors[name].data.copy_(values.view(self._tensors[name].shape))
        for copy, original in self.teachers.items() if weights else ():
            self._tensors[copy].data.copy_(self._tensors[original])
