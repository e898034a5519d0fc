"""The default optimizer: SGD that takes its preconditioner and its scale from other sites.

Adam and its kin scale a step by the statistics of the same site's gradients. Where sites hold different data, that
shrinks exactly what a site has to teach, and the fleet converges to the wrong place. So here those statistics come from
the fleet, in a few hundred bytes of each exchange. Each rule is one of the `transforms`.
"""

import math
from collections.abc import Callable
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from skerry.formats.learning import DEFAULT_LEARNING, LearningSettings
from skerry.learning.core import Core
from skerry.learning.floors import Lifted
from skerry.learning.masks import masks_kept, masks_of
from skerry.learning.statistics.shared import encode_all, merge_all
from skerry.learning.structure import followed_by, tables_of
from skerry.learning.transforms.clip import Clip
from skerry.learning.transforms.decay import EarlyDecay, SmallFleetDecay
from skerry.learning.transforms.momentum import Momentum
from skerry.learning.transforms.normalise import Normalise, Trust
from skerry.learning.transforms.preconditioner import Preconditioner
from skerry.learning.transforms.scale import InitialScale, Scale
from skerry.learning.transforms.step import Step, Transform, Update
from skerry.tasks.contract import PLAIN, Contract
from skerry.tasks.weights import stated_weights

NORMS = (nn.modules.batchnorm._NormBase, nn.GroupNorm)


class FleetSGD(torch.optim.Optimizer):
    """Build it while the model holds its initial weights. A step whose gradient is not finite changes nothing.

    Weights that get no gradient fade, if they began as noise. In a `pretrained` model they hold what it knows, so stay.
    """

    def __init__(
        self,
        model: nn.Module,
        *,
        pretrained: bool = False,
        settings: LearningSettings = DEFAULT_LEARNING,
        contract: Contract = PLAIN,
    ) -> None:
        super().__init__([p for p in model.parameters() if p.requires_grad], {"lr": settings.rate})
        self._pretrained, self._settings = pretrained, settings
        self._weights: list[Tensor] = [p for p in self.param_groups[0]["params"] if p.numel()]
        self._matrices = [p for p in self._weights if p.ndim > 1 and p[0].numel() > 1]
        self._tables = [table.weight for table in tables_of(model)]
        self._normalised = [layer.weight for layer, _ in followed_by(model, NORMS)]
        stated = stated_weights(contract, model)
        self._unfading = {weight for weight, each in stated.items() if each.rate < 1 or each.role == "values"}
        self.scale = InitialScale(self._weights, len(self._matrices), settings.vector_scale, stated)
        self._masked = [(weight, masks_of(weight)) for weight in self._weights]
        self.before_step: Callable[[torch.optim.Optimizer], None] = lambda _: None  # which torch's hooks can miss
        self.trust: Callable[[], Trust] = lambda: "sound"
        self.confine(Core(model))

    @property
    def lifted(self) -> list[Lifted]:
        """The matrices that step by their floors. An embedding's is always safe, since its rows are only looked up."""
        return [each for each in self.scale.lifted if not any(each.weight is table for table in self._tables)]

    def confine(self, core: Core) -> None:
        self._core = core
        self._chain = self._build_chain()

    def step(self, closure: None = None) -> None:  # type: ignore[override]
        self.step_if_finite()

    @torch.no_grad()
    def step_if_finite(self, progress: float = 0.0, fleet_labels: float = math.inf) -> bool:
        gradients = {
            p: self._core.of(p, p.grad.to_dense()).float().contiguous() for p in self._weights if p.grad is not None
        }
        if not gradients:
            return True
        squares = torch.stack([gradient.flatten().dot(gradient.flatten()) for gradient in gradients.values()]).tolist()
        if not math.isfinite(sum(squares)):
            return False
        self.before_step(self)
        updates = [Update(*each) for each in zip(gradients, gradients.values(), squares, strict=True)]
        for update in updates:
            self._state_of(update.weight)["steps"] += 1
        step = Step(updates, self.param_groups[0]["lr"], progress, fleet_labels)
        with masks_kept(self._masked):
            for transform in self._chain:
                transform.apply(step)
        for update in updates:
            self._core.of(update.weight).add_(update.direction, alpha=-step.rate * update.size)
        return True

    def encode(self, room_bytes: float, random: np.random.Generator) -> bytes:
        return encode_all(self._chain, room_bytes, random)

    def merge(self, encoded: bytes, pull: float) -> None:
        merge_all(self._chain, encoded, pull)

    def _build_chain(self) -> list[Transform]:
        """In the order in which they apply."""
        settings, core, state_of = self._settings, self._core, self._state_of
        inputs = {matrix: core.of(matrix)[0].numel() for matrix in self._matrices}
        boosts = dict.fromkeys(self._tables, settings.table_boost)
        boosts |= dict.fromkeys(self._normalised, settings.normalised_boost)
        decays = dict.fromkeys([] if self._pretrained else self._tables, settings.table_decay)
        decays |= dict.fromkeys(self._normalised, settings.normalised_decay)
        decays = {weight: each for weight, each in decays.items() if weight not in self._unfading}
        dense = set(self._matrices) - set(self._tables) - self._unfading
        switched: list[tuple[float, Transform]] = [
            (
                settings.damped_directions,
                Preconditioner(inputs, state_of, settings.damped_directions, settings.damping),
            ),
            (True, Normalise(self._weights, state_of, lambda: self.trust())),
            (settings.longest_step, Clip(settings.longest_step)),
            (settings.step_momentum, Momentum(state_of, settings.step_momentum)),
            (True, self.scale),
            (True, Scale(boosts)),
            (True, EarlyDecay(decays, settings.decay_until, core.of if self._pretrained else Tensor.detach)),
            (not self._pretrained, SmallFleetDecay(dense, settings.small_fleet_decay, core.of)),
        ]
        return [transform for is_on, transform in switched if is_on]

    def _state_of(self, weight: Tensor) -> dict[str, Any]:
        state: dict[str, Any] = self.state[weight]
        state.setdefault("steps", 0)
        return state
