"""How sure a model is of each class, coarsely enough to be counted in a histogram."""

import torch
from torch import Tensor

from skerry.formats.evidence import BINS

MOST_RANKED = 4096  # outputs of a row
FINENESS = 14  # a bin is 0.14 wide at even odds and 0.4 at 1 in 150, and the last begins at log odds of 90


def class_ranks(logits: Tensor) -> Tensor | None:
    """By row, value and class."""
    if logits.shape[1:].numel() > MOST_RANKED:
        return None
    scores = logits.float()
    logs, top = scores.log_softmax(-1), scores.argmax(-1, keepdim=True)
    rest = logs.scatter(-1, top, -torch.inf).logsumexp(-1, keepdim=True)  # a chance near 1 would round to it
    return _binned(logs - (-logs.exp()).log1p().scatter(-1, top, rest))


def flag_ranks(logits: Tensor) -> Tensor | None:
    return None if logits.shape[1:].numel() > MOST_RANKED else _binned(logits.float())


def _binned(log_odds: Tensor) -> Tensor:
    return (FINENESS * (log_odds / 2).asinh() + BINS // 2).nan_to_num(0).clamp(0, BINS - 1).to(torch.uint8)
