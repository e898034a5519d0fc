"""A model's outputs as the log odds of each class against all others, or of each flag being up."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import torch
from torch import Tensor
from torch.nn import functional

from skerry.tasks.objective import Objective


@dataclass(frozen=True)
class Reading:
    """How outputs and labels are laid out. Each row has one or more places, such as the steps of a window.

    Odds and truths have the axes rows, places and classes.
    """

    has_flags: bool
    classes: int  # or flags
    scores: Callable[[Any], Tensor]  # the contract's outputs, in what the model returns
    device: torch.device

    @classmethod
    def of(cls, objective: Objective, result: Any) -> "Reading":
        """For classes or flags."""
        scores = objective.contract.scores(result)
        width = scores.shape[-1] if scores.ndim > 1 else 1
        return cls(objective.kind == "flags", width, objective.contract.scores, scores.device)

    def logits(self, result: Any) -> Tensor:
        scores = self.scores(result).float()
        return scores.reshape(len(scores), -1, self.classes)

    def odds(self, logits: Tensor) -> Tensor:
        if self.has_flags:
            return logits
        is_top = torch.zeros_like(logits, dtype=torch.bool).scatter_(-1, logits.argmax(-1, keepdim=True), True)
        logs = logits.log_softmax(-1).masked_fill(is_top, -torch.inf)
        rest = logits.masked_fill(is_top, -torch.inf).logsumexp(-1, keepdim=True)
        return torch.where(is_top, logits - rest, logs - (-logs.exp()).log1p())

    def truths(self, targets: Tensor) -> Tensor:
        """1 where a class is there, 0 where it is not, and NaN where the label is missing."""
        targets, shape = targets.to(self.device), (len(targets), -1, self.classes)
        if self.has_flags:  # which may have been smoothed or mixed
            return targets.float().round().reshape(shape)
        is_missing = (targets < 0) | (targets >= self.classes)
        truths = functional.one_hot(targets.masked_fill(is_missing, 0).long(), self.classes).float()
        return truths.masked_fill(is_missing[..., None], torch.nan).reshape(shape)

    def loss(self, logits: Tensor, truths: Tensor) -> Tensor:
        """The cross-entropy of a row, added up over its flags."""
        known = truths.nan_to_num()
        if not self.has_flags:
            return -(known * logits.log_softmax(-1)).sum(-1).mean()
        losses = functional.binary_cross_entropy_with_logits(logits, known, reduction="none")
        return (losses * truths.isfinite()).sum(-1).mean()
