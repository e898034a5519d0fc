"""Which tensor of a batch a loss takes for its targets. Weights or a mask may follow them."""

from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

import torch
from torch import Tensor, nn
from torch.overrides import _get_current_function_mode_stack, _pop_mode_temporarily
from torch.utils._python_dispatch import _disable_current_modes

from skerry.tasks.scaling.tamed import Tamed, Uses
from skerry.tasks.undo import buffers_kept, modes_kept, random_state_kept


def place_of_targets(loss: Callable[[Any], Tensor], model: nn.Module, batch: list[Any]) -> int:
    """The last one after the features that is only compared with outputs, or else the last that is no factor."""
    floats = [place for place, each in enumerate(batch) if isinstance(each, Tensor) and each.is_floating_point()]
    uses: dict[int, Uses] = {place: {} for place in floats if place}
    with _unwatched(), modes_kept(model), buffers_kept(model), random_state_kept():
        rows = [each.detach().clone() if isinstance(each, Tensor) else each for each in batch]
        loss([Tamed.of(each, each, uses[place]) if place in uses else each for place, each in enumerate(rows)])
    compared = [place for place, each in uses.items() if [*each] == ["compared"]]
    others = [place for place, each in uses.items() if [*each] not in (["factor"], ["read"])]
    return max(compared or others, default=-1)


@contextmanager
def _unwatched() -> Iterator[None]:
    """Tracing must record the same for a loss's first call as for any other."""
    with ExitStack() as stack:
        for _ in _get_current_function_mode_stack():  # type: ignore[no-untyped-call]
            stack.enter_context(_pop_mode_temporarily())
        with _disable_current_modes(), torch.inference_mode(False), torch.enable_grad():
            yield
