"""How a site trains when its task does not say: the rate, clipping, and three parts that learn from other sites.

Those are the `optimizer`, the class `prior` in the loss, and the statistics of `norms`. A user's own loop uses none.
"""

import math
from collections.abc import Callable, Iterable
from typing import Any

import numpy as np
import torch
from msgspec.msgpack import encode
from torch import Tensor, nn
from torch.nn.functional import cross_entropy, mse_loss

from skerry.learning import coding
from skerry.learning.optimizer import FleetSGD
from skerry.learning.statistics.batchnorm import FleetNorms
from skerry.learning.statistics.class_prior import ClassPrior
from skerry.tasks.scoring import class_axis

WARM_UP_STEPS = 50
TAIL = 0.15  # the last share of the run, over which the rate falls to nothing
LONG_RUN_STEPS = 8192  # past this many, the default rate falls with the square root of their number
CLIP = 4.0  # for a task's own optimizer: the largest gradient, in recent typical ones
CLIP_MEMORY_STEPS = 50

BuildOptimizer = Callable[[Iterable[nn.Parameter]], torch.optim.Optimizer]
Loss = Callable[[nn.Module, Any], Tensor]


class Recipe:
    """`label_counts[c]` is the site's number of rows of class c, or None if its labels are not classes.

    Hand it to the mixer as well as its optimizer, so that it can learn the mix of classes over all `sites`.
    """

    def __init__(
        self,
        model: nn.Module,
        label_counts: Tensor | None,
        build_optimizer: BuildOptimizer | None = None,
        loss: Loss | None = None,
        sites: int = 1,
        pretrained: bool = False,
    ) -> None:
        self._model, self._label_counts, self._sites = model, label_counts, sites
        self._loss = loss or self._default_loss
        self._parameters = [p for p in model.parameters() if p.requires_grad]
        self.optimizer = (
            build_optimizer(self._parameters) if build_optimizer else FleetSGD(model, pretrained=pretrained)
        )
        self._rates = [float(group["lr"]) for group in self.optimizer.param_groups]
        self._steps, self._first_progress, self._typical_norm = 0, 0.0, 0.0
        self._norms = FleetNorms(model)
        self._prior: ClassPrior | None = None  # made once the number of classes has been seen

    def step(self, batch: Any, progress: float) -> float:
        """Train on one batch, and return its loss. A batch whose gradient is not finite changes nothing."""
        self._steps += 1
        fade = min(1.0, self._steps / WARM_UP_STEPS, max(0.0, 1 - progress) / TAIL)
        if self._steps == 1:
            self._first_progress = progress
        elif isinstance(self.optimizer, FleetSGD):
            pace = max(0.0, progress - self._first_progress) / (self._steps - 1)
            fade *= math.sqrt(min(1.0, pace * LONG_RUN_STEPS))
        for group, rate in zip(self.optimizer.param_groups, self._rates, strict=True):
            group["lr"] = rate * fade
        loss = self._loss(self._model, batch)
        torch.autograd.backward(loss)
        if isinstance(self.optimizer, FleetSGD) or self._clip():
            self.optimizer.step()
        self.optimizer.zero_grad()
        return loss.item()

    def tell(self, room_bytes: float, random: np.random.Generator) -> bytes:
        norms = self._norms.tell(room_bytes, random)
        return encode((norms, self._prior.tell(room_bytes, random) if self._prior else b""))

    def hear(self, told: bytes, pull: float) -> None:
        norms, classes = coding.decode(told, tuple[list[bytes], bytes])
        self._norms.hear(norms, pull)
        if self._prior:
            self._prior.hear(classes)

    def state_dict(self) -> dict[str, Any]:
        """All but the optimizer's state."""
        means, meetings = (self._prior.means, self._prior.meetings) if self._prior else (None, None)
        return {
            "numbers": [self._steps, self._first_progress, self._typical_norm],
            "means": means,
            "meetings": meetings,
            "norms": self._norms.state_dict(),
        }

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self._steps, self._first_progress, self._typical_norm = state["numbers"]
        self._norms.load_state_dict(state.get("norms", []))
        if state["means"] is not None and self._label_counts is not None:
            self._prior = ClassPrior(self._label_counts, len(state["means"]) - 2, self._sites)
            self._prior.means, self._prior.meetings = state["means"], state.get("meetings", self._prior.meetings)

    def _clip(self) -> bool:
        """Returns whether the gradient is finite."""
        gradients = [p.grad for p in self._parameters if p.grad is not None]
        values = (g.coalesce().values() if g.is_sparse else g for g in gradients)
        norm = float(np.linalg.norm([float(torch.linalg.vector_norm(v, dtype=torch.float64)) for v in values]))
        if not np.isfinite(norm):
            return False
        allowed = min(norm, CLIP * self._typical_norm or norm)
        self._typical_norm += (allowed - self._typical_norm) / min(self._steps, CLIP_MEMORY_STEPS)
        if allowed < norm:
            for gradient in gradients:
                gradient.mul_(allowed / norm)
        return True

    def _default_loss(self, model: nn.Module, batch: Any) -> Tensor:
        *features, labels = batch
        outputs = model(*features).float()
        if (axis := class_axis(outputs, labels)) is None:
            return mse_loss(outputs, labels.float().view_as(outputs))
        outputs, labels = outputs.movedim(axis, -1).flatten(0, -2), labels.flatten().long()
        if self._label_counts is not None:
            self._prior = self._prior or ClassPrior(self._label_counts, outputs.shape[-1], self._sites)
            outputs = outputs + self._prior.shift(labels)
        return cross_entropy(outputs, labels)
