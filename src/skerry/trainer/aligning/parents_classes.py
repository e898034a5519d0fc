"""Has a site try a candidate on made rows of the classes that have become scarce, for a task and a loop alike."""

from collections.abc import Generator, Mapping
from typing import Any

import torch
from msgspec.structs import replace
from torch import Tensor, nn

from skerry.data.batches import for_model
from skerry.data.devices import tolerated
from skerry.data.nested import leaves, rows_in, with_leaves
from skerry.fleet.bundle import Bundle
from skerry.formats.tally import Tally
from skerry.formats.withheld import Withheld
from skerry.learning.align.judging import Gradients
from skerry.learning.align.made_judging import made_tally
from skerry.learning.retention.keeper import census_of
from skerry.learning.retention.twin import Call, Inputs
from skerry.tasks.undo import random_state_kept
from skerry.tensors.state import State
from skerry.trainer.initial import site_task
from skerry.trainer.private_model import private_model
from skerry.validation.sums import folded


def with_made_rows(
    judging: Generator[Any, None, Withheld],
    bundle: Bundle,
    model: nn.Module,
    gradients: Gradients,
    states: Mapping[str, State],
) -> Generator[Any, None, Withheld]:
    """A loop may change a batch before the model gets it, so the rows start from a call that `judging` has made."""
    calls: dict[int, Call] = {}  # by their numbers of rows

    def note(_: nn.Module, args: Any, kwargs: Any) -> None:
        if torch.compiler.is_compiling():
            return
        tensors = [each for each in leaves((args, kwargs)) if isinstance(each, Tensor) and each.ndim]
        if tensors and len(tensors[0]) not in calls:
            copies = (each.detach().clone() if isinstance(each, Tensor) else each for each in leaves((args, kwargs)))
            calls[len(tensors[0])] = with_leaves((args, kwargs), copies)

    with model.register_forward_pre_hook(note, with_kwargs=True, prepend=True):
        sums = yield from judging
    with tolerated(), random_state_kept(), torch.enable_grad(), torch.compiler.set_stance("force_eager"):
        if not (sums.class_rows and (rows := sums.class_rows.sums[0])):
            return sums
        is_scarce = census.scarce.tolist() if (census := census_of(model)) else []
        lacking = [n for n, scarce in enumerate(is_scarce or [True] * len(rows)) if scarce and not rows[n % len(rows)]]
        if not lacking:
            return replace(sums, made=Tally("classes", [[0]] * 3))
        if (copy := private_model(bundle, site_task(bundle), model)) is not None:
            copy.to(next(model.parameters()).device)
            count = rows_in(batch := next(iter(gradients.judging)))
            size = min((each for each in calls if each >= count), default=0)
            real = Inputs(calls[size], size) if size else Inputs((for_model(batch[:-1], copy), {}), count)
            made = made_tally(copy, states, batch, real[torch.arange(count)], lacking, bundle.index)
            return replace(sums, made=made and folded(made))
    return sums
