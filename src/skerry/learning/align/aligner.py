"""One site's side of aligning, as a passive object that the trainer drives.

Round 0 is the preview, and each later round is a pass. In a round the trainer runs `wanted_rows` rows through the model
and calls `add_gradient` after each batch, hands in the `addends`, and gives the fleet's totals to `apply`. Everything
that sites share is a function of the totals alone, so a site that is behind only calls `apply`.
"""

import math
from collections.abc import Callable, Sequence

import numpy as np
import torch
from torch import Tensor, nn

from skerry.formats.align import AlignPlan, AlignReport
from skerry.learning.align.preview import Preview
from skerry.learning.align.sketch import TINY, sketches_for
from skerry.learning.align.slices import deal, gather
from skerry.tasks.model import layout_of, state_of, tensors_of
from skerry.tensors.state import State

WithheldLoss = Callable[[], tuple[float, int]]  # the summed loss of the site's withheld rows, and their number

BITS = 4.5
RATE, CAUTIOUS_RATE = 0.001, 0.0003
FLEET_ROWS, LEAST_ROWS, MOST_ROWS = 4096, 16, 1024
JUDGE_EVERY = 8
SCALARS = 3


class Aligner:
    """Build it while `model` holds the site's own last weights. From the first `apply` it holds the shared ones.

    `rows` is the site's weight. A site without a sound model of its own passes `sound=False`.
    """

    def __init__(
        self,
        plan: AlignPlan,
        model: nn.Module,
        initial: State,
        *,
        site: int,
        sites: int,
        rows: int,
        seed: int,
        sound: bool = True,
    ) -> None:
        self.round, self.done = 0, False
        self._plan, self._model, self._site, self._rows, self._seed = plan, model, site, rows, seed
        layout = layout_of(model)
        self._own, self._sound = state_of(model) if sound else initial, sound
        self._preview = Preview(layout, initial, plan.preview)
        self._tensors: dict[str, Tensor] = tensors_of(model) | model.state_dict(keep_vars=True)
        self._trained = {t.name: self._tensors[t.name] for t in layout.tensors if t.trainable and t.size}
        self._start: dict[str, Tensor] = {}
        self._best: dict[str, Tensor] = {}
        self._best_pass, self._progress, self._fleet_rows, self._gradient_rows = 0, 0.0, float(rows), 0
        self._own_losses: dict[int, float] = {}
        self._loss_before: float | None = None
        self._gain = 0.0

    @property
    def wanted_rows(self) -> int:
        """For this round's gradient. Fewer will do when time is short."""
        if not self.round or self.done:
            return 0
        return min(self._rows, MOST_ROWS, max(LEAST_ROWS, math.ceil(FLEET_ROWS * self._rows / self._fleet_rows)))

    @torch.no_grad()
    def add_gradient(self, rows: int) -> bool:
        """Take the gradient of a batch's mean loss out of `.grad`. Returns False if it was refused as unsound."""
        gradients = {n: p.grad.to_dense().float() for n, p in self._trained.items() if p.grad is not None}
        for parameter in self._trained.values():
            parameter.grad = None
        if not gradients or not torch.stack([g.norm() for g in gradients.values()]).isfinite().all():
            return False
        for name, gradient in gradients.items():
            self._fresh[name] = gradient * rows + self._fresh.get(name, 0)
        self._gradient_rows += rows
        return True

    @torch.no_grad()
    def addends(self, withheld_loss: WithheldLoss | None = None) -> list[bytes] | None:
        """One for each slice of this round, or None to sit it out. Call it at most once a round."""
        seed = [self._seed, self._site, self.round]
        if not self.round:
            return self._preview.addends(self._own, self._rows, seed) if self._sound else None
        if not self._gradient_rows:
            return None
        parts = []
        for name, sketch in self._sketches.items():
            if name in self._fresh:
                sketch.remainder.add_(self._fresh.pop(name).view_as(sketch.remainder), alpha=1 / self._gradient_rows)
            parts.append(sketch.take() / self._scales[name])
        self._gradient_rows = 0
        values = torch.cat(parts).cpu().numpy()
        if not np.isfinite(values).all():
            return None
        return deal(self._judge(withheld_loss), values, self._rows, self._plan.each_pass, seed)

    @torch.no_grad()
    def apply(self, totals: Sequence[bytes], progress: float) -> None:
        """Finish this round. `progress` is the agreed share of aligning that is then over."""
        if self.done:
            return
        if self.round:
            self._step(totals)
        else:
            self._begin(totals)
        self.round, self._progress = self.round + 1, progress
        self.done = self.done or progress >= 1 or self.round > self._plan.passes
        self._fresh: dict[str, Tensor] = {}
        self._gradient_rows = 0
        self._load(self._weights if self._start else {})
        self._set_modes()

    def corrected(self) -> State:
        """The site's own model, plus the best pass less the preview."""
        state = dict(self._own)
        for name, best in self._best.items() if self._best_pass else ():
            state[name] = (state[name] + (best - self._start[name]).cpu().numpy()).astype(state[name].dtype)
        return state

    def report(self) -> AlignReport:
        after = None if self._loss_before is None else self._loss_before - self._gain
        return AlignReport(max(0, self.round - 1), self._best_pass, self._loss_before, after)

    def _begin(self, totals: Sequence[bytes]) -> None:
        if (found := self._preview.average(totals)) is None:
            self.done = True
            return
        average, self._fleet_rows = found
        self._load({name: torch.from_numpy(values) for name, values in average.items()})
        if not self._sound:
            self._own = state_of(self._model)
        device = next(iter(self._trained.values())).device
        self._start = self._best = {name: torch.from_numpy(average[name]).to(device) for name in self._trained}
        self._weights = {name: values.clone() for name, values in self._start.items()}
        values = int(8 * self._plan.each_pass.total_bytes / BITS)
        sketches = sketches_for([tuple(p.shape) for p in self._trained.values()], values, self._seed, device)
        self._sketches = dict(zip(self._trained, sketches, strict=True))
        self._scales = dict.fromkeys(self._trained, 1.0)
        self._adam = torch.optim.Adam(list(self._weights.values()), betas=(0.7, 0.99))

    def _judge(self, withheld_loss: WithheldLoss | None) -> np.ndarray:
        """1, the site's withheld loss, and how far that is below its loss at the best pass. Zeros if there is none."""
        step = self.round - 1
        if withheld_loss is None or (step % JUDGE_EVERY and self._progress < 0.95):
            return np.zeros(SCALARS, np.float32)
        self._model.eval()
        for each, weights in ((self._best_pass, self._best), (step, self._weights)):
            if each not in self._own_losses:
                self._load(weights)
                total, rows = withheld_loss()
                self._own_losses[each] = min(1e9, total / rows) if rows else math.nan
        self._set_modes()
        loss, best = self._own_losses[step], self._own_losses[self._best_pass]
        return np.array([1, loss, best - loss] if math.isfinite(loss + best) else [0, 0, 0], np.float32)

    def _step(self, totals: Sequence[bytes]) -> None:
        sizes = [sketch.size for sketch in self._sketches.values()]
        means = gather(totals, SCALARS, sum(sizes))
        judges, loss, gain = means.exact.tolist()
        if judges and self._loss_before is None:
            self._loss_before, self._best_pass, self._best = loss / judges, 0, self._start
        elif gain > 0 if judges else self._loss_before is None:
            self._best_pass, self._best = self.round - 1, {n: w.clone() for n, w in self._weights.items()}
            self._gain += gain / judges if judges else 0
        parts = torch.split(torch.from_numpy(means.rounded), sizes)
        for (name, sketch), part in zip(self._sketches.items(), parts, strict=True):
            total = part.to(sketch.remainder.device) * self._scales[name]
            self._weights[name].grad = sketch.expand(total).view_as(self._weights[name])
            spread = float(total.square().mean().sqrt()) + TINY
            self._scales[name] += (spread - self._scales[name]) * (1 if self.round == 1 else 0.3)
            self._scales[name] = max(self._scales[name], 1e-3 * max(self._scales.values()))
        nn.utils.clip_grad_norm_(list(self._weights.values()), 1.0)
        shape = min(self._progress / 0.05, 1, (1 - self._progress) / 0.6)
        self._adam.param_groups[0]["lr"] = shape * (CAUTIOUS_RATE if self._loss_before is None else RATE)
        self._adam.step()

    def _load(self, weights: dict[str, Tensor]) -> None:
        for name, values in weights.items():
            self._tensors[name].copy_(values)

    def _set_modes(self) -> None:
        """Dropout stays on. A module with buffers keeps them fixed, so passes tune the function that is shipped."""
        for module in self._model.modules():
            module.training = next(module.buffers(recurse=False), None) is None
