"""What a user's own loss is seen to compare, on real rows.

Outputs are scored against targets only if the loss hands just those to one of torch's own losses. Any other loss may
shift, scale or mask them in ways that nothing here knows of, and so it is its own score.
"""

import copy
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import torch
from torch import Tensor
from torch.nn import functional as F
from torch.overrides import TorchFunctionMode

from skerry.data.batches import IGNORED
from skerry.tasks.objective import has_class_axis, line_up

OF_CLASSES = (F.cross_entropy, F.nll_loss)
OF_LOGITS = F.binary_cross_entropy_with_logits
OF_VALUES = (F.mse_loss, F.l1_loss, F.smooth_l1_loss, F.huber_loss, F.binary_cross_entropy, OF_LOGITS)
ROUNDING = 0.05  # of the outputs' spread; the loss may compute them under autocast


class Compared(NamedTuple):
    ignored: Tensor | None = None  # for each target, whether the loss leaves it out
    axis: int | None = None  # of the outputs, which holds the classes
    are_logits: bool = False  # the loss takes their sigmoid


class Comparisons(TorchFunctionMode):
    """Notes the masks that rows may have been picked by, and each call of torch's losses that no mask can follow."""

    def __init__(self) -> None:
        super().__init__()
        self._calls: list[tuple[Callable[..., Any], Tensor, Tensor, int]] = []
        self._masks: list[Tensor] = []

    def __torch_function__(self, func: Any, types: object, args: Sequence[Any] = (), kwargs: Any = None) -> Any:
        result = func(*args, **(kwargs := kwargs or {}))
        if torch.compiler.is_compiling():
            return result
        if func is Tensor.__getitem__ and isinstance(args[1], Tensor) and args[1].dtype == torch.bool:
            self._masks.append(args[1].cpu())
        elif func in (*OF_CLASSES, *OF_VALUES) and result.ndim == 0 and _weighs_all(func, kwargs.get("weight")):
            self._calls.append((func, _plain(args[0]), _plain(args[1]), kwargs.get("ignore_index", IGNORED)))
        return result

    def afresh(self) -> "Comparisons":
        """Forgets what it has seen, and returns a view of what it will see until it is told so again."""
        self._calls, self._masks = [], []
        return copy.copy(self)

    def of(self, outputs: Tensor, targets: Tensor, slack: float = 0.0) -> Compared | None:
        """None unless these were compared. The targets that the loss got may be off by `slack`."""
        outputs, targets = _plain(outputs), targets.cpu()
        axes, wanted = [each for each in (-1, 1) if has_class_axis(outputs, targets, each)], targets.double()
        rounding = ROUNDING * float(outputs.nan_to_num(0, 0, 0).std(correction=0))
        for function, first, second, ignored in self._calls:
            if any(_same(first, one, 0) and not _same(second, other, 0) for _, one, other, _ in self._calls):
                continue  # the same outputs meet other targets too, as in mixup
            for kept in self._picks(targets):
                if function in OF_CLASSES and _same(second, wanted[kept], 0):
                    scores = first.movedim(min(1, first.ndim - 1), -1)
                    for axis in (each for each in axes if _alike(scores, outputs.movedim(each, -1)[kept], rounding)):
                        return Compared(~kept | (targets == ignored), axis)
                elif function in OF_VALUES and line_up(outputs, targets):
                    picked = outputs.reshape(kept.shape)[kept]
                    for given in (
                        one for one, true in ((first, second), (second, first)) if _same(true, wanted[kept], slack)
                    ):
                        if (is_plain := _same(given, picked, rounding)) or _same(given, picked.sigmoid(), 0.01):
                            return Compared(~kept, None, function is OF_LOGITS or not is_plain)
        return None

    def _picks(self, targets: Tensor) -> list[Tensor]:
        """All targets, and those that each mask picks, be it of rows or of single values."""
        masks = (each for each in self._masks if each.numel() in (len(targets), targets.numel()))
        spread = (each.reshape(len(targets), -1).expand_as(targets.reshape(len(targets), -1)) for each in masks)
        return [torch.ones_like(targets, dtype=torch.bool), *(each.reshape(targets.shape) for each in spread)]


def _weighs_all(function: Callable[..., Any], weight: Tensor | None) -> bool:
    return function in OF_CLASSES or weight is None or bool(weight.all())


def _plain(values: Tensor) -> Tensor:
    return values.detach().as_subclass(Tensor).cpu().double()


def _alike(scores: Tensor, outputs: Tensor, slack: float) -> bool:
    """But for a shift of each row, as by a log-softmax, and of each class, as by its prior."""
    if scores.shape[-1] != outputs.shape[-1] or scores.numel() != outputs.numel():
        return False
    gaps = (scores.reshape(outputs.shape) - outputs).nan_to_num(0, 0, 0)
    gaps = gaps - gaps.mean(-1, keepdim=True)
    return bool(((gaps - gaps.mean(0)).abs() <= slack + 1e-5).all())


def _same(one: Tensor, other: Tensor, slack: float) -> bool:
    return one.numel() == other.numel() and one.flatten().allclose(other.flatten(), 1e-7, slack, equal_nan=True)
