"""The loss that passes descend, for a task that has none of its own."""

from typing import Any

from torch import Tensor, nn
from torch.nn.functional import cross_entropy, mse_loss

from skerry.tasks.objective import class_axis


class PassLoss:
    """Plain cross-entropy or squared error, whose optimum is calibrated for the pooled rows.

    The counts are of each class in the site's training rows and in the task's own `site_heldout`, where there are any.
    """

    def __init__(self, label_counts: Tensor | None, heldout_counts: Tensor | None) -> None:
        self._label_counts, self._heldout_counts = label_counts, heldout_counts

    def __call__(self, model: nn.Module, batch: Any) -> Tensor:
        *features, labels = batch
        outputs = model(*features).float()
        if (axis := class_axis(outputs, labels)) is None:
            return mse_loss(outputs, labels.float().view_as(outputs))
        return cross_entropy(outputs.movedim(axis, -1).flatten(0, -2), labels.flatten().long())
