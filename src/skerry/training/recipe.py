"""How a site trains when its task does not say: the optimizer, its rate, clipping and the loss."""

from collections.abc import Callable, Iterable
from typing import Any

import torch
from torch import Tensor, nn
from torch.nn.functional import cross_entropy, mse_loss

RATE = 0.6
CLIP = 1.5
WARM_UP_STEPS = 50
TAIL = 0.1

BuildOptimizer = Callable[[Iterable[nn.Parameter]], torch.optim.Optimizer]
Loss = Callable[[nn.Module, Any], Tensor]


class Recipe:
    """`label_counts[c]` is the site's number of rows of class c, or None if its labels are not classes."""

    def __init__(
        self,
        model: nn.Module,
        label_counts: Tensor | None,
        build_optimizer: BuildOptimizer | None = None,
        loss: Loss | None = None,
    ) -> None:
        self._model, self._label_counts = model, label_counts
        self._loss = loss or self._default_loss
        self._parameters = [p for p in model.parameters() if p.requires_grad]
        self.optimizer = (build_optimizer or _default_optimizer)(self._parameters)
        self._rates = [group["lr"] for group in self.optimizer.param_groups]
        self._steps = 0

    def step(self, batch: Any, progress: float) -> float:
        """Train on one batch, and return its loss. A batch whose gradient is not finite changes nothing."""
        self._steps += 1
        fade = min(1.0, self._steps / WARM_UP_STEPS, max(0.0, 1 - progress) / TAIL)
        for group, rate in zip(self.optimizer.param_groups, self._rates, strict=True):
            group["lr"] = rate * fade
        loss = self._loss(self._model, batch)
        torch.autograd.backward(loss)
        if nn.utils.clip_grad_norm_(self._parameters, CLIP).isfinite():
            self.optimizer.step()
        self.optimizer.zero_grad()
        return loss.item()

    def state_dict(self) -> dict[str, Any]:
        """All but the optimizer's state."""
        return {"steps": self._steps}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        self._steps = state["steps"]

    def _default_loss(self, model: nn.Module, batch: Any) -> Tensor:
        *features, labels = batch
        outputs = model(*features)
        if labels.is_floating_point():
            return mse_loss(outputs.float(), labels.float().view_as(outputs))
        if self._label_counts is not None:
            counts = nn.functional.pad(self._label_counts, (0, outputs.shape[-1] - len(self._label_counts)))
            outputs = outputs + (counts + 1).log().to(outputs.device)
        return cross_entropy(outputs.flatten(0, -2).float(), labels.flatten().long())


def _default_optimizer(parameters: Iterable[nn.Parameter]) -> torch.optim.Optimizer:
    return torch.optim.SGD(parameters, lr=RATE)
