"""Refuses a task's own loss that does not suit its targets' units. It is called on made-up outputs, on the CPU."""

import math
from functools import partial
from typing import Any

import torch
from torch import Tensor, nn

from skerry.data.batches import for_model
from skerry.data.devices import tolerated
from skerry.data.nested import copied
from skerry.errors import BadInput
from skerry.tasks.checks.wording import line_to_add
from skerry.tasks.objective import Objective
from skerry.tasks.ranges.slopes import first_output, slopes_of
from skerry.tasks.scaling.last_layers import spreads_written, writers
from skerry.tasks.tracing.passes import trial_pass
from skerry.tasks.undo import modes_kept, random_state_kept, seed_random_state

UNEVEN = 10.0  # times another target's slope, in spreads
WIDER = 3.0  # times the spread of any target that counts in full


def converting_refusal(objective: Objective, model: nn.Module, batch: Any, place: str) -> BadInput | None:
    """Such a loss likes half or twice the targets better than those, as one does that takes their logarithm."""
    if objective.kind != "quantities" or not objective.own_loss or objective.contract.outputs:
        return None
    with tolerated(), torch.no_grad():
        parts = objective.parts(copied(batch))
        with modes_kept(model):
            outputs = parts.run(model.eval())
        right = torch.empty_like(outputs).copy_(parts.targets.reshape(outputs.shape)).nan_to_num(0, 0, 0)
        best, *others = (float(_loss_if(k * right, objective, model, copied(batch))) for k in (1, 0.5, 2))
        with random_state_kept():  # one that mixes or noises its rows may have a point
            seed_random_state([1])
            is_repeatable = best == float(_loss_if(right, objective, model, copied(batch)))
        if is_repeatable and min(others) < best - abs(best) / 5:
            return BadInput(
                f"{place}: the loss converts its targets, so the outputs will not equal them, and the scores would be "
                "wrong. Convert them in the contract's split as well, as in split=lambda batch: (batch[0], "
                "batch[1].log()). To be judged by the loss alone, "
                + line_to_add(objective.contract, "predicts=skerry.Other()")
            )
    return None


def loss_problem(model: nn.Module, objective: Objective, batch: Any) -> str | None:
    """Whether the loss all but ignores the targets in small units. `model` has the plan's scales."""
    if not (found := slopes_of(model, objective, batch)):
        return None
    is_faint = shaped = torch.zeros(0)
    with tolerated(), trial_pass(model, training=False, is_made_up=False):
        run = partial(first_output, model, objective, objective.parts(for_model(copied(batch), model)))
        written = writers(model, [*found], run)[0]
        units = {scaler: torch.unique(each[each >= 0]) for scaler, each in written.items()}
        slopes = torch.cat([found[scaler][each] for scaler, each in units.items()])
        spreads = torch.cat([scaler.values[1][each] for scaler, each in units.items()])
        shaped = spreads_written([*found], written, outputs := run())[0].reshape(-1, outputs.shape[-1])
        is_faint = (slopes > 0) & (UNEVEN * slopes < slopes.max())
        is_faint &= (spreads / spreads[slopes.argmax()]).log().abs() > math.log(WIDER)
    if not is_faint.any():
        return None
    shaped = shaped[:1] if (shaped == shaped[0]).all() else shaped[:, :1] if (shaped == shaped[:, :1]).all() else shaped
    rows = [", ".join(f"{each:.3g}" for each in row) for row in shaped.tolist()]
    sizes = rows[0] if len(rows) == 1 else ", ".join(f"[{row}]" for row in rows)
    return (
        "the targets have unlike units, so the loss all but ignores some. Use the default loss, which counts each in "
        f"its own spread, or have yours divide both the outputs and the targets by torch.tensor([{sizes}])"
    )


def _loss_if(outputs: Tensor, objective: Objective, model: nn.Module, batch: Any) -> Tensor:
    with modes_kept(model), random_state_kept(), model.eval().register_forward_hook(lambda *_: outputs):
        return objective.loss(model, batch)
