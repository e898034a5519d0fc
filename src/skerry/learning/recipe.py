"""How a site trains when its task does not say: the rate, clipping, and three parts that learn from other sites.

Those are the `optimizer`, the class `prior` in the loss, and the statistics of `norms`. A user's own loop uses none.
"""

import math
from collections.abc import Callable, Iterable
from functools import partial
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from skerry.formats.learning import DEFAULT_LEARNING, LearningSettings
from skerry.learning.floors import bearable_share
from skerry.learning.influence.gauge import LEAST_PEERS
from skerry.learning.influence.readings import GossipGauge
from skerry.learning.optimizer import FleetSGD
from skerry.learning.shocks import Shocks
from skerry.learning.statistics.balance import FlagPrior
from skerry.learning.statistics.batchnorm import FleetNorms
from skerry.learning.statistics.class_prior import ClassPrior
from skerry.learning.statistics.shared import encode_all, merge_all
from skerry.learning.transforms.normalise import Trust
from skerry.tasks.contract import PLAIN, Contract
from skerry.tasks.objective import Loss, Objective

CLIP_MEMORY_STEPS = 50

BuildOptimizer = Callable[[Iterable[nn.Parameter]], torch.optim.Optimizer]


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
        settings: LearningSettings = DEFAULT_LEARNING,
        contract: Contract = PLAIN,
    ) -> None:
        self._model, self._sites, self._settings, self._contract = model, sites, settings, contract
        self._floor_share: float | None = None
        self._batch: Any = None  # the last since the last update
        self._label_counts = label_counts if settings.class_prior else None
        self._loss = loss or partial(
            Objective(None if label_counts is None else "classes", None, contract).loss, adjust=self._adjusted
        )
        self._named = {name: p for name, p in model.named_parameters() if p.requires_grad}
        self._parameters = list(self._named.values())
        self.optimizer = (
            build_optimizer(self._parameters)
            if build_optimizer
            else FleetSGD(model, pretrained=pretrained, settings=settings, contract=contract)
        )
        self._rates = [float(group["lr"]) for group in self.optimizer.param_groups]
        self._steps, self._typical_norm, self._shocks = 0, 0.0, Shocks(model)
        self._norms = FleetNorms(model) if settings.fleet_batchnorm else None
        self._prior: ClassPrior | None = None  # made once the number of classes has been seen
        self._flags: FlagPrior | None = None
        self._is_balanced = False
        self.gauge, self._was_correcting = GossipGauge(self._named, pretrained), False
        self.gauge.has_classes = label_counts is not None
        self._losses: list[Tensor] = []  # since the last update
        if isinstance(self.optimizer, FleetSGD):
            self.optimizer.trust = self._trust

    def balance(self, objective: Objective) -> None:
        """For a task that `is_balanced`, before its first step."""
        self._is_balanced = True
        if objective.kind == "flags":
            self._flags = FlagPrior()
            self._loss = partial(objective.loss, adjust=self._flags.adjusted)

    def step(self, batch: Any, progress: float) -> float:
        """Train on one batch, and return its loss."""
        loss = self.backward(batch)
        self.update(progress)
        return loss.item()

    def backward(self, batch: Any) -> Tensor:
        """Gives the parameters this batch's gradient, and returns its loss."""
        torch.autograd.backward(loss := self.loss(batch))
        self._shocks.before_step(self._parameters)
        return loss

    def loss(self, batch: Any) -> Tensor:
        self._batch = batch
        self._losses.append((loss := self._loss(self._model, batch)).detach())
        return loss

    def update(self, progress: float) -> bool:
        """Step by the gradients, and clear them. Returns False, with the weights unchanged, unless all are finite."""
        self._steps += 1
        self._hold_gradients()
        self._measure_floor()
        share = self._rate_share(progress)
        for group, rate in zip(self.optimizer.param_groups, self._rates, strict=True):
            group["lr"] = rate * share
        if isinstance(self.optimizer, FleetSGD):
            self.optimizer.scale.floor_share = self._floor_share or 1.0
            is_finite = self.optimizer.step_if_finite(progress, self._prior.fleet_labels if self._prior else math.inf)
        elif is_finite := self._clip():
            self.optimizer.step()
        self.optimizer.zero_grad()
        return is_finite

    def encode(self, room_bytes: float, random: np.random.Generator) -> bytes:
        return encode_all([self._norms, self._prior or self._flags], room_bytes, random)

    def merge(self, encoded: bytes, pull: float) -> None:
        merge_all([self._norms, self._prior or self._flags], encoded, pull)

    def state_dict(self) -> dict[str, Any]:
        """All but the optimizer's state."""
        return {
            "numbers": [self._steps, self._typical_norm],
            "gauge": self.gauge.state_dict(),
            "floor_share": self._floor_share,
            "shocks": self._shocks.state_dict(),
            **(self._prior.state_dict() if self._prior else {"means": None, "meetings": None}),
            **({"flags": self._flags.sums} if self._flags else {}),
            "norms": self._norms.state_dict() if self._norms else [],
        }

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self._steps, *_, self._typical_norm = state["numbers"]  # version 1 has a third number between them
        self._shocks.load_state_dict(state.get("shocks") or Shocks(self._model).state_dict())
        self._floor_share = state.get("floor_share")
        if "gauge" in state:
            self.gauge.load_state_dict(state["gauge"])
            self._was_correcting = self.gauge.is_correcting
        elif self._steps:
            self.gauge.forgo_first_loss()
        if self._norms:
            self._norms.load_state_dict(state["norms"])
        if state["means"] is not None and self._label_counts is not None:
            self._prior = self._new_prior(self._label_counts, len(state["means"]) - 2)
            self._prior.load_state_dict(state)
        if self._flags and "flags" in state:
            self._flags.sums = np.array(state["flags"])

    def _measure_floor(self) -> None:
        """Before the first step, and then ever more rarely, since weights that grow can bear more."""
        batch, self._batch = self._batch, None
        if isinstance(self.optimizer, FleetSGD) and self._floor_share != 1 and self._steps.bit_count() == 1:
            share = bearable_share(self._model, self.optimizer.lifted, self._contract, lambda: batch)
            self._floor_share = max(share or 0.0, self._floor_share or 0.0) or None

    def _hold_gradients(self) -> None:
        measured, self._losses = self._losses if self.gauge.is_due(self._steps) else [], []
        losses = [each for each in map(float, measured) if math.isfinite(each)]
        if not losses:
            return
        self.gauge.note_loss(loss := sum(losses) / len(losses))
        self.gauge.hold({name: p.grad for name, p in self._named.items() if p.grad is not None}, loss)
        if self._was_correcting != self.gauge.is_correcting and not isinstance(self.optimizer, FleetSGD):
            self.optimizer.state.clear()  # its moments are of gradients of another size
        self._was_correcting = self.gauge.is_correcting

    def _trust(self) -> Trust:
        if self.gauge.is_correcting:
            return "faulty"
        return "sound" if self.gauge.is_compared or self._sites <= LEAST_PEERS else "unproven"

    def _new_prior(self, label_counts: Tensor, classes: int) -> ClassPrior:
        prior = ClassPrior(label_counts, classes, self._sites, self._settings)
        prior.is_balanced = self._is_balanced
        return prior

    def _rate_share(self, progress: float) -> float:
        settings = self._settings
        share = min(1.0, self._steps / max(settings.warm_up_steps, 1))
        if settings.tail:
            share = min(share, max(0.0, 1 - progress) / settings.tail)
        return share

    def _clip(self) -> bool:
        """Returns whether the gradient is finite."""
        gradients = [p.grad for p in self._parameters if p.grad is not None]
        values = (g.coalesce().values() if g.is_sparse else g for g in gradients)
        norm = float(np.linalg.norm([float(torch.linalg.vector_norm(v, dtype=torch.float64)) for v in values]))
        if not np.isfinite(norm):
            return False
        allowed = min(norm, self._settings.largest_gradient * self._typical_norm or norm)
        self._typical_norm += (allowed - self._typical_norm) / min(self._steps, CLIP_MEMORY_STEPS)
        if allowed < norm:
            for gradient in gradients:
                gradient.mul_(allowed / norm)
        return True

    def _adjusted(self, outputs: Tensor, labels: Tensor) -> Tensor:
        if self._label_counts is None:
            return outputs
        self._prior = self._prior or self._new_prior(self._label_counts, outputs.shape[-1])
        return outputs + self._prior.shift(labels)
